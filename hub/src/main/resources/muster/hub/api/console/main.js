// Signs in, polls the hub's status, and hands it to each part of the page.

import { now, repaint, sleep } from "./clock.js";
import { atDesk, followLink, getJson, hasToken, PACE } from "./hub.js";
import { hubAnswered, hubFailed } from "./label.js";
import { plot } from "./plots.js";
import { refreshRollCall } from "./roll-call.js";
import { sampleUnit } from "./sample.js";
import { clearSearch, searchFor } from "./search.js";
import { showSignIn } from "./sign-in.js";
import { showStatus } from "./status.js";
import { byId } from "./text.js";

const POLL_MILLIS = 1000;
const PATIENCE_MILLIS = 5000;

/** A link's fields wait here until the hub has taken a token. */
let link = followLink();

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
    } else if (atDesk) {
      // The unit's mirror may still answer.
      showSignIn(false);
      openLink();
    }
  } finally {
    repaint();
  }
}

addEventListener("hashchange", () => {
  clearSearch();
  link = followLink();
  if (byId("sign-in").hidden) openLink();
});

showSignIn(!hasToken());
for (; ; await sleep(POLL_MILLIS * PACE)) {
  if (hasToken() && !document.hidden) await poll();
}
