// Finds decisions, at the hub or else in the mirror, and cancels them.

import { sleep } from "./clock.js";
import { lastComplete } from "./label.js";
import { mirrorLabel, readMirror } from "./mirror.js";
import { dropRequests, readCancelled, readPages } from "./pages.js";
import { markCancelled, marksOn, when } from "./results.js";
import { askUnit, clockTime, savingWords, unmetItems, VERDICTS } from "./ruling.js";
import { byId, count, element, say, showLines, some, userText } from "./text.js";
import { foldAfter, valueView } from "./value.js";

const UNFOLDED = 50;
const SLOW_MILLIS = 7000;

let searches = 0;
let cancelListener = () => {};

export function onCancelled(listener) {
  cancelListener = listener;
}

const entriesIn = (results) => results.flatMap((row) => (row.op === "log" && !row.state ? row.value.map((entry) => ({ ...entry, key: row.key })) : [row]));

async function atHub(keys) {
  // A filter of values would leave out the decisions that were cancelled.
  const read = (narrowing) => readPages({ keys: { ...keys, history: true }, narrowing });
  // A hub refuses a filter on a kind until its first record.
  const pages = await (keys.prefix ? read([]) : read([["after", "24h"]]).catch((problem) => (problem.status === 400 ? read([]) : Promise.reject(problem))));
  const results = pages.flatMap((page) => page.results);
  const cancelled = await readCancelled(keys, pages, results);
  const weakest = pages.find((page) => page.status !== "complete");
  const entries = results.map((row) => markCancelled(row, cancelled));
  const found = `${count(entries.length)} found at ${clockTime()}`;
  const cut = pages.at(-1).cursor ? ["The list is cut short, and may lack the newest. Type more of the ref."] : [];
  const reasons = [...cut, ...(weakest?.reasons ?? []), ...pages.flatMap((page) => page.doubts ?? []).map(({ text }) => text)];
  if (weakest) return { entries, reasons, tone: "wait", text: `PROVISIONAL: ${found}, and more may be missing. ${lastComplete(weakest.complete_as_of)}` };
  return { entries, reasons, tone: reasons.length ? "wait" : "", text: `${found}, among all that were saved by then.` };
}

async function inMirror(keys) {
  const answer = await readMirror({ keys });
  const entries = entriesIn([...answer.results, ...answer.unmerged]).map((entry) => (answer.withdrawn.includes(entry.record_id) ? { ...entry, cancelled: true } : entry));
  return { ...mirrorLabel(answer), entries };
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
    return { taken, view: [element("b", tone, word), ...lines.map(([lead, text]) => element("p", "", lead, userText(text))), element("ul", "", ...unmetItems(value))] };
  } catch {
    return { view: [valueView(value ?? null)] };
  }
}

function entryView(entry) {
  const { key, value, unit, time, state, unopened } = entry;
  const { taken, view } = decisionView(value);
  const mark = marksOn(entry).join(", ");
  const source = element("p", "quiet", "by ", userText(unit), ", ", ...when(time), unopened ? ` · the rest is ${unopened}` : "");
  const isVoid = entry.cancelled || entry.superseded || !["counted", "unmerged", undefined].includes(state);
  return element("div", "keyed", element("strong", "", userText(key)), element("div", "",
    element("p", "wait", mark ? element("b", "", mark) : ""), element("div", isVoid ? "void" : "", element("div", "", ...view)), source, taken && !isVoid ? cancelButton(key) : ""));
}

function showFound({ tone, text, reasons = [], entries = [] }) {
  say(byId("found-label"), tone, text);
  showLines(byId("found-reasons"), reasons);
  const newest = entries.toReversed().sort((a, b) => Date.parse(b.time) - Date.parse(a.time));
  byId("found").replaceChildren(...foldAfter(UNFOLDED, newest, (part) => part.map(entryView), (older) => `${count(older)} older`));
}

/** The mirror stands in for a hub that is slow, until that answers. Says whether the hub found none. */
async function find() {
  const search = ++searches;
  const keys = { kind: "decision", prefix: byId("find-ref").value.trim() };
  const show = (found) => search === searches && showFound(found);
  dropRequests();
  show({ tone: "quiet", text: "Searching…" });
  const asked = atHub(keys).catch((problem) => ({ tone: "bad", text: `UNKNOWN. ${problem.message}`, isSilence: problem.isSilence }));
  const { isSilence } = await Promise.race([asked, sleep(SLOW_MILLIS).then(() => ({ isSilence: true }))]);
  const mirrored = isSilence && (await inMirror(keys).catch(() => null));
  if (mirrored) show(mirrored);
  const found = await asked;
  if (!mirrored || !found.isSilence) show(found);
  return search === searches && found.entries?.length === 0;
}

/** Its decision may have another spelling, and is then among the last day's. */
export async function findRef(ref) {
  byId("find-ref").value = ref;
  if (!(await find())) return;
  byId("find-ref").value = "";
  find();
}

const linesIn = (id) => byId(id).value.split("\n").map((line) => line.trim()).filter(Boolean);

async function cancel() {
  const ref = byId("cancel-ref").value.trim();
  byId("cancel-now").disabled = true;
  say(byId("cancelled"), "quiet", "Asking the hub…");
  showLines(byId("cancel-cautions"), []);
  const reply = await askUnit("cancel?wait=5s", { ref, taken_by: linesIn("taken-by"), despite: linesIn("received-at"), override: byId("cancel-reason").value.trim() || undefined });
  byId("cancel-now").disabled = false;
  if (!reply.state) {
    if (reply.code === 400) byId("cancel").querySelector("details").open = true;
    const isUnknown = reply.code === 0 || reply.code >= 500;
    return say(byId("cancelled"), "bad", isUnknown ? `UNKNOWN. ${reply.error} It is safe to try again: stock comes back only once.` : `Refused. ${reply.error}`);
  }
  const [tone, saving] = savingWords(reply);
  say(byId("cancelled"), tone, tone === "bad" ? saving : `Cancelled: ${ref}. Put back: ${reply.returned.join(", ")}. ${saving}`);
  showLines(byId("cancel-cautions"), [
    !reply.receipts_checked && "With no complete read, another depot may have received these goods unseen.",
    reply.standing_at.length && `Also took stock under this ref, which stands: ${some(reply.standing_at)}.`,
  ].filter(Boolean));
  byId("cancel").reset();
  reply.refs.forEach(cancelListener);
  if (searches) find();
}

for (const [id, act] of [["find", find], ["cancel", cancel]]) {
  byId(id).addEventListener("submit", (event) => {
    event.preventDefault();
    act();
  });
}
