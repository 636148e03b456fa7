// Finds the frontier that a short proof gives by its sizes: "Short proofs" in spec/formats.md.
import { demand, hex } from './codec.mjs';
import { EMPTY_ROOT, entryOrder, stateRoot } from './trees.mjs';

const number = (hash) => BigInt(`0x${hex(hash)}`);

/** Takes from a row each of the others that shares its top bit. `swaps` marks the rows that make it up. */
function reduced(row, others) {
  return others.reduce((rest, other) => ((rest.bits ^ other.bits) < rest.bits ? { bits: rest.bits ^ other.bits, swaps: rest.swaps ^ other.swaps } : rest), row);
}

/** `ids` are those of all the records at hand. */
export function entriesOfSizes({ claim, sized: { sizes, spelled, mixed } }, roster, ids) {
  const forked = new Set(spelled.map(({ unit }) => unit));
  const ordinals = new Map([...roster.units.keys()].map((unit, i) => [unit, i + 1]).filter(([unit]) => !forked.has(unit)));
  const guessed = new Map(forked.has(0n) ? [] : [[0n, claim.facts.roster]]);
  for (const [unit, ordinal] of ordinals) if (sizes[ordinal] === 0n) guessed.set(unit, { unit, size: 0n, root: EMPTY_ROOT });
  const alternatives = [];
  for (const { unit, position, root } of ids.filter((id) => id.position + 1n === sizes[ordinals.get(id.unit)])) {
    const entry = { unit, size: position + 1n, root };
    if (guessed.has(unit)) alternatives.push(entry);
    else guessed.set(unit, entry);
  }
  const rows = [];
  alternatives.forEach(({ unit, root }, i) => {
    const row = reduced({ bits: number(root) ^ number(guessed.get(unit).root), swaps: 1n << BigInt(i) }, rows);
    if (row.bits > 0n) rows.push(row);
  });
  const error = [...guessed.values()].reduce((bits, { root }) => bits ^ number(root), number(mixed));
  const { swaps } = reduced({ bits: error, swaps: 0n }, rows);
  alternatives.forEach((entry, i) => (swaps >> BigInt(i)) % 2n === 1n && guessed.set(entry.unit, entry));
  const entries = [...guessed.values(), ...spelled].sort(entryOrder);
  demand(stateRoot(entries).equals(claim.root), "it lacks records of the proof's frontier");
  return entries;
}
