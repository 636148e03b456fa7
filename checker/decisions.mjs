// "Decisions" in spec/formats.md: each one's signature and proof, and whether its value says what that proof shows.
import { isDeepStrictEqual } from 'node:util';
import { Invalid, Reader, demand, hex, i64, join, sha256 } from './codec.mjs';
import { signedAs } from './ed25519.mjs';
import { rowsListed } from './pages.mjs';
import { proofFile } from './parse.mjs';
import { Roster } from './roster.mjs';
import { isShort, judgeShortUnder, shortProof } from './short.mjs';
import { logRoot } from './trees.mjs';

const PART = /^\{"proof_part":[0-9]+,"proof_sha256":"[0-9a-f]{64}"\}$/;

/** The file lacks what it would take to judge a decision. */
class Lacking extends Error {}

const OTHER_ROSTER = 'its proof names records of the roster that this file lacks';

export const decisionsListed = (reads) => rowsListed(reads).filter(({ series }) => series.kind === 'decision');

const isPart = ({ series, value }) => series.op === 'log' && PART.test(value.toString());
const startsWith = (leaves, start) => start.every((leaf, i) => leaves[i]?.equals(leaf));
const writerAndRef = ({ series, id }) => `${id?.unit}/${series.key}`;

/** Each row of that kind holds, could not be checked, or throws Invalid. `judgeFull` checks a full proof. */
export function judgeDecisions({ reads, roster, branches }, cluster, judgeFull, recompute) {
  const records = decisionsListed(reads);
  const decided = new Set(records.filter((record) => !isPart(record)).map(writerAndRef));
  const context = { cluster, roster, branches, judgeFull, recompute, parts: records.filter((record) => isPart(record) && record.blob), rosters: new Map() };
  return records.filter((record) => !isPart(record) || !decided.has(writerAndRef(record))).map((record) => {
    const ref = record.series.key;
    try {
      return { ref, ...judgeDecision(record, context) };
    } catch (error) {
      if (error instanceof Lacking) return { ref, could_not_check: error.message };
      throw error instanceof Invalid ? new Invalid(`the decision ${ref} does not hold: ${error.message}`) : error;
    }
  });
}

function judgeDecision(record, context) {
  demand(record.series.op === 'log', 'it is not a log, so `muster decide` did not make it');
  if (isPart(record)) throw new Lacking('it is a part of a proof whose decision is not in this file');
  if (record.isProtected) throw new Lacking('it is encrypted');
  if (!record.blob) throw new Lacking('its proof is not in this file');
  demand(record.blob.length > 0, 'it has no proof');
  const r = new Reader(record.blob);
  const [version, signature] = [r.version(7), r.signature()];
  const partCount = version === 1 ? 0 : r.upTo(1074);
  const grounds = partCount === 0 ? r.rest() : joined(record, r.hash(), partCount, context.parts);
  r.end();
  const encoded = join(i64(record.time), sha256(record.value), sha256(grounds), version === 1 ? [] : [version]);
  const signers = [...context.roster.units].filter(([id, { cutOff }]) => id === record.id.unit || cutOff);
  demand(signers.some(([, { key }]) => signedAs('decision', context.cluster, key, { encoded, signature })), 'its dispatcher did not sign it');
  const said = valueOf(record);
  const shown = grounds.length === 0 ? { status: 'unread' } : judgeGrounds(grounds, version, context);
  const claims = ({ status, hub = null, root = null, confirmed_by: confirmers = [], age_ms: age = null }) => [status, hub, root, confirmers, age];
  demand(said.ref === record.series.key && isDeepStrictEqual(claims(said), claims(shown)), 'it does not say what its proof shows');
  demand(said.complete_as_of === shown.completeAsOf || (version < 6 && !said.complete_as_of), 'it gives another time for its copy than its proof does');
  const isConfirmed = version < 4 || said.one_hub || !shown.lacksConfirmation;
  demand(said.verdict !== 'go' || (shown.status === 'complete' && isConfirmed), 'it is a go with no complete, confirmed read');
  const { kind = null, answer_recomputed: recomputed = false, could_not_check: lack } = shown;
  return { verdict: said.verdict, proof: kind, values_recomputed: recomputed, ...(lack && { could_not_check: lack }) };
}

function valueOf({ value }) {
  try {
    return JSON.parse(value) ?? {};
  } catch {
    throw new Invalid('its value is not a decision');
  }
}

function joined({ id }, hash, count, parts) {
  return Buffer.concat(Array.from({ length: count }, (_, index) => {
    const name = `{"proof_part":${index},"proof_sha256":"${hex(hash)}"}`;
    const part = parts.find((one) => one.id.unit === id.unit && one.value.toString() === name);
    if (!part) throw new Lacking(`part ${index} of its proof is not in this file`);
    return part.blob;
  }));
}

/** What follows the proof is the dispatcher's own word. */
function judgeGrounds(grounds, version, context) {
  const r = new Reader(grounds);
  if (version < 6 || !isShort(grounds)) {
    const { verdict, roster, reads } = context.judgeFull(proofFile(r));
    // It brings its own roster, which a thief with an old key could have made up.
    const isKnown = context.branches.some((branch) => startsWith(branch.map(({ leaf }) => leaf), roster.leaves));
    if (!isKnown && !startsWith(roster.leaves, context.roster.leaves)) throw new Lacking(OTHER_ROSTER);
    return { ...verdict, ...agesIn(reads, verdict.status), lacksConfirmation: roster.release !== '0.3' && verdict.confirmed_by.length < roster.epoch.liars };
  }
  const proof = shortProof(r);
  demand(proof.sized, 'its proof has no sizes, so it could not be audited');
  const roster = rosterNamed(proof.claim.facts.roster, context);
  const shown = judgeShortUnder(roster, proof, context.cluster);
  return { kind: 'short', status: 'complete', age_ms: Number(proof.claim.facts.ageMillis), ...shown, ...context.recompute?.(proof, roster, proof.reads) };
}

function agesIn(reads, status) {
  if (status === 'complete') return { age_ms: Math.max(...reads.map(({ ageMillis }) => Number(ageMillis))) };
  const dated = reads.filter(({ label, ageMillis }) => label === 'complete' || (label === 'provisional' && ageMillis > 0n));
  const millis = Math.min(...dated.map(({ time, ageMillis }) => Number(time - ageMillis)));
  return status === 'provisional' ? { completeAsOf: new Date(Math.floor(millis / 1000) * 1000).toJSON()?.replace('.000', '') } : {};
}

function rosterNamed({ unit, size, root }, { branches, rosters }) {
  const name = `${unit}/${size}/${hex(root)}`;
  if (!rosters.has(name)) {
    const isIt = (records) => unit === 0n && size > 0n && records.length === Number(size) && logRoot(records.map(({ leaf }) => leaf)).equals(root);
    const records = branches.map((branch) => branch.slice(0, Number(size))).find(isIt);
    if (!records) throw new Lacking(OTHER_ROSTER);
    rosters.set(name, new Roster(records));
  }
  return rosters.get(name);
}
