// Signs in, polls the hub's status, and hands it to each part of the page.

import { now, repaint, sleep } from "./clock.js";
import { followLink, getJson, hasToken, signIn, signOut } from "./hub.js";
import { hubAnswered, hubFailed } from "./label.js";
import { plot } from "./plots.js";
import { refreshRollCall } from "./roll-call.js";
import { sampleUnit } from "./sample.js";
import { clearSearch, searchFor } from "./search.js";
import { showStatus } from "./status.js";
import { byId } from "./text.js";

const POLL_MILLIS = 1000;
const PATIENCE_MILLIS = 5000;

/** A link's fields wait here until the hub has taken a token. */
let link = followLink();

function showSignIn(needed) {
  byId("sign-in").hidden = !needed;
  byId("badge").hidden = needed;
  byId("sign-out").hidden = needed;
  document.querySelector("main").hidden = needed;
}

function openLink() {
  if (link?.has("kind")) searchFor(link);
  if (link?.has("sample")) sampleUnit(link.get("sample"));
  link = null;
}

async function poll() {
  const asked = now();
  try {
    const status = await getJson("status", { units: false, omit_silent: true }, PATIENCE_MILLIS);
    hubAnswered(status, asked);
    showSignIn(false);
    showStatus(status);
    plot(status);
    refreshRollCall();
    openLink();
  } catch (problem) {
    hubFailed(problem);
    byId("sign-in-why").textContent = problem.message;
    if (problem.status === 401) {
      showSignIn(true);
      clearSearch();
      link = followLink();
    }
  } finally {
    repaint();
  }
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(byId("token").value.trim());
  byId("token").value = "";
});
byId("sign-out").addEventListener("click", signOut);
addEventListener("hashchange", () => {
  clearSearch();
  link = followLink();
  if (byId("sign-in").hidden) openLink();
});

showSignIn(!hasToken());
for (; ; await sleep(POLL_MILLIS)) {
  if (hasToken() && !document.hidden) await poll();
}
