// Cancels decisions, and follows a cancellation until it is saved.

import { findAgain } from "./decisions.js";
import { askUnit, inPageWords, savingWords } from "./ruling.js";
import { byId, say, showLines, some } from "./text.js";

const WAIVERS = ["taken-by", "received-at", "cancel-reason"];

let cancelListener = () => {};

/** The cancellation on the page, while it is not known to be saved. The unit's first `size` records include it. */
let unsaved = null;

export function onCancelled(listener) {
  cancelListener = listener;
}

const linesIn = (id) => byId(id).value.split("\n").map((line) => line.trim()).filter(Boolean);

const sharedRefWarning = (units) =>
  `Also took stock under this ref, which stands: ${some(units)}. That can put the stock IN DOUBT, and stop trucks, until someone counts it with muster count. Look it up.`;

async function cancel() {
  const ref = byId("cancel-ref").value.trim();
  unsaved = null;
  byId("cancel-now").disabled = true;
  say(byId("cancelled"), "quiet", "Asking the hub…");
  showLines(byId("cancel-cautions"), []);
  const reply = await askUnit("cancel?wait=5s", { ref, taken_by: linesIn("taken-by"), despite: linesIn("received-at"), override: byId("cancel-reason").value.trim() || undefined });
  byId("cancel-now").disabled = false;
  if (!reply.state) {
    if (reply.code === 400) byId("cancel").querySelector("details").open = true;
    const [isUnknown, why] = [reply.code === 0 || reply.code >= 500, inPageWords(reply.error)];
    return say(byId("cancelled"), "bad", isUnknown ? `UNKNOWN. ${why} It is safe to try again: stock comes back only once.` : `Refused. ${why}`);
  }
  const [tone, saving] = savingWords(reply);
  const done = `Cancelled: ${ref}. Put back: ${reply.returned.join(", ")}.`;
  say(byId("cancelled"), tone, tone === "bad" ? saving : `${done} ${saving}`);
  if (tone === "wait" && reply.state !== "saved") unsaved = { done };
  showLines(byId("cancel-cautions"), [
    !reply.receipts_checked && "With no complete read, another depot may have received these goods unseen.",
    reply.standing_at.length && sharedRefWarning(reply.standing_at),
  ].filter(Boolean));
  byId("cancel").reset();
  if (!reply.standing_at.includes(reply.unit)) reply.refs.forEach(cancelListener);
  findAgain();
}

export async function followCancellation(patienceMillis) {
  const followed = unsaved;
  if (!followed) return;
  const { code, queued, saved, revoked, grant } = await askUnit("status", null, patienceMillis);
  if (unsaved !== followed || code !== 200) return;
  followed.size ??= queued;
  if (saved < followed.size || revoked) return;
  unsaved = null;
  say(byId("cancelled"), grant ? "wait" : "good", `${followed.done} Saved at the hubs.${grant ? " It counts if this unit's grant allows it." : ""}`);
}

// What was waived for one truck says nothing of another.
byId("cancel-ref").addEventListener("input", () => WAIVERS.forEach((id) => (byId(id).value = "")));
byId("cancel").addEventListener("submit", (event) => {
  event.preventDefault();
  cancel();
});
