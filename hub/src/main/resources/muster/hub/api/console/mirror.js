// Reads a unit's mirror, and labels its answers. None is ever called complete.

import { getText, parseExactly, Refusal } from "./hub.js";
import { lastComplete } from "./label.js";
import { report } from "./results.js";
import { element, keyText } from "./text.js";

const PATIENCE_MILLIS = 10_000;

export async function readMirror({ keys: { history, ...keys }, narrowing = [], view = "values" }) {
  if (narrowing.length || view !== "values") throw new Refusal(400, "A mirror has only values. Filters, histories, counts and maps need a hub.");
  const answer = { doubts: [], ...parseExactly(await getText("mirror", keys, PATIENCE_MILLIS)) };
  // A sum bears the id of its last record, and is not withdrawn with that.
  const rows = answer.results.flatMap((row) => (row.op === "log" ? row.value : row.op === "add" ? [] : [row, ...(row.candidates ?? [])]));
  for (const row of [...rows, ...answer.unmerged]) {
    if (answer.withdrawn.includes(row.record_id)) row[keys.kind === "decision" ? "cancelled" : "superseded"] = true;
  }
  return answer;
}

export function mirrorLabel({ unknown, complete_as_of: asOf, reasons, declared_loss: declaredLoss }) {
  const lead = unknown ? "UNKNOWN: this unit's mirror does not list it." : "PROVISIONAL: from this unit's mirror.";
  return { tone: "wait", text: `${lead} ${lastComplete(asOf)}`, reasons: [...reasons, declaredLoss].filter(Boolean) };
}

/** Reports of several keys, each under its key. */
export const keyedReports = (title, reports) =>
  reports.length ? [element("h3", "wait", title), ...reports.map((one) => element("div", "keyed", element("strong", "", keyText(one.key)), report(one)))] : [];

export const unmergedView = (reports) => keyedReports("This unit's later reports, which the mirror's values leave out", reports);
