/**
 * JSON with exact numbers. `JSON.parse` rounds long ones, and `JSON.stringify` refuses a `bigint`.
 * Neither function here uses recursion, since a register may be nested 32,768 deep.
 */

/**
 * A register's value. An integer that a `number` cannot hold exactly is a `bigint`, and any other
 * such number is an {@link ExactNumber}.
 */
export type Json =
  null | boolean | number | bigint | ExactNumber | string | Json[] | { [name: string]: Json };

const NUMBER = /^-?(0|[1-9]\d*)(?:\.(\d+))?(?:e([-+]?\d+))?$/i;
/** A `number` holds any 15 digits that have no exponent. */
const MAY_HAVE_LONG_NUMBER = /(?:^|[:,[\s])-?(?:[\d.]{16}|[\d.]+e)/i;
const TOKEN = /"[^"\\]*(?:\\.[^"\\]*)*"|[[\]{}]|[^\s,:[\]{}]+/g;
/** No register can hold a deeper value, so this stops only one that contains itself. */
const MAX_DEPTH = 65_536;

/**
 * A number that a `number` would round, such as `33.3333333333333333` or `1e400`. It calculates as
 * the nearest `number`. But `text` has all its digits, and they are what a write, a condition or a
 * query sends.
 */
export class ExactNumber extends Number {
  constructor(readonly text: string) {
    if (!NUMBER.test(text)) throw new TypeError(`${JSON.stringify(text)} is not a number in JSON`);
    super(text);
  }

  override toString(radix = 10): string {
    return radix === 10 ? this.text : super.toString(radix);
  }
}

/** An object that `JSON.stringify` takes although it has `bigint`s. */
export abstract class HasBigints {
  /** Each `bigint` becomes a `number`, or a string of its digits if that would round it. */
  toJSON(): unknown {
    const convert = (_: string, value: unknown): unknown => {
      if (typeof value !== "bigint") return value;
      return Number.isSafeInteger(Number(value)) ? Number(value) : value.toString();
    };
    return JSON.parse(JSON.stringify(Object.fromEntries(Object.entries(this)), convert));
  }
}

/** Throws a `SyntaxError` unless `text` is JSON. */
export function parseJson(text: string): Json {
  const rounded = JSON.parse(text) as Json;
  if (!MAY_HAVE_LONG_NUMBER.test(text)) return rounded;
  // The items of each array or object that is open. An object's are names and values in turn.
  const outer: Json[][] = [];
  let items: Json[] = [];
  for (const [token] of text.matchAll(TOKEN)) {
    if (token === "[" || token === "{") {
      outer.push(items);
      items = [];
    } else if (token === "]" || token === "}") {
      const value = token === "]" ? items : objectOf(items);
      items = outer.pop() ?? [];
      items.push(value);
    } else {
      items.push(NUMBER.test(token) ? numberOf(token) : (JSON.parse(token) as Json));
    }
  }
  return items[0] ?? null;
}

function numberOf(text: string): Json {
  const nearest = Number(text);
  if (/^-?\d+$/.test(text)) return Number.isSafeInteger(nearest) ? nearest : BigInt(text);
  const isExact = Number.isFinite(nearest) && magnitude(text) === magnitude(String(nearest));
  return isExact ? nearest : new ExactNumber(text);
}

/** The same text for every spelling of a number, apart from its sign. */
function magnitude(text: string): string {
  const [, whole = "", fraction = "", exponent = "0"] = NUMBER.exec(text) ?? [];
  const digits = (whole + fraction).replace(/^0+/, "");
  const significant = /^\d*[1-9]/.exec(digits)?.[0];
  const scale = digits.length - fraction.length + Number(exponent);
  return significant === undefined ? "0" : `0.${significant}e${scale}`;
}

function objectOf(items: Json[]): Json {
  const members: [string, Json][] = [];
  for (let at = 0; at < items.length; at += 2) {
    members.push([items[at] as string, items[at + 1] as Json]);
  }
  return Object.fromEntries(members);
}

/**
 * As `JSON.stringify`, and takes all that `parseJson` gives. It throws a `TypeError` where that would
 * silently store something else, as for `NaN`, a `Map` or an invalid `Date`. A member that is `undefined` is left out.
 */
export function stringifyJson(root: unknown): string {
  let text = "";
  // What is still to be written, last first. A string is ready.
  const work: (string | { value: unknown; depth: number })[] = [{ value: root, depth: 0 }];
  for (let next = work.pop(); next !== undefined; next = work.pop()) {
    if (typeof next === "string") {
      text += next;
      continue;
    }
    if (next.value instanceof Date && Number.isNaN(next.value.getTime())) {
      throw new TypeError("JSON cannot hold an invalid Date");
    }
    const value = hasToJson(next.value) ? next.value.toJSON() : next.value;
    if (typeof value !== "object" || value === null || value instanceof ExactNumber) {
      text += scalar(value);
      continue;
    }
    if (next.depth > MAX_DEPTH) throw new TypeError("JSON cannot hold a value that has itself");
    const isArray = Array.isArray(value);
    const items = isArray ? Array.from(value, (item) => ["", item] as const) : membersOf(value);
    text += isArray ? "[" : "{";
    work.push(isArray ? "]" : "}");
    for (const [at, [label, item]] of [...items.entries()].reverse()) {
      work.push({ value: item, depth: next.depth + 1 }, at > 0 ? `,${label}` : label);
    }
  }
  return text;
}

/** Many programs give `bigint` a `toJSON` that makes a string, which is no reason to store one. */
function hasToJson(value: unknown): value is { toJSON(): unknown } {
  return (
    typeof value !== "bigint" &&
    !(value instanceof HasBigints) &&
    typeof (value as { toJSON?: unknown } | null | undefined)?.toJSON === "function"
  );
}

function membersOf(value: object): (readonly [string, unknown])[] {
  const kind = Object.prototype.toString.call(value);
  if (kind === "[object Number]") {
    throw new TypeError(
      "this Number object may be an ExactNumber that `structuredClone` or `postMessage` has " +
        "rounded: copy values with `parseJson(stringifyJson(value))`, or accept it with `Number(value)`",
    );
  }
  if (kind !== "[object Object]") throw new TypeError(`JSON cannot hold an ${kind}`);
  const members = Object.entries(value).filter(([, member]) => member !== undefined);
  return members.map(([name, member]) => [`${JSON.stringify(name)}:`, member]);
}

function scalar(value: unknown): string {
  if (typeof value === "bigint" || value instanceof ExactNumber) return value.toString();
  // `JSON.stringify` would drop the sign of this, and give the next as another integer.
  if (Object.is(value, -0)) return "-0.0";
  if (Number.isInteger(value) && !Number.isSafeInteger(value)) return Number(value).toExponential();
  const isJson = value === null || typeof value === "boolean" || typeof value === "string";
  if (isJson || Number.isFinite(value)) return JSON.stringify(value);
  throw new TypeError(`JSON cannot hold ${typeof value === "number" ? value : typeof value}`);
}
