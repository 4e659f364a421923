// The console is an ordinary client of the HTTP API.

const TOKEN = "tidemark-token";

export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;
export const setToken = (token) => sessionStorage.setItem(TOKEN, token);
export const forgetToken = () => sessionStorage.removeItem(TOKEN);

/** An error answer, with the API's `code`. */
export class Problem extends Error {
  constructor({ code, detail }) {
    super(detail);
    this.code = code;
  }
}

/** The session tokens of the last page and of the last watch. Requests may reach any replica. */
let seen = {};

/** Fails if the connection seems dead. A replica answers, or sends more of a watch, within 5 s. */
function unlessSilent(promise) {
  const SILENCE_MS = 12_000;
  let timer;
  const silence = new Promise((_, reject) => {
    timer = setTimeout(reject, SILENCE_MS, new Error("the replica is silent"));
  });
  return Promise.race([promise, silence]).finally(() => clearTimeout(timer));
}

/** The text of an answer, piece by piece. */
async function* piecesOf(answer) {
  const reader = answer.body.pipeThrough(new TextDecoderStream()).getReader();
  for (;;) {
    const { done, value } = await unlessSilent(reader.read());
    if (done) return;
    yield value;
  }
}

async function request(path, query, signal) {
  const headers = hasToken() ? { Authorization: `Bearer ${sessionStorage.getItem(TOKEN)}` } : {};
  headers["Tidemark-Session"] = Object.values(seen).join(".");
  const url = `v1/${path}?${new URLSearchParams({ ...query, vector: "short" })}`;
  const answer = await unlessSilent(fetch(url, { headers, signal }));
  if (answer.ok) return answer;
  const problem = new Problem(await unlessSilent(answer.json()));
  if (problem.code !== "invalid" || !headers["Tidemark-Session"]) throw problem;
  // The tokens may be from before a restore.
  seen = {};
  return request(path, query, signal);
}

/** Keeps the digits of numbers that JavaScript would round, such as a large counter's. */
function parseExactly(text) {
  return JSON.parse(text, (_, value, context) => {
    const rounded = typeof value === "number" && context && String(value) !== context.source;
    return rounded ? JSON.rawJSON(context.source) : value;
  });
}

export async function status() {
  return (await request("status", {}, AbortSignal.timeout(3000))).json();
}

export async function scan(table, query, signal) {
  const answer = await request(`tables/${encodeURIComponent(table)}/rows`, query, signal);
  let text = "";
  for await (const piece of piecesOf(answer)) text += piece;
  const page = parseExactly(text);
  seen.page = page.session;
  return page;
}

/**
 * Starts a watch, and returns its events as `{event, data}`.
 *
 * This reads the stream itself because `EventSource` cannot send a token.
 */
export async function watch(table, prefix, signal) {
  const answer = await request(`tables/${encodeURIComponent(table)}/watch`, { prefix }, signal);
  const stream = events(piecesOf(answer));
  await stream.next();
  return stream;
}

/** Yields once with no event, when the first `id` has said where the stream begins. */
async function* events(pieces) {
  let [unfinished, hasBegun] = ["", false];
  for await (const piece of pieces) {
    const blocks = (unfinished + piece).split("\n\n");
    unfinished = blocks.pop();
    for (const block of blocks) {
      const lines = block.split("\n");
      const field = (name) => lines.find((line) => line.startsWith(name))?.slice(name.length);
      seen.watch = field("id: ").split(".")[1];
      if (!hasBegun) yield;
      hasBegun = true;
      const event = field("event: ");
      if (event) yield { event, data: parseExactly(field("data: ")) };
    }
  }
}
