// Reads answers, by "Bytes" of spec/queries.md: whether a file has every page, and which records it lists.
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
  const value = r.bytes();
  const blobLength = Number(r.varint());
  if (blobLength > 0) r.hash();
  const flags = r.u8();
  const blob = flags & 1 || blobLength === 0 ? r.raw(blobLength) : null;
  if (flags & 2) attachments(r);
  if (flags & 8) protection(r);
  return { value, blob, isProtected: Boolean(flags & 8) };
}

function report(r) {
  const [[id, time], , , body, status] = [mention(r), text(r), each(r, recordId), content(r), r.u8(), r.bool()];
  if (status >= 128) fieldsOf(r);
  return { id, time, ...body };
}

/** Returns the records that it lists whole, or else only its series. */
function result(r) {
  const type = r.u8();
  const series = seriesOf(r);
  const item = { set: candidate, add: part, log: report }[series.op];
  if (type === 1) return [{ series, ...report(r) }];
  demand(type <= 2 && item, 'unknown type of result');
  const items = each(r, item);
  if (type === 2) each(r, mention);
  return item === report ? items.map((one) => ({ series, ...one })) : [{ series }];
}

function page(r) {
  if (r.version(2) === 2) summary(r);
  return { records: each(r, result).flat(), next: r.optional(placeOf) };
}

/** Without the pages that only show doubts. Overruled reports do so after the page that was asked for. */
const pagesOfAnswers = (reads) =>
  reads.filter(({ query }) => query.length > 0)
    .map(({ query, answer }) => ({ query: parseQuery(query), answer }))
    .filter(({ query: { type, pending } }, i) => pending || !(type.endsWith('doubts') || (type === 'overruled' && i > 0)));

/** The records and values that the answers list, other than as doubts or as they would be with pending records. */
export const rowsListed = (reads) => pagesOfAnswers(reads).flatMap(({ query, answer }) => (query.pending ? [] : parse(answer, page).records));

/** Each page is signed alone, so a valid file may still lack some. Of doubts, the first page is enough. */
export function hasEveryPage(reads) {
  let [whole, expected, asked] = [true, null, null];
  for (const { query, answer } of pagesOfAnswers(reads)) {
    const { limit, blobs, abridged, after, ...question } = query;
    if (question.type.endsWith('doubts')) continue;
    whole &&= isDeepStrictEqual(after, expected) && (expected === null || isDeepStrictEqual(question, asked));
    [expected, asked] = [parse(answer, page).next, question];
  }
  return whole && expected === null;
}
