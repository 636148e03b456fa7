// "Waybills" in spec/doubts.md: the doubts that version 3 brings.
import { hex, sha256 } from '../codec.mjs';
import { idText } from '../record.mjs';
import { fold, foldName } from './fold.mjs';
import { groupBy } from './order.mjs';

const MAX_STEPS = 64;
const MAX_TYPED = 40;
const MAX_CITATIONS = 4;
const FILLER = /^(1|99?|([0-9])\2{2,}|123(4(5(6(7(8(90?)?)?)?)?)?)?)$/;

const namedAdds = (records) => records.filter(({ op, name }) => op === 'add' && name);
const liveIn = ({ standing }) => namedAdds(standing).filter(({ status, namesake }) => status === 'counted' || namesake);

function isSerial(name) {
  const text = fold(name);
  return text.split('/').every((part) => /[1-9]|^[a-z]+-?0$/.test(part)) && !FILLER.test(text);
}

export function stemOf(name = '') {
  const text = fold(name);
  const runs = [...text].length > MAX_TYPED ? [] : text.replace(/(?<=[0-9])\.0+$/, '').match(/[0-9]+|[^0-9]+/g) ?? [];
  return runs.map((run) => run.replace(/[!-/:-@[-`{-~]|^0+(?=[0-9])/g, '')).filter(Boolean).join('-');
}

export function writtenOtherwise({ series, sum }) {
  const loads = (adds) => namedAdds(adds).filter(({ amount }) => amount !== 0n);
  const byStem = groupBy([...loads(sum.added), ...loads(series.standing).filter(sum.takesIn)], ({ name }) => stemOf(name));
  return loads(sum.added).filter((add) => byStem.get(stemOf(add.name))?.some(({ name }) => name !== add.name));
}

export function unsureName({ series, sum }) {
  const loads = liveIn(series).filter(({ amount }) => amount !== 0n);
  const differing = (group, detail) => [...groupBy(loads, group).values()].filter((all) => new Set(all.map(detail)).size > 1).flat();
  const sourceOf = ({ form, row, identity }) => (form ? `form ${form}` : row ? `sheet ${row.sheet}` : identity);
  return [
    ...differing(({ name }) => !isSerial(name) && name, sourceOf),
    ...differing(({ name, reading, line }) => (reading === 'new' || !isSerial(name)) && line, ({ name }) => name),
  ].filter((add) => !sum.isCovered(add));
}

export function labelsOf({ row, role, amount, protection, blob, name, kind, key }) {
  if (role === 'take' || amount === 0n) return [];
  const cells = protection || !row ? [] : blob.toString().split('\n#').slice(1, 1 + MAX_CITATIONS);
  if (amount > 0n) return cells.filter(Boolean);
  const item = hex(sha256(`${kind.includes(':') ? `"${kind}"` : kind}:${key}`)).slice(0, 16);
  return [...cells, name].filter(Boolean).map((ref) => `take:${hex(sha256(fold(ref).replace(/[a-z]/g, (small) => small.toUpperCase())))}:${item}`);
}

export function citesAnother({ series, sum }) {
  const live = series.standing.filter(({ op, amount, status, namesake }) => op === 'add' && amount !== 0n && (status === 'counted' || namesake));
  const byText = groupBy(live.flatMap((add) => [add.name, add.requestId].filter(Boolean).map((text) => ({ add, text }))), ({ text }) => `=${foldName(text)}`);
  return sum.added.filter((row) => labelsOf(row).some((label) => byText.get(`=${foldName(label)}`)?.some(({ add }) => add !== row)));
}

export function changedSinceCount({ records, series, sum }) {
  if (!sum.winner) return [];
  const byName = groupBy(namedAdds(series.standing), ({ name }) => name);
  return liveIn(series).filter((add) => {
    const all = byName.get(add.name);
    return (add.row || add.supersedes.length === 0) && sum.takesIn(add) &&
      all.some((other) => other.amount !== add.amount && records.sheets.leavesOut(other) && (!sum.coversItOrACopy(other) || sum.wasThereOrACopy(other))) &&
      !all.some((other) => other.amount === add.amount && sum.wasThereOrACopy(other));
  });
}

export function disputedMove({ records, series, sum }) {
  const writerOf = ({ writer, origin, id }) => writer ?? (origin ?? id).unit;
  const listedBy = ({ supersedes }) => supersedes.flatMap((id) => records.find(idText(id)) ?? []);
  const live = groupBy(liveIn(series), ({ name }) => name);
  const isDisputed = (add) => {
    const versions = new Set([add]);
    for (let step = 1; step < MAX_STEPS; step++) {
      [...versions].flatMap(listedBy).filter(({ op, stands }) => op === 'add' && stands).forEach((earlier) => versions.add(earlier));
    }
    const listed = new Set([add, ...[...versions].flatMap(listedBy)]);
    const agrees = (by) => live.get(add.name).some((same) => same.amount === add.amount && writerOf(same) === writerOf(by));
    const objects = (by, version) => by.stands && by.op === 'add' && by.series !== series && !listed.has(by) && writerOf(by) !== writerOf(version) && !agrees(by);
    return [...versions].some((version) => listedBy(version).some((old) => old.series !== series && records.listing(old).some((by) => objects(by, version))));
  };
  return namedAdds(sum.added).filter((add) => add.amount !== 0n && isDisputed(add));
}
