// Made-up proofs. Each case alters a good one, and gives the verdict that spec/formats.md demands:
// a label, or a pattern for the reason why it is invalid.
import { i64, join, list, sha256, tag } from '../codec.mjs';
import { leaf } from '../trees.mjs';
import { GENESIS, ZERO, changeHubs, enrol, entryOf, inventoryOf, leavesOf, resolveFork, revoke, rotated, setMaxAge, unitId } from './forge.mjs';

const log = (text) => [...text].map((letter) => leaf(letter));
const ROSTER = [GENESIS, enrol('u0'), enrol('u1'), enrol('u2')];
const branch = (records, more) => ({ name: 'authority', log: leavesOf(records), records, ...more });
const NOT_CURRENT = /not current/;

/** Three witnesses, which is just enough. They lag in u0's log, whose head is ahead. u2 is silent. */
export function goodProof() {
  const holds = (u0) => [['authority', leavesOf(ROSTER)], ['u0', log(u0)], ['u1', log('xyz')], ['u2', []]];
  return {
    logs: [
      branch(ROSTER),
      { name: 'u0', log: log('abcdefg'), ahead: log('hi') },
      { name: 'u1', log: log('xyz') },
      { name: 'u2', log: [] },
    ],
    witnesses: ['abcdefg', 'abc', ''].map((u0, hub) => ({ hub, roster: ROSTER, holds: holds(u0) })),
    reads: [{}],
  };
}

const witness = (odd) => (p) => Object.assign(p.witnesses[1], odd);
const read = (odd) => (p) => Object.assign(p.reads[0], odd);
const both = (...steps) => (p) => steps.forEach((step) => step(p));
const provisional = read({ label: 1 });
const addLog = (name, text, cuts) => (p) => p.logs.push({ name, log: log(text), cuts });
const witnessHolds = (text) => (p) => (p.witnesses[1].holds[2] = ['u1', log(text)]);
const grow = (...changes) => (p) => (p.logs[0] = branch([...ROSTER, ...changes]));
const settle = (epoch) => (p) => p.witnesses.forEach((w) => Object.assign(w, { epoch, roster: p.logs[0].records }));
const fork = (...records) => (p) => p.logs.push(branch([...ROSTER, ...records]));
const rosterAhead = (next) => (p) => Object.assign(p.logs[0], { records: [...ROSTER, next], ahead: [next.leaf] });
const cut = (size) => (p) => (p.logs[2].cuts = [size]);
const cutBranchAt = (size) => (p) => (p.logs[0].cuts = [size]);
const ADD_HUB = changeHubs({ add: ['h4'], crashes: 2 });

const RETIRE_H3 = changeHubs({ add: ['h4'], retire: [3] });
const pinned = (...changes) => (p) => (p.pin = entryOf('authority', leavesOf([...ROSTER, ...changes])));
const signedByRetired = both(grow(RETIRE_H3), settle(1), read({ hub: 3 }));

/** The records of u2 from a position on, of which there are none. */
const listing = (from) => ({ query: join([1, 2], i64(unitId('u2')), [from, 1, 0, 0]), answer: Buffer.from([1, 0, 0]) });
const confirmedBy = (...hubs) => both(read(listing(0)), (p) => (p.confirmations = hubs.map((hub) => (hub.hub ? hub : { hub }))));
const TWO_LIARS = both(grow(changeHubs({ add: ['h4', 'h5'], retire: [3], crashes: 0, liars: 2 })), settle(1));

const NAMED = rotated([], 'authority', 'authority', 'safe');
const ROTATED = rotated(NAMED, 'authority', 'next', 'safe');
const STOLEN = rotated(NAMED, 'authority', 'thief', 'safe');
const STOLEN_TWICE = rotated(STOLEN, 'thief', 'fence', 'safe');
const RECOVERED = rotated(NAMED, 'safe', 'next', 'safe', true);
const OWN_RECOVERY = rotated(rotated([], 'authority', 'authority', 'hideout'), 'hideout', 'thief', 'hideout', true);
const under = (chain, ...more) => (p) => (p.logs[0] = branch([...ROSTER, ...chain, ...more], { chain }));
const head = (odd) => (p) => Object.assign(p.logs[0], odd);

/** Another branch, with the cut that shows the longer of the two to differ. */
const beside = (chain, ...more) => (p) => {
  const pair = [p.logs[0], branch([...ROSTER, ...chain, ...more], { chain })];
  p.logs.push(pair[1]);
  const [shorter, longer] = pair.toSorted((a, b) => a.log.length - b.log.length);
  if (shorter.log.length < longer.log.length) longer.cuts = [shorter.log.length];
};
const pastTheNaming = (p) => Object.assign(p.logs[0], { log: leavesOf([...ROSTER, ...NAMED, setMaxAge(8)]), ahead: [ROTATED[1].leaf], records: [...ROSTER, ...NAMED, setMaxAge(8), ROTATED[1]], chain: ROTATED });

/** The abandoned branch has the lowest root, and a cut-off that both checkers must report alike. */
function secondFork(value) {
  const rootOf = (changes) => entryOf('authority', leavesOf([...ROSTER, ...changes])).root;
  for (let age = 1; ; age++) {
    const abandoned = [revoke(entryOf('u1', log('xyq'))), setMaxAge(age)];
    const live = [8, 9].map((each) => [resolveFork([...ROSTER, ...abandoned], value), setMaxAge(each)]);
    if (live.every((changes) => rootOf(abandoned).compare(rootOf(changes)) < 0)) {
      return both(grow(...abandoned), ...live.map((changes) => fork(...changes)), provisional);
    }
  }
}

export const CHALLENGE = sha256('challenge');

/** h0 takes the challenge, its next inventory is its witness, and the others echo the first. */
export function anchored(p) {
  const parts = [sha256('salt'), CHALLENGE];
  const first = { ...p.witnesses[0], nonce: sha256(tag('nonce'), list(parts)) };
  const { hash } = inventoryOf(first);
  p.anchor = { parts, chain: [first] };
  p.witnesses[0].previous = hash;
  p.witnesses.slice(1).forEach((w) => Object.assign(w, { echoes: [hash, ZERO], echoPath: [leaf(ZERO)] }));
}

export const CASES = [
  ['a good proof', 'complete', () => {}],
  ['a silent unit left out', /units are not those/, (p) => p.logs.pop()],
  ['a unit that is not enrolled', /units are not those/, addLog('u3', '')],
  ['roster records that the head does not cover', /do not hash/, (p) => (p.logs[0].records = [...ROSTER, setMaxAge(9)])],
  ['a roster head signed by a hub', /head's signature/, (p) => (p.logs[0].signer = 'h0')],
  ['a head signed by another unit', /head's signature/, (p) => (p.logs[1].signer = 'u1')],
  ['a forked unit', 'complete', both(addLog('u1', 'xq'), cut(2))],
  ['cuts out of order, and repeated', 'complete', (p) => (p.logs[1].cuts = [5, 2, 5])],
  ['a prefix passed off as a branch', /different branches/, both(addLog('u1', 'xy'), cut(2))],
  ['a branch that is not shown to differ', /different branches/, addLog('u1', 'xq')],
  ['a fifth branch, which is not compared', 'complete', both(...['xq', 'xr', 'xs', 'xt'].map((text) => addLog('u1', text)))],
  ['a fourth branch, which is', /different branches/, both(...['xq', 'xr', 'xs'].map((text) => addLog('u1', text)))],

  ['one witness too few', NOT_CURRENT, (p) => p.witnesses.pop()],
  ['the same, labeled provisional', 'provisional', both((p) => p.witnesses.pop(), provisional)],
  ['no witnesses, labeled historical', 'historical', both((p) => (p.witnesses = []), read({ label: 2 }))],
  ['one witness twice', /ascend/, witness({ hub: 0 })],
  ['a witness signed by another hub', /witness's signature/, witness({ signer: 'h3' })],
  ['a witness that is not enrolled', NOT_CURRENT, (p) => (p.witnesses[2].hub = 9)],
  ['a hub id of 1,024', /limit/, (p) => p.witnesses.push({ ...p.witnesses[0], hub: 1024 })],
  ['a witness that holds more', NOT_CURRENT, witnessHolds('xyzw')],
  ['a witness that holds another branch', NOT_CURRENT, witnessHolds('xq')],
  ["a witness's records hidden", /another frontier/, both((p) => (p.witnesses[1].claims = [...p.witnesses[1].holds]), witnessHolds('xyzw'))],
  ['a witness with no entry for a unit that it knows', NOT_CURRENT, (p) => p.witnesses[1].holds.pop()],
  ['a unit that is newer than the witnesses', 'complete', both(grow(enrol('u3')), addLog('u3', 'n'))],
  ['a lost witness', NOT_CURRENT, witness({ lost: true })],
  ['a damaged witness', NOT_CURRENT, witness({ damaged: ['u1'] })],
  ['an unsettled witness', NOT_CURRENT, witness({ epoch: -1 })],
  ['a witness on another roster', NOT_CURRENT, witness({ roster: [GENESIS, setMaxAge(9)] })],
  ['a witness with 31 loss notices', 'complete', witness({ notices: 31 })],
  ['a witness with 32 loss notices', NOT_CURRENT, witness({ notices: 32 })],

  ['a cut-off that is shown', 'complete', both(grow(revoke(entryOf('u1', log('xy')))), cut(2), witnessHolds('xyzw'))],
  ['a cut-off on another branch', NOT_CURRENT, both(grow(revoke(entryOf('u1', log('xq')))), cut(2), witnessHolds('xyzw'))],
  ['a new epoch with witnesses of the old', NOT_CURRENT, grow(ADD_HUB)],
  ['a new epoch with settled witnesses', 'complete', both(grow(ADD_HUB), settle(1))],
  ['a retired witness', NOT_CURRENT, both(grow(changeHubs({ add: ['h4'], retire: [1] })), settle(1))],
  ['invalid changes do nothing', 'complete', grow(enrol('u0', 'u3'), enrol('u3', 'h0'), changeHubs({ crashes: 4 }), setMaxAge(0), GENESIS)],
  ['a forked roster, labeled complete', NOT_CURRENT, both(grow(setMaxAge(8)), fork(setMaxAge(9)))],
  ['a forked roster, signed by a hub of one branch', 'provisional', both(grow(enrol('u3')), addLog('u3', ''), fork(ADD_HUB), read({ hub: 4, label: 1 }))],
  ['a resolved fork', 'complete', both(grow(setMaxAge(8), resolveFork([...ROSTER, ADD_HUB])), cutBranchAt(5), fork(ADD_HUB))],
  ['a resolved fork, signed by a hub of the abandoned branch', /one enrolled hub/, both(grow(setMaxAge(8), resolveFork([...ROSTER, ADD_HUB])), cutBranchAt(5), fork(ADD_HUB), read({ hub: 4, label: 1 }))],
  ['a second fork', 'provisional', secondFork('3')],
  ['a second fork, after one that 0.2 resolved', 'provisional', secondFork('null')],
  ['a signer that was enrolled since', 'historical', both(rosterAhead(ADD_HUB), read({ hub: 4, label: 2 }))],
  ['a witness that was enrolled since is ignored', 'complete', both(rosterAhead(ADD_HUB), (p) => p.witnesses.push({ ...p.witnesses[0], hub: 4, signer: 'h0' }))],

  ['a rotated key', 'complete', under(ROTATED, setMaxAge(9000))],
  ['a roster from before its head was rotated', 'complete', head({ chain: ROTATED })],
  ['a recovery that names another recovery key', 'complete', under(rotated(NAMED, 'safe', 'next', 'vault', true))],
  ['a replaced key that signs under the new chain', /signature/, both(under(ROTATED), head({ signer: 'authority' }))],
  ['a replaced key that signs past its replacement', /replaced/, both(under(ROTATED, setMaxAge(9000)), head({ chain: NAMED }))],
  ['a rotation by a stranger', /rotation/, under(rotated(NAMED, 'thief', 'thief', 'safe'))],
  ['a recovery by the authority', /rotation/, under(rotated(NAMED, 'authority', 'thief', 'safe', true))],
  ['a recovery with no recovery key', /rotation/, under(rotated([], 'authority', 'thief', 'safe', true))],
  ['an authority that names another recovery key', /rotation/, under(rotated(NAMED, 'authority', 'thief', 'hideout'))],
  ['an authority that drops the recovery key', /rotation/, under(rotated(NAMED, 'authority', 'thief', null))],
  ['a rotation that is moved to another chain', /rotation/, under([...STOLEN, RECOVERED[1]])],
  ['a recovery beside a longer chain', 'complete', both(under(RECOVERED), settle(0), beside(STOLEN_TWICE))],
  ['a thief who abandons the recovery', NOT_CURRENT, both(under(STOLEN, resolveFork([...ROSTER, ...RECOVERED])), settle(0), beside(RECOVERED))],
  ['two rotations by one key', NOT_CURRENT, both(under(STOLEN, resolveFork([...ROSTER, ...ROTATED])), settle(0), beside(ROTATED))],
  ['a thief with his own recovery key', NOT_CURRENT, both(under(OWN_RECOVERY), settle(0), beside(ROTATED))],
  ['a pinned rotation', 'complete', both(under(ROTATED), pinned(...ROTATED))],
  ['a replaced key, with a pin', /pinned/, both(under(NAMED, ADD_HUB), settle(1), pinned(...ROTATED))],
  ['a recovery beside the pinned branch', 'complete', both(under(RECOVERED), settle(0), beside(STOLEN), pinned(...STOLEN))],
  ["a thief's hub beside the pinned branch", /replaced/, both(pastTheNaming, beside(NAMED, ADD_HUB, resolveFork([...ROSTER, ...NAMED, setMaxAge(8)])), read({ hub: 4, label: 2 }), pinned(...NAMED, setMaxAge(8), ROTATED[1]))],
  ['the pinned roster', 'complete', pinned()],
  ['a roster past the pinned one', 'complete', both(grow(setMaxAge(9000)), pinned())],
  ['a roster from before the pinned one', /pinned/, pinned(RETIRE_H3)],
  ['a roster on another branch than the pinned one', /pinned/, both(grow(setMaxAge(9000)), pinned(RETIRE_H3))],
  ['a pinned roster that a complete proof only carries', /pinned/, both(rosterAhead(ADD_HUB), pinned(ADD_HUB))],
  ['a pinned roster that a historical proof carries', 'historical', both(rosterAhead(ADD_HUB), pinned(ADD_HUB), read({ label: 2 }))],
  ['a pin on an abandoned branch', 'complete', both(grow(setMaxAge(8), resolveFork([...ROSTER, ADD_HUB])), cutBranchAt(5), fork(ADD_HUB), pinned(ADD_HUB))],
  ['a retired signer', 'complete', signedByRetired],
  ['a retired signer, with a pin', /retired/, both(signedByRetired, pinned(RETIRE_H3))],

  ['a confirmation', 'complete', confirmedBy(2)],
  ['a version 2 file with none', /missing/, confirmedBy()],
  ['a confirmation by the hub itself', /its own/, confirmedBy(0)],
  ['a confirmation signed by another hub', /not of these/, confirmedBy({ hub: 2, signer: 'h0' })],
  ['a confirmation at another frontier', /not of these/, confirmedBy({ hub: 2, root: ZERO })],
  ['a confirmation of another query', /not of these/, confirmedBy({ hub: 2, of: [listing(1)] })],
  ['a confirmation of only one of two reads', /not of these/, both(confirmedBy({ hub: 2, of: [listing(0)] }), (p) => p.reads.push(listing(1)))],
  ['two confirmations where two may lie', 'complete', both(TWO_LIARS, confirmedBy(1, 5))],
  ['one where two may lie', /too few/, both(TWO_LIARS, confirmedBy(1))],
  ['one twice', /ascend/, both(TWO_LIARS, confirmedBy(1, 1))],
  ["one and a retired hub's", /not in service/, both(TWO_LIARS, confirmedBy(1, 3))],
  ["two, of a retired hub's answer", /too few/, both(TWO_LIARS, confirmedBy(1, 2), read({ hub: 3 }))],
  ['three, of the same', 'complete', both(TWO_LIARS, confirmedBy(1, 2, 4), read({ hub: 3 }))],
  ['a confirmation by a hub that was retired since, with a pin', /retired/, both(rosterAhead(RETIRE_H3), pinned(RETIRE_H3), confirmedBy(3), read({ label: 2 }))],

  ['an anchor', 'complete', anchored],
  ['an anchor with other parts', /nonce/, both(anchored, (p) => p.anchor.parts.reverse())],
  ['a broken chain', /chain is broken/, both(anchored, (p) => p.anchor.chain.push({ ...p.witnesses[0], previous: ZERO }))],
  ['a chain signed by another hub', /one hub/, both(anchored, (p) => (p.anchor.chain[0].signer = 'h1'))],

  ['an attestation signed by a unit', /one enrolled hub/, read({ signer: 'u0' })],
  ['attestations of two hubs', /one enrolled hub/, (p) => p.reads.push({ hub: 1 })],
  ['an attestation of another proof', /another proof/, read({ proofHash: ZERO })],
  ['an attestation of another root', /another proof/, read({ root: ZERO })],
  ['an answer with no query', /no query/, read({ answer: 'x' })],
  ['the greatest age', 'complete', read({ ageMillis: 30_000 })],
  ['an age past it', /max age/, read({ ageMillis: 30_001 })],
  ['a negative age', /max age/, read({ ageMillis: -1 })],
  ['mixed labels: one is provisional', 'provisional', (p) => p.reads.push({ label: 1 }, { label: 2 })],
  ['mixed labels: one is historical', 'historical', (p) => p.reads.push({ label: 2 })],
];
