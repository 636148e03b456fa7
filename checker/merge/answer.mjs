// "Pages" and "Bytes" in spec/queries.md.
import { bytes, demand, i64, join, list, parse, sha256, varint } from '../codec.mjs';
import { idBytes, OPS, recordId, seriesBytes } from '../record.mjs';
import { agree, highest, idOrder } from './order.mjs';
import { rowsOf } from './rows.mjs';
import { groupsOf, select } from './select.mjs';

export const WITH_PENDING = 13;
const MIB = 2 ** 20;
const MAX_DENIED_BYTES = 8192;
const STATUSES = ['counted', 'repeat', 'excluded', 'duplicate', 'void', 'denied'];
export const QUERY_TYPES = ['values', 'history', 'unit', 'overruled', 'old doubts', 'contested', 'old doubts', 'newest', 'requested', 'doubts', 'sheets', 'counts', 'select', null, 'named'];

function selectionOf(r) {
  const field = () => r.text(256);
  const history = r.bool();
  const where = r.list(16, () => ({ field: field(), operator: r.upTo(5), expected: r.text(1024) }));
  const [from, until] = [r.optional(r.i64), r.optional(r.i64)];
  const near = r.optional(() => ({ latitude: r.i64(), longitude: r.i64(), metres: r.upTo(20_000_000) }));
  return { history, filter: { where, from, until, near, contested: r.bool() }, grouping: r.optional(() => ({ by: r.list(8, field), sum: r.optional(field) })) };
}

export const seriesOf = (r) => ({ kind: r.text(128), key: r.text(1024), op: OPS[r.u8()] });
export const placeOf = (r) => ({ series: r.optional(seriesOf), id: r.optional(recordId) });

function queryOf(r) {
  const version = r.version(4);
  const first = r.u8();
  const pending = first === WITH_PENDING;
  const type = QUERY_TYPES[pending ? r.u8() : first];
  demand(type && (type !== 'named' || version > 2), 'unknown type of query');
  const about = type === 'unit' ? { unit: r.unit(), from: r.varint() } : { keys: { kind: r.text(128), key: r.text(1024), exact: r.bool() } };
  if (type === 'newest') Object.assign(about, { until: r.i64(), anyChange: r.bool() });
  if (type === 'requested') Object.assign(about, { unit: r.unit(), requestId: r.text(256) });
  if (type === 'named') about.name = r.text(1024);
  if (type === 'select') Object.assign(about, selectionOf(r));
  const [limit, flags] = [r.upTo(10_000), r.u8()];
  demand(limit > 0 && flags <= 3, 'a page has no rows, or unknown flags');
  const after = r.optional(placeOf);
  const mayCountPending = version > 1 && about.keys?.exact && !['select', 'contested', 'old doubts'].includes(type);
  demand(!pending || mayCountPending, 'pending records cannot count in that query');
  return { version, pending, type, ...about, limit, blobs: flags % 2 === 1, abridged: flags >= 2, after };
}

export const parseQuery = (data) => parse(data, queryOf);

const optional = (item, encode) => (item ? join([1], encode(item)) : Buffer.from([0]));
export const placeBytes = ({ series, id }) => join(optional(series, seriesBytes), optional(id, idBytes));
const mentionBytes = ({ id, time }) => join(idBytes(id), i64(time));

function contentBytes({ value, blob, attachments, device, protection }, blobs) {
  const flags = [(blobs ? 1 : 0) + (attachments ? 2 : 0) + (device ? 4 : 0) + (protection ? 8 : 0)];
  return join(bytes(value), varint(blob.length), blob.length > 0 ? sha256(blob) : [], flags, blobs ? blob : [], attachments?.encoded ?? [], protection?.encoded ?? []);
}

function reportBytes(record, blobs) {
  const { requestId, listed, status, version, superseded, details = [] } = record;
  const flags = [STATUSES.indexOf(status) + (version === 2 ? 128 : 0), Number(superseded)];
  return join(mentionBytes(record), bytes(requestId), list(listed.map(idBytes)), contentBytes(record, blobs), flags, details);
}

const placeholder = ({ id, time, status, superseded }) =>
  ({ id, time, status, superseded, version: 1, requestId: '', listed: [], value: '"(too long to show)"', blob: [] });

function partBytes({ unit, sum, count, position, time }) {
  let length = 1;
  while (BigInt.asIntN(8 * length, sum) !== sum) length++;
  const digits = BigInt.asUintN(8 * length, sum).toString(16).padStart(2 * length, '0');
  return join(i64(unit), bytes(Buffer.from(digits, 'hex')), varint(count), varint(position), i64(time));
}

function setBytes({ series, candidates }, { blobs, abridged }) {
  const size = candidates.reduce((sum, { value, blob, protection }) => sum + value.length + (protection?.length ?? 0) + (blobs ? blob.length : 0), 0);
  const winner = highest(candidates);
  const two = [winner, candidates.find((one) => !agree(one, winner))];
  const omitted = new Set(abridged && size > 4 * MIB ? candidates.filter((one) => !two.includes(one)) : []);
  const shown = list(candidates.filter((one) => !omitted.has(one)).map((one) => join(mentionBytes(one), contentBytes(one, blobs))));
  return omitted.size > 0 ? join([2], seriesBytes(series), shown, list([...omitted].map(mentionBytes))) : join([0], seriesBytes(series), shown);
}

const recordBytes = (series, record, blobs) => join([1], seriesBytes(series), reportBytes(record, blobs));
const isTooLong = ({ series, record }, { type, blobs }) => type === 'overruled' && record && recordBytes(series, record, blobs).length > MAX_DENIED_BYTES;

/** As a result of its own. */
function rowBytes(row, query) {
  const { cause, series, record, parts } = row;
  const start = cause === undefined ? [] : [3, cause];
  if (record) return join(start, recordBytes(series, isTooLong(row, query) ? placeholder(record) : record, query.blobs && !isTooLong(row, query)));
  return join(start, parts ? join([0], seriesBytes(series), list(parts.map(partBytes))) : setBytes(row, query));
}

const textOrder = (a, b) => Buffer.compare(Buffer.from(a), Buffer.from(b));
const seriesOrder = (a, b) => textOrder(a.kind, b.kind) || textOrder(a.key, b.key) || OPS.indexOf(a.op) - OPS.indexOf(b.op);
const absentFirst = (a, b, order) => (a && b ? order(a, b) : Boolean(a) - Boolean(b));
const placeOrder = (a, b) => absentFirst(a.series, b.series, seriesOrder) || absentFirst(a.id, b.id, idOrder);

const seenBy = ({ pending }, records) => (pending ? records.withPending() : records);

/** The rows of one page, and the place after which the next starts if a row is left. */
export function pageOf(records, query) {
  const selected = query.type === 'select' ? select(records, query) : null;
  const rows = (query.grouping ? [] : selected?.rows ?? rowsOf(seenBy(query, records), query))
    .map((row) => ({ ...row, place: { series: query.type === 'unit' ? null : row.series, id: row.record?.id } }))
    .filter((row) => query.version > 1 || !isTooLong(row, query))
    .filter(({ place }) => !query.after || placeOrder(place, query.after) > 0)
    .sort((a, b) => placeOrder(a.place, b.place));
  let taken = 0;
  for (let size = 0; taken < Math.min(rows.length, query.limit) && size < MIB; taken++) size += rowBytes(rows[taken], query).length;
  return { rows: rows.slice(0, taken), next: taken < rows.length ? rows[taken - 1].place : null, selected };
}

const lackingLast = (a, b) => (a === null || b === null ? (a === null) - (b === null) : textOrder(a, b));
const groupOrder = (a, b) => a.labels.map((label, i) => lackingLast(label, b.labels[i])).find(Boolean) ?? 0;

function groupBytes({ labels, count, sum, summed, contested, inDoubt, alsoReported }) {
  const by = list(labels.map((label) => optional(label !== null, () => bytes(label))));
  return join(by, varint(count), bytes(sum.text()), ...[summed, contested, inDoubt, alsoReported].map(varint));
}

function summaryBytes(selected, onPage, { after, grouping }) {
  const { rows, lacking, doubted } = after ? { rows: onPage, lacking: [], doubted: [] } : selected;
  const groups = after ? [] : groupsOf(rows, grouping ?? { by: [], sum: null });
  const keys = new Set([...doubted, ...rows.filter(({ inDoubt }) => inDoubt).map(({ series }) => series.key)]);
  return join(list([...keys].sort(textOrder).slice(0, 101).map(bytes)), list(lacking.map(varint)), list(groups.sort(groupOrder).map(groupBytes)));
}

/** The key of the first doubt on a page of values, if it has one. */
function firstDoubted(records, { keys, after }, next) {
  const isOnPage = (series) => (!after?.series || seriesOrder(series, after.series) > 0) && (!next || seriesOrder(series, next.series) <= 0);
  const doubted = rowsOf(records, { type: 'doubts', keys }).map(({ series }) => series);
  return doubted.filter((series) => keys.exact || isOnPage(series)).sort(seriesOrder).slice(0, 1).map(({ key }) => key);
}

/** The key of an Overruled query, if pending records would change its value or its first doubt. */
function changedByPending(records, { keys, version }) {
  const values = (pending) => answerBytes(records, { type: 'values', keys, version, pending, limit: 2, abridged: true });
  return keys.exact && !values(false).equals(values(true)) ? [keys.key] : [];
}

function noticeOn(records, query, next) {
  if (query.type === 'values') return firstDoubted(seenBy(query, records), query, next);
  return query.type === 'overruled' ? changedByPending(records, query) : [];
}

export function answerBytes(records, query) {
  const { rows, next, selected } = pageOf(records, query);
  const results = rows.flatMap((row, i) => {
    if (!row.inLog) return row.candidates?.length === 0 ? [] : [rowBytes(row, query)];
    if (rows[i - 1]?.series === row.series) return [];
    const entries = rows.filter(({ series }) => series === row.series);
    return [join([0], seriesBytes(row.series), list(entries.map(({ record }) => reportBytes(record, query.blobs))))];
  });
  const page = join(list(results), optional(next, placeBytes));
  const noted = query.version > 1 ? noticeOn(records, query, next) : [];
  if (noted.length > 0) return join([2], list(noted.map(bytes)), list([]), list([]), page);
  return selected ? join([2], summaryBytes(selected, rows, query), page) : join([1], page);
}
