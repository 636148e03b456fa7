// "Checking a proof file" in spec/formats.md, with one function for each step.
import { Invalid, ascends, bytes, compare, demand, hex, i64, join, list, parse, sha256, varint } from './codec.mjs';
import { decisionsListed, judgeDecisions } from './decisions.mjs';
import { signedAs } from './ed25519.mjs';
import { QUERY_TYPES, parseQuery } from './merge/answer.mjs';
import { hasEveryPage } from './pages.mjs';
import { proofFile } from './parse.mjs';
import { Roster } from './roster.mjs';
import { MAX_SHORT_BYTES, isShort, judgeShort, shortProof } from './short.mjs';
import { checkRosterHead, isSame, outranks } from './keychain.mjs';
import { entryOrder, logRoot, stateRoot } from './trees.mjs';
import { checkAnchor, counts, follows } from './witnesses.mjs';

/**
 * Judges the bytes of a proof file, given the cluster id, and perhaps the challenge sent to the hub
 * and a pinned entry of the roster. `recompute` is given the frontier, its roster and the reads, and adds to the verdict.
 * Of a short proof it is given the proof itself, and no roster.
 * Returns `{valid: false, reason}`, or `{valid: true}` with what the proof shows.
 */
export function check(data, cluster, challenge = null, pin = null, recompute = null) {
  try {
    if (isShort(data)) return shortVerdict(data, cluster, challenge, pin, recompute);
    return withDecisions(judge(parse(data, proofFile), cluster, challenge, pin, recompute), cluster, recompute);
  } catch (error) {
    if (error instanceof Invalid) return { valid: false, reason: error.message };
    throw error;
  }
}

/** The second byte of a query is its type, and that of an answer starts its number of rows, or of keys in doubt. */
const showsDoubt = ({ query, answer }) => (/doubts$/.test(QUERY_TYPES[query[1]]) || answer[0] === 2) && answer[1] > 0;

function asksForDecisions({ query }) {
  const { type, keys } = query.length > 0 ? parseQuery(query) : {};
  return ['values', 'history'].includes(type) && keys.kind === 'decision';
}

function shortVerdict(data, cluster, challenge, pin, recompute) {
  demand(data.length <= MAX_SHORT_BYTES, 'a short proof is over 64 MiB');
  const proof = parse(data, shortProof);
  return {
    valid: true,
    kind: 'short',
    status: 'complete',
    ...judgeShort(proof, cluster, challenge, pin),
    answer_whole: hasEveryPage(proof.reads),
    in_doubt: proof.reads.some(showsDoubt),
    roster_pinned: pin !== null,
    current: true,
    ...((proof.reads.some(asksForDecisions) || decisionsListed(proof.reads).length > 0) && { could_not_check: 'the decisions in it, which takes a full proof' }),
    ...recompute?.(proof, null, proof.reads),
  };
}

function withDecisions({ verdict, ...file }, cluster, recompute) {
  const decisions = judgeDecisions(file, cluster, (enclosed) => judge(enclosed, cluster, null, null, recompute), recompute);
  const unchecked = decisions.find((one) => one.could_not_check);
  return { ...(unchecked && { could_not_check: `the decision ${unchecked.ref}: ${unchecked.could_not_check}` }), ...verdict, decisions };
}

function judge({ proof, reads, confirmations }, cluster, challenge, pin, recompute) {
  demand(proof.cluster.equals(cluster), 'the proof is of another cluster');
  demand(ascends(proof.entries, entryOrder), 'the entries are out of order');
  const logs = logsOf(proof.entries);
  const context = { ...proof, logs, ...checkRoster(proof, logs) };
  checkHeads(context);
  if (proof.anchor) checkAnchor(context);
  const calls = rollCall(context, checkWitnesses(context));
  const shown = { root: stateRoot(proof.entries), ...currency(context, calls, challenge) };
  const hub = checkAttestations(context, reads, shown, challenge);
  const labels = reads.map(({ label }) => label);
  const status = ['provisional', 'historical', 'complete'].find((label) => labels.includes(label));
  const confirmers = checkConfirmations(context, reads, confirmations, shown.root, hub);
  const retired = [hub, ...confirmers].some(({ key }) => context.signers.some((branch) => branch.hasRetired(key)));
  if (pin) checkPin(context, pin, status, retired, hub);
  const called = new Set(calls.map(({ unit }) => unit));
  const lacked = [...context.roster.units].filter(([id, { cutOff }]) => cutOff && called.has(id));
  const verdict = {
    valid: true,
    kind: 'full',
    status,
    hub: hub.name,
    confirmed_by: confirmers.map(({ name }) => name),
    answer_whole: hasEveryPage(reads),
    in_doubt: reads.some(showsDoubt),
    signer_retired: retired,
    roster_pinned: pin !== null,
    lacked_cut_offs: lacked.map(([, { name }]) => name),
    root: hex(shown.root),
    current: shown.current,
    as_of_ms: shown.asOf === null ? null : Number(shown.asOf),
    after_challenge: shown.afterChallenge,
    unaccounted: shown.unaccounted.map((id) => context.roster.units.get(id)?.name ?? 'roster'),
    roster_forked: context.forked,
    forced: context.roster.epochs.some(({ forced }) => forced),
    release: context.roster.release,
    ...recompute?.(proof.entries, context.roster, reads),
  };
  return { verdict, reads, roster: context.roster, branches: proof.branches };
}

/** Maps each unit to the indexes of its entries. */
function logsOf(entries) {
  const logs = new Map(entries.map(({ unit }) => [unit, []]));
  entries.forEach(({ unit }, index) => logs.get(unit).push(index));
  return logs;
}

function checkRoster({ cluster, entries, branches }, logs) {
  demand(logs.get(0n)?.length === branches.length, 'log 0 lacks an entry or a branch');
  const folded = branches.map((records, i) => {
    const tip = entries[i];
    demand(tip.size > 0n && records[0]?.leaf.equals(cluster), 'a roster starts with another genesis');
    const root = logRoot(records.map((record) => record.leaf));
    const matches = (end) => end.size === BigInt(records.length) && end.root.equals(root);
    demand(matches(tip) || matches(tip.head), "a roster's records do not hash to its entry");
    const roster = new Roster(records.slice(0, Number(tip.size)));
    return { tip, roster, records, carried: new Roster(records) };
  });
  const abandons = ({ roster }, { tip, roster: { chain } }) =>
    outranks(roster.chain, chain) || (isSame(roster.chain, chain) && roster.abandoned.some((x) => entryOrder(x, tip) === 0));
  const chosen = folded.find((one) => folded.every((other) => other === one || abandons(one, other)));
  const hasTheUnits = ({ roster: { units } }) =>
    units.size + 1 === logs.size && [...units.keys()].every((id) => logs.has(id));
  const isLeftBehind = (one) => folded.some((other) => other.roster.hasSecondForkRule && abandons(other, one));
  const taken = (chosen ? [chosen] : folded.toSorted((a, b) => isLeftBehind(a) - isLeftBehind(b))).find(hasTheUnits);
  demand(taken, "the frontier's units are not those of the roster");
  const signers = (chosen ? [chosen] : folded).map(({ carried }) => carried);
  return { roster: taken.roster, hubs: taken.carried.hubs, folded, signers, forked: !chosen };
}

function checkHeads({ cluster, entries, logs, roster, folded }) {
  entries.forEach(({ unit, head }, i) => {
    if (!head) return;
    const signed = { ...head, encoded: join(i64(unit), varint(head.size), head.root, head.stamp) };
    if (unit === 0n) checkRosterHead(signed, cluster, folded[i].carried);
    else demand(signedAs('head', cluster, roster.units.get(unit).key, signed), "a head's signature is bad");
  });
  for (const indexes of logs.values()) {
    const bySize = indexes.map((i) => entries[i]).sort((a, b) => Number(a.size - b.size));
    const compared = bySize.slice(0, 4);
    for (const { size, shown } of compared) {
      for (const shorter of compared.filter((x) => x.size < size)) {
        const differs = shown.get(shorter.size)?.equals(shorter.root) === false;
        demand(differs, 'two entries of one unit are not shown to be different branches');
      }
    }
  }
}

function checkWitnesses({ cluster, entries, roster, witnesses }) {
  const enrolled = witnesses.filter(({ inventory }) => inventory.hub < roster.hubs.length);
  for (const { inventory, sizes, beyond } of enrolled) {
    const { key } = roster.hubs[inventory.hub];
    demand(signedAs('inventory', cluster, key, inventory), "a witness's signature is bad");
    const prefixes = entries.flatMap(({ unit, shown }, i) =>
      sizes[i] < 0n ? [] : [{ unit, size: sizes[i], root: shown.get(sizes[i]) }],
    );
    const frontier = [...prefixes, ...beyond].sort(entryOrder);
    demand(frontier.length > 0 && ascends(frontier, entryOrder), "a witness's entries repeat");
    demand(stateRoot(frontier).equals(inventory.stateRoot), 'a witness signed another frontier');
  }
  return enrolled;
}

/** The witnesses that vouch for each log, leaving out the logs whose cut-off is shown. */
function rollCall({ entries, logs, roster }, witnesses) {
  const counting = witnesses.filter((witness) => counts(witness, roster)).map((witness) => ({
    ...witness,
    excepted: new Set([...witness.beyond.map(({ unit }) => unit), ...witness.standing.damaged]),
  }));
  return [...logs].flatMap(([unit, indexes]) => {
    const { since = 0, cutOff = null } = roster.units.get(unit) ?? {};
    if (cutOff && indexes.some((i) => entries[i].shown.get(cutOff.size)?.equals(cutOff.root))) return [];
    const vouches = ({ excepted, sizes, standing }) =>
      !excepted.has(unit) && (indexes.some((i) => sizes[i] >= 0n) || standing.roster.size < since);
    return [{ unit, vouching: counting.filter(vouches) }];
  });
}

function currency({ anchor, forked, roster, witnesses }, calls, challenge) {
  const needed = roster.epoch.witnesses;
  const unaccounted = calls.filter(({ vouching }) => vouching.length < needed).map(({ unit }) => unit);
  if (forked || unaccounted.length > 0) {
    return { current: false, unaccounted, asOf: null, afterChallenge: false };
  }
  const timeOf = ({ vouching }) => vouching.map((w) => w.inventory.time).sort(compare).at(-needed);
  const challenged = challenge && anchor?.parts.some((part) => part.equals(challenge));
  const later = challenged ? witnesses.filter((witness) => follows(witness, anchor.chain)) : [];
  const laterHubs = new Set(later.map(({ inventory }) => inventory.hub));
  const afterChallenge = calls.every(
    ({ vouching }) => vouching.filter(({ inventory }) => laterHubs.has(inventory.hub)).length >= needed,
  );
  return { current: true, unaccounted, asOf: calls.map(timeOf).sort(compare)[0], afterChallenge };
}

/** Returns the hub that signed. */
function checkAttestations({ cluster, hash, roster, signers }, reads, shown, challenge) {
  const id = reads[0].hub;
  const signedAll = ({ key }) =>
    reads.every((read) => read.hub === id && signedAs('attestation', cluster, key, read));
  const hub = signers.flatMap(({ hubs }) => hubs[id] ?? []).find(signedAll);
  demand(hub, 'the attestations are not signed by one enrolled hub');
  for (const { proofHash, stateRoot: root, label, ageMillis, query, answer, answerHash } of reads) {
    demand(proofHash.equals(hash) && root.equals(shown.root), 'an attestation is of another proof');
    demand(query.length > 0 || answer.length === 0, 'there is an answer with no query');
    const expected = query.length > 0 ? sha256(answer) : Buffer.alloc(32);
    demand(answerHash.equals(expected), 'an answer is not the one that the hub signed');
    if (label !== 'complete') continue;
    demand(shown.current, 'it is labeled complete, but is not current');
    demand(ageMillis >= 0n && ageMillis <= roster.maxAgeMillis, 'its age is not within the max age');
    demand(!challenge || shown.afterChallenge, 'it is labeled complete, but not after the challenge');
  }
  return hub;
}

/** Returns the hubs that confirm. */
function checkConfirmations({ cluster, roster }, reads, confirmations, root, attester) {
  if (confirmations.length === 0) return [];
  demand(ascends(confirmations, (a, b) => a.hub - b.hub), 'the confirmations do not ascend by hub');
  const asked = reads.filter(({ query }) => query.length > 0);
  const digest = sha256(root, list(asked.map(({ query }) => bytes(query))), list(asked.map(({ answerHash }) => answerHash)));
  const { inService, liars } = roster.epoch;
  const confirmers = confirmations.map(({ hub: id, signature }) => {
    demand(inService.includes(id), 'a hub that confirms is not in service');
    const hub = roster.hubs[id];
    demand(!hub.key.equals(attester.key), 'a hub confirms its own answer');
    const encoded = join(varint(id), digest);
    demand(signedAs('confirmation', cluster, hub.key, { encoded, signature }), 'a confirmation is not of these answers');
    return hub;
  });
  const attesterServes = inService.some((id) => roster.hubs[id].key.equals(attester.key));
  demand(confirmers.length + Number(attesterServes) > liars, 'there are too few confirmations');
  return confirmers;
}

function checkPin({ folded, roster: { leaves } }, pin, status, retired, signer) {
  const hasIt = ({ roster, carried }) => (status === 'complete' ? roster : carried).hasPrefix(pin);
  demand(folded.some(hasIt), 'it lacks the pinned roster');
  const { chain } = new Roster(folded.find(hasIt).records.slice(0, Number(pin.size)));
  const governing = { unit: 0n, size: BigInt(leaves.length), root: logRoot(leaves) };
  const follows = ({ carried }) =>
    (isSame(carried.chain, chain) || outranks(carried.chain, chain)) && carried.hasPrefix(governing) && carried.hubs.some(({ key }) => key.equals(signer.key));
  demand(chain.length === 0 || folded.some(follows), 'it rests on a key that the pinned roster has replaced');
  demand(!retired, 'it is signed by a retired hub');
}
