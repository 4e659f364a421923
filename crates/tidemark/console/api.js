// The console is an ordinary client of the HTTP API.

const TOKEN = "tidemark-token";
const STATUS_TIMEOUT_MS = 3000;

export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;
/** @param {string} token */
export const setToken = (token) => sessionStorage.setItem(TOKEN, token);
export const forgetToken = () => sessionStorage.removeItem(TOKEN);

/** An error answer, with the API's `code`. */
export class Problem extends Error {
  /** @param {{code: string, detail: string}} body */
  constructor({ code, detail }) {
    super(detail);
    this.code = code;
  }
}

/**
 * The session tokens of the last page and of the last watch. Requests may reach any replica.
 * @type {{page?: string, watch?: string}}
 */
let seen = {};

/**
 * Fails if the connection seems dead. A replica answers, or sends more of a watch, within 5 s.
 * @template T
 * @param {Promise<T>} promise
 * @returns {Promise<T>}
 */
function unlessSilent(promise) {
  const SILENCE_MS = 12_000;
  return new Promise((resolve, reject) => {
    const timer = setTimeout(reject, SILENCE_MS, new Error("the replica is silent"));
    promise.then(resolve, reject).finally(() => clearTimeout(timer));
  });
}

/** The text of an answer, piece by piece. @param {Response} answer */
async function* piecesOf(answer) {
  const reader = answer.body?.pipeThrough(new TextDecoderStream()).getReader();
  while (reader) {
    const { done, value } = await unlessSilent(reader.read());
    if (done) return;
    yield value;
  }
}

/**
 * @param {string} path @param {Record<string, string>} query @param {RequestInit} options
 * @returns {Promise<Response>}
 */
async function request(path, query, options) {
  const session = Object.values(seen).join(".");
  const headers = new Headers({ "Tidemark-Session": session });
  if (hasToken()) headers.set("Authorization", `Bearer ${sessionStorage.getItem(TOKEN)}`);
  if (options.body) headers.set("Content-Type", "application/json");
  const url = `v1/${path}?${new URLSearchParams({ ...query, vector: "short" })}`;
  const answer = await unlessSilent(fetch(url, { ...options, headers }));
  if (answer.ok) return answer;
  const problem = new Problem(await unlessSilent(answer.json()));
  if (problem.code !== "invalid" || !session) throw problem;
  // The tokens may be from before a restore.
  seen = {};
  return request(path, query, options);
}

/**
 * Keeps the digits of numbers that JavaScript would round, such as a large counter's.
 * @param {string} text
 */
export function parseExactly(text) {
  return JSON.parse(text, (_, value, context) => {
    const rounded = typeof value === "number" && context && String(value) !== context.source;
    return rounded ? JSON.rawJSON(context.source) : value;
  });
}

/** Gives no answer to a question that was withdrawn. @param {Response} answer @param {AbortSignal} signal */
async function readInSession(answer, signal) {
  let text = "";
  for await (const piece of piecesOf(answer)) text += piece;
  signal.throwIfAborted();
  const read = parseExactly(text);
  seen.page = read.session;
  return read;
}

const briefly = () => ({ signal: AbortSignal.timeout(STATUS_TIMEOUT_MS) });

/** @returns {Promise<Status>} */
export const status = async () => (await request("status", {}, briefly())).json();

/** @returns {Promise<Overview>} */
export const overview = async () => (await request("overview", {}, briefly())).json();

/** The text for Prometheus. It is empty if a proxy keeps that page private. */
export async function metrics() {
  const answer = await fetch("metrics", briefly());
  return answer.ok ? answer.text() : "";
}

/** @returns {Promise<string[]>} */
export async function tables() {
  return (await unlessSilent((await request("tables", {}, {})).json())).tables;
}

/**
 * @param {string} table @param {Record<string, string>} range @param {AbortSignal} signal
 * @returns {Promise<Page>}
 */
export async function scan(table, range, signal) {
  return readInSession(await request(`tables/${encodeURIComponent(table)}/rows`, range, { signal }), signal);
}

/**
 * @param {object} body @param {AbortSignal} signal
 * @returns {Promise<Page & {count: number}>} A page, or else the count if `body` asks for that.
 */
export async function query(body, signal) {
  return readInSession(await request("query", {}, { method: "POST", body: JSON.stringify(body), signal }), signal);
}

/**
 * Starts a watch, and returns its events once the first has said where the stream begins.
 *
 * This reads the stream itself because `EventSource` cannot send a token.
 * @param {string} table @param {string} prefix @param {AbortSignal} signal
 */
export async function watch(table, prefix, signal) {
  const answer = await request(`tables/${encodeURIComponent(table)}/watch`, { prefix }, { signal });
  const stream = events(piecesOf(answer));
  await stream.next();
  return stream;
}

/**
 * Yields `null` once, at the first `id`.
 * @param {AsyncIterable<string>} pieces
 * @returns {AsyncGenerator<{event: string, data: Change} | null>}
 */
async function* events(pieces) {
  let [unfinished, hasBegun] = ["", false];
  for await (const piece of pieces) {
    const blocks = (unfinished + piece).split("\n\n");
    unfinished = blocks.pop() ?? "";
    for (const block of blocks) {
      const lines = block.split("\n");
      /** @param {string} name */
      const field = (name) => lines.find((line) => line.startsWith(name))?.slice(name.length) ?? "";
      seen.watch = field("id: ").split(".")[1];
      if (!hasBegun) yield null;
      hasBegun = true;
      const event = field("event: ");
      if (event) yield { event, data: parseExactly(field("data: ")) };
    }
  }
}
