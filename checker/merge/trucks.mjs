// "Trucks" in spec/doubts.md.
import { hex, sha256 } from '../codec.mjs';
import { idText } from '../record.mjs';
import { fold, isMade, stemOf } from './fold.mjs';
import { groupBy } from './order.mjs';

const EARLIEST = 2n * 86_400_000n;

export const isTake = ({ op, role }) => op === 'add' && role === 'take';
export const takeIdOf = (ref) => `take:${hex(sha256(fold(ref).replace(/[a-z]/g, (small) => small.toUpperCase())))}`;
const markIn = (id) => id.toLowerCase().match(/^take:[0-9a-f]{16}/) ?? [];
const marksOfName = (name) => [name, stemOf(name)].filter(Boolean).flatMap((ref) => markIn(takeIdOf(ref)));

function marksOf(record) {
  if (isTake(record)) return markIn(record.name || record.requestId);
  return record.op === 'add' && record.name && record.amount > 0n && !(record.row && isMade(record.name)) ? marksOfName(record.name) : [];
}

/** The standing takes and deliveries of a kind with one of these marks. */
function marked(records, kind, marks) {
  const pairs = () => records.all.filter(({ stands }) => stands).flatMap((record) => marksOf(record).map((mark) => ({ record, mark })));
  records.byMark ??= groupBy(pairs(), ({ record, mark }) => `${mark} ${record.kind}`);
  return marks.flatMap((mark) => records.byMark.get(`${mark} ${kind}`) ?? []).map(({ record }) => record);
}

export const dispatchersOf = (records, { kind, name }) =>
  new Set(marked(records, kind, marksOfName(name)).filter(isTake).map(({ origin, id }) => (origin ?? id).unit)).size;

export function disputedCancel({ records, series, sum }) {
  const isWithdrawn = ({ ids, superseders }) => superseders.some((by) => by.supersedes.some((id) => ids.slice(0, 2).includes(idText(id))));
  const isWaived = ({ key }, take) => take.superseders.some(({ role, blob }) => role === 'cancel' && blob.includes(`${hex(sha256(key))}\n`));
  const isReceipt = (add, take) =>
    !isTake(add) && add.time >= take.time - (add.key === take.key ? 0n : EARLIEST) && !records.sheets.leavesOut(add) && !isWithdrawn(add);
  return series.standing
    .filter((take) => isTake(take) && take.status === 'void' && !sum.isCovered(take))
    .filter((take) => marked(records, series.kind, marksOf(take)).some((add) => isReceipt(add, take) && !isWaived(add, take)));
}
