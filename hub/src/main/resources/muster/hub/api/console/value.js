// Draws a record's value as named fields, and folds what is long.

import { NUMBER_MARK } from "./hub.js";
import { count, element, userText } from "./text.js";

const UNFOLDED_CHARACTERS = 240;
const UNFOLDED_FIELDS = 12;
const ITEMS_IN_A_FOLD = 2000;

/** `contents` is called when the fold is first opened, since a value can be a megabyte. */
function fold(summary, contents, open = false) {
  const details = element("details", "", element("summary", "", summary));
  if (open) Object.assign(details, { open }).append(...contents());
  else details.addEventListener("toggle", () => details.append(...contents()), { once: true });
  return details;
}

/** Draws the first items and folds the rest, of which each fold shows a part. The first `opened` folds start open. */
export function foldAfter(shown, items, draw, summary, opened = 0) {
  const rest = items.slice(shown);
  const next = () => foldAfter(ITEMS_IN_A_FOLD, rest, draw, summary, opened - 1);
  const folds = rest.length ? [Object.assign(fold(summary(rest.length), next, opened > 0), { className: "rest" })] : [];
  return [...draw(items.slice(0, shown)), ...folds];
}

function textView(text) {
  if (text === "") return element("i", "quiet", "empty");
  if (text.length <= UNFOLDED_CHARACTERS) return userText(text);
  const start = userText(`${text.slice(0, UNFOLDED_CHARACTERS / 2).toWellFormed()}…`);
  return element("div", "", start, fold(`All ${count(text.length)} characters`, () => [userText(text)]));
}

const isPlain = (value) => value === null || typeof value !== "object";

function fieldsView(value, nested) {
  const entries = Array.isArray(value) ? value.map((item, index) => [`${index + 1}.`, item]) : Object.entries(value);
  if (!entries.length) return element("i", "quiet", "empty");
  const list = (part) => element("dl", "value", ...part.map(([name, field]) =>
    element("div", "", element("dt", "", textView(name)), element("dd", "", valueView(field, true)))));
  const noun = Array.isArray(value) ? "item" : "field";
  const amount = (number) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
  if (nested && JSON.stringify(value).length > UNFOLDED_CHARACTERS) return fold(amount(entries.length), () => [fieldsView(value, false)]);
  if (entries.length <= UNFOLDED_FIELDS) return list(entries);
  return element("div", "", ...foldAfter(UNFOLDED_FIELDS, entries, (part) => [list(part)], (more) => `${amount(more)} more`));
}

/** Texts that would look like a number, a truth value or another text. */
const NEEDS_QUOTES = /^(-?(0|[1-9]\d*)(\.\d+)?([eE][+-]?\d+)?|true|false|null)$|^[\s"]|\s$/;

function stringView(text) {
  if (text.startsWith(NUMBER_MARK)) return textView(text.slice(NUMBER_MARK.length));
  return textView(NEEDS_QUOTES.test(text) ? `"${text}"` : text);
}

export function valueView(value, nested = false) {
  if (typeof value === "string") return stringView(value);
  return isPlain(value) ? textView(JSON.stringify(value)) : fieldsView(value, nested);
}
