// Draws an answer's rows: one for each key, with its reports newest first.

import { keepPainting } from "./clock.js";
import { ago, byId, bytes, count, element, setText, userText } from "./text.js";
import { fold, valueView } from "./value.js";

const UNFOLDED_REPORTS = 20;
const MARKS = { repeat: "a repeat, not counted", excluded: "not counted: its unit was revoked" };
const DATE = new Intl.DateTimeFormat("en-GB", {
  day: "numeric", month: "short", year: "numeric", hour: "2-digit", minute: "2-digit", timeZoneName: "short",
});

/** By series. A row that has not changed is left in place, so it keeps its folds and the focus. */
let drawn = new Map();

/** A unit's clock can give a time that no calendar here holds. */
function when(time) {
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

keepPainting(() => byId("results").querySelectorAll(".age").forEach(paintAge));

function report(item, lead = "from ") {
  const marks = [item.superseded && "superseded", MARKS[item.state]].filter(Boolean);
  const source = element("p", "quiet", lead, userText(item.unit), ", ", ...when(item.time));
  if (item.blob_bytes) source.append(" · ", element("span", "attachment", `attachment, ${bytes(item.blob_bytes)}`));
  if (marks.length) source.append(" · ", element("b", "wait", marks.join(", ")));
  const value = item.omitted ? element("i", "quiet", "Too large to show with the others. It is in the history.") : valueView(item.value);
  return element("div", marks.length ? "report void" : "report", value, source);
}

function reports(items) {
  const newest = items.toReversed().sort((a, b) => Date.parse(b.time) - Date.parse(a.time));
  const draw = (part) => part.map((item) => report(item));
  const older = newest.slice(UNFOLDED_REPORTS);
  const rest = older.length ? [fold(`${count(older.length)} older`, () => draw(older))] : [];
  return [...draw(newest.slice(0, UNFOLDED_REPORTS)), ...rest];
}

/** A series comes as one value, as records, or as a log that is split among pages. */
function body(results) {
  const [first] = results;
  if (first.state) return reports(results);
  if (first.op === "log") return reports(results.flatMap((result) => result.value));
  if (first.contested) return [element("p", "bad", element("b", "", "CONTESTED"), ": these reports disagree."), ...reports(first.candidates)];
  if (first.parts?.length > 1) return [report(first, `sum over ${count(first.parts.length)} units; last from `)];
  return [report(first)];
}

function draw(results, before) {
  const content = JSON.stringify(results);
  if (before?.content === content) return before;
  const [{ kind, key }] = results;
  // Not a tab stop: there can be thousands, and the key can be typed.
  const link = Object.assign(element("a", "", userText(key)), { href: `#${new URLSearchParams({ kind, key })}`, tabIndex: -1 });
  return { content, row: element("li", "", element("strong", "", link), element("div", "", ...body(results))) };
}

/** Returns the number of rows. */
export function showResults(results) {
  const series = Map.groupBy(results, (result) => `${result.op} ${result.key}`);
  const next = new Map([...series].map(([name, parts]) => [name, draw(parts, drawn.get(name))]));
  for (const [name, old] of drawn) if (next.get(name) !== old) old.row.remove();
  let place = byId("results").firstChild;
  for (const { row } of next.values()) {
    if (row === place) place = place.nextSibling;
    else byId("results").insertBefore(row, place);
  }
  drawn = next;
  return next.size;
}
