// The one place that decides whether the page may say "complete", of the hub or of a search.

import { millisSince } from "./clock.js";
import { ago, DATE } from "./text.js";

/** A status that was asked for longer ago than this says nothing about the hub now. */
const STATUS_LIFE_MILLIS = 8000;

let hub = { problem: null, status: null, asked: null };

export function hubAnswered(status, asked) {
  hub = { problem: null, status, asked };
}

export function hubFailed(problem) {
  hub = { ...hub, problem };
}

export const hubProblem = () => hub.problem;

/** A search asks for a fresh proof, so it learns of trouble before the status does. */
let provisionalSearch = null;

export function searchAnswered(answer) {
  provisionalSearch = answer?.complete === false ? answer : null;
}

const exception = () => (hub.status.declared_loss ? ", but for a declared loss" : "");

export function lastComplete(asOf) {
  const time = Date.parse(asOf);
  if (Number.isNaN(time)) return "When this copy was last complete is unknown.";
  const age = Date.now() >= time ? ` (${ago(Date.now() - time)})` : "";
  return `This copy was last complete at ${DATE.format(time)}${age}, by the hub's clock.`;
}

export function hubLabel() {
  const { problem, status, asked } = hub;
  if (problem) {
    return { tone: "bad", headline: "No answer from this hub", meaning: "Do not dispatch from this page.", reasons: [problem.message] };
  }
  if (status?.status === "provisional" && millisSince(asked) <= STATUS_LIFE_MILLIS) {
    const meaning = `Records may be missing from this copy. Do not dispatch from it until this clears. ${lastComplete(status.complete_as_of)}`;
    return { tone: "wait", headline: "Provisional", meaning, reasons: status.reasons };
  }
  const ageMillis = status && status.age_ms + millisSince(asked);
  if (status?.status === "complete" && millisSince(asked) <= STATUS_LIFE_MILLIS && ageMillis <= status.budget.max_age_ms) {
    const meaning = `It holds every record that was saved anywhere up to ${ago(ageMillis)}${exception()}.`;
    if (provisionalSearch) return { tone: "wait", headline: "Search is provisional", meaning, reasons: provisionalSearch.reasons };
    return { tone: "good", headline: "Copy complete", meaning, reasons: [] };
  }
  return { tone: "wait", headline: "Checking…", meaning: "Do not dispatch until the hub has answered.", reasons: [] };
}

/**
 * An answer is complete only while it is young, its last refresh worked and the hub is complete.
 * It was read fresh, so it holds all that was saved before it was asked for.
 */
export function answerLabel({ complete, completeAsOf, reasons, asked, doubts, denials, partial, unknown, contested }, problem) {
  const read = ago(millisSince(asked));
  const outOfDate = (tone, why) => ({ tone, text: `OUT OF DATE: read ${read}. Do not dispatch from this.`, reasons: why });
  const provisional = (why, last) => ({ tone: "wait", text: `PROVISIONAL: read ${read}. Reports may be missing. ${last}`, reasons: why });
  if (hub.problem ?? problem) return outOfDate("bad", [(hub.problem ?? problem).message]);
  if (!complete) return provisional(reasons, lastComplete(completeAsOf));
  if (hub.status?.status === "provisional") return provisional(hub.status.reasons, "The copy was complete then.");
  if (hubLabel().tone !== "good" || millisSince(asked) > hub.status.budget.max_age_ms) return outOfDate("wait", []);
  if (doubts.length) return { tone: "bad", text: `IN DOUBT, though the copy is complete. Read the warnings. Checked ${read}.`, reasons: [] };
  if (denials.length) return { tone: "wait", text: `DENIED reports are left out, though the copy is complete. Read the warnings. Checked ${read}.`, reasons: [] };
  if (contested) return { tone: "wait", text: `CONTESTED rows are in this count, though the copy is complete. Checked ${read}.`, reasons: [] };
  if (partial) return { tone: "wait", text: `PARTIAL LIST, though the copy is complete. Type more of the key. Checked ${read}.`, reasons: [] };
  if (unknown) return { tone: "wait", text: `NOTHING FOUND, though the copy is complete. Check the spelling. Checked ${read}.`, reasons: [] };
  return { tone: "good", text: `Copy complete${exception()}, checked ${read}.`, reasons: [] };
}
