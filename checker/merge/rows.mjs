// The rows of each query at the top of spec/queries.md, before they are put in pages.
// A row has its `series`, and one of `record`, `parts` and `candidates`. A doubt also has its `cause`.
import { VALUE, doubtsOn, doubtsOnLookAlike } from './doubts.mjs';
import { fold, foldName, numberOf, stemOf, stemOfKey } from './fold.mjs';
import { agree, byId, groupBy, highest } from './order.mjs';
import { newestReport, openCounts, sumOf } from './sums.mjs';

const listed = (record) => ({ series: record.series, record });

function selects({ kind, key, exact }, series) {
  return series.kind === kind && (exact ? series.key === key : series.key.startsWith(key));
}

function valueRows(records, series) {
  if (series.op === 'log') return series.counted.map((record) => ({ ...listed(record), inLog: true }));
  if (series.op === 'add') return series.standing.length > 0 ? [{ series, parts: sumOf(records, series).parts }] : [];
  return series.op === 'set' && series.counted.length > 0 ? [{ series, candidates: records.setValue(series).candidates }] : [];
}

function contestedRows(records, series) {
  return (series.op === 'set' ? valueRows(records, series) : []).map(({ candidates }) => {
    const winner = highest(candidates);
    const rival = highest(candidates.filter((one) => !agree(one, winner)));
    return { series, candidates: rival ? [winner, rival].sort(byId) : [] };
  });
}

function overruledRows(records, series) {
  if (series.op !== 'set' || series.counted.length === 0) return [];
  const isOverruled = ({ supersessions }) => supersessions.some(({ by, author }) => by.id.unit !== author);
  return [{ series, candidates: records.setValue(series).last.filter(isOverruled) }];
}

function deniedRows(series) {
  const denied = series.records.filter(({ status, branches }) => status === 'denied' && branches.size > 0);
  return [...groupBy(denied, ({ id }) => id.unit).values()].map((some) => listed(some.at(-1)));
}

function sheetRows(records, series) {
  if (series.op !== 'sheet') return [];
  const { candidates, current, rivals } = records.sheets.of(series.kind, series.key);
  const statusOf = (one) => (one === current ? 'counted' : rivals.includes(one) ? 'void' : 'duplicate');
  return candidates.map((one) => listed({ ...one, status: statusOf(one), superseded: false }));
}

function requestedRows(_, series, { unit, requestId }) {
  const isPrefix = /^take:[^:]+:$/.test(requestId);
  const matches = (record) =>
    record.requestId === requestId ||
    (isPrefix && (record.requestId.startsWith(requestId) || (record.isOldTake && `${record.decision}:` === requestId)));
  return series.standing.filter((record) => record.id.unit === unit && matches(record)).map(listed);
}

function namedRows(_, series, query) {
  const stem = stemOf(query.name);
  const matches = ({ name, requestId }) => (stem && (stem === stemOf(name) || (query.version > 3 && stem === numberOf(name)))) ||
    [name, requestId].some((text) => text && foldName(text) === foldName(query.name));
  return series.standing.filter((record) => record.op === 'add' && matches(record)).map(listed);
}

function doubtRows(records, { keys }) {
  const foldsOf = ({ kind, key }) => JSON.stringify([fold(kind), (records.version > 3 ? stemOfKey : fold)(key)]);
  const byFolds = (records.byFolds ??= groupBy(records.series.values(), foldsOf));
  const some = keys.exact ? byFolds.get(foldsOf(keys)) ?? [] : [...records.series.values()];
  return some.filter(({ op }) => op !== 'sheet').flatMap((series) => {
    const found = selects(keys, series) ? doubtsOn(records, series, keys.exact) : keys.exact ? doubtsOnLookAlike(records, series) : [];
    return [...found].map(([row, cause]) => ({ ...(row === VALUE ? valueRows(records, series)[0] : listed(row)), cause }));
  });
}

const OF_A_SERIES = {
  values: valueRows,
  history: (_, series) => series.records.map(listed),
  contested: contestedRows,
  overruled: (records, series) => (series.op === 'sheet' ? [] : [...overruledRows(records, series), ...deniedRows(series)]),
  sheets: sheetRows,
  requested: requestedRows,
  named: namedRows,
  counts: (records, series) => openCounts(records, series).map(listed),
  newest: (records, series, { until, anyChange }) => [series.op === 'add' && newestReport(records, series, until, anyChange)].filter(Boolean).map(listed),
};

export function rowsOf(records, query) {
  if (query.type === 'doubts') return doubtRows(records, query);
  if (query.type === 'unit') return records.all.filter(({ id }) => id.unit === query.unit && id.position >= query.from).map(listed);
  const selected = [...records.series.values()].filter((series) => selects(query.keys, series));
  return selected.flatMap((series) => OF_A_SERIES[query.type](records, series, query));
}
