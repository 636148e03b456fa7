// "Records" in spec/formats.md.
import { bytes, demand, hex, i64, join, parse, sha256, varint } from './codec.mjs';
import { leaf } from './trees.mjs';

const MIB = 2 ** 20;
export const OPS = ['set', 'add', 'log', 'count', 'sheet'];
export const ROLES = [null, 'take', 'cancel', 'copy of version 1'];

export const entry = (r) => ({ unit: r.unit(), size: r.varint(), root: r.hash() });
export const recordId = (r) => ({ unit: r.unit(), position: r.varint(), root: r.hash() });
export const idText = ({ unit, position, root }) => `${unit.toString(16)}-${position}-${hex(root)}`;
export const idBytes = ({ unit, position, root }) => join(i64(unit), varint(position), root);
export const seriesBytes = ({ kind, key, op }) => join(bytes(kind), bytes(key), [OPS.indexOf(op)]);

export const isMasked = ({ root }) => root.subarray(0, 8).toString('latin1') === 'masked!!';

/** What a masked origin states of its original. */
export function outlineOf({ op, time, requestId, row, value }) {
  const part = row ? Buffer.from(row.part, 'hex') : Buffer.alloc(32);
  return sha256([OPS.indexOf(op)], i64(time), bytes(requestId), part, bytes(['add', 'count'].includes(op) ? value : '')).subarray(0, 8);
}

const hashText = (r) => hex(r.hash());

function name(r, max = 256) {
  const text = r.text(max);
  demand(text !== '', 'a name is empty');
  return text;
}

function role(r) {
  const found = ROLES[r.u8()];
  demand(found, 'a record has an unknown role');
  return found;
}

function oldImport(r) {
  const [unit, digits] = [r.unit(), r.text(256)];
  demand(/^[0-9a-f]{16,}$/.test(digits), "an old import's name is not hexadecimal");
  return `${unit}/${digits}`;
}

const sheet = (r) => ({
  version: hashText(r),
  parts: r.list(1024, hashText),
  follows: r.list(1024, hashText),
  replaces: r.list(1024, oldImport),
  unnamed: r.bool(),
  sample: r.list(1024, () => hex(r.raw(4))),
});

const count = (r) => ({
  covers: r.list(16_384, entry),
  names: r.list(16_384, name),
  records: r.list(16_384, recordId),
  checked: r.list(16_384, entry),
});

function attachment(r) {
  r.hash();
  const size = r.upTo(100 * MIB);
  demand(/^[a-z0-9][a-z0-9.+_-]{0,126}\/[a-z0-9][a-z0-9.+_-]{0,126}$/.test(r.text(255)), "an attachment's type is not a media type");
  return size;
}

/** Only their bytes, and the files' sizes, matter to the merge. */
export function attachments(r) {
  const { encoded, sizes } = r.keeping(() => ({ sizes: r.list(64, attachment) }));
  demand(sizes.length > 0, 'a list of attachments is empty');
  return { encoded, count: sizes.length, size: sizes.reduce((sum, size) => sum + size) };
}

function device(r) {
  const found = { number: r.upTo(4096), clock: r.i64(), edit: r.optional(() => ({ clock: r.i64() })) };
  demand(found.number > 0, 'a device has the number 0');
  return found;
}

/** The merge opens nothing. It needs only these bytes, and the digest that retries share. */
export const protection = (r) => r.keeping(() => {
  r.hash();
  r.optional(() => r.raw(8 + 32));
  const retryDigest = r.optional(() => hex(r.raw(8)));
  return { retryDigest, length: r.bytes().length };
});

/** By tag. */
const FIELDS = [
  null,
  ['name', name],
  ['row', (r) => ({ sheet: name(r, 1024), part: hashText(r) })],
  ['origin', recordId],
  ['role', role],
  ['sheet', sheet],
  ['count', count],
  ['attachments', attachments],
  ['device', device],
  ['protection', protection],
];

export function fieldsOf(r) {
  const fields = {};
  for (let last = 0, tag = r.u8(); tag !== 0; last = tag, tag = r.u8()) {
    demand(tag > last && FIELDS[tag], "a record's fields are unknown or out of order");
    fields[FIELDS[tag][0]] = FIELDS[tag][1](r);
  }
  return { fields };
}

function header(r) {
  const version = r.version(2);
  const op = OPS.slice(0, version === 1 ? 3 : 5)[r.u8()];
  demand(op, 'a record has an unknown op');
  const start = { version, op, kind: r.text(128), key: r.text(1024), time: r.i64(), requestId: r.text(256) };
  const listed = r.list(4096, recordId);
  const { fields = {}, encoded } = version === 2 ? r.keeping(fieldsOf) : {};
  demand((op === 'sheet') === 'sheet' in fields && (op === 'count') === 'count' in fields, 'an op lacks its field');
  demand(!fields.row || (op !== 'sheet' && listed.length === 0), 'a row is a sheet, or supersedes');
  demand(!fields.device || (op === 'set' && !fields.row), 'a device does not fit its record');
  const isBareCopy = fields.origin && Object.keys(fields).length === (fields.protection ? 3 : 2);
  demand(!fields.role || (fields.role === ROLES[3] ? isBareCopy : op === 'add'), 'a role does not fit its record');
  // An answer has the protection in the content, and not again as the last of these fields.
  const details = fields.protection ? join(encoded.subarray(0, -fields.protection.encoded.length - 2), [0]) : encoded;
  return { ...start, listed, details, ...fields };
}

function whole(r) {
  const { encoded: headerBytes, ...fields } = r.keeping(header);
  const { encoded: bodyBytes, value, blob } = r.keeping(() => ({ value: r.bytes(), blob: r.bytes() }));
  const isWhole = /^(0|-?[1-9][0-9]{0,99})$/.test(value.toString('latin1'));
  demand(!['add', 'count'].includes(fields.op) || isWhole, 'an amount is not a whole number');
  const allowance = fields.version === 1 ? 0 : fields.origin ? 64 : 3;
  demand(headerBytes.length + bodyBytes.length <= MIB + allowance, 'a record is too large');
  const quotaBytes = headerBytes.length + bodyBytes.length + (fields.attachments?.size ?? 0);
  return { ...fields, value, blob, quotaBytes, leaf: leaf(headerBytes, sha256(bodyBytes)) };
}

/** A record inside another structure. Its optional fields are absent, or are properties of its own. */
export const record = (r) => parse(r.bytes(MIB + 64), whole);

const KEY_SLOT_BYTES = 20;

/** As an export has it. No rule needs the key that follows a protected record. */
export function keyedRecord(r) {
  const found = record(r);
  if (found.protection) r.raw(KEY_SLOT_BYTES);
  return found;
}
