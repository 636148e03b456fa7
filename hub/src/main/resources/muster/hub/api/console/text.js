// Builds elements and words. Content only ever becomes text nodes, so markup stays text.

export const byId = (id) => document.getElementById(id);

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

const RIGHT_TO_LEFT = /[\p{sc=Arabic}\p{sc=Hebrew}\p{sc=Syriac}\p{sc=Thaana}\p{sc=Nko}\p{sc=Adlam}]/u;

/**
 * What a user wrote, set apart from the text around it. Most of its words give its direction: the
 * browser would go by the first letter, which is wrong for Arabic that starts with a road's number.
 */
export function userText(text) {
  const words = text.match(/\p{L}[\p{L}\p{M}]*/gu) ?? [];
  const rightToLeft = words.filter((word) => RIGHT_TO_LEFT.test(word)).length;
  const made = element("bdi", "", text);
  made.dir = rightToLeft > 0 && 2 * rightToLeft >= words.length ? "rtl" : "ltr";
  return made;
}

const RUN_END = String.raw`${RIGHT_TO_LEFT.source}|[\p{M}\p{N}\p{Cf}]`;
const RIGHT_TO_LEFT_RUN = new RegExp(String.raw`((?:${RIGHT_TO_LEFT.source}|\p{Bidi_Control})(?:(?:${RUN_END}|[ _/-])*(?:${RUN_END}))?)`, "u");

const apart = (text, pattern, between = (rest) => [rest]) => text.split(pattern).flatMap((part, index) => (index % 2 ? [userText(part)] : between(part)));

/** A term such as KIND:KEY=N, or a sentence with some. Left alone, a word in Arabic would draw the "=N" to its own left. */
export const inOrder = (text) => apart(text, RIGHT_TO_LEFT_RUN);

/** A key of several parts reads as it does in a term. */
export const keyText = (key) => (key.includes("/") ? Object.assign(element("bdi", "", ...inOrder(key)), { dir: "ltr" }) : userText(key));

/** Leaves equal text alone, which keeps a selection and spares a screen reader. */
export function setText(target, text) {
  if (target.textContent !== text) target.replaceChildren(...inOrder(text).filter(Boolean));
}

export function say(target, tone, text) {
  target.className = tone;
  setText(target, text);
}

/** For a line that has an age, which changes each second. */
export function setAgedText(target, text) {
  if (target.textContent === text) return;
  target.dataset.widest = text.replace(/(under )?\d+ \w+ ago/, "under 1 s ago");
  target.replaceChildren(element("span", "", text));
}

/** A hub's sentence quotes users' text as JSON strings, each of which has its own direction. */
const withQuotes = (line) => apart(line, /("(?:[^"\\]|\\.)*")/, inOrder);

export function showLines(list, lines) {
  if (list.textContent !== lines.join("")) list.replaceChildren(...lines.map((line) => element("li", "", ...withQuotes(line))));
}

/** Only for finding what a person may mean. Which spellings are one key is for a hub to say. */
export const folded = (text) => text.normalize("NFKD").toLowerCase().replace(/[^\p{L}\p{N}]/gu, "");

export const clockTime = (time = Date.now()) => new Date(time).toLocaleTimeString("en-GB");

const MAX_NAMES = 10;

export const some = (names, total = names.length) =>
  names.slice(0, MAX_NAMES).join(", ") + (total > MAX_NAMES ? ` and ${count(total - MAX_NAMES)} more` : "");

export const count = (number) => Math.round(number).toLocaleString("en");

export const rows = (number) => `${count(number)} ${number === 1 ? "row" : "rows"}`;

export function duration(millis) {
  if (millis < 1000) return `${Math.round(millis)} ms`;
  if (millis < 120_000) return `${Math.round(millis / 1000)} s`;
  if (millis < 7_200_000) return `${Math.round(millis / 60_000)} min`;
  if (millis < 172_800_000) return `${Math.round(millis / 3_600_000)} h`;
  return `${Math.round(millis / 86_400_000)} days`;
}

export const ago = (millis) => `${millis < 1000 ? "under 1 s" : duration(millis)} ago`;

/** A hub keeps in memory when it heard from whom, so it cannot say "never". */
export const heard = (millis) => (millis === undefined ? "not since this hub started" : ago(millis));

export function bytes(amount) {
  const step = Math.min(4, Math.floor(Math.log10(Math.max(1, amount)) / 3));
  return `${(amount / 1000 ** step).toFixed(step ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][step]}`;
}

/** With the month's name, since 1/10 is October to some and January to others. */
export const DATE = new Intl.DateTimeFormat("en-GB", {
  day: "numeric", month: "short", year: "numeric", hour: "2-digit", minute: "2-digit", timeZoneName: "short",
});
