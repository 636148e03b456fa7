// Reads a unit's mirror, and labels its answers. None is ever called complete.

import { getText, parseExactly, Refusal } from "./hub.js";
import { lastComplete } from "./label.js";
import { report } from "./results.js";
import { element, userText } from "./text.js";

const PATIENCE_MILLIS = 10_000;

export async function readMirror({ keys: { history, ...keys }, narrowing = [], view = "values" }) {
  if (narrowing.length || view !== "values") throw new Refusal(400, "A mirror has only values. Filters, histories, counts and maps need a hub.");
  return { doubts: [], ...parseExactly(await getText("mirror", keys, PATIENCE_MILLIS)) };
}

export function mirrorLabel({ unknown, complete_as_of: asOf, reasons, declared_loss: declaredLoss }) {
  const lead = unknown ? "UNKNOWN: this unit's mirror does not list it." : "PROVISIONAL: from this unit's mirror.";
  return { tone: "wait", text: `${lead} ${lastComplete(asOf)}`, reasons: [...reasons, declaredLoss].filter(Boolean) };
}

/** Reports of several keys, each under its key. */
export const keyedReports = (title, reports) =>
  reports.length ? [element("h3", "wait", title), ...reports.map((one) => element("div", "keyed", element("strong", "", userText(one.key)), report(one)))] : [];

export const unmergedView = (reports) => keyedReports("This unit's later reports, which the mirror's values leave out", reports);
