// "Short proofs" in spec/formats.md: their fields, and the steps of their check.
import { ascends, bytes, compare, demand, hex, join, list, parse, sha256, tag, varint } from './codec.mjs';
import { signedAs } from './ed25519.mjs';
import { MAX_ENTRIES, MAX_HUBS, anchor, confirmation, hubId, inventory, standing } from './parse.mjs';
import { entry, record } from './record.mjs';
import { MAX_UNITS, Roster } from './roster.mjs';
import { checkRosterHead, stamped } from './keychain.mjs';
import { EMPTY_ROOT, entryOrder, leaf, logRoot, pathLength, rootFromPath, rootOfPeaks, tileWidths, withTile } from './trees.mjs';
import { checkAnchor, counts, follows } from './witnesses.mjs';

export const MAX_SHORT_BYTES = 64 * 2 ** 20;
export const isShort = (data) => data.subarray(0, 8).toString('latin1') === 'MUSTERSP';

const withStamp = (r, end) => ({ ...end, ...stamped(r, end.unit) });

const hubRecords = (r) => ({
  head: { ...r.keeping(() => withStamp(r, entry(r))), signature: r.signature() },
  placed: r.list(2 ** 14, () => ({ position: r.varint(), record: record(r), path: r.list(63, r.hash) })),
});

function entries(r) {
  const all = r.list(MAX_ENTRIES, entry);
  demand(ascends(all, entryOrder), 'entries are out of order');
  return all;
}

const facts = (r) => ({
  hub: hubId(r),
  ageMillis: r.varint(),
  latest: r.i64(),
  nonce: r.hash(),
  roster: entry(r),
  hubsRoot: r.hash(),
  sizesHash: r.hash(),
  lacked: r.list(MAX_UNITS, () => r.varint()),
  logs: entries(r),
});

function claimOf(r, version) {
  const claim = r.keeping(() => ({
    root: r.hash(),
    asOf: r.i64(),
    lackedCutOffs: r.upTo(MAX_UNITS),
    names: r.list(MAX_UNITS, () => ({ unit: r.varint(), name: r.text(300) })),
    facts: version === 2 ? facts(r) : null,
  }));
  demand(ascends(claim.names, (a, b) => compare(a.unit, b.unit)), 'the names do not ascend by unit');
  return claim;
}

/** Its inventory is put together again, and read as any other. */
function packedWitness(r, standings, chain) {
  const itsStanding = standings[r.upTo(standings.length - 1)];
  const echoCount = BigInt(r.upTo(MAX_HUBS));
  const link = chain[r.upTo(chain.length) - 1];
  demand(!link || link.hub < echoCount, 'an echo has no place');
  const path = Array.from({ length: link ? pathLength(BigInt(link.hub), echoCount) : 0 }, r.hash);
  const echoRoot = link ? rootFromPath(leaf(link.hash), BigInt(link.hub), echoCount, path) : r.hash();
  const start = r.keeping(() => [hubId(r), r.varint(), r.i64(), r.varint(), r.hash(), r.i64()]).encoded;
  const whole = join(start, itsStanding.hash, r.hash(), r.hash(), varint(echoCount), echoRoot, r.signature());
  return { inventory: parse(whole, inventory), standing: itsStanding, echo: { counter: link?.counter, path } };
}

/** The reads that are shown, and the root of the tree over all that were signed. */
function answersOf(r) {
  const count = BigInt(r.upTo(65536));
  let [peaks, next] = [[], 0n];
  const skipTo = (place) => {
    demand(place <= count, 'an answer has no place');
    for (const width of tileWidths(next, place)) peaks = withTile(peaks, width, r.hash());
    next = place;
  };
  const reads = r.list(count, () => {
    skipTo(next + r.varint());
    const read = { query: r.bytes(65536), answer: r.bytes() };
    peaks = withTile(peaks, 1n, leaf(bytes(read.query), sha256(read.answer)));
    demand(++next <= count, 'an answer has no place');
    return read;
  });
  skipTo(count);
  return { reads, summary: join(varint(count), count > 0n ? rootOfPeaks(peaks) : EMPTY_ROOT) };
}

function firstVersion(r) {
  const start = { hubs: hubRecords(r), witnesses: r.list(MAX_HUBS, () => ({ inventory: inventory(r), standing: standing(r) })), claim: claimOf(r, 1) };
  const [queries, answers] = [r.list(65536, () => r.bytes(65536)), r.list(65536, () => r.bytes())];
  demand(queries.length === answers.length, 'a query has no answer');
  const summary = join(list(queries.map(bytes)), list(answers.map((each) => sha256(each))));
  return { ...start, reads: queries.map((query, i) => ({ query, answer: answers[i] })), summary };
}

function secondVersion(r) {
  const [hubs, itsAnchor, standings] = [r.optional(hubRecords), r.optional(anchor), r.list(MAX_HUBS, standing)];
  return {
    hubs,
    anchor: itsAnchor,
    witnesses: r.list(MAX_HUBS, () => packedWitness(r, standings, itsAnchor?.chain ?? [])),
    claim: claimOf(r, 2),
    sized: r.optional(() => r.keeping(() => ({ sizes: r.list(MAX_UNITS + 1, () => r.varint()), spelled: entries(r), mixed: r.hash() }))),
    ...answersOf(r),
  };
}

export function shortProof(r) {
  demand(isShort(r.raw(8)), 'this is not a short proof');
  return { ...(r.version(2) === 1 ? firstVersion(r) : secondVersion(r)), signatures: r.list(MAX_HUBS, confirmation) };
}

/** As an outsider, who has no roster. Returns what a valid proof shows, and otherwise throws Invalid. */
export function judgeShort(proof, cluster, challenge, pin) {
  demand(proof.hubs, 'it was made for a reader that has the whole roster');
  const roster = checkHubs(proof.hubs, cluster);
  const hubsRoot = logRoot(roster.leaves);
  const { facts: its } = proof.claim;
  demand(!its || its.hubsRoot.equals(hubsRoot), 'its signers signed for other hubs');
  const lastChange = its ? proof.hubs.placed[roster.epoch.since - 1].position : -1n;
  const isSettled = ({ standing: said }) => !said.lost && said.settledEpoch === roster.epoch.number && said.roster.size > lastChange;
  const shown = judge(proof, cluster, roster, hubsRoot, isSettled);
  if (pin) checkPin(roster, pin);
  const challenged = Boolean(challenge && proof.anchor?.parts.some((part) => part.equals(challenge)));
  return { ...shown, after_challenge: challenged };
}

/** One of version 2, under the whole of the roster that it names. */
export const judgeShortUnder = (roster, proof, cluster) => judge(proof, cluster, roster, proof.claim.facts.hubsRoot, (witness) => counts(witness, roster));

function judge(proof, cluster, roster, hubsRoot, isSettled) {
  const { claim } = proof;
  checkWitnesses(proof, cluster, roster, isSettled);
  const signers = checkSignatures(proof, cluster, roster, hubsRoot);
  if (claim.facts) checkFacts(proof, cluster, roster);
  const asked = claim.facts && roster.hubs[claim.facts.hub];
  return {
    signed_by: signers.map(({ name }) => name),
    ...(asked && { hub: asked.name, confirmed_by: signers.filter((hub) => hub !== asked).map(({ name }) => name) }),
    root: hex(claim.root),
    as_of_ms: Number(claim.asOf),
    lacked_cut_off_count: claim.lackedCutOffs,
    forced: roster.epochs.some(({ forced }) => forced),
  };
}

function checkHubs({ head, placed }, cluster) {
  demand(placed[0]?.record.leaf.equals(cluster), 'the proof is of another cluster');
  const roster = new Roster(placed.map((each) => each.record));
  demand(head.unit === 0n, "the roster's signature is bad");
  checkRosterHead(head, cluster, roster);
  const isInPlace = ({ position, record: { leaf: hash }, path }) => rootFromPath(hash, position, head.size, path)?.equals(head.root);
  demand(ascends(placed, (a, b) => compare(a.position, b.position)) && placed.every(isInPlace), 'a record is not in its place');
  return roster;
}

function checkWitnesses({ witnesses, claim }, cluster, { epoch, hubs }, isSettled) {
  demand(ascends(witnesses, (a, b) => a.inventory.hub - b.inventory.hub), 'the witnesses do not ascend by hub');
  for (const witness of witnesses) {
    const signed = witness.inventory;
    demand(epoch.inService.includes(signed.hub), 'a witness is not in service');
    demand(signed.standing.equals(witness.standing.hash) && signedAs('inventory', cluster, hubs[signed.hub].key, signed), "a witness's signature is bad");
    demand(isSettled(witness), 'a witness is not of these hubs');
  }
  demand(witnesses.filter(({ inventory: { time } }) => time >= claim.asOf).length >= epoch.witnesses, 'there are too few witnesses at that time');
}

function checkSignatures({ claim, summary, signatures }, cluster, { epoch, hubs }, hubsRoot) {
  demand(ascends(signatures, (a, b) => a.hub - b.hub), 'the signatures do not ascend by hub');
  demand(signatures.length > epoch.liars, 'there are too few signatures');
  const digest = sha256(claim.facts ? tag('short-2') : join(tag('short'), hubsRoot), claim.encoded, summary);
  return signatures.map(({ hub, signature }) => {
    demand(epoch.inService.includes(hub), 'a hub that signs is not in service');
    demand(signedAs('confirmation', cluster, hubs[hub].key, { encoded: join(varint(hub), digest), signature }), 'a signature is not of this claim');
    return hubs[hub];
  });
}

function checkFacts({ claim: { facts: its }, signatures, sized, anchor: itsAnchor, witnesses }, cluster, { hubs, epoch, maxAgeMillis }) {
  demand(signatures.some(({ hub }) => hub === its.hub) && its.ageMillis <= maxAgeMillis, 'the hub that was asked did not sign it as complete');
  demand(!sized || sha256(sized.encoded).equals(its.sizesHash), 'its sizes are not those that were signed');
  if (!itsAnchor) return;
  checkAnchor({ cluster, hubs, anchor: itsAnchor });
  demand(itsAnchor.chain[0].nonce.equals(its.nonce), 'its signers did not sign for its anchor');
  demand(witnesses.filter((witness) => follows(witness, itsAnchor.chain)).length >= epoch.witnesses, 'there are too few witnesses after its anchor');
}

function checkPin({ leaves }, { hubs }) {
  demand(hubs, 'the pin is from before short proofs, so pin again from a full proof');
  let peaks = [];
  demand(leaves.some((hash) => rootOfPeaks((peaks = withTile(peaks, 1n, hash))).equals(hubs)), "it lacks the pinned roster's hubs");
}
