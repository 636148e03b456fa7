// Key search. It reads fresh, takes all pages at once, and reads again for as long as it is shown.

import { checkKeys } from "./checks.js";
import { keepPainting, millisSince, now, repaint, sleep } from "./clock.js";
import { cautionsOn, showCounts, totalOf } from "./counts.js";
import { explainNothing, unwrittenHint } from "./hints.js";
import { atDesk, PACE } from "./hub.js";
import { answerLabel, hubProblem, searchAnswered } from "./label.js";
import { clearMap, loadMap, showMap } from "./map.js";
import { keyedReports, mirrorLabel, readMirror, unmergedView } from "./mirror.js";
import { dropRequests, query, readCancelled, readPages, requests } from "./pages.js";
import { offerProof, withdrawProof } from "./proof.js";
import { fillForm, readForm } from "./question.js";
import { showResults } from "./results.js";
import { byId, count, say, setAgedText, setText, showLines, some } from "./text.js";

/** For each page, so that a long list costs the hub no more than a short one. */
const REFRESH_MILLIS = 1000;
const MAX_REST_MILLIS = 10_000;

/** The search on the page: its question, its last answer, and why the last read failed if it did. */
let shown = null;

async function listIn(pages, { keys, view }) {
  const partial = Boolean(pages.at(-1).cursor);
  // A hub lists encrypted reports as contested, and then opens those that it can, which may agree.
  const listed = pages.flatMap((one) => one.results);
  const results = listed.filter((row) => view !== "contested" || row.contested);
  const [{ summary: counted }] = pages;
  const summary = counted && !partial && !keys.history
    ? { ...counted, count: counted.count - (listed.length - results.length), contested: results.filter((row) => row.contested).length }
    : counted;
  const { known, hint } = results.length || partial ? { known: true } : await explainNothing(keys.kind, keys.prefix ?? keys.key);
  // Among keys that exist, an empty list of contested ones is good news.
  const unknown = !known || (!results.length && !partial && view !== "contested");
  return { results, summary, partial, unknown, hint, cancelled: await readCancelled(keys, pages, results) };
}

const countsIn = ([{ results, summary }]) => ({ results: [], summary, groups: results, unknown: summary.count === 0, contested: summary.contested > 0 });

/** The hub says where each row is, at the list's own proof. It is asked again only when the list has changed. */
async function readPlaces({ keys, narrowing }, { pages, results, doubts, findings, partial }, before) {
  const proof = pages[0].evidence?.proof_hash;
  if (partial || !proof) return null;
  const content = JSON.stringify([results, doubts, [...findings.keys()]]);
  if (before?.content === content) return before;
  return { content, features: results.length ? (await query({ ...keys, proof, format: "geojson" }, narrowing)).features : [] };
}

async function read(question, before) {
  const asked = now();
  const pages = await readPages(question);
  const weakest = pages.find((one) => one.status !== "complete") ?? pages[0];
  const [found, checks] = await Promise.all([
    question.view === "counts" ? countsIn(pages) : listIn(pages, question),
    checkKeys(question.keys.kind, pages, requests.signal),
  ]);
  const answer = { asked, pages, complete: weakest.status === "complete", completeAsOf: weakest.complete_as_of, reasons: weakest.reasons, ...found, ...checks };
  if (question.view !== "map") return answer;
  const [places] = await Promise.all([readPlaces(question, answer, before?.places), loadMap()]);
  return { ...answer, places };
}

/** What a dispatcher should know even of a complete answer. */
function cautions({ pages, summary }) {
  const [{ declared_loss: declaredLoss, refusals = [], silent, silent_count: silentCount, unoffered }] = pages;
  return [
    declaredLoss,
    ...refusals,
    ...(summary ? cautionsOn(summary) : []),
    pages.at(-1).cursor && "The list is too long, and is cut short: later keys, and the newest entries of the last one, may be missing. Type more of the key.",
    silent.length && `Silent, and may know more: ${some(silent, silentCount)}.`,
    unoffered.length && `Wrote reports that are not in this answer yet: ${some([...new Set(unoffered.map((range) => range.unit))])}.`,
  ].filter(Boolean);
}

function show(question, answer, isFirst) {
  const { pages, results, groups, places, doubts, denials, findings, cancelled, lookAlikes, hint } = answer;
  const keys = showResults(results, findings, cancelled);
  if (isFirst) byId("results").scrollTop = 0;
  const entries = results.reduce((sum, row) => sum + (row.op === "log" && !row.state ? row.value.length : 1), 0);
  const listed = keys ? `${count(keys)} found${entries > keys ? `, with ${count(entries)} entries` : ""}.` : pages.at(-1).cursor ? "Nothing found so far." : "Nothing found.";
  setText(byId("search-count"), groups ? totalOf(pages[0].summary) : listed);
  showCounts(groups ?? []);
  if (places !== undefined) showMap(places?.features, findings);
  showLines(byId("search-doubts"), doubts);
  const advice = lookAlikes.length ? unwrittenHint(question.keys.key ?? question.keys.prefix, lookAlikes) : hint;
  showLines(byId("search-cautions"), [...(advice ? [advice] : []), ...denials, ...cautions(answer)]);
  byId("unmerged").replaceChildren();
  offerProof(question, answer);
}

function showMirrored({ results, unmerged, doubts }) {
  const keys = showResults(results, new Map(doubts.map((doubt) => [doubt.key, { doubts: [doubt], denied: [] }])));
  setText(byId("search-count"), keys ? `${count(keys)} in the mirror.` : "");
  showLines(byId("search-doubts"), doubts.map(({ text }) => text));
  showLines(byId("search-cautions"), []);
  byId("unmerged").replaceChildren(...unmergedView(unmerged));
  withdrawProof();
}

/** The hub's last answer stays, and the unit may have written since. */
async function showOwnReports(search) {
  const { answer } = search;
  const { unmerged = [] } = await readMirror({ keys: search.question.keys }).catch(() => ({}));
  const listed = JSON.stringify(answer.results);
  const own = unmerged.filter((report) => !listed.includes(report.record_id));
  if (shown !== search || search.answer !== answer || answer.ownShown === JSON.stringify(own)) return;
  answer.ownShown = JSON.stringify(own);
  byId("unmerged").replaceChildren(...keyedReports("This unit's own reports, which the hub's last answer may lack", own));
}

/** While the hub is silent, a unit's mirror stands in for it, unless the page has a later answer from the hub. */
async function followMirror(search) {
  const isSilent = () => (search.problem ?? (search.answer ? null : hubProblem()))?.isSilence;
  for (; shown === search; await sleep(REFRESH_MILLIS)) {
    if (document.hidden || !isSilent()) continue;
    const { mirrored, problem } = await readMirror(search.question).then((found) => ({ mirrored: found }), (refusal) => ({ problem: refusal }));
    if (shown !== search || !isSilent()) continue;
    if (search.answer && !(Date.parse(mirrored?.complete_as_of) > search.answer.asked.wall)) {
      await showOwnReports(search);
      continue;
    }
    const before = search.mirrored;
    Object.assign(search, { answer: null, mirrored, mirrorProblem: problem });
    if (JSON.stringify(before) !== JSON.stringify(mirrored)) showMirrored(mirrored ?? { results: [], unmerged: [], doubts: [] });
    repaint();
  }
}

async function follow(search) {
  while (shown === search) {
    const began = now();
    if (!document.hidden) {
      const outcome = await read(search.question, search.answer).then((answer) => ({ answer, problem: null }), (problem) => ({ problem }));
      if (shown !== search) return;
      if (outcome.problem?.status === 400 && search.answer) {
        // A provisional hub cannot tell that a field is misspelt. What it answered is not out of date, but void.
        clearSearch();
        shown = Object.assign(search, { answer: null });
      }
      const isFirst = !search.answer;
      Object.assign(search, outcome, outcome.answer && { mirrored: null, mirrorProblem: null });
      searchAnswered(search.answer);
      if (outcome.problem?.status === 403) return refuse(outcome.problem);
      try {
        if (outcome.answer) show(search.question, outcome.answer, isFirst);
      } catch (fault) {
        // What is half drawn must not pass for the answer, and the next may be drawn whole.
        search.problem = new Error(`This page could not draw the answer: ${fault.message}`);
        withdrawProof();
      }
      repaint();
    }
    // A count or a filter may read a whole kind for one short page.
    const workMillis = search.question.narrowing.length ? Math.min(2 * millisSince(began), MAX_REST_MILLIS) : 0;
    await sleep(Math.max(workMillis, PACE * REFRESH_MILLIS * (search.answer?.pages.length ?? 1)));
  }
}

/** Asking again would not help. It may after a 400, which a kind or a field gets until its first record comes. */
function refuse(problem) {
  clearSearch();
  say(byId("search-label"), "bad", problem.message);
}

keepPainting(() => {
  if (!shown) return;
  const { answer, problem, mirrored, mirrorProblem } = shown;
  const waiting = { tone: problem ? "bad" : "quiet", text: problem?.message ?? "Searching…", reasons: mirrorProblem ? [mirrorProblem.message] : [] };
  const { tone, text, reasons } = answer ? answerLabel(answer, problem) : mirrored ? mirrorLabel(mirrored) : waiting;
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
  dropRequests();
  showResults([]);
  showCounts([]);
  clearMap();
  withdrawProof();
  delete byId("search-label").dataset.widest;
  for (const id of ["search-label", "search-count", "search-reasons", "search-doubts", "search-cautions", "unmerged"]) byId(id).replaceChildren();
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
  if (atDesk) followMirror(shown);
});
