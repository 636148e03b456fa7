// Works a proof file's answers out again, from the records of an export: "Exports and change files" in spec/formats.md.
// Nothing in the export is trusted, since each record is found by its hash under the frontier.
import { Invalid, demand, hex, parse } from './codec.mjs';
import { withFile } from './input.mjs';
import { answerBytes, parseQuery } from './merge/answer.mjs';
import { Records } from './merge/records.mjs';
import { entry, keyedRecord } from './record.mjs';
import { Roster } from './roster.mjs';
import { stamped } from './keychain.mjs';
import { entriesOfSizes } from './sizes.mjs';
import { EMPTY_ROOT, rootOfPeaks, tileWidths, withTile } from './trees.mjs';

const MAX_FRAME_BYTES = 16 * 2 ** 20;

/** The most that is held in memory. */
const MAX_RECORDS = 1_000_000;
const MAX_RECORD_BYTES = 2 ** 30;

function run(r) {
  const head = entry(r);
  stamped(r, head.unit);
  r.signature();
  const size = head.size - r.varint();
  demand(size >= 0n, 'a seal is longer than its head');
  tileWidths(size, head.size).forEach(() => r.hash());
  const start = r.optional(() => tileWidths(0n, r.varint()).map((width) => ({ width, hash: r.hash() })));
  const records = r.list(Infinity, keyedRecord);
  return { unit: head.unit, from: size - BigInt(records.length), start, records };
}

function* framesOf(readUpTo) {
  demand(readUpTo(9).toString('latin1') === 'MUSTER-X\x01', 'it is not an export');
  for (;;) {
    const length = parse(readUpTo(4), (r) => r.raw(4).readUInt32BE());
    demand(length <= MAX_FRAME_BYTES, 'a frame is too long');
    const [content] = parse(readUpTo(length + 4), (r) => [r.raw(length), r.raw(4)]);
    if (length === 0) return;
    yield content;
  }
}

/** Maps a unit and a root to the record that ends there, and the root before it. */
function recordsIn(readUpTo) {
  const found = new Map();
  const ends = new Map();
  let bytes = 0;
  const frames = framesOf(readUpTo);
  frames.next();
  for (const frame of frames) {
    const { unit, from, start, records } = parse(frame, run);
    demand(found.size + records.length <= MAX_RECORDS && (bytes += frame.length) <= MAX_RECORD_BYTES, 'it has over a million records, or 1 GiB');
    let peaks = start ?? (from === 0n ? [] : ends.get(`${unit}/${from}`));
    demand(peaks, 'a run follows nothing');
    let before = peaks.length > 0 ? rootOfPeaks(peaks) : EMPTY_ROOT;
    records.forEach((each, i) => {
      peaks = withTile(peaks, 1n, each.leaf);
      const id = { unit, position: from + BigInt(i), root: rootOfPeaks(peaks) };
      found.set(`${unit}/${hex(id.root)}`, { ...each, id, before });
      before = id.root;
    });
    ends.set(`${unit}/${from + BigInt(records.length)}`, peaks);
  }
  return found;
}

function logOf({ unit, size, root }, found) {
  const log = [];
  for (let position = size - 1n; position >= 0n; position--) {
    const next = found.get(`${unit}/${hex(log.at(-1)?.before ?? root)}`);
    demand(next?.id.position === position, "it lacks records of the proof's frontier");
    log.push(next);
  }
  log.reverse();
  // A run's peaks are the export's word, so each id is worked out again from the start.
  let peaks = [];
  const holds = ({ leaf, id }) => rootOfPeaks((peaks = withTile(peaks, 1n, leaf))).equals(id.root);
  demand(log.every(holds), 'its records do not hash to the frontier');
  return log;
}

/** A file's decisions are all worked out from one export. */
const loaded = new Map();

/**
 * Throws Invalid if an answer is wrong. A fault of the export says nothing against the proof.
 * `frontier` is a list of entries, or else a short proof, whose roster may be left to the export.
 */
export function recompute(path, frontier, known, reads) {
  let [logs, roster] = [null, known];
  try {
    if (!loaded.has(path)) loaded.set(path, withFile(path, recordsIn));
    const found = loaded.get(path);
    demand(Array.isArray(frontier) || frontier.sized, 'the short proof does not have its sizes');
    roster ??= new Roster(logOf(frontier.claim.facts.roster, found));
    const entries = Array.isArray(frontier) ? frontier : entriesOfSizes(frontier, roster, [...found.values()].map(({ id }) => id));
    logs = entries.filter(({ unit }) => unit !== 0n).map((each) => logOf(each, found));
  } catch (error) {
    if (error instanceof Invalid) return { answer_recomputed: false, could_not_check: `the answers with that export: ${error.message}` };
    throw error;
  }
  const merged = [];
  const recordsFor = ({ version }) => (merged[version] ??= new Records(logs, roster, version));
  const asked = reads.filter(({ query }) => query.length > 0).map(({ query, answer }) => ({ query: parseQuery(query), answer }));
  const current = asked.filter(({ query }) => query.type !== 'old doubts');
  for (const { query, answer } of current) demand(answerBytes(recordsFor(query), query).equals(answer), 'the records give another answer');
  return current.length < asked.length
    ? { answer_recomputed: false, could_not_check: 'its doubts, which follow the rules of an earlier release' }
    : { answer_recomputed: asked.length > 0 };
}
