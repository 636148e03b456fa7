// "Trucks" in spec/doubts.md.
import { hex, sha256 } from '../codec.mjs';
import { idText } from '../record.mjs';
import { fold, isMade, numberOf, stemOf } from './fold.mjs';
import { groupBy } from './order.mjs';

const EARLIEST = 2n * 86_400_000n;
const MARKS = /^take:[0-9a-f]{16}((\ntake:[0-9a-f]{16}){2})?$/;

export const isTake = ({ op, role }) => op === 'add' && role === 'take';
export const takeIdOf = (ref) => `take:${hex(sha256(fold(ref).replace(/[a-z]/g, (small) => small.toUpperCase())))}`;
const hashMark = (text) => `take:${hex(sha256(text)).slice(0, 16)}`;
const markIn = (id) => id.toLowerCase().match(/^take:[0-9a-f]{16}/) ?? [];
const markOf = (ref) => markIn(takeIdOf(ref))[0];
const ownMark = ({ name, requestId }) => markIn(name || requestId)[0];
const isNotLongBefore = (one, other) => one.time >= other.time - EARLIEST;

function looseMarks(text, amount) {
  const stem = stemOf(text);
  const isBare = /^[0-9]/.test(stem);
  const number = isBare ? stem : numberOf(text);
  const load = `${number} ${amount < 0n ? -amount : amount}`;
  const forms = number ? (isBare ? ['bare', 'coded'] : ['coded', 'bare']) : [];
  return stem ? [markOf(stem), ...forms.map((form) => hashMark(`${form} ${load}`))] : [];
}

const marksInBlob = (take) => (isTake(take) && !take.protection && MARKS.test(take.blob.toString()) ? take.blob.toString().split('\n') : []);
export const borneBy = (take) => marksInBlob(take).slice(0, 2);
export const soughtBy = (take) => marksInBlob(take).toSpliced(1, 1);
export const soughtFor = (text, amount) => looseMarks(text, amount).toSpliced(1, 1);

function marksOf(record) {
  if (isTake(record)) return [...markIn(record.name || record.requestId), ...borneBy(record)];
  const { op, name, amount, row } = record;
  if (op !== 'add' || !name || amount <= 0n || (row && isMade(name))) return [];
  const parts = row ? name.split('/').filter((part) => numberOf(part)) : [];
  return [...[name, ...parts].map(markOf), ...soughtFor(name, amount)];
}

/** The standing takes and deliveries of a kind with one of these marks. */
function marked(records, kind, marks) {
  const pairs = () => records.all.filter(({ stands }) => stands).flatMap((record) => marksOf(record).map((mark) => ({ record, mark })));
  records.byMark ??= groupBy(pairs(), ({ record, mark }) => `${mark} ${record.kind}`);
  return marks.flatMap((mark) => records.byMark.get(`${mark} ${kind}`) ?? []).map(({ record }) => record);
}

export function dispatchersOf(records, { kind, name }) {
  const unitsOf = (text) => new Set(marked(records, kind, [markOf(text)]).filter(isTake).map(({ origin, id }) => (origin ?? id).unit));
  return Math.max(...[name, stemOf(name)].filter(Boolean).map((text) => unitsOf(text).size));
}

export function disputedCancel({ records, series, sum }) {
  const isWithdrawn = ({ ids, superseders }) => superseders.some((by) => by.supersedes.some((id) => ids.slice(0, 2).includes(idText(id))));
  const isWaived = ({ key }, take) => take.superseders.some(({ role, blob }) => role === 'cancel' && blob.includes(`${hex(sha256(key))}\n`));
  const isAnothers = (add, take, mark = markOf(add.name)) =>
    ownMark(take) !== mark &&
    marked(records, series.kind, [mark]).some((other) => isTake(other) && ownMark(other) === mark && isNotLongBefore(other, take) && isNotLongBefore(add, other));
  const isReceipt = (add, take) =>
    !isTake(add) && add.time >= take.time - (add.key === take.key ? 0n : EARLIEST) && !records.sheets.leavesOut(add) && !isWithdrawn(add);
  return series.standing
    .filter((take) => isTake(take) && take.status === 'void' && !sum.isCovered(take))
    .filter((take) => marked(records, series.kind, marksOf(take)).some((add) => isReceipt(add, take) && !isWaived(add, take) && !isAnothers(add, take)));
}
