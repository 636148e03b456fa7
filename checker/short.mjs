// "Short proofs" in docs/formats.md: their fields, and the steps of their check.
import { ascends, bytes, compare, demand, hex, join, list, parse, sha256, tag, varint } from './codec.mjs';
import { signedAs } from './ed25519.mjs';
import { MAX_HUBS, confirmation, inventory, standing } from './parse.mjs';
import { entry, record } from './record.mjs';
import { MAX_UNITS, Roster } from './roster.mjs';
import { logRoot, rootFromPath, rootOfPeaks, withTile } from './trees.mjs';

export const MAX_SHORT_BYTES = 64 * 2 ** 20;
export const isShort = (data) => data.subarray(0, 8).toString('latin1') === 'MUSTERSP';

function shortProof(r) {
  r.raw(8);
  r.version();
  return {
    head: { ...r.keeping(() => ({ ...entry(r), time: r.i64() })), signature: r.signature() },
    placed: r.list(2 ** 14, () => ({ position: r.varint(), record: record(r), path: r.list(63, r.hash) })),
    witnesses: r.list(MAX_HUBS, () => ({ inventory: inventory(r), standing: standing(r) })),
    claim: r.keeping(() => ({
      root: r.hash(),
      asOf: r.i64(),
      lackedCutOffs: r.upTo(MAX_UNITS),
      names: r.list(MAX_UNITS, () => ({ unit: r.varint(), name: r.text(300) })),
    })),
    queries: r.list(65536, () => r.bytes(65536)),
    answers: r.list(65536, () => r.bytes()),
    signatures: r.list(MAX_HUBS, confirmation),
  };
}

/** Returns what a valid short proof shows, and its reads. Otherwise it throws Invalid. */
export function judgeShort(data, cluster, pin) {
  demand(data.length <= MAX_SHORT_BYTES, 'a short proof is over 64 MiB');
  const proof = parse(data, shortProof);
  const { claim, queries, answers } = proof;
  demand(queries.length === answers.length, 'a query has no answer');
  demand(ascends(claim.names, (a, b) => compare(a.unit, b.unit)), 'the names do not ascend by unit');
  const roster = checkHubs(proof, cluster);
  checkWitnesses(proof, cluster, roster);
  const signers = checkSignatures(proof, cluster, roster);
  if (pin) checkPin(roster, pin);
  return {
    reads: queries.map((query, i) => ({ query, answer: answers[i] })),
    signed_by: signers.map(({ name }) => name),
    root: hex(claim.root),
    as_of_ms: Number(claim.asOf),
    lacked_cut_off_count: claim.lackedCutOffs,
    forced: roster.epochs.some(({ forced }) => forced),
  };
}

function checkHubs({ head, placed }, cluster) {
  demand(placed[0]?.record.leaf.equals(cluster), 'the proof is of another cluster');
  const { authority } = new Roster([placed[0].record]);
  demand(head.unit === 0n && signedAs('head', cluster, authority, head), "the roster's signature is bad");
  const isInPlace = ({ position, record: { leaf }, path }) => rootFromPath(leaf, position, head.size, path)?.equals(head.root);
  demand(ascends(placed, (a, b) => compare(a.position, b.position)) && placed.every(isInPlace), 'a record is not in its place');
  return new Roster(placed.map((each) => each.record));
}

function checkWitnesses({ witnesses, claim }, cluster, { epoch, hubs }) {
  demand(ascends(witnesses, (a, b) => a.inventory.hub - b.inventory.hub), 'the witnesses do not ascend by hub');
  for (const { inventory: signed, standing: { hash, lost, settledEpoch } } of witnesses) {
    demand(epoch.inService.includes(signed.hub), 'a witness is not in service');
    demand(signed.standing.equals(hash) && signedAs('inventory', cluster, hubs[signed.hub].key, signed), "a witness's signature is bad");
    demand(!lost && settledEpoch === epoch.number && signed.time >= claim.asOf, 'a witness is not of these hubs at that time');
  }
  demand(witnesses.length >= epoch.witnesses, 'there are too few witnesses');
}

function checkSignatures({ claim, queries, answers, signatures }, cluster, { epoch, hubs, leaves }) {
  demand(ascends(signatures, (a, b) => a.hub - b.hub), 'the signatures do not ascend by hub');
  demand(signatures.length > epoch.liars, 'there are too few signatures');
  const digest = sha256(tag('short'), logRoot(leaves), claim.encoded, list(queries.map(bytes)), list(answers.map((each) => sha256(each))));
  return signatures.map(({ hub, signature }) => {
    demand(epoch.inService.includes(hub), 'a hub that signs is not in service');
    demand(signedAs('confirmation', cluster, hubs[hub].key, { encoded: join(varint(hub), digest), signature }), 'a signature is not of this claim');
    return hubs[hub];
  });
}

function checkPin({ leaves }, { hubs }) {
  demand(hubs, 'the pin is from before short proofs, so pin again from a full proof');
  let peaks = [];
  demand(leaves.some((leaf) => rootOfPeaks((peaks = withTile(peaks, 1n, leaf))).equals(hubs)), "it lacks the pinned roster's hubs");
}
