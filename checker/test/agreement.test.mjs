// Demands one verdict from `muster verify` and from this checker, on real and on made-up proofs.
import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { availableParallelism, tmpdir } from 'node:os';
import { after, test } from 'node:test';
import { fileURLToPath } from 'node:url';
import { check } from '../check.mjs';
import { Reader, bytes, hex, i64, join, parse, sha256 } from '../codec.mjs';
import { judgeDecisions } from '../decisions.mjs';
import { proofFile } from '../parse.mjs';
import { recompute } from '../recompute.mjs';
import { seriesBytes } from '../record.mjs';
import { Roster } from '../roster.mjs';
import { shortProof } from '../short.mjs';
import { entriesOfSizes } from '../sizes.mjs';
import { stateRoot } from '../trees.mjs';
import { CASES, CHALLENGE, goodProof } from './cases.mjs';
import { GENESIS, forge } from './forge.mjs';
import { HANG_GUARD } from './hang.mjs';
import { freePorts } from './ports.mjs';

const MUSTER = fileURLToPath(new URL('../../muster', import.meta.url));
const VERIFY = fileURLToPath(new URL('../verify.mjs', import.meta.url));
const EXIT_CODES = { complete: 0, historical: 0, provisional: 3 };
const IN_PARALLEL = { concurrency: Math.min(4, availableParallelism()) };

const folder = mkdtempSync(`${tmpdir()}/muster-checker-`);
after(() => rmSync(folder, { recursive: true }));
let fileCount = 0;

function save(data) {
  const file = `${folder}/${fileCount++}`;
  writeFileSync(file, data);
  return file;
}

const run = (program, ...args) =>
  new Promise((done) =>
    execFile(program, args, HANG_GUARD, (error, out, errors) => done({ code: error ? error.code : 0, out, errors })),
  );

async function muster(...args) {
  const { code, errors } = await run(MUSTER, ...args);
  assert.equal(code, 0, errors);
}

/** `expected` is a label, or a pattern for this checker's reason to refuse. */
async function assertBothSay(expected, data, trust) {
  const args = [save(data), '--trust', trust, '--json'];
  const [ours, theirs] = [await run(process.execPath, VERIFY, ...args), await run(MUSTER, 'verify', ...args)];
  const code = EXIT_CODES[expected] ?? 1;
  assert.deepEqual([ours.code, theirs.code], [code, code], ours.out + ours.errors + theirs.out + theirs.errors);
  const [our, their] = [JSON.parse(ours.out), JSON.parse(theirs.out)];
  assert.equal(our.valid, their.valid);
  if (!our.valid) return assert.match(our.reason, expected);
  assert.equal(our.status, expected);
  for (const field of ['kind', 'signed_by', 'status', 'root', 'confirmed_by', 'forced', 'signer_retired', 'roster_pinned', 'lacked_cut_offs']) assert.deepEqual(our[field], their[field], field);
  assert.equal(our.answer_whole, their.answer_whole ?? true);
  assert.equal(our.as_of_ms, their.as_of ? Date.parse(their.as_of) : null);
}

test('made-up proofs', IN_PARALLEL, async (t) => {
  const cluster = hex(GENESIS.leaf);
  await Promise.all(CASES.map(([name, expected, alter], i) => t.test(name, () => {
    const proof = goodProof();
    alter(proof);
    const roster = proof.pin && { size: Number(proof.pin.size), root: hex(proof.pin.root) };
    return assertBothSay(expected, forge(proof), roster ? save(JSON.stringify({ version: 1 + (i % 2), cluster, roster })) : cluster);
  })));
});

/** A page with one sum of the kind k. */
function sumPage(after, key, hasNext, prefix = '') {
  const series = (name) => seriesBytes({ kind: 'k', key: name, op: 'add' });
  const place = (name) => (name ? join([1, 1], series(name), [0]) : [0]);
  const part = join(i64(1n << 32n), [1, 5, 1, 0], i64(0));
  return {
    label: 2,
    query: join([1, 0], bytes('k'), bytes(prefix), [0, 1, 0], place(after)),
    answer: join([1, 1, 0], series(key), [1], part, place(hasNext && key)),
  };
}

test('a file that has doubts says so', () => {
  const inDoubt = (type, answer) => {
    const proof = goodProof();
    proof.reads = [{ label: 2, query: Buffer.from(`01${type}016b0000010000`, 'hex'), answer: Buffer.from(answer) }];
    return check(forge(proof), GENESIS.leaf).in_doubt;
  };
  assert.deepEqual([inDoubt('09', [1, 1, 3]), inDoubt('09', [1, 0, 0]), inDoubt('00', sumPage(null, 'a', false).answer)], [true, false, false]);
});

test('a file that lacks a page says so', IN_PARALLEL, async (t) => {
  const [first, second, last] = [sumPage(null, 'a', true), sumPage('a', 'b', true), sumPage('b', 'c', false)];
  await Promise.all(Object.entries({
    none: [first, second, last],
    'the first': [second, last],
    'the second': [first, last],
    'the last': [first, second],
    'one that another question stands in for': [first, second, sumPage('b', 'c', false, 'c')],
  }).map(([lacking, reads]) => t.test(lacking, async () => {
    const data = forge({ ...goodProof(), reads });
    await assertBothSay('historical', data, hex(GENESIS.leaf));
    const { out } = await run(process.execPath, VERIFY, save(data), '--trust', hex(GENESIS.leaf));
    assert.equal(out.includes('CUT SHORT'), lacking !== 'none', out);
  })));
});

test('sizes give the branches that were meant, of a hundred logs that have forked since', () => {
  const units = Array.from({ length: 100 }, (_, i) => BigInt(i + 1) << 32n);
  const ids = units.flatMap((unit) => [0, 1, 2].map((branch) => ({ unit, position: 6n, root: sha256(i64(unit), [branch]) })));
  const roster = { unit: 0n, size: 2n, root: sha256() };
  const meant = [roster, ...units.map((unit, i) => ({ unit, size: 7n, root: ids[3 * i + (i * i) % 7 % 3].root }))];
  const mixed = meant.reduce((bits, { root }) => bits.map((byte, i) => byte ^ root[i]), Buffer.alloc(32));
  const proof = { claim: { root: stateRoot(meant), facts: { roster } }, sized: { sizes: meant.map(({ size }) => size), spelled: [], mixed } };
  assert.deepEqual(entriesOfSizes(proof, { units: new Map(units.map((unit) => [unit, {}])) }, ids), meant);
});

test('an answer that the records do not give is invalid', () => {
  const proof = goodProof();
  proof.logs = proof.logs.map((each) => (each.records ? each : { name: each.name, log: [] }));
  proof.witnesses = [];
  const records = save(join('MUSTER-X', [1], [0, 0, 0, 1, 0, 0, 0, 0, 0], Buffer.alloc(8)));
  const verdict = (answer) => {
    proof.reads = [{ label: 2, query: Buffer.from('0100016b0000010000', 'hex'), answer: Buffer.from(answer) }];
    return check(forge(proof), GENESIS.leaf, null, null, (...shown) => recompute(records, ...shown));
  };
  assert.equal(verdict([1, 0, 0]).answer_recomputed, true);
  assert.match(verdict([1, 0, 1, 0, 0]).reason, /another answer/);
});

test('endless files are refused by their start', IN_PARALLEL, async () => {
  const good = save(forge(goodProof()));
  for (const checker of [[process.execPath, VERIFY], [MUSTER, 'verify']]) {
    const script = 'cat "$0" /dev/zero | "$@" /dev/stdin';
    for (const [start, reason] of [['/dev/null', /not a .*proof file/], [good, /left over|extra bytes/]]) {
      const { code, out, errors } = await run('sh', '-c', script, start, ...checker, '--trust', hex(GENESIS.leaf));
      assert.equal(code, 1, errors);
      assert.match(out, reason);
    }
    assert.equal((await run(...checker, good, '--trust', '/dev/zero')).code, 2);
  }
});

async function proofsOfRealHubs(cluster) {
  const hub = `${cluster}/hubs/h0`;
  const [complete, historical] = [`${folder}/complete`, `${folder}/historical`];
  const line = (_, value) => JSON.stringify({ kind: 'supply', key: 'water', op: 'add', value });
  await muster('append', `${cluster}/units/u0`, save(Array.from({ length: 13 }, line).join('\n')), '--wait', '2m');
  await muster('query', hub, '--kind', 'supply', '--fresh', '60s', '-o', complete);
  await muster('query', hub, '--kind', 'supply', '--fresh', '60s', '--short', '-o', `${folder}/short`);
  await muster('decide', `${cluster}/units/u1`, '--hub', hub, '--ref', 'T1', '--take', 'supply:water=5', '--fresh', '60s', '--wait', '2m');
  await muster('decide', `${cluster}/units/u1`, '--hub', hub, '--ref', 'T2', '--require', 'supply:water:>=1', '--one-hub', '--fresh', '60s', '--wait', '2m');
  await muster('query', hub, '--kind', 'decision', '--fresh', '60s', '-o', `${folder}/decisions`);
  await muster('mirror', `${cluster}/units/u0`, '--hub', hub, '--scope', 'decision');
  await run(MUSTER, 'query', `${cluster}/units/u0`, '--kind', 'decision', '-o', `${folder}/mirrored-decisions`);
  await muster('mirror', `${cluster}/units/u1`, '--hub', hub, '--scope', 'supply');
  assert.equal((await run(MUSTER, 'query', `${cluster}/units/u1`, '--kind', 'supply', '--key', 'water', '-o', `${folder}/mirrored`)).code, 3);
  await muster('export', hub, '-o', `${folder}/export`);
  await muster('prove', hub, '--at', complete, '-o', historical);
  const { url, token } = JSON.parse(readFileSync(`${hub}/api.json`));
  const reply = await fetch(`${url}/v1/prove?format=file&fresh_ms=60000&nonce=${hex(CHALLENGE)}`, {
    headers: { authorization: `Bearer ${token}` },
  });
  const fetched = async (path, body) => Buffer.from(await (await fetch(url + path, { method: body ? 'POST' : 'GET', body, headers: { authorization: `Bearer ${token}` } })).arrayBuffer());
  writeFileSync(`${folder}/first-short`, await fetched('/v1/query?kind=supply&format=short&fresh_ms=60000'));
  const query = join([3, 0], bytes('supply'), bytes('water'), [1, 1, 0, 0]);
  const answered = new Reader(await fetched(`/v1/answers?fresh_ms=60000&nonce=${hex(CHALLENGE)}`, join([1], bytes(query), [0, 0, 0, 0])));
  assert.deepEqual([JSON.parse(answered.bytes()).status, answered.bool()], ['complete', true]);
  writeFileSync(`${folder}/challenged-short`, answered.keeping(shortProof).encoded);
  return [readFileSync(complete), readFileSync(historical), Buffer.from(await reply.arrayBuffer())];
}

function flipped(data, index) {
  const copy = Buffer.from(data);
  copy[index] ^= 1 << index % 8;
  return copy;
}

test('proofs from real hubs', IN_PARALLEL, async (t) => {
  const cluster = `${folder}/cluster`;
  const trust = `${cluster}/trust.json`;
  const shape = ['--hubs', '3', '--units', '2', '--crashes', '0', '--liars', '1'];
  await muster('init', cluster, ...shape, '--base-port', `${await freePorts()}`);
  const [complete, historical, challenged] = await muster('up', cluster)
    .then(() => proofsOfRealHubs(cluster))
    .finally(() => muster('down', cluster));

  const id = Buffer.from(JSON.parse(readFileSync(trust)).cluster, 'hex');
  assert.equal(check(complete, id).confirmed_by.length, 1);
  assert.equal(check(challenged, id, CHALLENGE).after_challenge, true);
  assert.match(check(complete, id, CHALLENGE).reason, /not after the challenge/);
  const unanswered = await run(process.execPath, VERIFY, save(historical), '--trust', trust, '--challenge', hex(CHALLENGE));
  assert.equal(unanswered.code, 3, unanswered.out);
  assert.match(check(complete, GENESIS.leaf).reason, /another cluster/);
  const withRecords = (records) => run(process.execPath, VERIFY, save(complete), '--trust', trust, '--records', records, '--json');
  assert.equal(JSON.parse((await withRecords(`${folder}/export`)).out).answer_recomputed, true);
  const exported = readFileSync(`${folder}/export`);
  assert.equal((await withRecords(save(flipped(exported, exported.indexOf('water'))))).code, 3);
  complete.forEach((_, i) => assert.equal(check(flipped(complete, i), id).valid, false, `byte ${i}`));

  const short = readFileSync(`${folder}/short`);
  const [firstShort, challengedShort] = [readFileSync(`${folder}/first-short`), readFileSync(`${folder}/challenged-short`)];
  for (const each of [short, firstShort, challengedShort]) {
    assert.equal(check(each, id).signed_by.length, 2);
    assert.equal(check(each, id, CHALLENGE).after_challenge, each === challengedShort);
    each.forEach((_, i) => assert.equal(check(flipped(each, i), id).valid, false, `byte ${i} of a short proof`));
  }
  const fromExport = (...shown) => recompute(`${folder}/export`, ...shown);
  assert.equal(check(short, id, null, null, fromExport).answer_recomputed, true);
  const unjudged = [`${folder}/mirrored-decisions`, '--trust', trust];
  assert.deepEqual([(await run(process.execPath, VERIFY, ...unjudged)).code, (await run(MUSTER, 'verify', ...unjudged)).code], [3, 3]);
  const [mirrored, edition] = [readFileSync(`${folder}/mirrored`), readFileSync(`${cluster}/units/u1/mirror.proof`)];
  for (const each of [mirrored, edition]) {
    const { answer_recomputed: recomputed, answer_whole: whole } = check(each, id, null, null, fromExport);
    assert.deepEqual([recomputed, whole], [true, true]);
  }
  const decisions = readFileSync(`${folder}/decisions`);
  assert.deepEqual(check(decisions, id, null, null, fromExport).decisions, [
    { ref: 'T1', verdict: 'go', proof: 'short', values_recomputed: true },
    { ref: 'T2', verdict: 'go', proof: 'full', values_recomputed: true },
  ]);
  const { proof, reads } = parse(decisions, proofFile);
  const judged = (answer) => judgeDecisions({ reads: [{ ...reads[0], answer }], roster: new Roster(proof.branches[0]), branches: proof.branches }, id, assert.fail);
  for (const text of ['MUSTERSP', 'confirmed_by']) {
    assert.throws(() => judged(flipped(reads[0].answer, reads[0].answer.indexOf(text) + 3)), /T1 does not hold/);
  }
  const roster = new Roster(proof.branches[0]);
  const parted = [proof.branches[0].with(-1, { ...proof.branches[0].at(-1), leaf: sha256(Buffer.from('another change')) })];
  const madeUp = () => ({ verdict: {}, roster, reads: [] });
  assert.deepEqual(judgeDecisions({ reads, roster: new Roster(parted[0]), branches: parted }, id, madeUp).map((one) => one.could_not_check),
    Array(2).fill('its proof names records of the roster that this file lacks'));
  const piped = await run('sh', '-c', 'cat "$0" | "$@" /dev/stdin', save(short), MUSTER, 'verify', '--trust', trust);
  assert.equal(piped.code, 0, piped.out + piped.errors);
  const pinned = save(readFileSync(trust));
  await muster('verify', save(complete), '--trust', pinned, '--pin');
  await assertBothSay('complete', short, pinned);
  const pinning = (hubs) => save(JSON.stringify(JSON.parse(readFileSync(pinned), (name, value) => (name === 'hubs' ? hubs : value))));
  await assertBothSay(/pin again/, short, pinning(undefined));
  await assertBothSay(/lacks the pinned/, short, pinning(hex(CHALLENGE)));

  await Promise.all([
    ['short', 'complete', short],
    ['short, of version 1', 'complete', firstShort],
    ['short, with an anchor', 'complete', challengedShort],
    ['one key of a mirror', 'complete', mirrored],
    ['a whole mirror', 'complete', edition],
    ['decisions', 'complete', decisions],
    ['an altered short proof', /not of this claim/, flipped(short, short.length - 135)],
    ['complete', 'complete', complete],
    ['historical', 'historical', historical],
    ['challenged', 'complete', challenged],
    ['cut short', /ends early/, complete.subarray(0, -1)],
    ['a byte too many', /left over/, join(complete, [0])],
    ['an altered answer', /answer is not/, flipped(complete, complete.length - 71)],
    ['an altered confirmation', /confirmation/, flipped(complete, complete.length - 5)],
    ['an altered proof', /./, flipped(complete, complete.length >> 1)],
  ].map(([name, expected, data]) => t.test(name, () => assertBothSay(expected, data, trust))));
});

/** For each ref: the record that an app writes under it, and the exit codes of a file that has it without blobs and with them. */
const FORGED = {
  set: [{ op: 'set', value: { verdict: 'go' } }, 1, 1],
  sum: [{ op: 'add', value: 1 }, 1, 1],
  bare: [{ op: 'log', value: { verdict: 'go' } }, 1, 1],
  nonsense: [{ op: 'log', value: { verdict: 'go' }, blob: 'BgAA' }, 3, 1],
  part: [{ op: 'log', value: { proof_part: 0, proof_sha256: '0'.repeat(64) }, blob: 'BgAA' }, 3, 3],
  'set-part': [{ op: 'set', value: { proof_part: 0, proof_sha256: '0'.repeat(64) } }, 1, 1],
};

test('exit code 0 needs every decision to be valid, in every sort of file', IN_PARALLEL, async (t) => {
  const at = (name) => `${folder}/forged/${name}`;
  const files = [];
  await muster('init', at(''), '--hubs', '3', '--units', '2', '--crashes', '0', '--liars', '1', '--base-port', `${await freePorts()}`);
  await muster('up', at(''));
  try {
    const lines = Object.entries(FORGED).map(([key, [record]]) => JSON.stringify({ kind: 'decision', key, ...record }));
    await muster('append', at('units/u0'), save([...lines, '{"kind":"road","key":"R1","op":"set","value":"open"}'].join('\n')), '--wait', '60s');
    await muster('decide', at('units/u1'), '--hub', at('hubs/h0'), '--ref', 'true', '--require', 'road:R1:value=open', '--fresh', '60s', '--wait', '60s');
    const { url, token } = JSON.parse(readFileSync(at('hubs/h0/api.json')));
    const questions = Object.entries({ ...FORGED, true: [null, 3, 0] }).flatMap(([key, [, ...codes]]) =>
      ['', '&history=true', '&history=true&where=@key=' + key].map((more) => [`kind=decision&key=${key}${more}`, codes]));
    for (const [question, codes] of [...questions, ['unit=u0', [1, 1]], ['unit=u1', [3, 0]]]) {
      for (const [format, code] of [['file', codes[0]], ['file&blobs=true', codes[1]], ['short&blobs=true', 3]]) {
        const asked = `${question}&format=${format}`;
        const reply = await fetch(`${url}/v1/query?${asked}&fresh_ms=60000&nonce=${hex(sha256(asked))}`, { headers: { authorization: `Bearer ${token}` } });
        const data = Buffer.from(await reply.arrayBuffer());
        assert.ok(reply.ok || format.startsWith('short'), `${asked}: ${data}`);
        if (reply.ok) files.push([asked, save(data), code]);
      }
    }
  } finally {
    await muster('down', at(''));
  }
  await Promise.all(files.map(([asked, file, code]) => t.test(asked, async () => {
    const args = [file, '--trust', at('trust.json')];
    const [ours, theirs] = [await run(process.execPath, VERIFY, ...args), await run(MUSTER, 'verify', ...args)];
    assert.deepEqual([ours.code, theirs.code], [code, code], ours.out + ours.errors + theirs.out + theirs.errors);
  })));
});

test('proofs from before and after a recovery', async () => {
  const at = (name) => `${folder}/recovered/${name}`;
  const [hub, trust, change] = [at('hubs/h0'), at('trust.json'), ['-o', at('change')]];
  const decide = (ref) => muster('decide', at('units/u0'), '--hub', hub, '--ref', ref, '--require', 'road:R1:state=open', '--fresh', '60s');
  const query = (kind, name, ...more) => muster('query', hub, '--kind', kind, '--fresh', '60s', '-o', at(name), ...more);
  await muster('init', at(''), '--hubs', '3', '--units', '1', '--crashes', '0', '--liars', '1', '--base-port', `${await freePorts()}`);
  await muster('up', at(''));
  try {
    await muster('append', at('units/u0'), save('{"kind":"road","key":"R1","op":"set","value":{"state":"open"}}'), '--wait', '60s');
    await decide('T1');
    await query('road', 'before', '--short');
    await muster('keygen', at('safe'), '-o', at('request'));
    await muster('roster', 'rotate', at('authority'), '--recovery', at('request'), ...change);
    await muster('roster', 'recover', at('safe'), '--to', at('next'), '--trust', trust, '--seen', at('change'), ...change);
    await muster('roster', 'submit', hub, at('change'), '--wait', '60s');
    await decide('T2');
    await query('road', 'short', '--short');
    await query('decision', 'decisions');
    await muster('export', hub, '-o', at('export'));
  } finally {
    await muster('down', at(''));
  }

  const [before, short, decisions] = ['before', 'short', 'decisions'].map((name) => readFileSync(at(name)));
  const id = Buffer.from(JSON.parse(readFileSync(trust)).cluster, 'hex');
  const pinned = save(readFileSync(trust));
  await muster('verify', at('decisions'), '--trust', pinned, '--pin');
  for (const each of [before, short, decisions]) await assertBothSay('complete', each, trust);
  await assertBothSay('complete', short, pinned);
  await assertBothSay(/lacks the pinned/, before, pinned);
  const judged = check(decisions, id, null, null, (...shown) => recompute(at('export'), ...shown)).decisions;
  assert.deepEqual(judged.map(({ ref, values_recomputed: recomputed }) => [ref, recomputed]), [['T1', true], ['T2', true]]);
  short.forEach((_, i) => assert.equal(check(flipped(short, i), id).valid, false, `byte ${i}`));
});
