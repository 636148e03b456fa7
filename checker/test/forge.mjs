// Writes proof files from a description, with every key in hand. So a bad file can be signed
// throughout and break only the one rule that a test is about. A log is an array of leaf hashes.
import { createPrivateKey, createPublicKey, sign } from 'node:crypto';
import { bytes, compare, i64, join, list, sha256, tag, varint } from '../codec.mjs';
import { entryOrder, leaf, logRoot, stateRoot } from '../trees.mjs';

export const ZERO = Buffer.alloc(32);
const PKCS8_PREFIX = Buffer.from('302e020100300506032b657004220420', 'hex');

const privateKey = (name) =>
  createPrivateKey({ key: join(PKCS8_PREFIX, sha256(name)), format: 'der', type: 'pkcs8' });
export const publicKey = (name) =>
  createPublicKey(privateKey(name)).export({ format: 'der', type: 'spki' }).subarray(-32);

/** Unit `uN` must be enrolled N + 1th. */
export const unitId = (name) =>
  name === 'authority'
    ? 0n
    : (BigInt(Number(name.slice(1)) + 1) << 32n) + BigInt(sha256(publicKey(name)).readUInt32BE());

export const entryOf = (name, log) => ({ unit: unitId(name), size: BigInt(log.length), root: logRoot(log) });
const entryBytes = ({ unit, size, root }) => join(i64(unit), varint(size), root);
export const leavesOf = (records) => records.map((record) => record.leaf);

const change = (type, ...fields) => changeWithValue('null', type, fields);

function changeWithValue(value, type, fields) {
  const header = join([1, 2], bytes('roster'), bytes(''), i64(0), bytes(''), list([]));
  const body = join(bytes(value), bytes(join([1, type], ...fields)));
  return { encoded: join(header, body), leaf: leaf(header, sha256(body)) };
}

const hub = (name) => join(bytes(name), bytes('r'), publicKey(name), bytes('localhost'), varint(1));
const unit = (name, keyName) => join(bytes(name), bytes('r'), publicKey(keyName), list([]));

/** Four hubs with f = 1 and b = 0, so R = 3. */
export const GENESIS = change(0, publicKey('authority'), ZERO, varint(30_000), list(['h0', 'h1', 'h2', 'h3'].map(hub)), [1, 0]);
export const enrol = (name, keyName = name) => change(1, list([unit(name, keyName)]));
export const changeHubs = ({ add = [], retire = [], crashes = 1, liars = 0, forced = false }) =>
  change(2, list(add.map(hub)), list(retire.map(varint)), [crashes, liars, Number(forced)]);
export const rename = (id, name) => change(3, i64(id), bytes(name), bytes('r'), list([]));
export const setMaxAge = (millis) => change(5, varint(millis));
export const setRelease = (level) => change(9, [level]);
export const setGrants = (unit, { present, ended }) => change(13, list([i64(unit)]), present, list(ended), i64(0), i64(0));
export const revoke = (cutOff, value = 'null') => changeWithValue(value, 6, [entryBytes(cutOff)]);
export const resolveFork = (records, value = 'null') =>
  changeWithValue(value, 7, [list([entryBytes(entryOf('authority', leavesOf(records)))])]);

const signature = (kind, signer, fields) => sign(null, join(tag(kind), GENESIS.leaf, fields), privateKey(signer));
const signed = (kind, signer, fields) => join(fields, signature(kind, signer, fields));

/** The chain after one more rotation. Each link is also its record of the roster. */
export function rotated(chain, signer, authority, recovery, byRecovery = false) {
  const fields = join(publicKey(authority), recovery ? join([1], publicKey(recovery)) : [0], [Number(byRecovery)]);
  const whole = join(fields, signature('rotation', signer, join(list(chain.map((link) => link.whole)), fields)));
  return [...chain, { ...change(15, whole), whole, authority }];
}

function deltas(values) {
  const gamma = (n) => n.toString(2).padStart(2 * n.toString(2).length - 1, '0');
  let [bits, zeros] = ['', 0];
  for (const value of values) {
    if (value === 0) zeros++;
    else [bits, zeros] = [bits + gamma(zeros + 1) + gamma(value), 0];
  }
  if (zeros > 0) bits += gamma(zeros + 1);
  return join(varint(values.length), bits.match(/.{1,8}/g).map((byte) => parseInt(byte.padEnd(8, '0'), 2)));
}

function tiles(log, from, to) {
  if (from === to) return [];
  let width = 1;
  while (from % (2 * width) === 0 && from + 2 * width <= to) width *= 2;
  return [logRoot(log.slice(from, from + width)), ...tiles(log, from + width, to)];
}

function standingOf({ hub: id, roster, epoch = 0, lost = false, notices = 0, damaged = [] }) {
  const notice = (_, i) => signed('loss', `h${id}`, join(varint(id), Buffer.alloc(32, i)));
  return join(
    entryBytes(entryOf('authority', leavesOf(roster))),
    [epoch + 1, Number(lost)],
    list(Array.from({ length: notices }, notice)),
    list(damaged.map((name) => varint(unitId(name)))),
  );
}

/** `holds` lists `[unit name, log]`; `echoes` has an inventory hash for each hub. */
export function inventoryOf(witness) {
  const { hub: id, signer = `h${id}`, holds, nonce = ZERO, previous = ZERO, echoes = [] } = witness;
  const fields = join(
    varint(id), [1], i64(0), [0], nonce, i64(1_000_000 + id),
    sha256(tag('standing'), standingOf(witness)),
    stateRoot(holds.map((held) => entryOf(...held)).sort(entryOrder)),
    previous, [echoes.length], logRoot(echoes.map((hash) => leaf(hash))),
  );
  return { encoded: signed('inventory', signer, fields), hash: sha256(tag('inventory'), fields) };
}

/** Places each log that the witness holds under an entry if it can, and beyond them otherwise. */
function place(witness, entries) {
  const sizes = entries.map(() => -1);
  const beyond = [];
  for (const [name, log] of witness.claims ?? witness.holds) {
    const isPrefix = (entry, i) =>
      sizes[i] < 0 && entry.name === name && logRoot(entry.log.slice(0, log.length)).equals(logRoot(log));
    const index = entries.findIndex(isPrefix);
    if (index < 0) beyond.push(entryOf(name, log));
    else sizes[index] = log.length;
  }
  return { ...witness, sizes, beyond };
}

function outline({ name, chain = [], signer = chain.at(-1)?.authority ?? name, log, ahead = [], cuts = [], unit: id }, before) {
  const start = join(varint(id - (before?.unit ?? 0n)), varint(log.length));
  if (log.length === 0) return start;
  const stamp = join(chain.length > 0 ? join(i64(-(2n ** 63n)), list(chain.map(({ whole }) => whole))) : [], i64(7));
  const head = join(entryBytes(entryOf(name, [...log, ...ahead])), stamp);
  return join(start, varint(ahead.length), stamp, signature('head', signer, head), list(cuts.map(varint)));
}

function tilesOf({ log, ahead = [], cuts = [], root }, witnessSizes) {
  if (log.length === 0) return [];
  const inside = [...new Set([...cuts, ...witnessSizes])].filter((n) => n > 0 && n < log.length);
  if (inside.length + ahead.length === 0) return [root];
  const ends = [0, ...inside.sort(compare), log.length, log.length + ahead.length];
  return ends.slice(1).flatMap((end, i) => tiles([...log, ...ahead], ends[i], end));
}

function proofOf({ entries, witnesses, anchor }) {
  const placed = witnesses.map((witness) => place(witness, entries));
  const witnessBytes = (witness) => join(
    inventoryOf(witness).encoded,
    deltas(entries.map(({ log }, i) => log.length - witness.sizes[i])),
    list(witness.beyond.map(entryBytes)),
    anchor ? join(i64(1), list(witness.echoPath ?? [])) : [],
  );
  const standings = new Map(witnesses.map(standingOf).map((body) => [body.toString('hex'), body]));
  const branches = entries.filter((entry) => entry.records);
  return join(
    [1], GENESIS.leaf,
    list(branches.map(({ records }) => list(records.map(({ encoded }) => bytes(encoded))))),
    list(entries.map((entry, i) => outline(entry, entries[i - 1]))),
    anchor ? join([1], list(anchor.parts), list(anchor.chain.map((link) => inventoryOf(link).encoded))) : [0],
    list([...standings.values()]),
    list(placed.map(witnessBytes)),
    ...entries.flatMap((entry, i) => tilesOf(entry, placed.map(({ sizes }) => sizes[i]))),
  );
}

/** `logs` lists `{name, log}`; the roster's branches are named `authority`, and have `records`. */
export function forge({ logs, witnesses, anchor, reads, confirmations }) {
  const entries = logs.map((each) => ({ ...each, ...entryOf(each.name, each.log) })).sort(entryOrder);
  const proof = proofOf({ entries, witnesses, anchor });
  const readBytes = ({ hub: id = 0, signer = `h${id}`, label = 0, ageMillis = 5, query = '', ...odd }) => join(
    signed('attestation', signer, join(
      [id], odd.proofHash ?? sha256(proof), odd.root ?? stateRoot(entries),
      [label], i64(ageMillis), i64(1_000_010), bytes(query), query ? sha256(odd.answer) : ZERO,
    )),
    bytes(odd.answer ?? ''),
  );
  const confirmationBytes = ({ hub: id, signer = `h${id}`, root = stateRoot(entries), of = reads }) => {
    const digest = sha256(root, list(of.map(({ query }) => bytes(query))), list(of.map(({ answer }) => sha256(answer))));
    return join(varint(id), signature('confirmation', signer, join(varint(id), digest)));
  };
  const confirmed = confirmations ? list(confirmations.map(confirmationBytes)) : [];
  return join('MUSTERPF', [confirmations ? 2 : 1], bytes(proof), list(reads.map(readBytes)), confirmed);
}
