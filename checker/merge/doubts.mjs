// spec/doubts.md, with one function for each cause.
import { bytes, hex, join, list, sha256 } from '../codec.mjs';
import { idBytes, idText, OPS, seriesBytes } from '../record.mjs';
import { deliveriesOf, disputedDeliveries } from './deliveries.mjs';
import { cancelOut } from './earlier.mjs';
import { foldName, isMade, isTelling, looksLike, numberOf, stemOf } from './fold.mjs';
import { agree, groupBy, highest, sameContent, total } from './order.mjs';
import { isByAnotherFact, seriesName, unended } from './records.mjs';
import { sumBy, sumOf } from './sums.mjs';
import { disputedCancel, isTake } from './trucks.mjs';
import { notPlainlyNew, presumedCounted, secondLoads } from './unseen.mjs';
import { changedSinceCount, citesAnother, datedAfterCount, disputedMove, droppedRow, labelsOf, unsureName, writtenOtherwise } from './waybills.mjs';

/** In place of a record: the row is the series' value. */
export const VALUE = Symbol('the value');

const NO_SUM = { isCovered: () => false, takesIn: () => false, names: [], added: [], rivals: [], parts: [] };
const MAX_RIVAL_COUNTS = 8;
const MAX_REPORTS_COMPARED = 128;
const FULL_SAMPLE = 256;
const SEPARATE = '00000000';

const isAdd = ({ op }) => op === 'add';
const isOld = (add) => add.isOldRow || add.isOldUndo || add.isOldCorrection;
const meet = (some, others) => [...some].some((each) => [...others].includes(each));

function inTheValue({ series, sum, set }) {
  return { add: sum.added, set: set.candidates }[series.op] ?? series.counted.filter(({ superseded }) => !superseded);
}

const firstRowOf = (at, isSuchASheet) => inTheValue(at).filter(({ row }) => row && isSuchASheet(row.sheet)).slice(0, 1);
const either = (...finders) => (at) => finders.flatMap((find) => find(at));

/** What a record shares with its retries. A protected one may state that of a plain one. */
function digest({ series, supersedes, value, blob, oldSample, op, name, attachments, protection }) {
  const named = op === 'count' || name ? join([OPS.indexOf(op)], bytes(name ?? '')) : [];
  const body = join(bytes(value), bytes(oldSample ? '' : blob), named, attachments?.encoded.subarray(1) ?? []);
  return protection?.retryDigest ?? hex(sha256(seriesBytes(series), list(supersedes.map(idBytes)), body).subarray(0, 8));
}

function reusedId({ records, series, sum }) {
  const firstOnItsBranch = (record) => record.uses.find(({ branches }) => meet(branches, record.branches));
  const differs = (repeat) => {
    const lower = repeat.uses.slice(0, repeat.uses.indexOf(repeat));
    const own = firstOnItsBranch(repeat);
    const firsts = own === repeat ? lower.filter((use) => firstOnItsBranch(use) === use) : [own];
    return firsts.some((first) => digest(first) !== digest(repeat));
  };
  const outlives = ([standing]) => standing.series === series && !standing.superseded;
  const takesAgain = (repeat, [first] = repeat.uses) =>
    records.version > 3 && isTake(repeat) && first.series === series && first.status === 'void' && first.time !== repeat.time;
  return series.records
    .filter((record) => record.status === 'repeat' && !sum.isCovered(record))
    .filter((repeat) => (differs(repeat) ? !repeat.superseded : repeat.superseded ? outlives(repeat.uses) : takesAgain(repeat)));
}

function nameConflict({ records, series, sum }) {
  const compared = (record) => (records.version > 1 && isAdd(record) ? { ...record, protection: undefined } : record);
  const deliveryOf = deliveriesOf(series);
  const givesWay = (record) => record.isLeftBehind && deliveryOf(record) !== deliveryOf(record.namesake);
  const filesOf = ({ attachments }) => hex(attachments?.encoded ?? Buffer.of());
  const isSame = (one, other) =>
    records.version > 2 && isAdd(one) && (one.row || other.row) ? one.amount === other.amount && filesOf(one) === filesOf(other) : sameContent(compared(one), compared(other));
  return series.standing.filter((record) => record.namesake && !isSame(record, record.namesake) && !sum.takesIn(record) && !givesWay(record));
}

function enteredTwice({ records, series, sum }) {
  const counted = series.counted.filter(isAdd);
  const entry = (add) => add.requestId && !isOld(add) && `${add.amount}/${foldName(add.requestId)}`;
  const entries = groupBy(counted, entry);
  const isTwice = (add) =>
    add.amount !== 0n && entries.get(entry(add))?.some((other) => other !== add && !(other.name && add.name));
  const namedEntry = (add) => add.name && !isOld(add) && `${add.amount}/${foldName(add.name)}`;
  const bareEntry = (add) => !add.name && entry(add);
  const [named, bare] = [groupBy(counted, namedEntry), groupBy(counted, bareEntry)];
  const isIdAndName = (add) => add.amount !== 0n && (bare.has(namedEntry(add)) || named.has(bareEntry(add)));
  const takes = groupBy(counted, ({ decision, id }) => decision && `${id.unit}/${decision}`);
  const isRetaken = ({ isOldTake, decision, id }) => isOldTake && takes.get(`${id.unit}/${decision}`)?.length > 1;
  const refsOf = ({ isTake, requestId, name }) => (!isTake || !requestId ? [] : records.version > 1 ? [requestId, name].filter(Boolean).map(foldName) : [requestId]);
  const cancelled = new Set(series.standing.filter(({ status }) => status === 'void').flatMap(refsOf));
  const isOfCancelledRef = (add) => add.amount !== 0n && refsOf(add).some((ref) => cancelled.has(ref));
  return sum.added.filter((add) => isTwice(add) || isIdAndName(add) || isRetaken(add) || isOfCancelledRef(add));
}

function speltOtherwise(at) {
  const { records, series, sum } = at;
  const matters = (record) => record.op === 'log' || (isAdd(record) && record.amount !== 0n && !isOld(record));
  const shown = inTheValue(at).filter(matters);
  const nameOf = ({ name }) => name && `name ${foldName(name)}`;
  const spellings = groupBy([...shown, ...series.standing.filter(matters).filter(sum.takesIn)], nameOf);
  const included = new Set([...sum.names].map(foldName));
  const isIncluded = (text) => text && included.has(foldName(text));
  const [stems, numbers] = [stemOf, numberOf].map((form) => new Set([...sum.names].map((name) => form(name))));
  const mayBeIncluded = ({ name }) => {
    const [stem, number] = [stemOf(name), numberOf(name ?? '')];
    return records.version > 3 && stem && (stems.has(stem) || (isTelling(stem) && numbers.has(stem)) || (isTelling(number) && stems.has(number)));
  };
  return shown.filter((one) => spellings.get(nameOf(one))?.some(({ name }) => name !== one.name) || isIncluded(one.name || one.requestId) || mayBeIncluded(one));
}

function disagree(some, others, version) {
  if (some.length === 0 || others.length === 0) return some.length !== others.length;
  const last = [some.at(-1), others.at(-1)];
  const marks = (rows) => rows.filter((row) => version > 2 && isAdd(row) && row.amount !== 0n).map((row) => [row.name ?? '', ...labelsOf(row)]);
  const names = (rows) => marks(rows).filter((texts) => texts.some(Boolean)).map((texts) => JSON.stringify(texts)).sort().join();
  if (last.every(isAdd)) return total(some.filter(isAdd)) !== total(others.filter(isAdd)) || names(some) !== names(others);
  return last.some(isAdd) || !sameContent(...last) || some.length !== others.length;
}

function rivalVersions({ records, series, sum }) {
  return [...groupBy(series.standing, ({ row, isSpare }) => !isSpare && row?.sheet)].flatMap(([name, rows]) => {
    const { current, rivals } = records.sheets.of(series.kind, name);
    const rowsOf = ({ sheet }) => rows.filter(({ row }) => sheet.parts.includes(row.part));
    return rivals
      .filter((rival) => disagree(rowsOf(rival), rowsOf(current), records.version) && ![rival, current].every(sum.isCovered))
      .map((rival) => rowsOf(rival)[0] ?? rowsOf(current)[0])
      .filter(({ superseded }) => series.op === 'add' || !superseded);
  });
}

/** Takes two sheets, each with its current version and its added rows that are not 0. */
function mayBeOneLedger(...both) {
  const [ours, theirs] = both.map(({ sheet }) => new Set(sheet.sample));
  const samplesAgree = 2 * [...ours].filter((each) => theirs.has(each)).length > Math.min(ours.size, theirs.size);
  const [some, others] = both.map(({ loads }) => groupBy(loads, ({ amount, time }) => `${amount}/${samplesAgree || time}`));
  const pairsOf = ([load, rows], twins = others.get(load) ?? []) => Math.min(rows.length, twins.length, [...rows, ...twins].filter(({ name }) => !name || isMade(name)).length);
  const pairs = [...some].reduce((count, entry) => count + pairsOf(entry), 0);
  const sizes = both.map(({ loads }) => loads.length);
  return both.every(({ sheet }) => sheet.sample[0] !== SEPARATE) && 2 * pairs > Math.min(...sizes) && pairs >= Math.min(2, Math.max(...sizes));
}

function importedTwice({ records, series, sum }) {
  const counted = series.counted.filter(isAdd);
  const added = new Set(sum.added);
  const undoers = new Set(counted.filter(({ isOldUndo }) => isOldUndo).map(({ origin, id }) => (origin ?? id).unit));
  const sheets = [...groupBy(counted, ({ row }) => row?.sheet).values()];
  const old = [...groupBy(counted, ({ oldImport }) => oldImport).values()].filter((adds) => !cancelOut(adds));
  const imports = [...sheets, ...old]
    .map((adds) => adds.filter(({ isOldUndo }) => !isOldUndo))
    .filter((rows) => rows.length > 0)
    .map((rows) => ({
      first: rows[0],
      amounts: new Set(rows.map(({ amount }) => amount).filter(Boolean)),
      loads: rows.filter((row) => added.has(row) && row.amount !== 0n),
      firstAdded: rows.find((row) => added.has(row)),
      sheet: rows[0].row && records.sheets.of(series.kind, rows[0].row.sheet).current.sheet,
    }));
  const mayOverlap = (one, other) => {
    const firsts = [one.first, other.first];
    if (meet(one.first.branches, other.first.branches)) return false;
    if (one.sheet && other.sheet) {
      if (records.version > 3 && mayBeOneLedger(one, other)) return true;
      const needsRows = records.version > 1 && [one, other].some(({ first, sheet }) => first.protection || new Set(sheet.sample).size >= FULL_SAMPLE);
      return (one.sheet.unnamed || other.sheet.unnamed) && (meet(one.sheet.sample, other.sheet.sample) || (needsRows && meet(one.amounts, other.amounts)));
    }
    if (one.sheet || other.sheet) return (one.sheet ? other : one).firstAdded;
    return (
      one.first.importName.slice(0, 16) === other.first.importName.slice(0, 16) ||
      meet(...firsts.map(({ oldSample }) => oldSample ?? [])) ||
      (other.firstAdded && firsts.some(({ origin, id }) => undoers.has((origin ?? id).unit)))
    );
  };
  return imports
    .filter((one) => one.firstAdded && imports.some((other) => other !== one && mayOverlap(one, other)))
    .map(({ firstAdded }) => firstAdded);
}

const sheetSpeltOtherwise = (at) => firstRowOf(at, (name) => at.records.sheets.hasLookAlike(at.series.kind, name));

function oldCorrection({ sum }) {
  const imports = [...groupBy(sum.added, ({ oldImport }) => oldImport).values()].filter((adds) => !cancelOut(adds));
  const undos = imports.flatMap((adds) => adds.find(({ isOldUndo }) => isOldUndo) ?? []);
  return [...sum.added.filter(({ isOldCorrection }) => isOldCorrection), ...undos];
}

const rivalCounts = ({ records, series, sum }) =>
  sum.unfinished && sum.winner
    ? [sum.winner, ...sum.rivals]
    : sum.rivals.filter((rival) => sum.rivals.length >= MAX_RIVAL_COUNTS || sumBy(records, series, rival).total !== sum.total);

function crossedCount({ records, series, sum }) {
  if (!sum.winner) return [];
  const standing = series.standing.filter(isAdd);
  const names = new Set(series.counted.filter(isAdd).flatMap(({ name }) => name ?? []));
  const wasCounted = (add) => sum.wasThere(add) || (records.version > 1 && !sum.isCovered(add) && sum.takesIn(add));
  const rowIsLost = standing.some(
    (add) => add.amount !== 0n && wasCounted(add) && records.sheets.leavesOut(add) && !names.has(add.name),
  );
  const second = records.version > 1 ? secondLoads({ series, sum }) : new Set();
  const corrections = new Set(standing.filter((add) => (sum.isLate(add) || sum.takesIn(add)) && !second.has(add)).flatMap(({ superseders }) => superseders));
  const known = new Set(series.standing.flatMap(({ ids }) => ids));
  const crosses = (add) => add.amount !== 0n && (sum.isLate(add) || (add.row && rowIsLost) || corrections.has(add));
  const cancelsAcross = (add) => add.role === 'cancel' && (corrections.has(add) || add.supersedes.some((id) => !known.has(idText(id))));
  return sum.added.filter((add) => crosses(add) || cancelsAcross(add));
}

function lostMoves({ series, sum }) {
  const named = new Set(sum.winner?.count.records.map(idText));
  const stands = ({ text }) => series.standing.some((record) => record.ids.includes(text));
  return series.records.filter((record) => named.has(record.text) && sum.isCovered(record) && record.time > sum.winner.time && !stands(record));
}

function lackedRecords({ records, series, sum }) {
  const lacked = sum.winner?.count.covers.filter((entry) => records.lacks(entry)) ?? [];
  const matters = series.standing.some((record) => records.isWithin(record, lacked)) || sum.added.some(({ name, row }) => name || row);
  return lacked.length > 0 && matters ? [sum.winner] : [];
}

const overdrawn = ({ series, sum }) => (sum.total < 0n && series.standing.some(({ isTake }) => isTake) ? [VALUE] : []);

function twoOps({ records, series, set }) {
  const beside = records.series.get(seriesName(series.kind, series.key, 'add'));
  const winner = highest(set.candidates);
  const text = winner?.value.toString('latin1');
  const isWhole = /^-?[0-9]+$/.test(text) || (records.version > 1 && winner?.protection && text === '{}');
  return isWhole && beside && sumOf(records, beside).total !== 0n ? [VALUE] : [];
}

function lackedCutOff({ records, series }) {
  const isSuspects = ({ id }) => records.suspects.has(id.unit);
  const listers = ({ supersessions }) => supersessions.filter(({ restated }) => !restated).map(({ by }) => by);
  const isTouched = (record) => isSuspects(record) || listers(record).some(isSuspects);
  const restsOnSuspect = (record) =>
    isTouched(record) ||
    records.sheets.replacersOf(record).some(isSuspects) ||
    (record.row && records.sheets.of(series.kind, record.row.sheet).all.some(isTouched));
  const resting = series.standing.filter(restsOnSuspect);
  if (series.op !== 'set') return resting.slice(0, 1);
  const last = records.setValue(series).last.filter((record) => restsOnSuspect(record) && listers(record).every(isSuspects));
  return [...resting.filter((record) => records.sheets.leavesOut(record)).slice(0, 1), ...last];
}

function hiddenReport({ records, series, set, isTheKey }) {
  if ((!isTheKey && records.version === 1) || series.op !== 'set') return [];
  const winner = highest(set.candidates);
  const isRevivedFrom = (settled) =>
    settled && winner?.id.unit === settled.id.unit && winner.requestId === '' && winner.supersedes.length === 0 &&
    winner.time === settled.time && ((records.version > 1 && (winner.protection || settled.protection)) || sameContent(winner, settled));
  return records.branches.flatMap((branch) => {
    const own = series.counted.filter(({ branches, device }) => branches.has(branch) && !device);
    const isSettled = (record) => records.isSettled(record);
    const hidden = highest(own.slice(own.findLastIndex(isSettled) + 1).filter(({ superseded }) => !superseded));
    const shown = own.at(-1)?.superseded ? set.candidates : own.slice(-1);
    const isHidden = hidden && shown.some((record) => !sameContent(record, hidden));
    return [...(isHidden ? [hidden] : []), ...(isRevivedFrom(own.findLast(isSettled)) ? [winner] : [])];
  });
}

function addStillCounted({ series, sum }) {
  const moves = (by) => isAdd(by) && by.series !== series && !isOld(by);
  const isWithdrawn = (add) => add.superseders.some((by) => add.name || add.row || moves(by));
  const isOffset = (add) => add.superseders.some((by) => isAdd(by) && by.series === series && by.amount === -add.amount);
  return series.standing
    .filter((add) => isAdd(add) && add.amount !== 0n && (add.status === 'counted' || add.namesake) && !sum.takesIn(add))
    .filter((add) => isWithdrawn(add) && !isOffset(add));
}

function reportStillCounted({ series, set }) {
  const withdrawn = groupBy(series.standing, ({ device, superseded, name }) => device && superseded && name);
  return set.candidates.filter(({ device, name }) => device && withdrawn.has(name));
}

const sheetStillCounted = (at) =>
  firstRowOf(at, (name) => {
    const { candidates, rivals } = at.records.sheets.of(at.series.kind, name);
    return candidates.some((one) => one.superseded && !rivals.includes(one));
  });

function excludedRow({ records, series, sum }) {
  const standing = new Set(series.standing.map(({ identity }) => identity));
  return series.records
    .filter((record) => record.status === 'excluded' && record.row && !records.sheets.leavesOut(record) && !standing.has(record.identity))
    .filter(({ id, row }) => records.sheets.of(series.kind, row.sheet).current.id.unit !== id.unit)
    .filter((record) => !(series.op === 'add' ? sum.isCovered(record) : record.superseded));
}

const deniedTake = ({ series, sum }) =>
  series.records.filter((record) => record.status === 'denied' && record.isTake && record.branches.size > 0 && !sum.isCovered(record));

function buriedReport({ records, series, set }) {
  const isResolved = (report) =>
    report.supersessions.some(({ by, author }) => by.op === 'set' && looksLike(by, report) && !(by.device && by.id.unit === author));
  const isHidden = (report) => !set.candidates.includes(report) && (set.candidates.length === 0 || set.candidates.some((other) => !agree(other, report)));
  return records.reportsByDevice(series).flatMap((reports) => {
    const open = reports.slice(reports.findLastIndex(isResolved) + 1).filter(({ superseded }) => !superseded);
    if (records.version < 3) return unended(open).filter(isHidden);
    const [edits, others] = [open.filter(({ device }) => device.edit), open.filter(({ device }) => !device.edit)];
    const compared = new Set([...edits.slice(-MAX_REPORTS_COMPARED), ...others.slice(-MAX_REPORTS_COMPARED)]);
    const standsOut = (report) => others.every((other) => other.device.clock <= report.device.clock);
    const uncompared = [edits.at(-1 - MAX_REPORTS_COMPARED), others.slice(0, -MAX_REPORTS_COMPARED).findLast(standsOut)].filter(Boolean);
    return [...unended(open.filter((report) => compared.has(report)), Infinity).filter(isHidden), ...uncompared];
  });
}

function revived(at) {
  const { series, set } = at;
  const rows = series.standing.filter(({ status, row, superseded }) => status === 'void' && row && superseded);
  const isRowAgain = (one) => one.row && rows.some((row) => row.time === one.time && ((row.protection && one.protection) || agree(row, one)));
  const isEnded = (entry) => entry.superseders.some((by) => (by.id.unit === entry.id.unit ? by.name !== entry.name : isByAnotherFact(entry, by)));
  const ended = groupBy(series.standing, (entry) => entry.op === 'log' && isEnded(entry) && entry.name);
  const isEntryAgain = (one, [first] = ended.get(one.name) ?? []) => first && (one.supersedes.length > 0 || one.protection || first.protection || agree(one, first));
  const isCarriedPast = (one) =>
    !one.device &&
    set.last?.some(({ origin, device, superseded }) =>
      origin && !device && superseded && [one.id, one.origin].some((id) => id?.unit === origin.unit && id.position < origin.position));
  const shown = { add: [], set: [highest(set.candidates)].filter(Boolean) }[series.op] ?? inTheValue(at);
  return shown.filter((one) => isRowAgain(one) || isEntryAgain(one) || isCarriedPast(one));
}

function revivedAmount({ records, series, sum }) {
  const markOf = ({ amount, name, time }) => `${amount} ${name ? `name ${name}` : time}`;
  const isEnded = (row) =>
    row.superseders.some((by) => !row.name || isByAnotherFact(row, by)) && !row.superseders.some((by) => isAdd(by) && by.series === series && by.amount === -row.amount);
  const isLost = (one) => isAdd(one) && one.row && one.amount !== 0n && one.status === 'void' && records.sheets.leavesOut(one) && isEnded(one);
  const marks = new Set(series.standing.filter(isLost).map(markOf));
  return sum.added.filter((add) => add.row && !add.superseded && marks.has(markOf(add)));
}

function partlyDenied({ records, series, sum }) {
  const isDenied = ({ status, branches }) => status === 'denied' && branches.size > 0;
  const displaced = new Set(series.standing.filter((one) => one.row && records.sheets.leavesOut(one)).map(({ row }) => row.sheet));
  const isDeniedRow = (one) =>
    isDenied(one) && displaced.has(one.row?.sheet) && !records.sheets.leavesOut(one) && records.sheets.of(series.kind, one.row.sheet).current.id.unit === one.id.unit;
  const isHalfMoved = (add) =>
    isAdd(add) && add.status === 'void' && add.amount !== 0n &&
    records.listing(add).some((by) => by.id.unit === add.id.unit && isDenied(by) && by.isFirstOnItsBranch);
  return series.records.filter((one) => (isDeniedRow(one) || isHalfMoved(one)) && !(series.op === 'add' ? sum.isCovered(one) : one.superseded));
}

const unmatchedId = ({ records, series, sum }) => series.counted.filter((copy) => records.isMissed(copy) && !copy.superseded && !sum.isCovered(copy));

const fromVersion2 = (find) => (at) => (at.records.version > 1 ? find(at) : []);
const fromVersion3 = (find) => (at) => (at.records.version > 2 ? find(at) : []);
const fromVersion4 = (find) => (at) => (at.records.version > 3 ? find(at) : []);

/** By the number of each. */
export const CAUSES = [
  ['reused_id', reusedId],
  ['name_conflict', nameConflict],
  ['entered_twice', either(enteredTwice, speltOtherwise, fromVersion2(disputedDeliveries), fromVersion3(either(citesAnother, writtenOtherwise)))],
  ['rival_versions', rivalVersions],
  ['imported_twice', either(importedTwice, sheetSpeltOtherwise)],
  ['old_correction', oldCorrection],
  ['rival_counts', rivalCounts],
  ['crossed_count', either(crossedCount, fromVersion2(notPlainlyNew), fromVersion2(lostMoves))],
  ['lacked_records', lackedRecords],
  ['overdrawn', overdrawn],
  ['two_ops', twoOps],
  ['lacked_cut_off', lackedCutOff],
  ['hidden_report', either(hiddenReport, fromVersion2(buriedReport))],
  ['look_alike'],
  ['still_counted', either(addStillCounted, reportStillCounted, sheetStillCounted)],
  ['excluded_row', excludedRow],
  ['denied_take', fromVersion2(deniedTake)],
  ['presumed_counted', either(fromVersion2(presumedCounted), fromVersion3(changedSinceCount), fromVersion4(datedAfterCount))],
  ['revived', fromVersion2(either(revived, revivedAmount))],
  ['partly_denied', fromVersion2(partlyDenied)],
  ['unsure_name', fromVersion3(unsureName)],
  ['disputed_move', fromVersion3(disputedMove)],
  ['unmatched_id', fromVersion4(unmatchedId)],
  ['disputed_cancel', fromVersion4(disputedCancel)],
  ['dropped_row', fromVersion4(droppedRow)],
];
const [LACKED_CUT_OFF, LOOK_ALIKE] = [11, 13];

/** Maps each record in doubt, and perhaps VALUE, to the number of its first cause. */
export function doubtsOn(records, series, isTheKey) {
  const sum = series.op === 'add' ? sumOf(records, series) : NO_SUM;
  const set = series.op === 'set' ? records.setValue(series) : { candidates: [] };
  const found = CAUSES.flatMap(([, find], cause) => (find?.({ records, series, sum, set, isTheKey }) ?? []).map((row) => [row, cause]));
  return new Map(found.reverse());
}

/** The same for a series of a key that looks like the one that was asked for. */
export function doubtsOnLookAlike(records, series) {
  const alike = (rows) => rows.map((row) => [row, LOOK_ALIKE]);
  if (series.op === 'add') return new Map([...doubtsOn(records, series, false), ...alike(sumOf(records, series).total === 0n ? [] : [VALUE])]);
  const hasValue = series.op === 'set' && records.setValue(series).candidates.length > 0;
  const rows = series.op === 'log' ? series.counted.filter(({ superseded }) => !superseded) : hasValue ? [VALUE] : [];
  return new Map([...alike(rows), ...lackedCutOff({ records, series }).map((record) => [record, LACKED_CUT_OFF])]);
}
