// Whether a file has every page of its answers. It reads past the results in "Bytes" of docs/queries.md, to each page's `next`.
import { isDeepStrictEqual } from 'node:util';
import { demand, parse } from './codec.mjs';
import { parseQuery, placeOf, seriesOf } from './merge/answer.mjs';
import { attachments, fieldsOf, protection, recordId } from './record.mjs';

const each = (r, read) => r.list(Infinity, read);
const text = (r) => r.bytes();
const mention = (r) => [recordId(r), r.i64()];
const candidate = (r) => [mention(r), content(r)];
const part = (r) => [r.i64(), r.bytes(), r.varint(), r.varint(), r.i64()];
const group = (r) => [each(r, () => r.optional(text)), r.varint(), text(r), r.varint(), r.varint(), r.varint(), r.varint()];
const summary = (r) => [each(r, text), each(r, () => r.varint()), each(r, group)];

function content(r) {
  r.bytes();
  const blobLength = Number(r.varint());
  if (blobLength > 0) r.hash();
  const flags = r.u8();
  if (flags & 1) r.raw(blobLength);
  if (flags & 2) attachments(r);
  if (flags & 8) protection(r);
}

function report(r) {
  const [status] = [mention(r), text(r), each(r, recordId), content(r), r.u8(), r.bool()].slice(-2);
  if (status >= 128) fieldsOf(r);
}

function result(r) {
  const type = r.u8();
  const item = { set: candidate, add: part, log: report }[seriesOf(r).op];
  if (type === 1) return report(r);
  demand(type <= 2 && item, 'unknown type of result');
  each(r, item);
  if (type === 2) each(r, mention);
}

function nextOf(r) {
  if (r.version(2) === 2) summary(r);
  each(r, result);
  return r.optional(placeOf);
}

/** Each page is signed alone, so a valid file may still lack some. Of doubts, the first page is enough. */
export function hasEveryPage(reads) {
  let [whole, expected, asked] = [true, null, null];
  for (const { query, answer } of reads.filter((read) => read.query.length > 0)) {
    const { limit, blobs, abridged, after, ...question } = parseQuery(query);
    if (question.type.endsWith('doubts')) continue;
    whole &&= isDeepStrictEqual(after, expected) && (expected === null || isDeepStrictEqual(question, asked));
    [expected, asked] = [parse(answer, nextOf), question];
  }
  return whole && expected === null;
}
