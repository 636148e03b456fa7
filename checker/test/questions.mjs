// Random values and questions for random.test.mjs, on the edges of each rule. A transcript's value has no space.
import { bytes, i64, join, list, varint } from '../codec.mjs';
import { visible } from '../merge/fields.mjs';
import { isNear } from '../merge/places.mjs';

const SCALARS = [
  '"open"', '"closed"', '"Closed"', '"cl\\u043esed"', '""', 'null', 'true', '"true"', '[5]', '5', '5.0', '"5"', '"05"', '"5.0"', '"\\u20035\\t"',
  '"\\u00a05"', '-0.0', '0.10', '1420', '"1.420"', '"1,420"', '"1.42"', '9007199254740993', '1e199', '1e200', '-1e-200', '1e999999999', '"\\ud800"', '"\\ud83d\\udca7"', '"\\uff57"',
];
const EXPECTED = ['closed', 'open', '"closed"', 'true', '५', '5', '5.0', '+5', '.1', '1420', '1.42', '1e3', '0', '9007199254740992'];
const ODD = ['{"a":1', '01', '{"a":1,"a":5}', '{"a":1e9999999999}', `{"a":5,"b":${'9'.repeat(1001)}}`, '\ufeff5', '{"__proto__":5,"7":5}']
  .concat([99, 100, 101].map((depth) => `{"a":5,"b":${'['.repeat(depth)}${']'.repeat(depth)}}`));
const FIELDS = ['a', 'a', 'a', 'b', 'b.c', 'value', '@key', '@key.2'];
const CIRCLES = [[276_000_000, 832_000_000, 25_000], [-171_234_567, 1_799_990_000, 3_001], [880_000_000, -5, 300_000]];
const SHAPES = [
  (x, y) => `"lat":${y},"lon":${x}`,
  (x, y) => `"LATİTUDE":"${y.toFixed(25)}","Lng":${x},"long":0`,
  (x, y) => `"geometry":{"type":"LineString","coordinates":[[${x - 0.3},${y}],[${((x + 180.3) % 360) - 180},${y}]]}`,
  (x, y) => `"type":"GeometryCollection","geometries":[{"type":"MultiPolygon","coordinates":[[[[${x - 9},${y}],[180,${y}],[${x},-80],[${x - 9},${y}]]]]}]`,
];

/** For each circle and shape: one at the centre, and two whose latitudes are a last bit apart, on either side of the edge. */
const PLACES = CIRCLES.flatMap(([latitude, longitude, metres]) => SHAPES.flatMap((shape) => {
  const at = (y) => shape(longitude / 1e7 - 0.001, y);
  let [inside, outside] = [latitude / 1e7, latitude / 1e7 - 5];
  for (let middle; ![inside, outside].includes((middle = (inside + outside) / 2)); ) {
    if (isNear(visible(Buffer.from(`{${at(middle)}}`)), { latitude, longitude, metres })) inside = middle;
    else outside = middle;
  }
  return [latitude / 1e7, inside, outside].map(at);
}));

export function randomValue(any) {
  const members = [`"a":${any(SCALARS)}`, any([`"b":{"c":${any(SCALARS)}}`, `"b.c":5,"b":{"c":6}`, '"b":5']), any([...PLACES, '"lat":91,"lon":0'])];
  return any([`{${members}}`, `{${members}}`, `{${members}}`, `{${any(members)}}`, any(SCALARS), any(ODD)]);
}

/** What follows the keys in such a query. */
export function randomSelection(any) {
  const optional = (item) => (item ? join([1], item) : [0]);
  const sometimes = (item) => any([item, null, null]);
  const comparison = (operator) => join(bytes(any(FIELDS)), [operator], bytes(any(EXPECTED.slice(operator > 1 ? 5 : 0))));
  const where = Array.from({ length: any([0, 0, 1, 1, 2]) }, () => comparison(any([0, 0, 1, 1, 2, 3, 4, 5])));
  const [latitude, longitude, metres] = any(CIRCLES);
  const history = any([0, 0, 1]);
  const by = [...new Set([any(FIELDS), any(FIELDS)].slice(any([0, 1, 2])))];
  const grouping = join(list(by.map(bytes)), optional(!history && any([null, bytes(any(FIELDS))])));
  const limits = [i64(any([0, 77])), i64(any([77, 200])), join(i64(latitude), i64(longitude), varint(metres))];
  return join([history], list(where), ...limits.map(sometimes).map(optional), [history ? 0 : any([0, 0, 0, 1])], optional(any([grouping, null])));
}
