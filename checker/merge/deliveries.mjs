// "Deliveries" in spec/doubts.md.
import { groupBy } from './order.mjs';

const isNamedAdd = ({ op, name }) => op === 'add' && name;
const writerOf = ({ origin, id, writer }) => `${(origin ?? id).unit} ${writer ?? ''}`;
const positionOf = ({ origin, id }) => (origin ?? id).position;
const successorsOf = (add) => (add.op === 'add' && add.status === 'void' ? add.superseders.filter((by) => isNamedAdd(by) && by.series === add.series) : []);

/** Gives a function that has one result for all the adds of a delivery. */
export function deliveriesOf({ standing }) {
  const parents = new Map();
  const rootOf = (add) => {
    const path = [isNamedAdd(add) && add.amount !== 0n ? `${add.amount} ${add.name}` : add];
    while (parents.has(path.at(-1))) path.push(parents.get(path.at(-1)));
    path.slice(0, -1).forEach((node) => parents.set(node, path.at(-1)));
    return path.at(-1);
  };
  const join = (add, other) => rootOf(other) !== rootOf(add) && parents.set(rootOf(other), rootOf(add));
  standing.forEach((add) => successorsOf(add).forEach((by) => join(add, by)));
  for (const all of groupBy(standing, ({ reading, formVersion }) => reading && formVersion).values()) {
    if (all.some(({ reading }) => reading !== all[0].reading)) all.forEach((add) => join(all[0], add));
  }
  return rootOf;
}

export function disputedDeliveries({ series, sum }) {
  const deliveryOf = deliveriesOf(series);
  const forwarding = new Set(series.standing.flatMap((add) => {
    const renamers = new Set(successorsOf(add).filter(({ amount, name }) => amount !== 0n && name !== add.name).map(writerOf));
    return successorsOf(add).filter((by) => by.amount === 0n && renamers.has(writerOf(by)));
  }));
  const amounts = groupBy(series.standing.filter((add) => isNamedAdd(add) && add.amount !== 0n), deliveryOf);
  const isOutdated = (add) =>
    add.amount === 0n && amounts.get(deliveryOf(add))?.some((other) => writerOf(other) === writerOf(add) && positionOf(other) > positionOf(add));
  const telling = groupBy(series.standing.filter((add) => isNamedAdd(add) && (add.status === 'counted' || add.namesake) && !forwarding.has(add) && !isOutdated(add)), deliveryOf);
  const writers = (adds) => new Set(adds.map(writerOf)).size;
  const isDisputed = (add) => {
    const told = telling.get(deliveryOf(add));
    const standsByItself = told.some(({ name, amount, supersedes, reading }) => name === add.name && amount === add.amount && supersedes.length === 0 && !reading);
    const all = told.filter(({ amount }) => amount !== 0n || !standsByItself);
    return writers(all.filter(({ name }) => name === add.name)) < writers(all);
  };
  return sum.added.filter((add) => add.name && add.amount !== 0n && isDisputed(add));
}
