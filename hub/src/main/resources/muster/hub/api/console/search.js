// Key search. It reads fresh, takes all pages at once, and reads again for as long as it is shown.

import { keepPainting, now, repaint, sleep } from "./clock.js";
import { explainNothing } from "./hints.js";
import { getJson, getText, parseExactly } from "./hub.js";
import { answerLabel } from "./label.js";
import { showResults } from "./results.js";
import { byId, count, say, setAgedText, setText, showLines, some } from "./text.js";

const FRESH_MILLIS = 5000;
const PATIENCE_MILLIS = 30_000;

/** As many as `muster query` asks for, since the hub compares the keys of one page for look-alikes. */
const PAGE_ROWS = 10_000;
const MAX_PAGES = 10;
const MAX_CHECKED_KEYS = 10;

/** For each page, so that a long list costs the hub no more than a short one. */
const REFRESH_MILLIS = 1000;

/** The search on the page: its question, its last answer, and why the last read failed if it did. */
let shown = null;

/** A browser has only a few connections, so a search that is replaced must give up its own. */
let requests = new AbortController();

const query = async (parameters) => parseExactly(await getText("query", { ...parameters, abridged: true }, PATIENCE_MILLIS, requests.signal));

/**
 * The hub finds all look-alike keys and hidden reports, and lists all the reports of a contested key,
 * only when it is asked for one whole key.
 */
async function readWholeKeys({ kind, prefix, key: wholeKey }, pages) {
  const found = new Set(pages.flatMap((page) => page.results).map((result) => result.key));
  const allChecked = found.size <= MAX_CHECKED_KEYS;
  const keys = new Set([prefix ?? wholeKey, ...(allChecked ? found : [])].filter(Boolean));
  const proof = pages[0].evidence?.proof_hash;
  const exact = proof ? await Promise.all([...keys].map((key) => query({ kind, key, proof, limit: 1 }))) : [];
  const doubts = [...pages, ...exact].flatMap((reading) => reading.doubts ?? []);
  return { doubts: [...new Set(doubts.map((doubt) => doubt.text))], allChecked, wholeRows: exact.flatMap((reading) => reading.results) };
}

async function read(question) {
  const asked = now();
  const page = (which) => query({ ...question, limit: PAGE_ROWS, ...which });
  const pages = [await page({ fresh_ms: FRESH_MILLIS })];
  while (pages.at(-1).cursor && pages.length < MAX_PAGES && pages.flatMap((one) => one.results).length < PAGE_ROWS) {
    pages.push(await page({ cursor: pages.at(-1).cursor }));
  }
  const weakest = pages.find((one) => one.status !== "complete") ?? pages[0];
  const partial = Boolean(pages.at(-1).cursor);
  const { wholeRows, ...checks } = await readWholeKeys(question, pages);
  const whole = (row) => wholeRows.find(({ key, op }) => key === row.key && op === row.op) ?? { ...row, onlyTwo: true };
  const results = pages.flatMap((one) => one.results).map((row) => (question.contested ? whole(row) : row));
  const { known, hint } = results.length || partial ? { known: true } : await explainNothing(question.kind, question.prefix ?? question.key);
  // Among keys that exist, an empty list of contested ones is good news.
  const unknown = !known || (!results.length && !partial && !question.contested);
  return { asked, pages, results, partial, unknown, hint, complete: weakest.status === "complete", reasons: weakest.reasons, ...checks };
}

/** What a dispatcher should know even of a complete answer. */
function cautions(pages) {
  const [{ declared_loss: declaredLoss, refusals = [], silent, silent_count: silentCount, unoffered }] = pages;
  return [
    declaredLoss,
    ...refusals,
    pages.at(-1).cursor && "The list is too long, and is cut short: later keys, and the newest entries of the last one, may be missing. Type more of the key.",
    silent.length && `Silent, and may know more: ${some(silent, silentCount)}.`,
    unoffered.length && `Wrote reports that have reached no hub: ${some([...new Set(unoffered.map((range) => range.unit))])}.`,
  ].filter(Boolean);
}

function show({ pages, results, doubts, allChecked, hint }, isFirst) {
  const keys = showResults(results);
  if (isFirst) byId("results").scrollTop = 0;
  const advice = allChecked ? "" : " Open a key before you dispatch on it, to check for look-alike keys and hidden reports.";
  setText(byId("search-count"), keys ? `${count(keys)} found.${advice}` : pages.at(-1).cursor ? "Nothing found so far." : "Nothing found.");
  showLines(byId("search-doubts"), doubts);
  showLines(byId("search-cautions"), [...(hint ? [hint] : []), ...cautions(pages)]);
}

async function follow(search) {
  while (shown === search) {
    if (!document.hidden) {
      const outcome = await read(search.question).then((answer) => ({ answer, problem: null }), (problem) => ({ problem }));
      if (shown !== search) return;
      const isFirst = !search.answer;
      Object.assign(search, outcome);
      if (outcome.answer) show(outcome.answer, isFirst);
      else if ([400, 403].includes(outcome.problem.status)) return refuse(outcome.problem);
      repaint();
    }
    await sleep(REFRESH_MILLIS * (search.answer?.pages.length ?? 1));
  }
}

/** Asking again would not help. */
function refuse(problem) {
  clearSearch();
  say(byId("search-label"), "bad", problem.message);
}

keepPainting(() => {
  if (!shown) return;
  const { answer, problem } = shown;
  const waiting = { tone: problem ? "bad" : "quiet", text: problem?.message ?? "Searching…", reasons: [] };
  const { tone, text, reasons } = answer ? answerLabel(answer, problem) : waiting;
  byId("search-label").className = tone;
  setAgedText(byId("search-label"), text);
  showLines(byId("search-reasons"), reasons);
  byId("results").className = `label-${tone}`;
});

export function clearSearch() {
  shown = null;
  requests.abort();
  requests = new AbortController();
  showResults([]);
  delete byId("search-label").dataset.widest;
  for (const id of ["search-label", "search-count", "search-reasons", "search-doubts", "search-cautions"]) byId(id).replaceChildren();
}

/** By field, a link's text and what the field made of it: a field drops line breaks. */
const linked = {};

function fill(id, text) {
  byId(id).value = text;
  linked[id] = { text, inField: byId(id).value };
}

const unedited = (id) => (linked[id]?.inField === byId(id).value ? linked[id].text : null);

/** A phone's keyboard adds a space to a word, but a kind that the hub has suggested is exact. */
function typedKind() {
  const { value } = byId("kind");
  return [...byId("kinds").options].some((kind) => kind.value === value) ? value : value.trim();
}

export function searchFor(kind, key, view, whole) {
  byId("whole").checked = whole;
  fill("kind", kind);
  fill("key", key);
  byId("view").value = view === "history" || view === "contested" ? view : "values";
  byId("search").requestSubmit();
}

byId("search").addEventListener("submit", (event) => {
  event.preventDefault();
  const [kind, key, view] = [unedited("kind") ?? typedKind(), unedited("key") ?? byId("key").value, byId("view").value];
  const whole = byId("whole").checked && key !== "" && view !== "contested";
  history.replaceState(null, "", `#${new URLSearchParams({ kind, ...(whole && { whole }), key, ...(view !== "values" && { show: view }) })}`);
  clearSearch();
  shown = { question: { kind, [whole ? "key" : "prefix"]: key, history: view === "history", contested: view === "contested" }, answer: null, problem: null };
  repaint();
  follow(shown);
});

// Only suggestions: if the hub cannot list its kinds, a search will say what is wrong.
byId("kind").addEventListener("focus", async () => {
  const { results } = await getJson("kinds", {}, PATIENCE_MILLIS).catch(() => ({ results: [] }));
  byId("kinds").replaceChildren(...results.map(({ kind }) => new Option("", kind)));
});
