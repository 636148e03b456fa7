// The desk's page: checks, decides and overrides. One request is under way at a time, and one whose
// reply is lost is kept until it has an answer.

import { sleep } from "./clock.js";
import { findRef, onCancelled } from "./decisions.js";
import { followLink, hasToken, Refusal } from "./hub.js";
import { askUnit, savingWords, showOutcome, showRuling, showWaivers, UNCOUNTED } from "./ruling.js";
import { showSignIn } from "./sign-in.js";
import { fillTerms, readTerms } from "./terms.js";
import { byId, count, say, setText, userText } from "./text.js";

const POLL_MILLIS = 2000;
const STATUS_PATIENCE_MILLIS = 10_000;

/** A truck need not wait for receipts: the page asks for those later. */
const DECIDE = "decide?wait=2s";

/** Where a request waits for its answer, so that it outlasts a reload. */
const UNANSWERED = "unanswered";

/** The decision on the page, while its record is not known to be saved. */
let unsaved = null;

const lockTerms = (locked) => Object.assign(byId("editable"), { disabled: locked });

function clearOutcome() {
  unsaved = null;
  byId("outcome").hidden = true;
  byId("ruling").replaceChildren();
  lockTerms(false);
}

function showWait(headline, { ref }) {
  unsaved = null;
  lockTerms(true);
  showOutcome({ tone: "quiet", headline, ref, advice: "Asking the hub. If it is out of reach, this can take a minute.", busy: true });
}

function showUnknown({ ref }, why) {
  lockTerms(true);
  const advice = `${why} The decision may have been recorded. Hold the truck, and do not give it another ref. Asking again cannot take its stock twice.`;
  showOutcome({ tone: "wait", headline: "UNKNOWN", ref, advice, buttons: ["ask-again", "give-up"] });
}

function showRefusal({ code, error, cancelled }, { ref }) {
  lockTerms(false);
  if (cancelled) return showOutcome({ tone: "bad", headline: "CANCELLED", ref, advice: error });
  if (code !== 409) return showOutcome({ tone: "bad", headline: "NOT DECIDED", ref, advice: error });
  showOutcome({ tone: "wait", headline: "ALREADY GONE AHEAD", ref, advice: `${error} Do not send a second truck for it.` });
  findRef(ref);
}

/** Gives the ruling, if the unit made one. */
async function check(more) {
  const terms = readTerms();
  showWait("Checking", terms);
  const reply = await askUnit(DECIDE, { ...terms, ...more, dry_run: true });
  if (!reply.verdict) return showRefusal(reply, terms);
  // Only the dispatcher's own reason can make an override.
  await showRuling({ ...reply, verdict: reply.verdict === "go" ? "go" : "no-go" }, terms);
  lockTerms(false);
  return reply;
}

async function previewOverride() {
  const ruling = await check({ override: "to be given" });
  if (ruling && ruling.verdict !== "go") showWaivers(ruling);
}

/** That a second try is refused says nothing of the first. */
async function send(request, isRepeat) {
  sessionStorage.setItem(UNANSWERED, JSON.stringify(request));
  showWait("Deciding", request);
  const reply = await askUnit(DECIDE, request);
  if (!reply.verdict && reply.code !== 409 && (isRepeat || reply.code === 0 || reply.code >= 500)) return showUnknown(request, reply.error);
  if (reply.verdict) await showRuling(reply, request);
  sessionStorage.removeItem(UNANSWERED);
  if (!reply.verdict) return showRefusal(reply, request);
  lockTerms(reply.verdict !== "no-go");
  unsaved = savingWords(reply)[0] === "wait" ? request : null;
}

const decide = (more) => send({ id: crypto.randomUUID(), ...readTerms(), ...more }, false);
const unanswered = () => JSON.parse(sessionStorage.getItem(UNANSWERED));

async function followSaving(request) {
  const reply = await askUnit("decided?wait=0", { id: request.id }, STATUS_PATIENCE_MILLIS);
  if (unsaved !== request) return;
  if (reply.cancelled) showRefusal(reply, request);
  if (reply.code === 404 || reply.cancelled || (reply.verdict && savingWords(reply)[0] !== "wait")) unsaved = null;
  if (reply.verdict && reply.code === 403) showOutcome({ ...UNCOUNTED, ref: reply.ref });
  if (reply.verdict) say(byId("record"), ...savingWords(reply));
}

async function showUnit() {
  const status = await askUnit("status", null, STATUS_PATIENCE_MILLIS);
  showSignIn(status.code === 401);
  if (status.code === 401) return setText(byId("sign-in-why"), new Refusal(401).message);
  if (status.code !== 200) return say(byId("badge"), "bad", "Unit not answering");
  byId("hub").replaceChildren(userText(status.unit));
  say(byId("badge"), status.revoked ? "bad" : "wait", status.revoked ? "Revoked" : status.unsaved ? `${count(status.unsaved)} not saved` : "");
}

/** A button that the first of two clicks has put away does nothing. */
const onClick = (id, act) => byId(id).addEventListener("click", () => byId(id).checkVisibility() && act());

// The first click of two may have moved another button under the pointer.
addEventListener("click", (event) => {
  if (event.detail < 2 || !event.target.matches("button:not(.plain)")) return;
  event.preventDefault();
  event.stopPropagation();
}, { capture: true });

byId("terms").addEventListener("input", clearOutcome);
byId("terms").addEventListener("submit", (event) => {
  event.preventDefault();
  if (event.submitter === byId("decide")) decide();
  else if (event.submitter === byId("preview")) previewOverride();
  else check();
});
onClick("ask-override", previewOverride);
byId("override").addEventListener("submit", (event) => event.preventDefault());
onClick("override-now", () => {
  const despite = [...byId("known-false").querySelectorAll(":checked")].map((box) => box.value);
  if (byId("override").reportValidity()) decide({ override: byId("reason").value.trim(), despite });
});
onClick("ask-again", () => send(unanswered(), true));
onClick("give-up", () => {
  sessionStorage.removeItem(UNANSWERED);
  clearOutcome();
});
onClick("next", () => {
  clearOutcome();
  fillTerms({ require: readTerms().require });
  byId("ref").focus();
});
onCancelled((ref) => {
  if (!byId("next").hidden && ref === readTerms().ref) clearOutcome();
});
addEventListener("hashchange", followLink);

document.title = "Dispatch · Muster";
followLink();
showSignIn(!hasToken());
fillTerms(unanswered() ?? {});
if (unanswered()) showUnknown(unanswered(), "This page was left before the answer came.");
for (; ; await sleep(POLL_MILLIS)) {
  if (hasToken() && !document.hidden) await Promise.all([showUnit(), unsaved && followSaving(unsaved)]);
}
