// Draws the hub's status: the verdict, catch-up, the peers and the facts.

import { keepPainting } from "./clock.js";
import { hubLabel } from "./label.js";
import { byId, bytes, count, duration, element, heard, say, setAgedText, setText, showLines, some, userText } from "./text.js";

keepPainting(() => {
  const { tone, headline, meaning, reasons } = hubLabel();
  byId("verdict").className = `card wide ${tone}`;
  setText(byId("headline"), headline);
  setAgedText(byId("meaning"), meaning);
  showLines(byId("reasons"), reasons);
  say(byId("badge"), tone, headline);
  document.querySelector("main").classList.toggle("stale", tone === "bad");
  document.title = byId("badge").hidden ? "Muster" : `${headline} · Muster`;
});

export function showStatus(status) {
  byId("hub").replaceChildren(userText(status.hub), " ", element("span", "quiet", userText(status.region)));
  setText(byId("declared-loss"), status.declared_loss ?? "");
  showCatchUp(status);
  showPeers(status);
  showFacts(status);
}

function showCatchUp({ catch_up: catchUp, behind_records: behind }) {
  byId("catch-up").hidden = !catchUp;
  if (!catchUp) return;
  const fetched = catchUp.fetched_records;
  const left = catchUp.left_ms === undefined ? "Not gaining yet." : `About ${duration(catchUp.left_ms)} left.`;
  byId("catch-up-bar").value = fetched / (fetched + behind);
  byId("catch-up-text").textContent = `${count(fetched)} records fetched, ${count(behind)} to go. ${left}`;
}

/** A peer's state, its tone, and its place in the table, where trouble comes first. */
function peerState(peer, needUpgrade) {
  if (peer.suspicion) return [`suspect: ${peer.suspicion}`, "bad", 0];
  if (needUpgrade.includes(peer.name)) return ["refused until it is upgraded", "wait", 1];
  if (peer.refuses_writes) return ["disk refuses writes", "wait", 1];
  if (peer.lost) return ["recovering a lost disk", "wait", 1];
  if (peer.reach === "none") return ["unreachable", "wait", 2];
  return peer.reach === "routed" ? ["through other hubs", "good", 3] : ["connected", "good", 4];
}

function showPeers({ peers, budget, need_upgrade: needUpgrade }) {
  const stateOf = (peer) => peerState(peer, needUpgrade);
  const reached = peers.filter((peer) => peer.reach !== "none").length + 1;
  byId("peer-summary").textContent =
    `${reached} of ${budget.hubs} hubs in reach. Saving needs ${budget.receipts}; proving needs ${budget.witnesses}.`;
  const rows = peers.toSorted((a, b) => stateOf(a)[2] - stateOf(b)[2]).map((peer) => {
    const [state, tone] = stateOf(peer);
    return element("tr", "",
      element("td", "", userText(peer.name), " ", element("span", "quiet", userText(peer.region))),
      element("td", tone, state),
      element("td", "", heard(peer.heard_ms)),
      element("td", "number", peer.heard_ms === undefined ? "unknown" : count(peer.lag_records)),
      element("td", "", peer.version ?? "–"));
  });
  byId("peers").replaceChildren(...rows);
}

function showFacts({ cluster, version, records, root, disk, counters, stop_advice: stopAdvice, need_upgrade: needUpgrade, in_the_clear: exposed, denied }) {
  const facts = {
    Records: count(records),
    "State root": `${root.slice(0, 16)}…`,
    Disk: `${bytes(disk.used_bytes)} used, ${bytes(disk.free_bytes)} free${disk.writable ? "" : "; REFUSING WRITES"}`,
    Process: `up ${duration(counters.uptime_ms)}, ${bytes(counters.rss_bytes)} of memory`,
    "Stopping it": stopAdvice,
    ...(needUpgrade.length > 0 && { "Refused until upgraded": userText(some(needUpgrade)) }),
    ...(exposed && { "Protected, but IN THE CLEAR": userText(`${count(exposed.records)}; latest: ${some(exposed.latest)}`) }),
    ...(denied && { "DENIED by a grant": userText(`${count(denied.records)}, of ${some(denied.units.map(({ unit }) => unit))}`) }),
    Cluster: `${cluster.slice(0, 12)}…, version ${version}`,
  };
  byId("facts").replaceChildren(...Object.entries(facts).map(([name, value]) =>
    element("div", "", element("dt", "", name), element("dd", "", value))));
}
