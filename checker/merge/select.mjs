// "Filters and counts" in spec/queries.md.
import { Decimal, amountOf, fieldOf, labelOf, meets, visible } from './fields.mjs';
import { agree, byRank, groupBy } from './order.mjs';
import { isNear } from './places.mjs';
import { hasOnlyFiles } from './records.mjs';
import { rowsOf } from './rows.mjs';

const MAX_ALIKE_ENTRIES = 100;

const reportOf = ({ series, time, value }) => ({ key: series.key, time, value: visible(value) });

/** The highest first. */
function ownReports({ series, record, candidates, parts }, version) {
  if (!parts) return (record ? [record] : candidates.toSorted(byRank).reverse()).map(reportOf);
  const time = [...parts, ...(version > 1 ? series.counted : [])].map((each) => each.time).reduce((a, b) => (a > b ? a : b));
  return [{ key: series.key, time, value: new Decimal(parts.reduce((total, { sum }) => total + sum, 0n)) }];
}

/** One for each comparison, then for the place if it is asked, and last for the time. */
function verdictsOn(report, { where, near, from, until }, version) {
  const inTime = (from === null || report.time >= from) && (until === null || report.time < until);
  return [...where.map((one) => meets(fieldOf(report, one.field), one)), ...(near ? [isNear(report.value, near, version)] : []), inTime];
}

const isContested = ({ candidates = [] }) => candidates.some((one) => !agree(one, candidates[0]));
const areOneFact = (a, b) => (a.name && a.name === b.name) || (a.requestId && a.requestId === b.requestId && a.id.unit === b.id.unit);

/** The rows that match, the conditions that each other row lacks, and the keys with a matching record behind a doubt. */
export function select(records, query) {
  const { keys, history, filter } = query;
  const matches = (report) => verdictsOn(report, filter, records.version).every(Boolean);
  const doubts = new Map();
  const present = (type) => rowsOf(records, { type, keys }).filter(({ candidates }) => candidates?.length !== 0);
  const keysOf = (type) => new Set(history ? [] : keys.exact ? [keys.key] : present(type).map(({ series }) => series.key));
  const valued = keysOf('values');
  for (const key of keysOf('history')) {
    const rows = rowsOf(records, { type: 'doubts', keys: { kind: keys.kind, key, exact: true } });
    const behind = rows.filter(({ record, series }) => (series.kind === keys.kind && series.key === key ? record : valued.has(key)));
    const isOfLookAlike = ({ series }) => records.version > 1 && series.op === 'log' && !(series.kind === keys.kind && series.key === key);
    const alike = groupBy(behind.filter(isOfLookAlike), ({ series }) => series);
    if (rows.length > 0) doubts.set(key, behind.filter((row) => alike.get(row.series)?.length > MAX_ALIKE_ENTRIES || ownReports(row, records.version).some((report) => matches({ ...report, key }))));
  }
  const [rows, lacked] = [[], []];
  for (const row of rowsOf(records, { type: history ? 'history' : 'values', keys }).filter((one) => !filter.contested || isContested(one))) {
    const reports = row.inLog && (row.record.superseded || (records.version > 1 && hasOnlyFiles(row.record))) ? [] : ownReports(row, records.version);
    const isForEntry = (one) => (records.version === 1 || one.series === row.series) && areOneFact(one.record, row.record);
    const standsForAMatch = doubts.get(row.series.key)?.some((one) => one.series.op === row.series.op && (!row.inLog || isForEntry(one)));
    const matching = reports.some(matches) ? reports.filter(matches) : reports.slice(0, standsForAMatch ? 1 : 0);
    if (matching.length > 0) rows.push({ ...row, matching, inDoubt: doubts.has(row.series.key) });
    else lacked.push(reports.map((report) => verdictsOn(report, filter, records.version)).filter((verdicts) => !verdicts.includes(false)));
  }
  const fields = [...filter.where.map(({ field }) => field), ...(filter.near ? ['@place'] : [])];
  const countedUnder = fields.map((field, i) => (records.version > 1 ? fields.indexOf(field) : i));
  const lacks = (verdicts, condition) => countedUnder.some((under, i) => under === condition && !verdicts[i]);
  const lacking = fields.map((_, i) => lacked.filter((row) => row.some((verdicts) => lacks(verdicts, i))).length);
  return { rows, lacking, doubted: [...doubts.keys()].filter((key) => !filter.contested && doubts.get(key).length > 0) };
}

/** In no order. */
export function groupsOf(rows, { by, sum }) {
  const groups = new Map();
  const groupOf = (report) => {
    const labels = by.map((field) => labelOf(fieldOf(report, field)));
    const name = JSON.stringify(labels);
    if (!groups.has(name)) groups.set(name, { labels, count: 0, sum: new Decimal(0n), summed: 0, contested: 0, inDoubt: 0, alsoReported: 0 });
    return groups.get(name);
  };
  if (by.length === 0) groupOf();
  for (const { matching, inDoubt, candidates } of rows) {
    const [group, ...others] = new Set(matching.map(groupOf));
    const amount = sum === null ? undefined : amountOf(fieldOf(matching[0], sum));
    group.count++;
    if (amount) Object.assign(group, { sum: group.sum.plus(amount), summed: group.summed + 1 });
    if (isContested({ candidates })) group.contested++;
    if (inDoubt) group.inDoubt++;
    others.forEach((other) => other.alsoReported++);
  }
  return [...groups.values()];
}
