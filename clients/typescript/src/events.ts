/** Turns the text of a watch's server-sent events into messages. No I/O. */

import * as calls from "./calls.js";
import { parseJson } from "./json.js";
import type { WatchEvent } from "./model.js";

/** A message of the stream that has arrived whole, and that the caller has not had yet. */
export interface Message {
  event: WatchEvent | undefined;
  readonly bookmark: string | undefined;
  wasReadAgain?: boolean;
}

/** The parser of one connection. */
export class EventParser {
  #partialLine = "";
  #fields = new Map<string, string>();

  constructor(private readonly hasRows: boolean) {}

  /** The messages that `text` completes. */
  *feed(text: string): Generator<Message> {
    const lines = text.split("\n");
    const rest = lines.pop() ?? "";
    for (const end of lines) {
      const line = (this.#partialLine + end).replace(/\r$/, "");
      this.#partialLine = "";
      const [name = ""] = line.split(":", 1);
      if (line) this.#fields.set(name, line.slice(name.length + 1).replace(/^ /, ""));
      else yield this.#endMessage();
    }
    this.#partialLine += rest;
  }

  #endMessage(): Message {
    const fields = this.#fields;
    this.#fields = new Map();
    return {
      event: this.#event(fields.get("event"), fields.get("data")),
      bookmark: fields.get("id"),
    };
  }

  #event(name: string | undefined, data = ""): WatchEvent | undefined {
    if (name === "reset") return { type: "reset" };
    if (name !== "change" && name !== "too_large") return undefined;
    try {
      const change = this.hasRows ? "change" : "key";
      return calls.event(name === "change" ? change : "tooLarge", parseJson(data));
    } catch {
      // A change that cannot be read is a change missed.
      return { type: "reset" };
    }
  }
}
