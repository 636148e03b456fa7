// "Old and new readings of a form" in spec/merge.md.
import { hex, sha256 } from '../codec.mjs';

const REQUEST_ID = /^phone\/([^/]+)\/([^/]+)(?:\/edit-\d{1,9}-of-([0-9a-f]{16}))?(\/r[0-9a-f]{6})?(?:\/lacks-\d{1,9})?\/(\d{1,9})$/;
const keyOf = (text) => hex(sha256(text)).slice(0, 16);

/** The `writer`, `form`, `formVersion` and `line` of a named add that a gateway wrote, and its sort of `reading` if it has one. */
export function formLineOf({ op, name, requestId, value }) {
  const [id, phone, version, edited, rules, index] = (op === 'add' && name && REQUEST_ID.exec(requestId)) || [];
  if (!id) return {};
  const form = edited ?? keyOf(version);
  const isByForm = keyOf(name.split('/')[0]) === form;
  return { writer: rules ? form : `phone/${phone}`, form, formVersion: version, line: [version, index, value].join('/'), reading: rules ? isByForm && 'new' : !isByForm && 'old' };
}

export const linesOf = (records, sort) => new Set(records.filter(({ reading }) => reading === sort).map(({ line }) => line));
