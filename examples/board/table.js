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
export function text(value = "") {
  return typeof value === "string" ? value : stringifyJson(value);
}

export class LoadTable {
  /** @type {Map<string, { row: Row, line: HTMLTableRowElement, button: HTMLButtonElement }>} */
  #shown = new Map();

  /**
   * @param {HTMLElement} body
   * @param {(row: Row) => Promise<void>} onClick
   */
  constructor(body, onClick) {
    this.body = body;
    this.onClick = onClick;
  }

  /** @param {Row[]} rows */
  replace(rows) {
    for (const key of this.#shown.keys()) this.remove(key);
    for (const row of rows) this.show(row);
  }

  /** @param {string} key */
  remove(key) {
    this.#shown.get(key)?.line.remove();
    this.#shown.delete(key);
  }

  /**
   * Changes a line in place, so that a click or the focus on its button is not lost.
   * @param {Row} row
   */
  show(row) {
    const known = this.#shown.get(row.key);
    const shown = Object.assign(known ?? this.#add(row), { row });
    const { cargo, status, driver, region } = row.registers;
    [row.key, cargo, status, driver, row.counters.scans ?? 0, region].forEach((value, at) => {
      shown.line.cells[at].textContent = text(value);
    });
    shown.button.textContent = status === "open" ? "Claim" : "Release";
    shown.line.classList.toggle("fresh", known !== undefined);
    setTimeout(() => shown.line.classList.remove("fresh"), 100);
  }

  /** @param {Row} row */
  #add(row) {
    const [line, button] = [document.createElement("tr"), document.createElement("button")];
    const shown = { row, line, button };
    for (let cell = 0; cell < 6; cell++) line.insertCell();
    line.insertCell().append(button);
    button.addEventListener("click", async () => {
      button.disabled = true;
      await this.onClick(shown.row);
      button.disabled = false;
    });
    const [next] = [...this.#shown.keys()].filter((key) => key > row.key).sort();
    this.body.insertBefore(line, this.#shown.get(next)?.line ?? null);
    this.#shown.set(row.key, shown);
    return shown;
  }
}
