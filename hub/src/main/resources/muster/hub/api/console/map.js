// Draws an answer's rows on a map, over whatever base layer this hub has. Nothing comes from elsewhere.

import { isInDoubt } from "./checks.js";
import { getFile, getJson, numberText, Refusal } from "./hub.js";
import { keyLink, report } from "./results.js";
import { byId, count, element, rows, setText, userText } from "./text.js";

const PATIENCE_MILLIS = 120_000;
const FIRST_MAX_ZOOM = 13;
const FIELD = "value.";
const PLAIN = { color: "#1f6fb2", weight: 3, fillOpacity: 0.5, radius: 5 };
const TROUBLED = { color: "#d92d20", weight: 4, fillOpacity: 0.5, radius: 9, dashArray: "4 6" };
const OUTLINE = { color: "#8696a4", weight: 1, fillOpacity: 0.12, radius: 2, interactive: false };

/** Leaflet, and what is made with it, come only once someone asks for a map. */
let leaflet = null;
let map = null;
let failedLoads = 0;
let drawn = null;
let opened = null;

/** A browser remembers a module that it failed to load, so each try has an address of its own. */
export async function loadMap() {
  if (leaflet) return;
  const style = Object.assign(element("link", ""), { rel: "stylesheet", href: "console/leaflet.css" });
  const styled = new Promise((onload, onerror) => document.head.prepend(Object.assign(style, { onload, onerror })));
  try {
    await Promise.all([import(`./leaflet.js#${failedLoads}`), styled]);
    leaflet = globalThis.L;
  } catch {
    failedLoads++;
    style.remove();
    throw new Refusal(0);
  }
}

/** An image cannot send the token, so each tile is fetched. One that is missing stays blank. */
function createTile({ x, y, z }, done) {
  const tile = element("img", "");
  getFile("map/tile", { z, x, y }, PATIENCE_MILLIS)
    .then((file) => Object.assign(tile, { src: URL.createObjectURL(file) }).decode())
    .then(() => done(null, tile), (problem) => done(problem, tile))
    .finally(() => URL.revokeObjectURL(tile.src));
  return tile;
}

async function addBaseLayers() {
  const { outlines, zooms, credit } = await getJson("map", {}, PATIENCE_MILLIS);
  byId("map-credit").replaceChildren(outlines || zooms.length ? userText(credit) : "This hub has no base map. Whoever runs it can add one.");
  if (zooms.length) {
    // Each level further out takes four times the tiles.
    const levels = { minZoom: zooms[0] - 1, minNativeZoom: zooms[0], maxNativeZoom: zooms.at(-1) };
    Object.assign(leaflet.gridLayer(levels), { createTile }).addTo(map);
  }
  if (outlines) {
    map.createPane("outlines").style.zIndex = 300;
    const style = { ...OUTLINE, renderer: leaflet.canvas({ pane: "outlines" }) };
    const shapes = await getJson("map/outlines", {}, PATIENCE_MILLIS);
    leaflet.geoJSON(shapes, { ...style, pointToLayer: (_, place) => leaflet.circleMarker(place, style) }).addTo(map);
  }
}

function makeMap() {
  map = leaflet.map("map", { renderer: leaflet.canvas({ tolerance: 6 }), attributionControl: false, minZoom: 0, maxZoom: 19 });
  map.fitWorld();
  leaflet.control.scale({ imperial: false }).addTo(map);
  addBaseLayers().catch(() => setText(byId("map-credit"), "The base map could not be read. Reload the page to try again."));
}

const placeOf = ({ properties, geometry }) => JSON.stringify([properties.op, properties.key, geometry]);
const covers = (shape, spot) => (shape.getLayers ? shape.getLayers().some((part) => covers(part, spot)) : shape._containsPoint(spot));

/** A row is a value or a log's entry. Only a contested one has several features, one for each report. */
const rowOf = (feature) => (feature.properties.contested ? feature.properties.key : feature);
const rowsIn = (features) => new Set(features.map(rowOf)).size;

/** A line takes the short way between two places, so it may cross 180 degrees. One from edge to edge is meant to span the world. */
function unwrapped(coordinates) {
  if (Array.isArray(coordinates[0]?.[0])) return coordinates.map(unwrapped);
  let [turns, before] = [0, null];
  return coordinates.map((position) => {
    const [lon, lat] = position.map((number) => Number(numberText(number)));
    if (before !== null && Math.abs(lon - before) > 180 && Math.abs(lon - before) < 360) turns -= Math.sign(lon - before);
    before = lon;
    return [lon + 360 * turns, lat];
  });
}

/** Null if it has no place at all. */
function drawable(geometry) {
  if (geometry?.geometries) {
    const geometries = geometry.geometries.map(drawable).filter(Boolean);
    return geometries.length ? { ...geometry, geometries } : null;
  }
  if (!geometry?.coordinates.flat(Infinity).length) return null;
  return geometry.type.endsWith("Point") ? geometry : { ...geometry, coordinates: unwrapped(geometry.coordinates) };
}

function reportOf({ properties }) {
  const fields = Object.entries(properties).filter(([name]) => name.startsWith(FIELD));
  const value = "value" in properties ? properties.value : Object.fromEntries(fields.map(([name, field]) => [name.slice(FIELD.length), field]));
  const [partial] = properties.warning?.match(/^Only clear fields are shown: [^.]*\./) ?? [];
  return element("div", "", report({ ...properties, value }), ...(partial ? [element("p", "wait", partial)] : []));
}

/** The reports of a contested key may lie on one spot, so each shows them all. */
function popup(feature, all) {
  const own = feature.properties;
  const reports = own.contested ? all.filter(({ properties }) => properties.contested && properties.key === own.key) : [feature];
  const trouble = [own.contested && "CONTESTED", isInDoubt(drawn.findings.get(own.key)) && "IN DOUBT"].filter(Boolean);
  return element("div", "", element("strong", "", keyLink(own), " ", element("span", "bad", trouble.join(", "))), ...reports.map(reportOf));
}

/** Leaflet gives a click to the topmost shape alone, so this asks each shape by Leaflet's own test. */
function openAllAt({ latlng, layer: topmost, originalEvent }) {
  const spot = map.mouseEventToLayerPoint(originalEvent);
  const under = drawn.layer.getLayers().filter((shape) => shape === topmost || covers(shape, spot)).map((shape) => shape.feature);
  const places = new Set(under.map(placeOf));
  opened = { places, popup: leaflet.popup(latlng, { maxHeight: 240, minWidth: 200, maxWidth: 240 }) };
  fillPopup();
  opened.popup.openOn(map);
}

/** An open popup follows its rows, and closes once none of them is at that place. */
function fillPopup() {
  const under = drawn.layer.getLayers().map((shape) => shape.feature).filter((feature) => opened.places.has(placeOf(feature))).reverse();
  const distinct = Map.groupBy(under, rowOf);
  opened.popup.setContent(element("div", "", ...[...distinct.values()].map(([feature]) => popup(feature, drawn.features))));
  if (!under.length) map.closePopup();
}

export function clearMap() {
  map?.closePopup();
  drawn?.layer.remove();
  drawn = null;
  byId("map").hidden = true;
  setText(byId("map-note"), "");
}

/** With no features, the answer was not whole, and a map of a part would mislead. */
export function showMap(features, findings) {
  if (!features) {
    clearMap();
    setText(byId("map-note"), "A map needs the whole list. Narrow it with a filter, or type more of the key.");
    return;
  }
  if (drawn?.features === features) return;
  byId("map").hidden = false;
  if (map) map.invalidateSize();
  else makeMap();
  const isTroubled = ({ properties }) => Boolean(properties.contested) || isInDoubt(findings.get(properties.key));
  const placed = features.map((feature) => ({ ...feature, geometry: drawable(feature.geometry) })).filter((feature) => feature.geometry).sort((a, b) => isTroubled(a) - isTroubled(b));
  const layer = leaflet.geoJSON(placed, {
    coordsToLatLng: ([lon, lat]) => leaflet.latLng(Number(numberText(lat)), Number(numberText(lon))),
    pointToLayer: (_, place) => leaflet.circleMarker(place),
    style: (feature) => (isTroubled(feature) ? TROUBLED : PLAIN),
  }).on("click", openAllAt);
  if (placed.length && !drawn?.fitted) map.fitBounds(layer.getBounds(), { maxZoom: FIRST_MAX_ZOOM, padding: [20, 20], animate: false });
  drawn?.layer.remove();
  drawn = { features, findings, layer: layer.addTo(map), fitted: drawn?.fitted || placed.length > 0 };
  if (opened?.popup.isOpen()) fillPopup();
  const [troubled, unplaced] = [rowsIn(placed.filter(isTroubled)), rowsIn(features) - rowsIn(placed)];
  setText(byId("map-note"), [
    `${count(rowsIn(placed))} on the map.`,
    troubled && `Contested or in doubt, in dashed red: ${count(troubled)}.`,
    unplaced && `NOT ON THE MAP, for lack of a place: ${rows(unplaced)}. The list below has them.`,
  ].filter(Boolean).join(" "));
}
