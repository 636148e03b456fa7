// "Waybills" in spec/doubts.md: the doubts that versions 3 and 4 bring.
import { hex, sha256 } from '../codec.mjs';
import { idText } from '../record.mjs';
import { fold, foldName, isMade, isTelling, numberOf, stemOf } from './fold.mjs';
import { groupBy } from './order.mjs';
import { borneBy, dispatchersOf, soughtBy, soughtFor, takeIdOf } from './trucks.mjs';

const MAX_STEPS = 64;
const MAX_CITATIONS = 4;
const FILLER = /^(1|99?|([0-9])\2{2,}|123(4(5(6(7(8(90?)?)?)?)?)?)?)$/;
const SHORT_WORDS = ['na', 'nil', 'tba', 'tbc', 'tbd'];

const namedAdds = (records) => records.filter(({ op, name }) => op === 'add' && name);
const liveIn = ({ standing }) => namedAdds(standing).filter(({ status, namesake }) => status === 'counted' || namesake);

function isSerial(name) {
  const text = fold(name);
  return text.split('/').every((part) => /[1-9]|^[a-z]+-?0$/.test(part)) && !FILLER.test(text);
}

function isNumberedWord(name) {
  const isWord = ([, letters, space]) => SHORT_WORDS.includes(fold(letters)) || ([...letters].length >= 4 && (space || !/^[A-Z]+$/.test(letters)));
  return !isMade(name) && /^[^0-9]*0*[0-9]{1,2}[^0-9]*$/.test(fold(name)) && [...name.matchAll(/([^ -@[-`{-~]+)( ?)/g)].some(isWord);
}

function isSure(records, add) {
  const dispatchers = records.version > 3 ? dispatchersOf(records, add) : 1;
  return isSerial(add.name) && (dispatchers === 1 || (dispatchers === 0 && !isNumberedWord(add.name)));
}

const loads = (adds) => namedAdds(adds).filter(({ amount }) => amount !== 0n);

export function writtenOtherwise({ records, series, sum }) {
  const all = [...loads(sum.added), ...loads(series.standing).filter(sum.takesIn)];
  const [byStem, byNumber] = [stemOf, numberOf].map((form) => groupBy(all, ({ name }) => form(name)));
  return loads(sum.added).filter(({ name, amount }) => {
    const meets = (others, number) => others?.some((other) => other.amount === amount || isTelling(number));
    const [stem, number] = [stemOf(name), numberOf(name)];
    return byStem.get(stem)?.some((other) => other.name !== name) || (records.version > 3 && (meets(byNumber.get(stem), stem) || meets(byStem.get(number), number)));
  });
}

export function unsureName({ records, series, sum }) {
  const differing = (group, detail) => [...groupBy(loads(liveIn(series)), group).values()].filter((all) => new Set(all.map(detail)).size > 1).flat();
  const sourceOf = ({ form, row, identity }) => (form ? `form ${form}` : row ? `sheet ${row.sheet}` : identity);
  return [
    ...differing(({ name }) => name, sourceOf).filter((add) => !isSure(records, add)),
    ...differing(({ name, reading, line }) => (reading === 'new' || !isSerial(name)) && line, ({ name }) => name),
  ].filter((add) => !sum.isCovered(add));
}

const cellsOf = ({ row, protection, blob }) => (protection || !row ? [] : blob.toString().split('\n#').slice(1, 1 + MAX_CITATIONS));
const digestOf = (text) => `=${hex(sha256(foldName(text))).slice(0, 16)}`;

export function labelsOf(add) {
  const { role, amount, name, kind, key } = add;
  if (role === 'take' || amount === 0n) return [];
  if (amount > 0n) return cellsOf(add).filter(Boolean);
  const item = hex(sha256(`${kind.includes(':') ? `"${kind}"` : kind}:${key}`)).slice(0, 16);
  return [...cellsOf(add), name].filter(Boolean).map((ref) => `${takeIdOf(ref)}:${item}`);
}

export function citesAnother({ records, series, sum }) {
  const fourth = (texts) => (records.version > 3 ? texts : []);
  const live = series.standing.filter(({ op, amount, status, namesake }) => op === 'add' && amount !== 0n && (status === 'counted' || namesake));
  const marksOf = (add) => borneBy(add).flatMap((mark) => [mark, `${mark}:${add.amount}`]);
  const formsOf = (name) => [stemOf(name), ...[numberOf(name)].filter(isTelling)].filter(Boolean);
  const textsOf = (add) => [add.name, add.requestId, ...fourth([...formsOf(add.name), ...marksOf(add)])].filter(Boolean);
  const included = new Set(fourth([...sum.names]).flatMap((name) => [name, ...formsOf(name)]).map(digestOf));
  const marksCitedBy = (add) =>
    add.role === 'take'
      ? soughtBy(add).map((mark) => `${mark}:${add.amount}`)
      : (add.amount < 0n ? [...cellsOf(add), add.name] : []).flatMap((ref) => soughtFor(ref, add.amount));
  const byDigest = groupBy(live.flatMap((add) => textsOf(add).map((text) => ({ add, text }))), ({ text }) => digestOf(text));
  const citedBy = (row, labels = labelsOf(row)) => [...[...labels, ...fourth(marksCitedBy(row))].map(digestOf), ...fourth(labels.length > 0 ? cellsOf(row) : [])];
  return sum.added.filter((row) => citedBy(row).some((digest) => (row.row && included.has(digest)) || byDigest.get(digest)?.some(({ add }) => add !== row)));
}

export function datedAfterCount({ records, series, sum }) {
  const rows = (adds) => (sum.winner ? loads(adds).filter(({ row }) => row) : []);
  const before = rows(series.standing).filter((row) => row.time <= sum.winner.time && records.sheets.leavesOut(row) && sum.wasThereOrACopy(row));
  const names = new Set(before.map(({ name }) => name));
  return rows(liveIn(series)).filter((row) => row.time > sum.winner.time && names.has(row.name) && !isMade(row.name) && !sum.isCovered(row));
}

export function droppedRow({ records, series, sum }) {
  const rows = namedAdds(series.standing).filter(({ row }) => row);
  const lineOf = ({ row, name }) => JSON.stringify([row.sheet, name]);
  const listed = new Set(rows.filter((row) => !records.sheets.leavesOut(row)).map(lineOf));
  const isDropped = (add) => {
    const { current } = records.sheets.of(series.kind, add.row.sheet);
    return !listed.has(lineOf(add)) && current?.sheet.parts.length > 0 && (current.id.unit !== add.id.unit || current.id.position > add.id.position);
  };
  const names = new Set(loads(rows).filter(isDropped).map(({ name }) => name));
  return loads(sum.added).filter(({ name }) => names.has(name));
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
