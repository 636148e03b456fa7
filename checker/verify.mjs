#!/usr/bin/env node
// The command line. The exit codes are those of `muster verify`.
import { parseArgs } from 'node:util';
import { check } from './check.mjs';
import { Invalid } from './codec.mjs';
import { hashFromHex, readProofFile, readTrust } from './input.mjs';
import { recompute } from './recompute.mjs';

const USAGE = 'Usage: node verify.mjs FILE --trust trust.json|CLUSTER_ID [--challenge HEX] [--records EXPORT] [--json]';

function readOptions() {
  const [text, flag] = [{ type: 'string' }, { type: 'boolean' }];
  const options = { trust: text, challenge: text, records: text, json: flag, help: flag };
  const { values, positionals } = parseArgs({ options, allowPositionals: true });
  if (values.help) return null;
  if (positionals.length !== 1 || !values.trust) throw new Error('Name one file, and --trust.');
  return {
    ...readTrust(values.trust),
    file: positionals[0],
    challenge: values.challenge === undefined ? null : hashFromHex(values.challenge, 'The challenge'),
    records: values.records,
    json: values.json,
  };
}

const quoted = (names) => names.map((name) => JSON.stringify(name)).join(', ');

function signers({ kind, status, hub, signed_by: signedBy, confirmed_by: confirmedBy }) {
  if (kind === 'short') return [`Valid short proof, complete, signed by ${quoted(signedBy)}.`, "They checked the heads and the witnesses' frontiers."];
  return [
    `Valid, and labeled ${status} by hub ${quoted([hub])}. It is a full proof.`,
    confirmedBy.length > 0 ? `Its answers are confirmed by ${quoted(confirmedBy)}.` : "Any answer in it is one hub's word.",
  ];
}

function describeDecision({ ref, verdict, proof, values_recomputed: recomputed, could_not_check: lack }) {
  if (lack && !verdict) return `Decision ${quoted([ref])} is NOT CHECKED, since ${lack}.`;
  const grounds = proof ? `its ${proof} proof is valid${recomputed ? ', and its values follow from the records' : ''}` : 'it has NO PROOF';
  return `Decision ${quoted([ref])} is ${quoted([verdict])}. Its dispatcher signed it, and ${grounds}.`;
}

function describe(verdict, unanswered) {
  if (!verdict.valid) return `INVALID: ${verdict.reason}.`;
  const asOf = new Date(verdict.as_of_ms).toJSON();
  const lackedCutOffs = verdict.lacked_cut_off_count ?? verdict.lacked_cut_offs.length;
  return [
    ...signers(verdict),
    !verdict.answer_whole && 'Its answer is CUT SHORT: some pages are not in this file.',
    verdict.in_doubt && 'Its answer is IN DOUBT. `muster verify` says why.',
    unanswered && 'COULD NOT CHECK that it is current: it does not answer your challenge.',
    verdict.signer_retired && 'A hub that signed IS RETIRED, and its key can sign any answer.',
    !verdict.roster_pinned && 'No roster is pinned: if the hubs have changed since, retired keys could have made this proof.',
    `State root: ${verdict.root}`,
    verdict.current ? `Current as of ${asOf}, by the witnesses' clocks.` : 'Not shown to be current.',
    verdict.after_challenge && 'Current as of your challenge, by no clock.',
    verdict.unaccounted?.length > 0 && `Logs unaccounted for: ${verdict.unaccounted.length}.`,
    lackedCutOffs > 0 && `Revoked units whose cut-off is not shown: ${lackedCutOffs}.`,
    verdict.roster_forked && 'The roster is forked.',
    verdict.forced && 'A change of hubs was forced, so older records may have been lost.',
    verdict.answer_recomputed && 'Its answers follow from the records.',
    verdict.could_not_check && `COULD NOT CHECK ${verdict.could_not_check}.`,
    ...(verdict.decisions ?? []).map(describeDecision),
    `Not checked: that the hub holds the records, ${verdict.answer_recomputed ? '' : 'that an answer follows from them, '}and ${verdict.kind === 'short' ? 'any decision' : "whether a decision's terms were met"}.`,
  ].filter(Boolean).join('\n');
}

function judge({ file, cluster, challenge, pin, records }) {
  try {
    return check(readProofFile(file), cluster, challenge, pin, records && ((...shown) => recompute(records, ...shown)));
  } catch (error) {
    if (error instanceof Invalid) return { valid: false, reason: error.message };
    throw error;
  }
}

function main() {
  const options = readOptions();
  if (!options) {
    console.log(USAGE);
    return 0;
  }
  const verdict = judge(options);
  const unanswered = options.challenge !== null && !verdict.after_challenge;
  console.log(options.json ? JSON.stringify(verdict) : describe(verdict, unanswered));
  if (!verdict.valid) return 1;
  return verdict.status === 'provisional' || unanswered || verdict.could_not_check ? 3 : 0;
}

try {
  process.exitCode = main();
} catch (error) {
  console.error(`error: ${error.message}\n${USAGE}`);
  process.exitCode = 2;
}
