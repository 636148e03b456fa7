// Points out where the reports of a contested key differ, since a long value may fold that part away.

import { NUMBER_MARK } from "./hub.js";
import { count, element, userText } from "./text.js";
import { valueView } from "./value.js";

const MAX_FIELDS = 5;
const CONTEXT_CHARACTERS = 40;

const isOpen = (value) => value !== null && typeof value === "object";
const allAlike = (values) => new Set(values.map((value) => JSON.stringify(value))).size === 1;

/** Each innermost field that differs, with its path and its value in each report. */
function* differing(values, path) {
  if (allAlike(values)) return;
  if (!values.every((value) => isOpen(value) && Array.isArray(value) === Array.isArray(values[0]))) return yield { path, values };
  for (const name of new Set(values.flatMap(Object.keys))) {
    const fields = values.map((value) => (Object.hasOwn(value, name) ? value[name] : undefined));
    yield* differing(fields, [...path, Array.isArray(values[0]) ? Number(name) + 1 : name]);
  }
}

/** Long texts are cut to the place where they part. */
function excerpts(values) {
  if (!values.every((value) => typeof value === "string" && value.length > 4 * CONTEXT_CHARACTERS && !value.startsWith(NUMBER_MARK))) return values;
  let same = 0;
  while (values.every((value) => value[same] === values[0][same])) same++;
  const from = Math.max(0, same - CONTEXT_CHARACTERS);
  return values.map((value) => `…${value.slice(from, same + CONTEXT_CHARACTERS).toWellFormed()}…`);
}

/** Encrypted reports count as contested until they are opened, since no two ciphertexts are alike. */
export const cannotBeCompared = (candidates) =>
  candidates.some(({ unopened }) => unopened) && allAlike(candidates.filter(({ omitted }) => !omitted).map(({ value }) => value));

/** Nothing for values that are short enough to compare by eye. */
export function differences(candidates) {
  const shown = candidates.filter((candidate) => !candidate.omitted);
  const values = shown.map((candidate) => candidate.value);
  if (cannotBeCompared(candidates)) return [];
  if (allAlike(values) && shown.length < candidates.length) {
    return [element("p", "bad", "They cannot be compared here, since part of what they say is not shown.")];
  }
  if (allAlike(values)) return [element("p", "bad", "Their values read alike. They differ in an attachment, or in how they were written.")];
  if (values.every((value) => JSON.stringify(value).length <= 2 * CONTEXT_CHARACTERS)) return [];
  const fields = [...differing(values, [])];
  const lines = fields.slice(0, MAX_FIELDS).map(({ path, values: inField }) =>
    element("div", "difference", element("b", "bad", "They differ in ", userText(path.join(".") || "the text")),
      element("dl", "value", ...excerpts(inField).map((value, index) => element("div", "",
        element("dt", "", userText(shown[index].unit)),
        element("dd", "", value === undefined ? element("i", "quiet", "absent") : valueView(value, true)))))));
  return fields.length > MAX_FIELDS ? [...lines, element("p", "bad", `And in ${count(fields.length - MAX_FIELDS)} more.`)] : lines;
}
