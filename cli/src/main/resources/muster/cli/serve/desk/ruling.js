// Asks the unit, and puts its ruling in words. It judges nothing itself.

import { authorization, getText, parseExactly } from "./hub.js";
import { lastComplete } from "./label.js";
import { keyedReports, mirrorLabel, readMirror, unmergedView } from "./mirror.js";
import { rowsView } from "./results.js";
import { byId, clockTime, element, inOrder, say, setText, showLines, some, userText } from "./text.js";

const PATIENCE_MILLIS = 120_000;
const GLANCE_MILLIS = 1500;

export const VERDICTS = { go: ["good", "GO"], override: ["wait", "OVERRIDE"], "no-go": ["bad", "NO-GO"] };

export const UNCOUNTED = { tone: "bad", headline: "DO NOT SEND", advice: "The hubs do not count this decision.", buttons: ["next"] };

/** The reply's fields, with its status as `code`, which is 0 if there was none. With no body, it is a GET. */
export async function askUnit(path, body, patienceMillis = PATIENCE_MILLIS) {
  try {
    // Under the page's own policy, a POST would have no origin, and the unit would refuse it.
    const sending = body && { method: "POST", body: JSON.stringify(body), referrerPolicy: "same-origin" };
    const reply = await fetch(`../v1/${path}`, { ...sending, headers: authorization(), signal: AbortSignal.timeout(patienceMillis) });
    return { ...parseExactly(await reply.text()), code: reply.status };
  } catch {
    return { code: 0, error: "This unit did not answer. Check that it is running." };
  }
}

/** The unit's advice names the options of `muster decide`, for which this page has fields and buttons. */
const PAGE_WORDS = [
  [/all the same, give --override REASON/, "all the same, override it"],
  [/give --override REASON/, "say how you know under Override"],
  [/give --despite (.*)/, (_, keys) => `put these under Despite: ${keys.replaceAll(" --despite ", ", ")}`],
  [/Give --taken-by UNIT for each whose stock comes back/, "Under Taken by, name each whose stock comes back"],
  [/, or give --hub| --one-hub goes on this hub's word, on record\./, ""],
];

export const inPageWords = (text) => PAGE_WORDS.reduce((said, [option, words]) => said.replace(option, words), text);

/** How far a record had got when the unit answered. */
export function savingWords({ code, state }) {
  if (code === 403 || state === "denied") return ["bad", "NOT COUNTED: this unit is revoked, or its grant denies the record. Tell the authority."];
  if (state === "saved") return code === 202 ? ["wait", "At the hubs, which have yet to say whether this unit's grant allows it."] : ["good", "Saved at the hubs."];
  const where = state === "accepted" ? "This unit and one hub have it" : "Only this unit has it";
  return ["wait", `NOT SAVED as of ${clockTime()}. ${where}, and it is sent on by itself. Do not enter it again.`];
}

export const unmetView = ({ what, why }, lead = "") => element("span", "", lead, element("b", "", ...inOrder(what)), ...(why ? [": ", ...inOrder(inPageWords(why))] : []));

/** Each condition once, with what speaks against it if anything does. */
export function unmetItems({ verdict, unmet = [], refuted = [], despite = [] }) {
  const isRefuted = ({ what }) => refuted.some((one) => one.what === what);
  return [
    ...unmet.filter((one) => !isRefuted(one)).map((one) => unmetView(one, verdict === "override" ? "Waived: " : "Not met: ")),
    ...refuted.map((one) => unmetView(one, `${one.why?.startsWith("it may be false") ? "Cannot be checked" : "Known to be false"}${despite.includes(one.what) ? ", and waived by name" : ""}: `)),
  ].map((line) => element("li", "", line));
}

/** Replaces all of the outcome. `buttons` has the ids of those to offer. */
export function showOutcome({ tone, headline, ref, advice, buttons = [], busy = false }) {
  Object.assign(byId("outcome"), { hidden: false, className: `card wide ${tone}`, ariaBusy: busy });
  byId("ruling").replaceChildren(`${headline}: `, userText(ref));
  setText(byId("advice"), advice);
  for (const id of ["why", "record", "cautions", "seen", "mirrored"]) byId(id).replaceChildren();
  for (const id of ["ask-override", "ask-again", "give-up", "next", "override"]) byId(id).hidden = !buttons.includes(id);
  byId("outcome").scrollIntoView({ block: "nearest" });
}

function headingOf({ code, verdict, dry_run: isDry, time, override, take = [] }) {
  const mayGo = verdict !== "no-go";
  const buttons = mayGo ? [] : ["ask-override"];
  if (isDry) {
    const advice = `Checked at ${clockTime()}. Nothing was recorded or taken, so nothing may leave on this.`;
    return { tone: mayGo ? "quiet" : "bad", headline: mayGo ? "Would go" : "Would not go", advice, buttons };
  }
  if (code === 403) return UNCOUNTED;
  const [tone, headline] = VERDICTS[verdict];
  const words = mayGo ? [override && `It goes ahead, because: ${override}.`, take.length && `Taken: ${take.join(", ")}.`] : ["The truck may not go. Nothing was taken."];
  return { tone, headline, advice: [`Decided at ${clockTime(time)}.`, ...words].filter(Boolean).join(" "), buttons: mayGo ? ["next"] : buttons };
}

const cautionsOn = (ruling) => [
  ruling.status === "provisional" && `PROVISIONAL: the copy at ${ruling.hub} may lack saved records. ${lastComplete(ruling.complete_as_of)}`,
  ruling.declared_loss,
  ...(ruling.refusals ?? []),
  ruling.silent_count && `Silent, and may know more: ${some(ruling.silent, ruling.silent_count)}.`,
  ruling.unoffered?.length && `Written, but not in this answer yet: ${some(ruling.unoffered)}.`,
].filter(Boolean);

function seenView({ hub, confirmed_by: confirmedBy = [], results, overruled, denied }) {
  const title = element("h3", "", "As read before deciding, at ", userText(hub ?? ""), ...(confirmedBy.length ? [", and confirmed by ", userText(confirmedBy.join(", "))] : []));
  return [
    ...(results.length ? [title, ...rowsView(results)] : []),
    ...keyedReports("Overruled by another unit", overruled),
    ...keyedReports("Outside their units' grants, so not counted", denied),
  ];
}

const mirroredView = ({ keys, answer }) => [
  ...(answer.unknown ? [element("p", "wait", element("b", "", ...inOrder(`${keys.kind}:${keys.key}`)), " is UNKNOWN: the mirror does not list it.")] : []),
  ...answer.doubts.map(({ text }) => element("p", "bad", "IN DOUBT: ", ...inOrder(text))),
  ...rowsView(answer.results),
];

/** Whoever thinks of an override should first see the last that is known, which can only stop a truck. */
async function lastKnownView({ require, take }) {
  // The unit learns by this whether the hub has withdrawn its token.
  await getText("kinds", {}, GLANCE_MILLIS).catch(() => {});
  const asked = new Map([...require, ...take].map(({ kind, key }) => [JSON.stringify([kind, key]), { kind, key }]));
  const read = await Promise.all([...asked.values()].map(async (keys) => ({ keys, answer: await readMirror({ keys }).catch(() => null) })));
  const found = read.filter(({ answer }) => answer);
  if (!found.length) return [];
  const [oldest] = found.map(({ answer }) => answer.complete_as_of).sort();
  return [
    element("h3", "wait", `${mirrorLabel({ complete_as_of: oldest, reasons: [] }).text} A go never comes from it.`),
    ...found.flatMap(mirroredView),
    ...unmergedView(found.flatMap(({ answer }) => answer.unmerged)),
  ];
}

export async function showRuling(ruling, terms) {
  const lastKnown = ruling.status === "complete" ? [] : await lastKnownView(terms);
  showOutcome({ ...headingOf(ruling), ref: ruling.ref });
  byId("why").replaceChildren(...unmetItems(ruling));
  if (!ruling.dry_run) say(byId("record"), ...savingWords(ruling));
  showLines(byId("cautions"), cautionsOn(ruling));
  byId("seen").replaceChildren(...seenView(ruling));
  byId("mirrored").replaceChildren(...lastKnown);
  byId("outcome").scrollIntoView();
}

/** Adds to the ruling of a dry run with an override. No box starts ticked. */
export function showWaivers({ unmet, refuted = [] }) {
  const unknowable = unmet.filter(({ what }) => !refuted.some((one) => one.what === what));
  byId("waived").replaceChildren(...unknowable.map((one) => element("li", "", unmetView(one))));
  byId("known-false").replaceChildren(...refuted.map((one) =>
    element("label", "", Object.assign(element("input", ""), { type: "checkbox", value: one.what }), unmetView(one, "Go despite "))));
  byId("unknowable").hidden = !unknowable.length;
  byId("false").hidden = !refuted.length;
  byId("override").reset();
  byId("override").hidden = false;
  byId("ask-override").hidden = true;
  byId("why").replaceChildren();
  (byId("mirrored").firstChild ?? byId("override")).scrollIntoView();
}
