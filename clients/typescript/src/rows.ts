/** The rows of a scan or a query, which say how current they are. */

import { RowTooLarge } from "./errors.js";
import { type Answer, type Page, Row, type RowId, type Version } from "./model.js";
import type { AllPages, Paging, ReadOptions } from "./options.js";

const DEFAULT_PAGE_SIZE = 500;

/**
 * Rows that are fetched a page at a time. Its properties concern the pages that have been fetched.
 * So once the iteration has ended they cover every row, and also the rows that are missing.
 */
export interface Rows extends AsyncGenerator<Row, void> {
  /** The version of the latest page, which has the latest row. */
  readonly version: Version | undefined;
  /** Whether any page was stale. */
  readonly stale: boolean;
  /** The greatest age of any page. */
  readonly ageMs: number;
}

/** The rows of every page. `compare` puts those that are too large among the others. */
export function allRows(
  { pageSize: limit = DEFAULT_PAGE_SIZE, pull, onTooLarge }: AllPages & ReadOptions,
  read: (paging: Paging, next?: string) => Promise<Answer<Page>>,
  compare: (a: Row | RowId, b: Row | RowId) => number,
): Rows {
  async function* generate(): AsyncGenerator<Row, void> {
    let page = await read({ limit, pull });
    for (;;) {
      all.version = page.version;
      all.stale ||= page.stale;
      all.ageMs = Math.max(all.ageMs, page.ageMs);
      const { rows, tooLarge, next } = page.value;
      for (const row of tooLarge.length > 0 ? [...rows, ...tooLarge].sort(compare) : rows) {
        if (row instanceof Row) yield row;
        else if (onTooLarge) onTooLarge(row);
        else throw new RowTooLarge(row);
      }
      if (next === null) return;
      // The session carries whatever a strong first page saw to all the others.
      page = await read({ limit, pull: pull === "strong" ? "recent" : pull }, next);
    }
  }
  const before = { version: undefined as Version | undefined, stale: false, ageMs: 0 };
  const all = Object.assign(generate(), before);
  return all;
}
