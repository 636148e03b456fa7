// Downloads a proof. One that is provisional needs a second click, and says so in its name.

import { keepPainting } from "./clock.js";
import { getFile, getJson } from "./hub.js";
import { hubLabel } from "./label.js";
import { byId, element, say } from "./text.js";

const FRESH_MILLIS = 5000;
const PATIENCE_MILLIS = 60_000;
const NO_ANSWER = "It is about this hub's whole copy, and holds no answer. To prove an answer, use muster query -o FILE.";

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
async function prove() {
  const before = await getJson("prove", { fresh_ms: FRESH_MILLIS }, PATIENCE_MILLIS);
  if (!before.evidence) throw new Error(`This hub has no proof to give. ${before.reasons.join(" ")}`);
  const proof = before.evidence.proof_hash;
  if (before.status === "complete") {
    const file = await getFile("prove", { proof, format: "file" }, PATIENCE_MILLIS);
    const after = await getJson("prove", { proof }, PATIENCE_MILLIS);
    if (after.status === "complete") return { file, complete: true };
  }
  return { file: await getFile("prove", { proof, format: "file", max_age_ms: 0 }, PATIENCE_MILLIS), complete: false };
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
  say(note, "quiet", "Proving…");
  try {
    const { file, complete } = await prove();
    if (complete) {
      save(file, "muster.proof");
      say(note, "quiet", `${NO_ANSWER} Check it with: muster verify muster.proof --trust trust.json`);
    } else {
      say(note, "wait", `This proof is PROVISIONAL. It does not show that the copy is complete now. ${NO_ANSWER}`);
      anyway.hidden = false;
      anyway.onclick = () => save(file, "muster-provisional.proof");
    }
  } catch (problem) {
    say(note, "bad", problem.message);
  }
});
