// Key search. It reads fresh, takes all pages at once, and reads again for as long as it is shown.

import { keepPainting, millisSince, now, repaint, sleep } from "./clock.js";
import { cautionsOn, showCounts, totalOf } from "./counts.js";
import { explainNothing } from "./hints.js";
import { getText, parseExactly } from "./hub.js";
import { answerLabel, searchAnswered } from "./label.js";
import { clearMap, loadMap, showMap } from "./map.js";
import { fillForm, readForm } from "./question.js";
import { showResults } from "./results.js";
import { byId, count, say, setAgedText, setText, showLines, some } from "./text.js";

const FRESH_MILLIS = 5000;
const PATIENCE_MILLIS = 30_000;
const FILTER_PATIENCE_MILLIS = 90_000;

/** As many as `muster query` asks for, since the hub compares the keys of one page for look-alikes. */
const PAGE_ROWS = 10_000;
const MAX_PAGES = 10;
const MAX_CHECKED_KEYS = 10;

/** For each page, so that a long list costs the hub no more than a short one. */
const REFRESH_MILLIS = 1000;
const MAX_REST_MILLIS = 10_000;

/** The search on the page: its question, its last answer, and why the last read failed if it did. */
let shown = null;

/** A browser has only a few connections, so a search that is replaced must give up its own. */
let requests = new AbortController();

const query = async (parameters, narrowing = []) =>
  parseExactly(await getText("query", [...Object.entries({ ...parameters, abridged: true }), ...narrowing],
    narrowing.length ? FILTER_PATIENCE_MILLIS : PATIENCE_MILLIS, requests.signal));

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
  const keysInDoubt = new Set(doubts.filter((doubt) => doubt.kind === kind).map((doubt) => doubt.key));
  return { doubts: [...new Set(doubts.map((doubt) => doubt.text))], keysInDoubt, allChecked, wholeRows: exact.flatMap((reading) => reading.results) };
}

/** A hub lists encrypted reports as contested. Only with all of a key's reports open can it tell that they agree. */
async function readOpenedContests({ kind, prefix }, pages) {
  const proof = pages[0].evidence?.proof_hash;
  if (!proof || !pages.some((page) => page.results.some((row) => row.candidates.some((report) => report.protection === "erasable")))) return [];
  const opened = await readPages({ keys: { kind, prefix }, narrowing: [["where", "@contested=true"]] }, { proof });
  return opened.flatMap((page) => page.results);
}

async function readPages({ keys, narrowing }, at = { fresh_ms: FRESH_MILLIS }) {
  const page = (which) => query({ ...keys, limit: PAGE_ROWS, ...which }, narrowing);
  const pages = [await page(at)];
  while (pages.at(-1).cursor && pages.length < MAX_PAGES && pages.flatMap((one) => one.results).length < PAGE_ROWS) {
    pages.push(await page({ cursor: pages.at(-1).cursor }));
  }
  return pages;
}

/** A denied report is no part of a value, but a dispatcher should know of one that is newer than it. */
async function newerDenied({ kind, key, time }, proof) {
  const asked = { kind, key, history: true, after: time, limit: PAGE_ROWS };
  for (let page = await query({ ...asked, proof }); ; page = await query({ ...asked, cursor: page.cursor })) {
    const denied = page.results.find((record) => record.state === "denied");
    if (denied) return [`${JSON.stringify(key)} has a newer report from ${denied.unit}, which is outside that unit's grant and does not count. See History.`];
    if (!page.cursor) return [];
  }
}

async function listIn(pages, keys) {
  const partial = Boolean(pages.at(-1).cursor);
  const { wholeRows, ...checks } = await readWholeKeys(keys, pages);
  const contests = keys.contested ? await readOpenedContests(keys, pages) : [];
  const wholeByKey = new Map([...contests, ...wholeRows].filter(({ op }) => op === "set").map((row) => [row.key, row]));
  const listed = pages.flatMap((one) => one.results);
  const results = keys.contested ? listed.map((row) => wholeByKey.get(row.key) ?? { ...row, onlyTwo: true }).filter((row) => row.contested) : listed;
  const { known, hint } = results.length || partial ? { known: true } : await explainNothing(keys.kind, keys.prefix ?? keys.key);
  // Among keys that exist, an empty list of contested ones is good news.
  const unknown = !known || (!results.length && !partial && !keys.contested);
  const proof = pages[0].evidence?.proof_hash;
  const dated = wholeRows.filter(({ op, time }) => op === "set" && /^\d{4}-/.test(time));
  checks.doubts.push(...(await Promise.all(dated.map((row) => newerDenied(row, proof)))).flat());
  return { results, partial, unknown, hint, ...checks };
}

const countsIn = ([{ results, summary, doubts = [] }]) =>
  ({ results: [], groups: results, unknown: summary.count === 0, contested: summary.contested > 0, doubts: doubts.map((doubt) => doubt.text) });

/** The hub says where each row is, at the list's own proof. It is asked again only when the list has changed. */
async function readPlaces({ keys, narrowing }, { pages, results, doubts, partial }, before) {
  const proof = pages[0].evidence?.proof_hash;
  if (partial || !proof) return null;
  const content = JSON.stringify([results, doubts]);
  return before?.content === content ? before : { content, features: (await query({ ...keys, proof, format: "geojson" }, narrowing)).features };
}

async function read(question, before) {
  const asked = now();
  const pages = await readPages(question);
  const weakest = pages.find((one) => one.status !== "complete") ?? pages[0];
  const found = question.view === "counts" ? countsIn(pages) : await listIn(pages, question.keys);
  const answer = { asked, pages, complete: weakest.status === "complete", reasons: weakest.reasons, ...found };
  if (question.view !== "map") return answer;
  const [places] = await Promise.all([readPlaces(question, answer, before?.places), loadMap()]);
  return { ...answer, places };
}

/** What a dispatcher should know even of a complete answer. */
function cautions(pages) {
  const [{ declared_loss: declaredLoss, refusals = [], silent, silent_count: silentCount, unoffered, summary }] = pages;
  return [
    declaredLoss,
    ...refusals,
    ...(summary ? cautionsOn(summary) : []),
    pages.at(-1).cursor && "The list is too long, and is cut short: later keys, and the newest entries of the last one, may be missing. Type more of the key.",
    silent.length && `Silent, and may know more: ${some(silent, silentCount)}.`,
    unoffered.length && `Wrote reports that have reached no hub: ${some([...new Set(unoffered.map((range) => range.unit))])}.`,
  ].filter(Boolean);
}

function show({ pages, results, groups, places, doubts, keysInDoubt, allChecked, hint }, isFirst) {
  const keys = showResults(results, keysInDoubt);
  if (isFirst) byId("results").scrollTop = 0;
  const advice = allChecked ? "" : " Open a key before you dispatch on it, to check for look-alike keys and hidden reports.";
  const entries = results.reduce((sum, row) => sum + (row.op === "log" && !row.state ? row.value.length : 1), 0);
  const listed = keys ? `${count(keys)} found${entries > keys ? `, with ${count(entries)} entries` : ""}.${advice}` : pages.at(-1).cursor ? "Nothing found so far." : "Nothing found.";
  setText(byId("search-count"), groups ? totalOf(pages[0].summary) : listed);
  showCounts(groups ?? []);
  if (places !== undefined) showMap(places?.features);
  showLines(byId("search-doubts"), doubts);
  showLines(byId("search-cautions"), [...(hint ? [hint] : []), ...cautions(pages)]);
}

async function follow(search) {
  while (shown === search) {
    const began = now();
    if (!document.hidden) {
      const outcome = await read(search.question, search.answer).then((answer) => ({ answer, problem: null }), (problem) => ({ problem }));
      if (shown !== search) return;
      const isFirst = !search.answer;
      Object.assign(search, outcome);
      searchAnswered(search.answer);
      if (outcome.answer) show(outcome.answer, isFirst);
      else if ([400, 403].includes(outcome.problem.status)) return refuse(outcome.problem);
      repaint();
    }
    // A count or a filter may read a whole kind for one short page.
    const workMillis = search.question.narrowing.length ? Math.min(2 * millisSince(began), MAX_REST_MILLIS) : 0;
    await sleep(Math.max(workMillis, REFRESH_MILLIS * (search.answer?.pages.length ?? 1)));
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
  for (const id of ["results", "counts", "map"]) {
    for (const each of ["good", "wait", "bad"]) byId(id).classList.toggle(`label-${each}`, each === tone);
  }
});

export function clearSearch() {
  shown = null;
  searchAnswered(null);
  requests.abort();
  requests = new AbortController();
  showResults([]);
  showCounts([]);
  clearMap();
  delete byId("search-label").dataset.widest;
  for (const id of ["search-label", "search-count", "search-reasons", "search-doubts", "search-cautions"]) byId(id).replaceChildren();
}

export function searchFor(link) {
  fillForm(link);
  byId("search").requestSubmit();
}

byId("search").addEventListener("submit", (event) => {
  event.preventDefault();
  const question = readForm();
  history.replaceState(null, "", `#${question.link}`);
  clearSearch();
  shown = { question, answer: null, problem: null };
  repaint();
  follow(shown);
});
