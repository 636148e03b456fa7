// The orders and the equality that spec/merge.md defines at its start.
import { compare } from '../codec.mjs';

export const idOrder = (a, b) => compare(a.unit, b.unit) || compare(a.position, b.position) || Buffer.compare(a.root, b.root);
export const byId = (a, b) => idOrder(a.id, b.id);
export const byRank = (a, b) => compare(a.time, b.time) || byId(a, b);
export const highest = (records) => records.toSorted(byRank).at(-1);
const hidden = ({ protection }) => protection?.encoded.toString('hex');

export const agree = (a, b) => a.value.equals(b.value) && a.blob.equals(b.blob) && hidden(a) === hidden(b);
export const sameContent = (a, b) =>
  agree(a, b) && !a.device === !b.device && a.attachments?.encoded.toString('hex') === b.attachments?.encoded.toString('hex');
export const total = (records) => records.reduce((sum, { amount }) => sum + amount, 0n);

/** Groups keep the order of the items. An item with no key is in none. */
export function groupBy(items, keyOf) {
  const groups = new Map();
  for (const item of items) {
    const key = keyOf(item);
    if (key) groups.has(key) ? groups.get(key).push(item) : groups.set(key, [item]);
  }
  return groups;
}
