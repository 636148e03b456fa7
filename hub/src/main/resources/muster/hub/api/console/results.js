// Draws an answer's rows: one for each key, with its reports newest first.

import { attachmentView } from "./attachments.js";
import { deniedNote, isInDoubt } from "./checks.js";
import { keepPainting } from "./clock.js";
import { cannotBeCompared, differences } from "./differences.js";
import { ago, byId, bytes, count, DATE, element, keyText, setText, userText } from "./text.js";
import { foldAfter, valueView } from "./value.js";

const UNFOLDED_REPORTS = 20;
const MARKS = {
  repeat: "a repeat, not counted",
  excluded: "not counted: its unit was revoked",
  denied: "not counted: outside its unit's grant",
  unmerged: "not merged",
  unsaved: "not saved yet",
};
const UNOPENED = {
  sealed: "Sealed. Only a reader can open the rest, with muster query --reader.",
  erased: "Erased on the authority's order.",
  damaged: "Its unit did not encrypt it properly, so nobody can open it.",
};
/** By series. A row that has not changed is left in place, so it keeps its folds and the focus. */
let drawn = new Map();

/** A unit's clock can give a time that no calendar here holds. */
export function when(time) {
  const millis = Date.parse(time);
  if (Number.isNaN(millis)) return [time];
  const age = element("span", "age");
  age.millis = millis;
  paintAge(age);
  return [DATE.format(millis), age];
}

function paintAge(age) {
  const elapsed = Date.now() - age.millis;
  setText(age, elapsed < -60_000 ? " (in the future)" : ` (${elapsed < 60_000 ? "just now" : ago(elapsed)})`);
}

keepPainting(() => document.querySelectorAll(".age").forEach(paintAge));

export const marksOn = (item) =>
  [item.cancelled ? "CANCELLED" : item.superseded && "superseded", item.supersedes_denied && "not granted to supersede what it lists", item.state && item.state !== "counted" && (MARKS[item.state] ?? `not counted: ${item.state}`)].filter(Boolean);

export function report(item, lead = "from ") {
  const marks = marksOn(item);
  const source = element("p", "quiet", lead, userText(item.unit), ", ", ...when(item.time));
  if (item.state && item.op) source.append(" · ", element("b", "", item.op));
  if (item.role === "cancel") source.append(" · cancels a take");
  if (item.name) source.append(" · named ", userText(item.name));
  if (item.blob_bytes) source.append(" · ", element("span", "attachment", `attachment, ${bytes(item.blob_bytes)}`));
  if (marks.length) source.append(" · ", element("b", "wait", marks.join(", ")));
  const value = item.omitted ? element("i", "quiet", "Too large to show with the others. It is in the history.") : valueView(item.value);
  const clear = JSON.stringify(item.value) === "{}" ? [] : [value];
  const shown = item.unopened ? [...clear, element("p", "wait", UNOPENED[item.unopened] ?? "Encrypted.")] : [value];
  if (item.unopened === "sealed" && item.attachments?.length) source.append(` · sealed attachments: ${count(item.attachments.length)}`);
  const files = item.unopened ? [] : item.attachments ?? [];
  return element("div", marks.length ? "report void" : "report", ...shown, source, ...files.map((file, place) => attachmentView(file, item.record_id && `${item.record_id}/${place}`)));
}

/** A unit's clock can give a year that `Date` does not read, so years are compared apart. */
function timeOrder({ time }) {
  const [, year, rest] = time.match(/^([+-]?\d+)(.*)$/);
  return { year: Number(year), millis: Date.parse(`2000${rest}`) };
}

/** `kept` has the element of each report that was drawn before, and with it the folds of its value. */
function reports(items, kept, openedFolds) {
  const newest = items.map((item) => ({ item, ...timeOrder(item) })).reverse().sort((a, b) => b.year - a.year || b.millis - a.millis);
  const draw = (part) => part.map(({ item }) => {
    const content = JSON.stringify(item);
    if (!kept.has(content)) kept.set(content, report(item));
    return kept.get(content);
  });
  return foldAfter(UNFOLDED_REPORTS, newest, draw, (older) => `${count(older)} older`, openedFolds);
}

/** A series comes as one value, as records, or as a log that is split among pages. */
function body(results, list) {
  const [first] = results;
  if (first.state) return list(results);
  if (first.op === "log") return list(results.flatMap((result) => result.value));
  if (first.contested) {
    const words = cannotBeCompared(first.candidates) ? ": these reports cannot be compared here, and may or may not agree." : ": these reports disagree.";
    return [element("p", "bad", element("b", "", "CONTESTED"), words), ...differences(first.candidates), ...list(first.candidates)];
  }
  if (first.parts?.length > 1) return [report(first, `sum over ${count(first.parts.length)} units; last from `)];
  // A report that confirms another need not repeat its photo.
  const withFiles = (first.candidates ?? []).filter((other) => other.record_id !== first.record_id && other.attachments?.length);
  return [report(first), ...withFiles.map((other) => report(other, "also from "))];
}

/** Not a tab stop: there can be thousands, and the key can be typed. */
export const keyLink = ({ kind, key }) =>
  Object.assign(element("a", "", keyText(key)), { href: `#${new URLSearchParams({ kind, whole: true, key })}`, tabIndex: -1 });

/** A cancellation names the original of a decision that was carried. */
export function markCancelled(row, cancelled) {
  const marked = (entry) => (cancelled.has(entry.copy_of ?? entry.record_id) ? { ...entry, cancelled: true } : entry);
  return row.op !== "log" || !cancelled.size ? row : row.state ? marked(row) : { ...row, value: row.value.map(marked) };
}

function marksOf(finding) {
  const note = deniedNote(finding);
  if (isInDoubt(finding)) return [element("p", "bad", element("b", "", "IN DOUBT"), `: ${note ?? "read the warnings above."}`)];
  return note ? [element("p", "wait", note)] : [];
}

function draw(results, finding, before) {
  const content = JSON.stringify([results, finding]);
  if (before?.content === content) return before;
  const opened = before?.row.querySelectorAll("details.rest[open]:not(.report *)").length;
  const kept = before?.kept ?? new Map();
  const row = element("li", "", element("strong", "", keyLink(results[0])), element("div", "", ...marksOf(finding), ...body(results, (items) => reports(items, kept, opened))));
  return { content, row, kept };
}

/** For a short list that is drawn once. */
export const rowsView = (results) =>
  results.map((result) => element("div", "keyed", element("strong", "", keyText(result.key)), element("div", "", ...body([result], (items) => reports(items, new Map())))));

/** A row's own box is always known. To measure anything in a row that is far out of view would lay out the whole list again. */
function rowsBetween({ children: rows }, top, bottom) {
  let [first, end] = [0, rows.length];
  while (first < end) {
    const middle = (first + end) >> 1;
    if (rows[middle].getBoundingClientRect().bottom > top) end = middle;
    else first = middle + 1;
  }
  const found = [];
  for (let row = rows[first]; row?.getBoundingClientRect().top < bottom; row = row.nextSibling) found.push(row);
  return found;
}

/** Notes what is in view, and returns a function that scrolls back to the first of it that is still drawn. */
function holdPlace(list) {
  if (list.scrollTop === 0) return () => {};
  const { top, bottom } = list.getBoundingClientRect();
  const inView = rowsBetween(list, top, bottom)
    .flatMap((row) => [...row.querySelectorAll(".report")])
    .map((shown) => ({ shown, box: shown.getBoundingClientRect() }))
    .filter(({ box }) => box.height > 0 && box.bottom > top && box.top < bottom);
  const { scrollTop } = list;
  return () => {
    list.scrollTop = scrollTop;
    const kept = inView.find(({ shown }) => shown.isConnected && shown.checkVisibility());
    if (kept) list.scrollTop += kept.shown.getBoundingClientRect().top - list.getBoundingClientRect().top - (kept.box.top - top);
  };
}

/** Returns the number of rows. */
export function showResults(results, findings = new Map(), cancelled = new Set()) {
  const returnToPlace = holdPlace(byId("results"));
  const series = Map.groupBy(results.map((row) => markCancelled(row, cancelled)), (result) => `${result.op} ${result.key}`);
  const next = new Map([...series].map(([name, parts]) => [name, draw(parts, findings.get(parts[0].key), drawn.get(name))]));
  for (const [name, old] of drawn) if (next.get(name) !== old) old.row.remove();
  let place = byId("results").firstChild;
  for (const { row } of next.values()) {
    if (row === place) place = place.nextSibling;
    else byId("results").insertBefore(row, place);
  }
  drawn = next;
  returnToPlace();
  return next.size;
}
