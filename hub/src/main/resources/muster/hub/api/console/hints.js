// Says why a search may have found nothing, so that a slip does not pass for "no such report".

import { getJson } from "./hub.js";
import { folded, some } from "./text.js";

const PATIENCE_MILLIS = 30_000;
const SAMPLE_ROWS = 200;

const quoted = (names) => some(names.map((name) => JSON.stringify(name)));
const startAlike = (a, b) => folded(a).startsWith(folded(b)) || folded(b).startsWith(folded(a));

/** Keys that start as the typed text does, but for case and punctuation. Only a few pages are read. */
async function nearKeys(kind, typed) {
  const [first = ""] = typed.trim();
  const starts = new Set([typed.trim().toLowerCase(), typed.trim().toUpperCase(), first.toLowerCase(), first.toUpperCase()]);
  const pages = await Promise.all([...starts].map((prefix) => getJson("query", { kind, prefix, limit: SAMPLE_ROWS, abridged: true }, PATIENCE_MILLIS)));
  return [...new Set(pages.flatMap((page) => page.results).map(({ key }) => key))].filter((key) => folded(key).startsWith(folded(typed)));
}

export const unwrittenHint = (typed, lookAlikes) => `No report has the very key ${JSON.stringify(typed)}. Did you mean ${quoted(lookAlikes)}?`;

/** `known` is whether any key at all matches, whatever its state. */
export async function explainNothing(kind, typed) {
  const listed = await getJson("kinds", {}, PATIENCE_MILLIS);
  const kinds = listed.results.map((result) => result.kind);
  if (!kinds.includes(kind) && !listed.cursor) {
    const near = kinds.filter((other) => startAlike(other, kind));
    const advice = near.length ? ` Did you mean ${quoted(near)}?` : kinds.length ? ` The kinds are ${quoted(kinds)}.` : "";
    return { known: false, hint: `No report has the kind ${JSON.stringify(kind)}.${advice}` };
  }
  const any = await getJson("query", { kind, prefix: typed, limit: 1, abridged: true }, PATIENCE_MILLIS);
  if (any.results.length) return { known: true };
  const past = await getJson("query", { kind, prefix: typed, history: true, limit: 1, abridged: true }, PATIENCE_MILLIS);
  if (past.results.length) return { known: true, hint: `${JSON.stringify(past.results[0].key)} has reports, but none that counts. History shows them, and why.` };
  const near = await nearKeys(kind, typed);
  const advice = near.length ? `Did you mean ${quoted(near)}?` : "Capitals and punctuation count.";
  return { known: false, hint: `No key starts with ${JSON.stringify(typed)}. ${advice}` };
}
