// Finds decisions: at the hub or else in the mirror, and among those that the unit has yet to save.

import { sleep } from "./clock.js";
import { getText, parseExactly } from "./hub.js";
import { lastComplete } from "./label.js";
import { mirrorLabel, readMirror } from "./mirror.js";
import { dropRequests, query, readCancelled, readPages } from "./pages.js";
import { markCancelled, marksOn, when } from "./results.js";
import { unmetItems, VERDICTS } from "./ruling.js";
import { byId, clockTime, count, element, folded, inOrder, say, showLines, userText } from "./text.js";
import { foldAfter, valueView } from "./value.js";

const UNFOLDED = 50;
const SLOW_MILLIS = 7000;
const PATIENCE_MILLIS = 10_000;

let searches = 0;
let lastTyped = "";

const entriesIn = (results) => results.flatMap((row) => (row.op === "log" && !row.state ? row.value.map((entry) => ({ ...entry, key: row.key })) : [row]));
const distinct = (entries) => [...new Map(entries.map((entry) => [entry.record_id, entry])).values()];
const startingLike = (typed) => ({ key }) => folded(key).startsWith(folded(typed));

/** A filter of values would leave out the decisions that were cancelled. */
async function history(prefix, at, narrowing = []) {
  const keys = { kind: "decision", prefix };
  const pages = await readPages({ keys: { ...keys, history: true }, narrowing }, at);
  const results = pages.flatMap((page) => page.results);
  const cancelled = await readCancelled(keys, pages, results);
  return { pages, entries: results.map((row) => markCancelled(row, cancelled)) };
}

/** The spellings that the hubs take for that ref. A cancelled decision is in no doubt, but its cancellation is. */
async function spellingsOf(ref, at) {
  const doubtsIn = (kind) => query({ kind, key: ref, doubts: true, ...at }).then(({ results }) => results, (problem) => (problem.status === 403 ? [] : Promise.reject(problem)));
  return (await Promise.all(["decision", "cancellation"].map(doubtsIn))).flat().map(({ key }) => key);
}

async function historiesOf(typed) {
  // A hub refuses a filter on a kind until its first record.
  if (!typed) return [await history("", undefined, [["after", "24h"]]).catch((problem) => (problem.status === 400 ? history("") : Promise.reject(problem)))];
  const asTyped = await history(typed);
  const proof = asTyped.pages[0].evidence?.proof_hash;
  const at = proof && { proof };
  const others = new Set([typed.toUpperCase(), typed.toLowerCase(), ...(await spellingsOf(typed, at))]);
  others.delete(typed);
  return [asTyped, ...(await Promise.all([...others].map((prefix) => history(prefix, at))))];
}

async function atHub(typed) {
  const histories = await historiesOf(typed);
  const pages = histories.flatMap((one) => one.pages);
  const weakest = pages.find((page) => page.status !== "complete");
  const entries = distinct(histories.flatMap((one) => one.entries));
  const found = `${count(entries.length)} found at ${clockTime()}`;
  const cut = histories.some((one) => one.pages.at(-1).cursor) ? ["The list is cut short, and may lack the newest. Type more of the ref."] : [];
  const reasons = [...new Set([...cut, ...(weakest?.reasons ?? []), ...pages.flatMap((page) => page.doubts ?? []).map(({ text }) => text)])];
  if (weakest) return { entries, reasons, tone: "wait", text: `PROVISIONAL: ${found}, and more may be missing. ${lastComplete(weakest.complete_as_of)}` };
  const among = typed ? "all that were saved by then" : "all of the last 24 hours that were saved by then";
  const hint = typed && !entries.length ? " If that is only the start of a ref, spell it as the ref does." : "";
  return { entries, reasons, tone: reasons.length ? "wait" : "", text: `${found}, among ${among}.${hint}` };
}

async function inMirror(typed) {
  const answer = await readMirror({ keys: { kind: "decision", prefix: "" } });
  const entries = entriesIn([...answer.results, ...answer.unmerged]).filter(startingLike(typed));
  return { ...mirrorLabel({ ...answer, unknown: !entries.length }), entries };
}

/** Neither a hub nor the mirror need know what this unit has decided or cancelled lately. */
function withUnsaved({ entries = [], reasons = [], ...label }, unsaved, typed) {
  if (!unsaved) return { ...label, entries, tone: label.tone || "wait", reasons: [...reasons, "This unit's own unsaved decisions and cancellations could not be read."] };
  const listed = new Set(entries.map((entry) => entry.record_id));
  const own = unsaved.decisions.filter(startingLike(typed)).filter((entry) => !listed.has(entry.record_id));
  const cancelled = new Set(unsaved.cancelled);
  return {
    ...label,
    entries: [...entries, ...own.map((entry) => ({ ...entry, state: "unsaved" }))].map((entry) => (cancelled.has(entry.copy_of ?? entry.record_id) ? { ...entry, cancelled: true } : entry)),
    reasons: own.length ? [...reasons, `Also listed, from this unit, and not saved yet: ${count(own.length)}.`] : reasons,
  };
}

function cancelButton(ref) {
  const button = Object.assign(element("button", "plain", "Cancel…"), { type: "button" });
  button.addEventListener("click", () => {
    byId("cancel").reset();
    byId("cancel-ref").value = ref;
    byId("cancel-ref").focus();
  });
  return button;
}

/** Any unit can write anything under this kind, so what is no decision is shown as it is. */
function decisionView(value) {
  try {
    const [tone, word] = VERDICTS[value.verdict];
    const taken = value.verdict !== "no-go" && value.take?.length ? value.take.join(", ") : "";
    const lines = [["Because: ", value.override], ["Required: ", value.require?.join(", ")], ["Took: ", taken]].filter(([, text]) => text);
    return { taken, view: [element("b", tone, word), ...lines.map(([lead, text]) => element("p", "", lead, ...(text === value.override ? [userText(text)] : inOrder(text)))), element("ul", "", ...unmetItems(value))] };
  } catch {
    return { view: [valueView(value ?? null)] };
  }
}

function entryView(entry) {
  const { key, value, unit, time, state, unopened } = entry;
  const { taken, view } = decisionView(value);
  const mark = marksOn(entry).join(", ");
  const source = element("p", "quiet", "by ", userText(unit), ", ", ...when(time), unopened ? ` · the rest is ${unopened}` : "");
  const isVoid = entry.cancelled || entry.superseded || !["counted", "unmerged", "unsaved", undefined].includes(state);
  return element("div", "keyed", element("strong", "", userText(key)), element("div", "",
    element("p", "wait", mark ? element("b", "", mark) : ""), element("div", isVoid ? "void" : "", element("div", "", ...view)), source, taken && !isVoid ? cancelButton(key) : ""));
}

function showFound({ tone, text, reasons = [], entries = [] }) {
  say(byId("found-label"), tone, text);
  showLines(byId("found-reasons"), reasons);
  const newest = entries.toReversed().sort((a, b) => Date.parse(b.time) - Date.parse(a.time));
  byId("found").replaceChildren(...foldAfter(UNFOLDED, newest, (part) => part.map(entryView), (older) => `${count(older)} older`));
}

/** The mirror stands in for a hub that is slow, until that answers. Gives what is listed in the end. */
async function find(typed) {
  const search = ++searches;
  lastTyped = typed;
  dropRequests();
  showFound({ tone: "quiet", text: "Searching…" });
  // Asked first, since a record that is saved meanwhile would be in neither answer.
  const unsaved = await getText("unsaved", {}, PATIENCE_MILLIS).then(parseExactly, () => null);
  let listed = [];
  const show = (found) => {
    const whole = withUnsaved(found, unsaved, typed);
    listed = whole.entries;
    if (search === searches) showFound(whole);
  };
  const asked = atHub(typed).catch((problem) => ({ tone: "bad", text: `UNKNOWN. ${problem.message}`, isSilence: problem.isSilence }));
  const { isSilence } = await Promise.race([asked, sleep(SLOW_MILLIS).then(() => ({ isSilence: true }))]);
  const mirrored = isSilence && (await inMirror(typed).catch(() => null));
  if (isSilence) show(mirrored ?? { tone: "wait", text: "UNKNOWN. The hub has not answered." });
  const found = await asked;
  if (!mirrored || !found.isSilence) show(found);
  return listed;
}

export function findRef(ref) {
  byId("find-ref").value = ref;
  return find(ref);
}

/** For when this page has changed what the list shows. */
export const findAgain = () => searches && find(lastTyped);

/** Whether the hub shows that this unit's decision has been cancelled, as any unit may do. */
export async function isCancelledAtHub({ ref, unit, seq }) {
  const { results } = await getText("query", { kind: "decision", key: ref, history: true, abridged: true }, PATIENCE_MILLIS).then(parseExactly, () => ({ results: [] }));
  return results.some((entry) => entry.unit === unit && entry.seq === seq && entry.superseded);
}

byId("find").addEventListener("submit", (event) => {
  event.preventDefault();
  find(byId("find-ref").value.trim());
});
