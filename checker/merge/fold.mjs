// "Folds" in spec/doubts.md.
import { readFileSync } from 'node:fs';

const TABLES = new URL('folds.txt', import.meta.url);
const [HANGUL_FIRST, HANGUL_COUNT] = [0xac00, 11_172];
const MAX_TYPED = 40;
const MARKS_AND_NEXT = /([-.,;:!?'"_#*/\\()[\]\u060c\u06d4\u0964\u3002]*)([0-9]+|[^]|$)/g;
const MAX_REMEMBERED = 128;
const remembered = new Map();
let tables;

function readTables() {
  const read = {};
  let table;
  for (const line of readFileSync(TABLES, 'utf8').split('\n')) {
    if (line.startsWith('[')) table = read[line.slice(1, -1)] = new Map();
    if (!/^[0-9a-f]/.test(line)) continue;
    const [range, ...to] = line.split(' ');
    const [first, last = first] = range.split(/[-+]/).map((digits) => parseInt(digits, 16));
    for (let code = first; code <= last; code++) {
      table.set(code, to.map((digits) => parseInt(digits, 16) + (range.includes('+') ? code - first : 0)));
    }
  }
  return read;
}

function jamo(code) {
  const index = code - HANGUL_FIRST;
  if (index < 0 || index >= HANGUL_COUNT) return [code];
  const last = index % 28;
  return [0x1100 + Math.floor(index / 588), 0x1161 + Math.floor((index % 588) / 28), ...(last ? [0x11a7 + last] : [])];
}

/** The same few texts come again and again, and a value may have a million characters. */
export function fold(text) {
  if (remembered.size > MAX_REMEMBERED) remembered.clear();
  if (!remembered.has(text)) remembered.set(text, foldByTables(text));
  return remembered.get(text);
}

function foldByTables(text) {
  const { letters, classes, common } = (tables ??= readTables());
  const codes = [...text].map((each) => each.codePointAt(0)).flatMap((code) => letters.get(code) ?? [code]).flatMap(jamo);
  const runs = [];
  for (const code of codes) {
    if (classes.has(code) && classes.has(runs.at(-1)?.[0])) runs.at(-1).push(code);
    else runs.push([code]);
  }
  const sorted = runs.flatMap((run) => run.sort((a, b) => classes.get(a)[0] - classes.get(b)[0]));
  return sorted.flatMap((code) => common.get(code) ?? [code]).map((code) => String.fromCodePoint(code)).join('').replace(/i\u0307+/g, 'i');
}

/** That of a record's name or request id. */
export const foldName = (name) => fold(name).replace(/^0+(?=[0-9]+$)/, '');

export function stemOf(name = '') {
  const text = fold(name);
  const runs = [...text].length > MAX_TYPED ? [] : text.replace(/(?<=[0-9])\.0+$/, '').match(/[0-9]+|[^0-9]+/g) ?? [];
  return runs.map((run) => run.replace(/[!-/:-@[-`{-~]|^0+(?=[0-9])/g, '')).filter(Boolean).join('-');
}

/** Whether a name has the form of those that an import gives to rows which have none. */
export const isMade = (name) => /^(?=.*[a-z])(?=.*[A-Z])[\w-]{20}$/.test(name);

export const numberOf = (name) => stemOf(isMade(name) ? '' : name).match(/^[^0-9]+-([0-9].*)$/s)?.[1] ?? '';
export const isTelling = (number) => number.length >= 3;

export const stemOfKey = (key) =>
  fold(key).replace(MARKS_AND_NEXT, (piece, marks, next, at, text) => {
    const number = next.replace(/^0+(?=[0-9])/, '');
    if (!/^[0-9]/.test(next)) return next;
    if (!/[0-9]/.test(text[at - 1] ?? '')) return (marks.endsWith('/-') || (at === 0 && marks === '-') ? '-' : '') + number;
    if (marks === '.' && number === '0' && at + piece.length === text.length) return '';
    return marks + (['.', ','].includes(marks) ? next : number);
  });

export const looksLike = (a, b) => fold(a.kind) === fold(b.kind) && fold(a.key) === fold(b.key);
