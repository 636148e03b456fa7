// The roll call: how many units each region hears, and each unit by name with trouble first.

import { keepPainting, millisSince, now, sleep } from "./clock.js";
import { getJson } from "./hub.js";
import { ago, byId, count, element, heard, setText, userText } from "./text.js";

const MAX_ROWS = 1000;
const PATIENCE_MILLIS = 300_000;
const MIN_REST_MILLIS = 5000;
const OLD_MILLIS = 30_000;

/** The roll call of a large roster may take a fifth of a thin link's time, and no more. */
const REST_PER_READ = 4;

/** Worst first. A unit can be in several, so that none hides another. */
const STATES = [
  ["forked", "bad", (unit) => unit.forked],
  ["silent", "wait", (unit) => unit.silent],
  ["unaccounted", "wait", (unit) => !unit.accounted],
  ["heard", "good", (unit) => isHeard(unit)],
  ["revoked", "quiet", (unit) => unit.revoked],
];
const BY_NAME = new Intl.Collator("en", { numeric: true });

let roll = { units: [], asked: null };
let heardCells = [];
let due = true;
let lastReadMillis = 0;

const isHeard = (unit) => !unit.silent && !unit.revoked;
const statesOf = (unit) => STATES.filter(([, , applies]) => applies(unit));
const rank = (unit) => STATES.findIndex(([, , applies]) => applies(unit));
const regionOf = (unit) => unit.region || "No region";

function paintHeard() {
  const ageMillis = roll.asked ? millisSince(roll.asked) : 0;
  byId("roll-call-age").hidden = ageMillis < OLD_MILLIS;
  setText(byId("roll-call-age"), `As of ${ago(ageMillis)}`);
  for (const [cell, unit] of heardCells) {
    setText(cell, heard(unit.heard_ms === undefined ? undefined : unit.heard_ms + millisSince(roll.asked)));
  }
}

function row(unit) {
  const heardCell = element("td", "");
  heardCells.push([heardCell, unit]);
  return element("tr", "",
    element("td", "", userText(unit.name), " ", element("span", "quiet", userText(unit.region))),
    element("td", statesOf(unit)[0][1], statesOf(unit).map(([word]) => word).join(", ")),
    heardCell,
    element("td", "number", count(unit.records)));
}

function showUnits() {
  const wanted = byId("unit-filter").value.trim().toLowerCase();
  const found = roll.units.filter((unit) =>
    [unit.name, regionOf(unit), ...statesOf(unit).map(([word]) => word)].some((text) => text.toLowerCase().startsWith(wanted)));
  heardCells = [];
  byId("units").replaceChildren(...found.slice(0, MAX_ROWS).map(row));
  const more = found.length > MAX_ROWS ? `${count(found.length - MAX_ROWS)} more. Type a name to find one.` : "";
  byId("units-note").textContent = found.length ? more : "No unit matches.";
  paintHeard();
}

function region([name, members]) {
  const serving = members.filter((unit) => !unit.revoked).length;
  const inTouch = members.filter(isHeard).length;
  const meter = Object.assign(element("meter", ""), { max: serving, value: inTouch });
  return element("label", "quiet", element("span", "", userText(name), `: ${inTouch} of ${serving}`), meter);
}

function showRollCall(units, asked) {
  roll = { units: units.toSorted((a, b) => rank(a) - rank(b) || BY_NAME.compare(a.name, b.name)), asked };
  const totals = STATES.map(([word, tone, applies]) => [word, tone, units.filter(applies).length]);
  byId("legend").replaceChildren(...totals.filter(([, , total]) => total).map(([word, tone, total]) =>
    element("b", tone, `${count(total)} ${word}`)));
  byId("regions").replaceChildren(...[...Map.groupBy(units, regionOf)].sort(([a], [b]) => BY_NAME.compare(a, b)).map(region));
  showUnits();
}

/** Nothing waits for this. If it fails, the last roll call goes on ageing, and the status says why. */
export async function refreshRollCall() {
  if (!due) return;
  due = false;
  const asked = now();
  await getJson("status", { units: true }, PATIENCE_MILLIS).then(({ units }) => showRollCall(units, asked), () => {});
  // One slow read may have met an outage. It takes two to show that the link is thin.
  const readMillis = Math.min(lastReadMillis, millisSince(asked));
  lastReadMillis = millisSince(asked);
  await sleep(Math.min(Math.max(MIN_REST_MILLIS, REST_PER_READ * readMillis), PATIENCE_MILLIS));
  due = true;
}

keepPainting(paintHeard);
byId("unit-filter").addEventListener("input", showUnits);
