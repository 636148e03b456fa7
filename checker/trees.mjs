// "Log trees" and "Frontiers and the state root" in spec/formats.md. Sizes are BigInts.
import { compare, i64, join, sha256, tag, varint } from './codec.mjs';

export const EMPTY_ROOT = sha256();
export const leaf = (...data) => sha256([0], ...data);
const node = (left, right) => sha256([1], left, right);

function leftSize(size) {
  let left = 1n;
  while (left * 2n < size) left *= 2n;
  return left;
}

function treeOver(leaves, combine) {
  if (leaves.length === 1) return leaves[0];
  const left = Number(leftSize(BigInt(leaves.length)));
  return combine(treeOver(leaves.slice(0, left), combine), treeOver(leaves.slice(left), combine));
}

export const logRoot = (leaves) => (leaves.length === 0 ? EMPTY_ROOT : treeOver(leaves, node));

/** The root that an audit path leads to, or null if it has the wrong length. */
export function rootFromPath(leafHash, index, size, path) {
  if (index >= size) return null;
  if (size === 1n || path.length === 0) return size === 1n && path.length === 0 ? leafHash : null;
  const left = leftSize(size);
  const rest = path.slice(0, -1);
  if (index < left) {
    const below = rootFromPath(leafHash, index, left, rest);
    return below && node(below, path.at(-1));
  }
  const below = rootFromPath(leafHash, index - left, size - left, rest);
  return below && node(path.at(-1), below);
}

/** How many hashes the audit path of a leaf has. */
export function pathLength(index, size) {
  if (size === 1n) return 0;
  const left = leftSize(size);
  return 1 + (index < left ? pathLength(index, left) : pathLength(index - left, size - left));
}

/** The peaks after one more tile, of that many leaves. */
export function withTile(before, width, tile) {
  const peaks = [...before];
  let top = { width, hash: tile };
  while (peaks.at(-1)?.width === top.width) top = { width: 2n * top.width, hash: node(peaks.pop().hash, top.hash) };
  return [...peaks, top];
}

export const rootOfPeaks = (peaks) => peaks.map((peak) => peak.hash).reduceRight((right, left) => node(left, right));

/** The widths of the tiles of a range. */
export function tileWidths(from, to) {
  const widths = [];
  for (let at = from; at < to; at += widths.at(-1)) {
    let width = 1n;
    while (at % (2n * width) === 0n && at + 2n * width <= to) width *= 2n;
    widths.push(width);
  }
  return widths;
}

/** Folds the tiles that `nextTile` gives up to each ascending size, and maps each to its root. */
export function foldTiles(sizes, nextTile) {
  const roots = new Map();
  let peaks = [];
  sizes.forEach((size, i) => {
    for (const width of tileWidths(sizes[i - 1] ?? 0n, size)) peaks = withTile(peaks, width, nextTile());
    roots.set(size, rootOfPeaks(peaks));
  });
  return roots;
}

export const entryOrder = (a, b) =>
  compare(a.unit, b.unit) || Buffer.compare(a.root, b.root) || compare(a.size, b.size);

/** The state root of sorted, distinct entries, of which there is at least one. */
export function stateRoot(entries) {
  const leaves = entries.map(({ unit, size, root }) =>
    join(i64(unit), i64(unit), leaf(i64(unit), i64(size), root)),
  );
  const inner = (left, right) => join(left.subarray(0, 8), right.subarray(8, 16), node(left, right));
  return sha256(tag('state'), varint(entries.length), treeOver(leaves, inner));
}
