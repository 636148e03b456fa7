// The desk's page: checks, decides and overrides. One request is under way at a time, and one whose
// reply is lost is kept until it has an answer.

import { followCancellation, onCancelled } from "./cancel.js";
import { sleep } from "./clock.js";
import { findAgain, findRef, isCancelledAtHub } from "./decisions.js";
import { followLink, hasToken, PACE, Refusal } from "./hub.js";
import { askUnit, inPageWords, savingWords, showOutcome, showRuling, showWaivers, UNCOUNTED } from "./ruling.js";
import { showSignIn } from "./sign-in.js";
import { fillTerms, readTerms } from "./terms.js";
import { byId, count, say, setText, userText } from "./text.js";

const POLL_MILLIS = 2000;
const STATUS_PATIENCE_MILLIS = 10_000;

/** A truck need not wait for receipts: the page asks for those later. */
const DECIDE = "decide?wait=2s";

/** Where a request waits for its answer, so that it outlasts a reload. */
const UNANSWERED = "unanswered";

/** The request and the ruling of the decision on the page, which may yet be saved, denied or cancelled. */
let followed = null;

const lockTerms = (locked) => Object.assign(byId("editable"), { disabled: locked });

function clearOutcome() {
  followed = null;
  byId("outcome").hidden = true;
  byId("ruling").replaceChildren();
  lockTerms(false);
}

function showWait(headline, { ref }) {
  followed = null;
  lockTerms(true);
  showOutcome({ tone: "quiet", headline, ref, advice: "Asking the hub. If it is out of reach, this can take a minute.", busy: true });
}

function showUnknown({ ref }, why) {
  lockTerms(true);
  const advice = `${why} The decision may have been recorded. Hold the truck, and do not give it another ref. Asking again cannot take its stock twice.`;
  showOutcome({ tone: "wait", headline: "UNKNOWN", ref, advice, buttons: ["ask-again", "give-up"] });
}

function showCancelled({ ref }) {
  followed = null;
  lockTerms(false);
  showOutcome({ tone: "bad", headline: "CANCELLED", ref, advice: "It has since been cancelled, and its stock is back. It may not go." });
}

/** Punctuation counts, since T-1 and T1 may be two trucks. */
const areOneRef = (...refs) => new Set(refs.map((ref) => ref.normalize("NFKD").toLowerCase().replace(/\s/gu, "").replace(/\p{Pd}/gu, "-"))).size === 1;

/** A ref stays used once its truck is cancelled. */
async function showUsedRef({ error }, request) {
  const mark = (followed = { request });
  const advice = `${error} Do not send a second truck for it.`;
  showOutcome({ tone: "wait", headline: "ALREADY GONE AHEAD", ref: request.ref, advice });
  const taking = (await findRef(request.ref)).filter(({ key, value }) => areOneRef(key, request.ref) && value?.verdict !== "no-go" && value?.take?.length);
  if (followed === mark && taking.length && taking.every((entry) => entry.cancelled)) showCancelled(request);
}

function showRefusal(reply, request) {
  lockTerms(false);
  if (reply.cancelled) showCancelled(request);
  else if (reply.code === 409) showUsedRef(reply, request);
  else showOutcome({ tone: "bad", headline: "NOT DECIDED", ref: request.ref, advice: inPageWords(reply.error) });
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
  followed = { request, ruling: reply };
  findAgain();
}

const decide = (more) => send({ id: crypto.randomUUID(), ...readTerms(), ...more }, false);
const unanswered = () => JSON.parse(sessionStorage.getItem(UNANSWERED));

const holdsStock = ({ verdict, take = [] }) => verdict !== "no-go" && take.length > 0;

/** The unit knows how far the record has got, and whether it has cancelled the truck itself. */
async function followAtUnit(decision) {
  if (!decision?.ruling || decision.isForgotten) return;
  const reply = await askUnit("decided?wait=0", { id: decision.request.id }, STATUS_PATIENCE_MILLIS);
  if (followed !== decision) return;
  if (reply.cancelled) return showCancelled(decision.request);
  if (reply.code === 404) {
    decision.isForgotten = true;
    say(byId("record"), "wait", `${savingWords(decision.ruling)[0] === "good" ? "Saved at the hubs. " : ""}This unit no longer follows it. Find it below, to see how it stands now.`);
  }
  if (!reply.verdict) return;
  decision.ruling = reply;
  if (reply.code === 403) {
    followed = null;
    showOutcome({ ...UNCOUNTED, ref: reply.ref });
  }
  say(byId("record"), ...savingWords(reply));
}

async function followAtHub() {
  for (; ; await sleep(PACE * POLL_MILLIS)) {
    const decision = followed;
    if (document.hidden || !decision?.ruling || !holdsStock(decision.ruling)) continue;
    if ((await isCancelledAtHub(decision.ruling)) && followed === decision) showCancelled(decision.request);
  }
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

// The first click of two may have moved another button, or a box that waives something, under the pointer.
addEventListener("click", (event) => {
  if (event.detail < 2 || !event.target.closest("button, #known-false")) return;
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
  const { request, ruling } = followed ?? {};
  if (ruling ? ruling.ref === ref && holdsStock(ruling) : request && areOneRef(request.ref, ref)) showCancelled(request);
});
addEventListener("hashchange", followLink);

document.title = "Dispatch · Muster";
followLink();
showSignIn(!hasToken());
fillTerms(unanswered() ?? {});
if (unanswered()) showUnknown(unanswered(), "This page was left before the answer came.");
followAtHub();
for (; ; await sleep(POLL_MILLIS)) {
  if (hasToken() && !document.hidden) await Promise.all([showUnit(), followAtUnit(followed), followCancellation(STATUS_PATIENCE_MILLIS)]);
}
