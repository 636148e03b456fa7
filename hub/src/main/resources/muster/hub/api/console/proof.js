// Downloads a proof of the search's answer. One that is provisional needs a second click, and says so in its name.

import { keepPainting } from "./clock.js";
import { getFile, getJson } from "./hub.js";
import { hubLabel } from "./label.js";
import { byId, element, say } from "./text.js";

const FRESH_MILLIS = 5000;
const PATIENCE_MILLIS = 90_000;
const MAX_ROWS = 10_000;
const TOO_LONG = "This list is too long to prove here. Narrow it, or use muster query -o FILE.";

/** The question whose answer is on the page. */
let offered = null;

export function offerProof(question) {
  offered = question;
  byId("proof").hidden = false;
}

export function withdrawProof() {
  offered = null;
  byId("proof").hidden = true;
  byId("download-anyway").hidden = true;
  say(byId("download-note"), "quiet", "");
}

function save(file, name) {
  const link = element("a", "");
  link.href = URL.createObjectURL(file);
  link.download = name;
  link.click();
  URL.revokeObjectURL(link.href);
}

/**
 * The hub labels a file as it serves it, so the proof's label is asked for before and after. Unless
 * both are complete, it is asked to sign the file as provisional, by a maximum age that nothing meets.
 */
async function prove({ keys, narrowing }) {
  // A decision's own proof is its blob.
  const asked = { ...keys, limit: MAX_ROWS, abridged: true, blobs: keys.kind === "decision" };
  const answer = (get, how) => get("query", [...Object.entries({ ...asked, ...how }), ...narrowing], PATIENCE_MILLIS);
  const before = await getJson("prove", { fresh_ms: FRESH_MILLIS }, PATIENCE_MILLIS);
  if (!before.evidence) throw new Error(`This hub has no proof to give. ${before.reasons.join(" ")}`);
  const proof = before.evidence.proof_hash;
  if ((await answer(getJson, { proof, canonical_only: true })).cursor) throw new Error(TOO_LONG);
  if (before.status === "complete") {
    const file = await answer(getFile, { proof, format: "file" });
    const after = await getJson("prove", { proof }, PATIENCE_MILLIS);
    if (after.status === "complete") return { file, complete: true };
  }
  return { file: await answer(getFile, { proof, format: "file", max_age_ms: 0 }), complete: false };
}

/** What was said of a download while the hub was in trouble goes once it is complete again. */
let wasComplete = true;
keepPainting(() => {
  const isComplete = hubLabel().tone === "good";
  if (isComplete && !wasComplete && byId("download-note").className !== "quiet") {
    say(byId("download-note"), "quiet", "");
    byId("download-anyway").hidden = true;
  }
  wasComplete = isComplete;
});

byId("download").addEventListener("click", async () => {
  const [note, anyway] = [byId("download-note"), byId("download-anyway")];
  anyway.hidden = true;
  const question = offered;
  say(note, "quiet", "Proving…");
  try {
    const { file, complete } = await prove(question);
    if (offered !== question) return;
    if (complete) {
      save(file, "muster.proof");
      say(note, "quiet", "It holds this answer, as this hub alone signs it. Check it with: muster verify muster.proof --trust trust.json");
    } else {
      say(note, "wait", "This proof is PROVISIONAL. Reports may be missing from its answer.");
      anyway.hidden = false;
      anyway.onclick = () => save(file, "muster-provisional.proof");
    }
  } catch (problem) {
    say(note, "bad", problem.message);
  }
});
