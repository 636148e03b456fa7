// "Adds that a count did not see" in spec/doubts.md.
import { idText } from '../record.mjs';
import { foldName } from './fold.mjs';
import { groupBy } from './order.mjs';
import { isByAnotherFact } from './records.mjs';
import { MAX_RENAMINGS, adds, factOf, liveCounts } from './sums.mjs';

const isLive = ({ status, namesake }) => status === 'counted' || namesake;
const textsOf = ({ name, requestId }) => [name, requestId].filter(Boolean);
const lists = ({ count }, add) => count.records.some((id) => add.ids.includes(idText(id)));

const mayHaveSeen = (sum, add) => sum.isLate(add) || sum.coversItOrACopy(add) || sum.coversARetryOf(add);

function namedByAnyCount(series) {
  const counts = liveCounts(series);
  const folds = new Set(counts.flatMap(({ count }) => count.names.map(foldName)));
  return (add) => textsOf(add).some((text) => folds.has(foldName(text))) || counts.some((count) => lists(count, add));
}

export function secondLoads({ series, sum }) {
  const standing = adds(series.standing);
  const seen = groupBy(standing.filter((add) => mayHaveSeen(sum, add)), ({ name }) => name);
  const isNamed = namedByAnyCount(series);
  return new Set(standing.filter((add) => add.supersedes.length === 0 && seen.get(add.name)?.every(({ amount }) => amount !== add.amount) && !isNamed(add)));
}

function knownFacts({ series, sum }) {
  const isIncluded = (add) => lists(sum.winner, add) || sum.winner.count.names.includes(add.name ?? add.requestId);
  const isCutOff = (add) => add.status === 'excluded' && add.name && add.isFirstOnItsBranch;
  const isKnown = (add) => (add.stands ? mayHaveSeen(sum, add) || isIncluded(add) : isCutOff(add) && sum.isCovered(add));
  return new Set(adds(series.records).filter(isKnown).map(factOf));
}

export function notPlainlyNew({ series, sum }) {
  if (!sum.winner) return [];
  const standing = adds(series.standing);
  const isNamed = namedByAnyCount(series);
  const second = secondLoads({ series, sum });
  const crossed = new Set([...knownFacts({ series, sum }), ...standing.filter((add) => sum.takesIn(add) || isNamed(add)).map(factOf)]);
  for (let round = 0; round < MAX_RENAMINGS; round++) {
    const corrections = standing.filter((add) => crossed.has(factOf(add)) && !second.has(add)).flatMap(({ superseders }) => superseders);
    adds(corrections).filter((by) => by.series === series).forEach((by) => crossed.add(factOf(by)));
  }
  return sum.added.filter((add) => add.amount !== 0n && crossed.has(factOf(add)));
}

export function presumedCounted({ series, sum }) {
  if (!sum.winner) return [];
  const standing = adds(series.standing);
  const known = knownFacts({ series, sum });
  const mayMeanAnother = (add, [text] = textsOf(add)) =>
    add.status === 'counted' && sum.winner.count.names.includes(text) &&
    standing.some((other) => textsOf(other).includes(text) && factOf(other) !== factOf(add) && other.amount !== add.amount && !(sum.isLate(add) && sum.isCovered(other)));
  return [...groupBy(standing.filter(sum.takesIn), factOf)].flatMap(([fact, all]) => {
    const live = all.filter(isLive);
    const isClear = known.has(fact) && live.every(({ amount }) => amount === live[0].amount) && !all.some((add) => add.superseders.some((by) => isByAnotherFact(add, by)));
    const covered = live.find((add) => add.amount !== 0n && sum.isCovered(add));
    return live.filter((add) => add.amount !== 0n && !sum.isCovered(add) && (!(isClear || sum.mending.has(add) || covered?.amount === add.amount) || mayMeanAnother(add)));
  });
}
