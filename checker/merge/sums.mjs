// "Values", "Counts" and "The newest report" in spec/merge.md, for `add` series.
import { isDeepStrictEqual } from 'node:util';
import { idText } from '../record.mjs';
import { linesOf } from './forms.mjs';
import { byRank, groupBy, highest, total } from './order.mjs';
import { hasOnlyFiles } from './records.mjs';
import { Sheets } from './sheets.mjs';

export const MAX_RENAMINGS = 8;
const COUNT_ROUNDS = 9;
const NEWEST_AMONG = 10_000;

export const factOf = ({ name, identity }) => (name ? `name ${name}` : identity);
export const adds = (records) => records.filter(({ op }) => op === 'add');
export const liveCounts = ({ counted }) => counted.filter(({ op, superseded }) => op === 'count' && !superseded);

function laterVersions(first) {
  const mendersOf = (add) => adds(add.superseders).filter((by) => by.series === add.series && by.name && by.time === add.time);
  const found = new Set();
  for (let step = 0; step < MAX_RENAMINGS; step++) [...first, ...found].flatMap(mendersOf).forEach((by) => found.add(by));
  return found;
}

/** The sum as it is if that count wins, or if there is none. */
export function sumBy(records, series, winner) {
  const covers = winner?.count.covers ?? [];
  const isCovered = (record) => records.isWithin(record, covers);
  const copyOf = ({ seriesName, identity }) => seriesName + identity;
  const copied = new Set(records.all.filter((each) => each.origin && each.status !== 'denied' && isCovered(each)).map(copyOf));
  const coversItOrACopy = (record) => isCovered(record) || copied.has(copyOf(record));
  const sheetsThen = winner && new Sheets(records, records.version > 1 ? coversItOrACopy : isCovered);
  const wasThere = (add) => isCovered(add) && !sheetsThen.leavesOut(add);
  const including = liveCounts(series).filter((each) => each === winner || isCovered(each)).map(({ count }) => count);
  const ids = new Set(including.flatMap((count) => count.records.map(idText)));
  const names = new Set(including.flatMap((count) => count.names));
  const oldLines = linesOf(series.standing.filter((add) => add.status === 'void' && isCovered(add)), 'old');
  const coversARetryOf = (add) =>
    add.uses.some((use) => use.status === 'repeat' && use.series === series && isCovered(use)) || (add.reading === 'new' && oldLines.has(add.line));
  const wasThereOrACopy = (add) => coversItOrACopy(add) && !sheetsThen.leavesOut(add);
  const mending = laterVersions(records.version > 1 ? adds(series.standing).filter(wasThereOrACopy) : []);
  const isTakenIn = (add) =>
    wasThereOrACopy(add) ||
    mending.has(add) ||
    coversARetryOf(add) ||
    add.ids.some((id) => ids.has(id)) ||
    names.has(add.name ?? add.requestId);
  const facts = new Set(adds(series.standing).filter(isTakenIn).map(factOf));
  const takesIn = (add) => facts.has(factOf(add));
  const added = adds(series.counted).filter((add) => !takesIn(add));
  const isLate = (add) => add.time <= winner.time && !records.isWithin(add, winner.count.checked);
  return { winner, names, mending, isCovered, coversARetryOf, coversItOrACopy, isLate, wasThere, wasThereOrACopy, takesIn, added, total: (winner?.amount ?? 0n) + total(added) };
}

/** The winner and its rivals, and whether the last round still found a count. */
function candidateCounts(records, series) {
  const rounds = new Map();
  const isCoveredBy = (one, other) => records.isWithin(one, other.count.covers.filter((entry) => !records.lacks(entry)));
  for (let round = 1; round <= COUNT_ROUNDS; round++) {
    const beyond = liveCounts(series).filter((each) => ![...rounds.keys()].some((other) => other === each || isCoveredBy(each, other)));
    records.lastOfEachBranch(beyond).forEach((each) => rounds.set(each, round));
  }
  const taken = [...rounds.keys()];
  const isTypedAgain = (one, other) =>
    rounds.get(other) < rounds.get(one) &&
    other.id.unit === one.id.unit &&
    other.amount === one.amount &&
    isDeepStrictEqual(other.count.covers, one.count.covers);
  return {
    left: taken.filter((one) => !taken.some((other) => other !== one && (isTypedAgain(one, other) || isCoveredBy(one, other)))),
    unfinished: [...rounds.values()].includes(COUNT_ROUNDS),
  };
}

export function openCounts(records, series) {
  const { left } = candidateCounts(records, series);
  const isLacked = ({ unit, position, root }) => records.lacks({ unit, size: position + 1n, root });
  const mayAwait = ({ count }) => count.records.some(isLacked) || count.names.some((name) => name.startsWith('take:'));
  return liveCounts(series).filter((each) => left.includes(each) || mayAwait(each));
}

export function sumOf(records, series) {
  const { left, unfinished } = candidateCounts(records, series);
  const sum = sumBy(records, series, highest(left));
  const parts = [...groupBy(series.standing, ({ id }) => id.unit)].map(([unit, own]) => {
    const { position } = own.at(-1).id;
    return {
      unit,
      sum: total([...sum.added, ...(sum.winner ? [sum.winner] : [])].filter(({ id }) => id.unit === unit)),
      count: own.length,
      position,
      time: highest(own.filter(({ id }) => id.position === position)).time,
    };
  });
  return { ...sum, parts, unfinished, rivals: left.filter((count) => count !== sum.winner) };
}

export function newestReport({ version }, series, until, anyChange) {
  const undos = groupBy(series.records, ({ isOldUndo, status, oldImport }) => isOldUndo && !['excluded', 'denied'].includes(status) && oldImport);
  const isUndone = ({ isOldRow, oldImport, id }) => isOldRow && undos.get(oldImport)?.[0].id.position >= id.position;
  const reportsNothing = (record) => version > 1 && record.op === 'add' && record.amount === 0n && (record.supersedes.length > 0 || (record.name && hasOnlyFiles(record)));
  const isReport = (record) => !reportsNothing(record) && !record.isTake && record.role !== 'cancel' && !record.isOldUndo && !isUndone(record);
  return series.standing
    .filter(({ time }) => time <= until)
    .sort(byRank)
    .slice(-NEWEST_AMONG)
    .findLast((record) => record.status === 'counted' && !record.superseded && (anyChange || isReport(record)));
}
