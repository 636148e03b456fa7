// "Places" in spec/queries.md. The order of each floating-point operation is part of the rule.
import { Decimal, spaced } from './fields.mjs';

const PAIRS = ['latitude longitude', 'lat lon', 'lat lng', 'lat longitude', 'latitude lon', 'latitude lng', 'lat long', 'latitude long'];
const RADIANS = Math.PI / 180;
const writtenDegrees = spaced(/[+-]?\d{1,3}(\.\d{1,30})?/);

const arrayOf = (least, isItem) => (items) => Array.isArray(items) && items.length >= least && items.every(isItem);
const doubles = (position) => position.map((each) => each.double());
const isPosition = (item) => arrayOf(2, (each) => each instanceof Decimal)(item) && Math.abs(item[0].double()) <= 180 && Math.abs(item[1].double()) <= 90;
const isClosed = ([first, ...rest]) => first.length === rest.at(-1).length && doubles(first).every((each, i) => Object.is(each, rest.at(-1)[i].double()));

function sine(x) {
  let sum = 1;
  for (let n = 30; n > 0; n -= 2) sum = 1 - ((x * x) / (n * (n + 1))) * sum;
  return x * sum;
}

function vectorAt([lon, lat]) {
  const width = sine((90 - lat) * RADIANS);
  return [width * sine((90 - Math.abs(lon)) * RADIANS), width * sine(lon * RADIANS), sine(lat * RADIANS)];
}

const minus = (a, b) => a.map((each, i) => each - b[i]);
const dot = (a, b) => a[0] * b[0] + a[1] * b[1] + a[2] * b[2];
const cross = (a, b) => [a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]];

function isWithin(position, margin, { centre, angle }) {
  const [gap, reach] = [minus(vectorAt(position), centre), 2 * sine(angle / 2) + margin];
  return dot(gap, gap) <= reach * reach;
}

const touchesPoint = (position, circle) => isWithin(doubles(position), 0, circle);

function passesThrough([from, to], { centre, angle }) {
  const pole = cross(from, minus(to, from));
  const [height, reach] = [dot(centre, pole), sine(Math.min(angle, Math.PI / 2))];
  return dot(centre, cross(pole, from)) > 0 && dot(centre, cross(to, pole)) > 0 && height * height <= reach * reach * dot(pole, pole);
}

function touchesStraight([from, to], circle) {
  const half = ((Math.abs(to[1] - from[1]) + Math.abs(to[0] - from[0])) / 2) * RADIANS;
  if (half < 1e-4) return passesThrough([from, to].map(vectorAt), circle);
  const middle = [(from[0] + to[0]) / 2, (from[1] + to[1]) / 2];
  return isWithin(middle, half, circle) && (isWithin(middle, 0, circle) || touchesStraight([from, middle], circle) || touchesStraight([middle, to], circle));
}

const touchesEdge = (ends, circle) =>
  circle.version > 1 && Math.abs(ends[1][0] - ends[0][0]) <= 180 ? touchesStraight(ends, circle) : passesThrough(ends.map(vectorAt), circle);

const touchesLine = (line, circle) =>
  line.some((position, i) => touchesPoint(position, circle) || (i > 0 && touchesEdge(line.slice(i - 1, i + 1).map(doubles), circle)));

function touchesPolygon(rings, circle) {
  const { lon, lat } = circle;
  const edges = rings.flatMap((ring) => ring.slice(1).map((end, i) => [doubles(ring[i]), doubles(end)]));
  const crossed = edges.filter(([[x0, y0], [x1, y1]]) => y0 > lat !== y1 > lat && lon < x0 + ((lat - y0) / (y1 - y0)) * (x1 - x0));
  return crossed.length % 2 === 1 || rings.some((ring) => touchesLine(ring, circle));
}

const SHAPES = new Map([
  ['Point', isPosition, touchesPoint],
  ['LineString', arrayOf(2, isPosition), touchesLine],
  ['Polygon', arrayOf(1, (ring) => arrayOf(4, isPosition)(ring) && isClosed(ring)), touchesPolygon],
].flatMap(([type, isSound, touches]) => [
  [type, { isSound, touches }],
  [`Multi${type}`, { isSound: arrayOf(1, isSound), touches: (all, circle) => all.some((one) => touches(one, circle)) }],
]));

function isGeometry(item) {
  if (!(item instanceof Map)) return false;
  if (item.get('type') === 'GeometryCollection') return arrayOf(0, isGeometry)(item.get('geometries'));
  return SHAPES.get(item.get('type'))?.isSound(item.get('coordinates')) ?? false;
}

function touches(geometry, circle) {
  const shape = SHAPES.get(geometry.get('type'));
  return shape ? shape.touches(geometry.get('coordinates'), circle) : geometry.get('geometries').some((one) => touches(one, circle));
}

function pointIn(value) {
  const spelt = (name) => (value.has(name) ? name : [...value.keys()].find((each) => each.replace(/[İı]/g, 'i').toLowerCase() === name));
  const names = PAIRS.map((pair) => pair.split(' ').map(spelt)).find((pair) => pair.every(Boolean));
  const degrees = (field) => (writtenDegrees(field) ? Decimal.parse(writtenDegrees(field)) : field);
  return new Map([['type', 'Point'], ['coordinates', names?.reverse().map((name) => degrees(value.get(name)))]]);
}

/** True, false, or undefined if the value has no place. */
export function isNear(value, { latitude, longitude, metres }, version) {
  const geometry = value instanceof Map ? [value.get('geometry'), value, pointIn(value)].find(isGeometry) : undefined;
  const [lon, lat] = [Number(longitude) / 1e7, Number(latitude) / 1e7];
  return geometry && touches(geometry, { version, lon, lat, centre: vectorAt([lon, lat]), angle: metres / 6_371_008.8 });
}
