/** The rows of a scan or a query, which say how current they are. */

import { RowTooLarge } from "./errors.js";
import { type Answer, type Page, Row, type RowId, type Version } from "./model.js";
import type { AllPages, Paging, ReadOptions } from "./options.js";

const DEFAULT_PAGE_SIZE = 500;

/**
 * Rows that are fetched a page at a time. Its properties concern the pages that have been fetched.
 * So once the iteration has ended they cover every row, and also the rows that are missing.
 * After an error, iterating again goes on from the same place.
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
  let unread: (Row | RowId)[] = [];
  let cursor: string | undefined | null;

  async function take(): Promise<Row | undefined> {
    for (;;) {
      const row = unread.pop();
      if (row instanceof Row) return row;
      if (row && !onTooLarge) throw new RowTooLarge(row);
      if (row) onTooLarge?.(row);
      else if (cursor === null) return undefined;
      else await fetchPage(cursor);
    }
  }

  async function fetchPage(from: string | undefined): Promise<void> {
    // The session carries whatever a strong first page saw to all the others.
    const isLater = from !== undefined && pull === "strong";
    const page = await read({ limit, pull: isLater ? "recent" : pull }, from);
    all.version = page.version;
    all.stale ||= page.stale;
    all.ageMs = Math.max(all.ageMs, page.ageMs);
    const { rows, tooLarge, next } = page.value;
    unread = (tooLarge.length > 0 ? [...rows, ...tooLarge].sort(compare) : [...rows]).reverse();
    cursor = next;
  }

  // A generator that has thrown seems to be complete. So this one yields its errors to `next`.
  async function* generate(): AsyncGenerator<Row | { error: unknown }, void> {
    for (let step; (step = await take().catch((error: unknown) => ({ error })));) yield step;
  }
  const steps = generate();
  const nextStep = steps.next.bind(steps);
  async function next(): Promise<IteratorResult<Row, void>> {
    const { done, value } = await nextStep();
    if (done) return { done, value };
    if (value instanceof Row) return { done: false, value };
    throw value.error;
  }
  const before = { version: undefined as Version | undefined, stale: false, ageMs: 0 };
  const all = Object.assign(steps as AsyncGenerator<Row, void>, before, { next });
  return all;
}
