// Reads the pages of a hub's answer, fresh and all at once.

import { getText, parseExactly } from "./hub.js";

const FRESH_MILLIS = 5000;
const PATIENCE_MILLIS = 30_000;
const FILTER_PATIENCE_MILLIS = 90_000;

const PAGE_ROWS = 10_000;
const MAX_PAGES = 10;

/** A browser has only a few connections, so a search that is replaced must give up its own. */
export let requests = new AbortController();

export function dropRequests() {
  requests.abort();
  requests = new AbortController();
}

export const query = async (parameters, narrowing = []) =>
  parseExactly(await getText("query", [...Object.entries({ ...parameters, abridged: true }), ...narrowing],
    narrowing.length ? FILTER_PATIENCE_MILLIS : PATIENCE_MILLIS, requests.signal));

export async function readPages({ keys, narrowing }, at = { fresh_ms: FRESH_MILLIS }) {
  const page = (which) => query({ ...keys, limit: PAGE_ROWS, ...which }, narrowing);
  const pages = [await page(at)];
  while (pages.at(-1).cursor && pages.length < MAX_PAGES && pages.flatMap((one) => one.results).length < PAGE_ROWS) {
    pages.push(await page({ cursor: pages.at(-1).cursor }));
  }
  return pages;
}

/** The ids of the decisions that a cancellation names. A token that may not read those sees them as superseded. */
export async function readCancelled({ kind, key, prefix }, [{ evidence }], results) {
  if (kind !== "decision" || !results.length) return new Set();
  const keys = { kind: "cancellation", ...(key === undefined ? { prefix } : { key }) };
  const pages = await readPages({ keys, narrowing: [] }, { proof: evidence.proof_hash }).catch((problem) => (problem.status === 403 ? [] : Promise.reject(problem)));
  return new Set(pages.flatMap((page) => page.results).filter(({ op }) => op === "log").flatMap((log) => log.value).flatMap((entry) => entry.supersedes ?? []));
}
