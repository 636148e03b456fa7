// Availability. Sampling makes the hub send messages, so it runs only when someone asks.

import { getJson } from "./hub.js";
import { byId, count, element, say } from "./text.js";

const PATIENCE_MILLIS = 120_000;
const VERDICTS = {
  available: { tone: "good", word: "Available", advice: "" },
  at_risk: { tone: "wait", word: "At risk", advice: "It is not shown to be lost. Bring more hubs back, or try again." },
  unavailable: { tone: "bad", word: "Unavailable", advice: "A rebuild failed. Restore links or hubs." },
  unsaved: { tone: "wait", word: "Not saved", advice: "No hub has a share of it. Its unit has yet to send it." },
};

const label = (tone, text) => say(byId("sample-verdict"), tone, text);

function row(stripe) {
  const { tone, word } = VERDICTS[stripe.verdict];
  const what = "seq" in stripe ? `an attachment of record ${count(stripe.seq)}` : `records ${count(stripe.from)} to ${count(stripe.to - 1)}`;
  return element("li", "",
    element("span", tone, word),
    ` ${stripe.unit}, ${what}. `,
    element("span", "quiet", `Hubs: ${stripe.passed_hubs} passed, ${stripe.needed_hubs} needed.`));
}

function show(found) {
  const all = [...found.stripes, ...found.attachments];
  byId("stripes").replaceChildren(...all.map(row));
  if (found.verdict === "at_risk" && all.every((stripe) => stripe.verdict !== "at_risk")) {
    label("wait", "At risk: this hub hears too few hubs with all their data to know whether it has missed a unit's records.");
    return;
  }
  if (!found.stripes.length) {
    label("quiet", "Nothing to sample: no hub in reach lists any such record.");
    return;
  }
  const { tone, word, advice } = VERDICTS[found.verdict];
  const bound = found.error_bound ? `A lost stripe would pass at most 1 time in ${count(1 / found.error_bound)}.` : "";
  const sampled = `${found.sampled_stripes} of ${count(found.total_stripes)} stripes sampled`;
  label(tone, `${word} at ${new Date().toLocaleTimeString()}: ${sampled}. ${advice || bound}`);
}

export function sampleUnit(unit) {
  byId("sample-unit").value = unit;
  byId("sample").requestSubmit();
}

byId("sample").addEventListener("submit", async (event) => {
  event.preventDefault();
  const button = event.target.querySelector("button");
  if (button.disabled) return;
  button.disabled = true;
  byId("stripes").replaceChildren();
  label("quiet", "Sampling…");
  const unit = byId("sample-unit").value.trim();
  try {
    show(await getJson("sample", unit ? { unit } : {}, PATIENCE_MILLIS));
  } catch (problem) {
    label("bad", problem.message);
  } finally {
    button.disabled = false;
  }
});
