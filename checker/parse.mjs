// The structures of a proof file, as spec/formats.md lays them out. Step 1 of the check.
import { MAX_VARINT, ascends, compare, demand, hex, parse, sha256, tag } from './codec.mjs';
import { entry, record } from './record.mjs';
import { stamped } from './keychain.mjs';
import { EMPTY_ROOT, foldTiles } from './trees.mjs';

const MIB = 2 ** 20;
export const MAX_ENTRIES = 2 ** 18;
export const MAX_FILE_BYTES = 1024 * MIB;
export const MAX_HUBS = 1024;
export const MAX_NOTICES = 32;
const LABELS = ['complete', 'provisional', 'historical'];

const hash = (r) => r.hash();
export const hubId = (r) => r.upTo(MAX_HUBS - 1);

/** `encoded` is what the signature covers. */
const signed = (r, fields) => ({ ...r.keeping(fields), signature: r.signature() });

export function standing(r) {
  const notice = () => signed(r, () => ({ hub: hubId(r), nonce: r.hash() }));
  const body = r.keeping(() => ({
    roster: entry(r),
    settledEpoch: Number(r.varint()) - 1,
    lost: r.bool(),
    notices: r.list(MAX_HUBS * MAX_NOTICES, notice),
    damaged: r.list(MAX_ENTRIES, () => r.varint()),
  }));
  const { notices, damaged } = body;
  const noticeOrder = (a, b) => a.hub - b.hub || Buffer.compare(a.nonce, b.nonce);
  demand(ascends(notices, noticeOrder) && ascends(damaged, compare), 'a standing is out of order');
  const withinLimit = notices.every(({ hub }, i) => notices[i + MAX_NOTICES]?.hub !== hub);
  demand(withinLimit, 'a standing has too many notices of one hub');
  return { ...body, hash: sha256(tag('standing'), body.encoded) };
}

export function inventory(r) {
  const body = signed(r, () => ({
    hub: hubId(r),
    counter: r.varint(),
    boot: r.i64(),
    diskMark: r.varint(),
    nonce: r.hash(),
    time: r.i64(),
    standing: r.hash(),
    stateRoot: r.hash(),
    previous: r.hash(),
    echoCount: BigInt(r.upTo(MAX_HUBS)),
    echoRoot: r.hash(),
  }));
  return { ...body, hash: sha256(tag('inventory'), body.encoded) };
}

function outlines(r) {
  let unit = 0n;
  return r.list(MAX_ENTRIES, () => {
    unit += r.varint();
    const size = r.varint();
    demand(unit <= MAX_VARINT, 'a unit id is too large');
    if (size === 0n) return { unit, size, head: null, listedCuts: [] };
    const head = { unit, size: size + r.varint(), ...stamped(r, unit), signature: r.signature() };
    const listedCuts = r.list(MAX_ENTRIES, () => r.varint());
    demand(head.size <= MAX_VARINT, 'a head is too large');
    demand(listedCuts.every((cut) => cut > 0n && cut < size), 'a cut is outside its entry');
    return { unit, size, head, listedCuts };
  });
}

export function anchor(r) {
  const parts = r.list(4096, hash);
  const chain = r.list(4096, inventory);
  demand(chain.length > 0, 'the chain is empty');
  return { parts, chain };
}

/** `sizes` has the witness's prefix of each entry, or -1 where it has none. */
function witness(r, outlined, standings, anchored) {
  const signedPart = inventory(r);
  const sizes = r.deltas(outlined.length).map((delta, i) => outlined[i].size - delta);
  demand(sizes.every((size) => size >= -1n), 'a delta is larger than its entry');
  const itsStanding = standings.get(hex(signedPart.standing));
  demand(itsStanding, "a witness's standing is missing");
  const beyond = r.list(MAX_ENTRIES, entry);
  const echo = anchored ? { counter: r.i64(), path: r.list(10, hash) } : null;
  return { inventory: signedPart, standing: itsStanding, sizes, beyond, echo };
}

/** Completes an outline. `shown` maps the size of each prefix that the proof shows to its root. */
function withRoots(r, outline, witnessSizes) {
  const { size, head, listedCuts } = outline;
  const shown = new Map([[0n, EMPTY_ROOT]]);
  if (size === 0n) return { ...outline, root: EMPTY_ROOT, shown };
  const inside = witnessSizes.filter((cut) => cut > 0n && cut < size);
  const cuts = [...new Set([...listedCuts, ...inside])].sort(compare);
  const roots =
    cuts.length === 0 && head.size === size
      ? new Map([[size, r.hash()]])
      : foldTiles([...cuts, size, head.size], () => r.hash());
  for (const cut of [...cuts, size]) shown.set(cut, roots.get(cut));
  const root = roots.get(size);
  return { ...outline, head: { ...head, root: roots.get(head.size) }, root, shown };
}

function proof(r) {
  r.version();
  const cluster = r.hash();
  const branch = () => r.list(Infinity, record);
  const branches = r.list(256, branch);
  const outlined = outlines(r);
  const itsAnchor = r.optional(anchor);
  const standings = new Map(r.list(MAX_HUBS, standing).map((body) => [hex(body.hash), body]));
  const maxWitnesses = Math.min(MAX_HUBS, Math.floor(2 ** 23 / outlined.length));
  const witnesses = r.list(maxWitnesses, () => witness(r, outlined, standings, itsAnchor));
  const hubOrder = (a, b) => a.inventory.hub - b.inventory.hub;
  demand(ascends(witnesses, hubOrder), 'the witnesses do not ascend by hub');
  const entries = outlined.map((outline, i) =>
    withRoots(r, outline, witnesses.map(({ sizes }) => sizes[i])),
  );
  return { cluster, branches, entries, anchor: itsAnchor, witnesses };
}

function read(r) {
  const attestation = signed(r, () => ({
    hub: hubId(r),
    proofHash: r.hash(),
    stateRoot: r.hash(),
    label: LABELS[r.u8()],
    ageMillis: r.i64(),
    time: r.i64(),
    query: r.bytes(65536),
    answerHash: r.hash(),
  }));
  demand(attestation.label, 'unknown label');
  return { ...attestation, answer: r.bytes() };
}

export const confirmation = (r) => ({ hub: hubId(r), signature: r.signature() });

/** A proof file, with its proof still as bytes. */
export function envelope(r) {
  demand(r.raw(8).toString('latin1') === 'MUSTERPF', 'this is not a proof file');
  const confirmed = r.version(2) === 2;
  const proofBytes = r.bytes(64 * MIB);
  const reads = r.list(65536, read);
  demand(reads.length > 0, 'there is no attestation');
  const confirmations = confirmed ? r.list(MAX_HUBS, confirmation) : [];
  demand(!confirmed || confirmations.length > 0, 'the confirmations are missing');
  return { proofBytes, reads, confirmations };
}

export function proofFile(r) {
  const { proofBytes, ...rest } = envelope(r);
  return { proof: { ...parse(proofBytes, proof), hash: sha256(proofBytes) }, ...rest };
}
