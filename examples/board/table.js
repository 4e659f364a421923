// Draws the loads. A row's values are only ever set as text, so no writer can inject markup.

import { stringifyJson } from "tidemark-client";

/** @import { Json, Row } from "tidemark-client" */

/**
 * The page's element `id`.
 * @template {HTMLElement} T
 * @param {string} id
 * @param {new () => T} kind
 */
export function element(id, kind) {
  const found = document.getElementById(id);
  if (!(found instanceof kind)) throw new Error(`the page has no ${id}`);
  return found;
}

/** @param {Json | undefined} value */
function text(value = "") {
  return typeof value === "string" ? value : stringifyJson(value);
}

/** @param {number} ms */
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** Who has claimed the load, if anyone has. @param {Row | null} row */
export function holderOf(row) {
  const { status, driver } = row?.registers ?? {};
  return status === "claimed" && driver !== undefined ? text(driver) : undefined;
}

/** A press this soon after a line has moved may be meant for the line that was there before. */
const SETTLE_MS = 1000;

/** @typedef {"Claim" | "Release"} Action */

/** One load. Each action has a button of its own, so a late press never does the other one. */
class Line {
  element = document.createElement("tr");
  /** @type {number | undefined} */
  #top;
  /** The reasons to take no press: an action in progress, and recent moves. */
  #holds = { actions: 0, moves: 0 };

  /**
   * @param {Row} row
   * @param {string[]} labels
   * @param {(action: Action, row: Row) => Promise<void>} onPress
   * @param {(key: string) => void} onPressAfterMove
   */
  constructor(row, labels, onPress, onPressAfterMove) {
    this.row = row;
    /** @param {Action} action */
    const button = (action) => {
      const made = Object.assign(document.createElement("button"), { textContent: action });
      made.addEventListener("click", () => {
        if (this.#holds.actions > 0) return;
        if (this.#holds.moves > 0) onPressAfterMove(this.row.key);
        else void this.#holdUntil("actions", onPress(action, this.row));
      });
      return made;
    };
    this.claim = button("Claim");
    this.release = button("Release");
    for (const label of labels) this.element.insertCell().dataset.label = label;
    this.element.insertCell().append(this.claim, this.release);
  }

  /** @param {string} viewer The driver who is looking. */
  draw(viewer) {
    const { key, registers, counters } = this.row;
    const { cargo, status, driver, region } = registers;
    [key, cargo, status, driver, counters.scans ?? 0, region].forEach((value, at) => {
      this.element.cells[at].textContent = text(value);
    });
    // Claim can still be pressed, and then says who was first.
    this.claim.classList.toggle("taken", status !== "open");
    this.release.hidden = !viewer || holderOf(this.row) !== viewer;
  }

  /** @param {boolean} isExpected Whether the reader has caused any move, or saw no line before. */
  notePlace(isExpected) {
    const top = this.element.offsetTop;
    if (top !== this.#top && !isExpected) void this.#holdUntil("moves", sleep(SETTLE_MS));
    this.#top = top;
  }

  /** @param {"actions" | "moves"} reason @param {Promise<unknown>} done */
  async #holdUntil(reason, done) {
    /** @param {number} change */
    const count = (change) => {
      this.#holds[reason] += change;
      const isHeld = this.#holds.actions + this.#holds.moves > 0;
      // Unlike `disabled`, this keeps the focus.
      for (const button of [this.claim, this.release]) button.ariaDisabled = `${isHeld}`;
    };
    count(1);
    await done.finally(() => count(-1));
  }
}

export class LoadTable {
  /** @type {Map<string, Line>} */
  #lines = new Map();
  #viewer = "";

  /**
   * @param {HTMLElement} body
   * @param {(action: Action, row: Row) => Promise<void>} onPress
   * @param {(key: string) => void} onPressAfterMove Is told of a press that was not acted on.
   */
  constructor(body, onPress, onPressAfterMove) {
    this.body = body;
    this.onPress = onPress;
    this.onPressAfterMove = onPressAfterMove;
    const headings = [...document.querySelectorAll("thead th:not(:last-child)")];
    this.labels = headings.map((heading) => heading.textContent ?? "");
    addEventListener("resize", () => this.#notePlaces(true));
  }

  /** Only this driver's loads have a Release button. @param {string} name */
  setViewer(name) {
    this.#viewer = name;
    for (const line of this.#lines.values()) line.draw(name);
  }

  /** @param {Row[]} rows */
  replace(rows) {
    const [wasEmpty, kept] = [this.#lines.size === 0, new Set(rows.map((row) => row.key))];
    for (const key of this.#lines.keys()) if (!kept.has(key)) this.#remove(key);
    for (const row of rows) this.#put(row);
    this.#notePlaces(wasEmpty);
  }

  /**
   * Changes a line in place, so that a click or the focus on its button is not lost.
   * @param {string} key
   * @param {Row | null} row
   */
  change(key, row) {
    if (row) {
      const { classList } = this.#put(row).element;
      classList.add("fresh");
      setTimeout(() => classList.remove("fresh"), 100);
    } else this.#remove(key);
    this.#notePlaces(false);
  }

  /** @param {Row} row */
  #put(row) {
    let line = this.#lines.get(row.key);
    if (!line) {
      line = new Line(row, this.labels, this.onPress, this.onPressAfterMove);
      const [next] = [...this.#lines.keys()].filter((key) => key > row.key).sort();
      this.body.insertBefore(line.element, this.#lines.get(next)?.element ?? null);
      this.#lines.set(row.key, line);
    }
    line.row = row;
    line.draw(this.#viewer);
    return line;
  }

  /** @param {string} key */
  #remove(key) {
    this.#lines.get(key)?.element.remove();
    this.#lines.delete(key);
  }

  /** @param {boolean} isExpected */
  #notePlaces(isExpected) {
    for (const line of this.#lines.values()) line.notePlace(isExpected);
  }
}
