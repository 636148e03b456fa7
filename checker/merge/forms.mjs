// "Forms at gateways of two releases" in docs/queries.md.
import { hex, sha256 } from '../codec.mjs';
import { groupBy } from './order.mjs';

const REQUEST_ID = /^phone\/[^/]+\/([^/]+)(?:\/edit-\d{1,9}-of-([0-9a-f]{16}))?(\/r[0-9a-f]{6})?(?:\/lacks-\d{1,9})?\/(\d{1,9})$/;
const keyOf = (text) => hex(sha256(text)).slice(0, 16);

/** The `form` and `line` of a named add that a gateway wrote, and its sort of `reading` if it has one. */
export function formLineOf({ op, name, requestId, value }) {
  const [id, version, edited, rules, index] = (op === 'add' && name && REQUEST_ID.exec(requestId)) || [];
  if (!id) return {};
  const form = edited ?? keyOf(version);
  const isByForm = keyOf(name.split('/')[0]) === form;
  return { form, line: [form, version, index, value].join('/'), hasRules: Boolean(rules), reading: rules ? isByForm && 'new' : !isByForm && 'old' };
}

export const linesOf = (records, sort) => new Set(records.filter(({ reading }) => reading === sort).map(({ line }) => line));

export function readTwice({ series, sum }) {
  const laterNames = new Set(series.standing.filter(({ hasRules }) => hasRules).map(({ form, name }) => form + name));
  const isUnpaired = ({ reading, form, name }) => reading === 'new' || (reading === 'old' && !laterNames.has(form + name));
  const live = groupBy(series.standing.filter((add) => isUnpaired(add) && (add.status === 'counted' || add.namesake)), ({ form }) => form);
  const unitOf = ({ origin, id }) => (origin ?? id).unit;
  return sum.added.filter((add) => add.amount !== 0n && isUnpaired(add) && live.get(add.form).some((other) => other.reading !== add.reading && unitOf(other) !== unitOf(add)));
}
