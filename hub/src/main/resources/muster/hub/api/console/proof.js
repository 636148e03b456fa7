// Downloads a proof of the answer on the page. One that is provisional needs a second click, and says so in its name.

import { keepPainting } from "./clock.js";
import { getFile, getJson } from "./hub.js";
import { hubLabel } from "./label.js";
import { byId, clockTime, element, say, setText } from "./text.js";

const PATIENCE_MILLIS = 90_000;
const MAX_ROWS = 10_000;
const TOO_LONG = "This list is too long to prove here. Narrow it, or use muster query -o FILE.";

const TOO_DOUBTFUL = "This list has more doubts than one proof can hold. Narrow it.";

/** The question and the answer on the page, and the answer of which a proof was last asked for. */
let offered = null;
let proved = null;

const contentOf = ({ results, groups, doubts }) => JSON.stringify([results, groups, doubts]);

function noteChange() {
  const hasChanged = proved && contentOf(proved) !== contentOf(offered.answer);
  setText(byId("download-changed"), hasChanged ? "The answer has CHANGED since, and that proof is of the earlier one." : "");
}

export function offerProof(question, answer) {
  offered = { question, answer };
  byId("proof").hidden = false;
  noteChange();
}

function forgetDownload() {
  proved = null;
  byId("download-anyway").hidden = true;
  say(byId("download-note"), "quiet", "");
  noteChange();
}

export function withdrawProof() {
  offered = null;
  byId("proof").hidden = true;
  forgetDownload();
}

function save(file, name) {
  const link = element("a", "");
  link.href = URL.createObjectURL(file);
  link.download = name;
  link.click();
  URL.revokeObjectURL(link.href);
}

/**
 * It asks at the very proof that the answer cites. The hub labels a file as it serves it, so the
 * proof's label is asked for again afterwards. Unless it was complete both times, the hub is asked
 * to sign the file as provisional, by a maximum age that nothing meets.
 */
async function prove({ keys, narrowing }, { pages: [{ evidence }], complete, reasons }) {
  if (!evidence) throw new Error(`This hub has no proof to give. ${reasons.join(" ")}`);
  const proof = evidence.proof_hash;
  // A decision's own proof is its blob.
  const asked = { ...keys, proof, limit: MAX_ROWS, abridged: true, blobs: keys.kind === "decision" };
  const read = (get, how) => get("query", [...Object.entries({ ...asked, ...how }), ...narrowing], PATIENCE_MILLIS);
  const { cursor, doubts = [] } = await read(getJson, { checks: true });
  if (cursor) throw new Error(TOO_LONG);
  if (doubts.some(({ cause }) => cause === "more")) throw new Error(TOO_DOUBTFUL);
  if (complete) {
    const file = await read(getFile, { format: "file" });
    const after = await getJson("prove", { proof }, PATIENCE_MILLIS);
    if (after.status === "complete") return { file, complete: true };
  }
  return { file: await read(getFile, { format: "file", max_age_ms: 0 }), complete: false };
}

/** What was said of a download while the hub was in trouble goes once it is complete again. */
let wasComplete = true;
keepPainting(() => {
  const isComplete = hubLabel().tone === "good";
  if (isComplete && !wasComplete && byId("download-note").className !== "quiet") forgetDownload();
  wasComplete = isComplete;
});

byId("download").addEventListener("click", async () => {
  const [note, anyway] = [byId("download-note"), byId("download-anyway")];
  const { question, answer } = offered;
  const asOf = `the answer that was on the page at ${clockTime()}`;
  forgetDownload();
  proved = answer;
  say(note, "quiet", "Proving…");
  const { file, complete, problem } = await prove(question, answer).catch((problem) => ({ problem }));
  if (proved !== answer) return;
  if (problem) {
    forgetDownload();
    say(note, "bad", problem.message);
  } else if (complete) {
    save(file, "muster.proof");
    say(note, "quiet", `It holds ${asOf}, as this hub alone signs it. Check it with: muster verify muster.proof --trust trust.json`);
  } else {
    say(note, "wait", `This proof of ${asOf} is PROVISIONAL. Reports may be missing from it.`);
    anyway.hidden = false;
    anyway.onclick = () => save(file, "muster-provisional.proof");
  }
});
