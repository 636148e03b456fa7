// The rules that `muster verify` cannot be asked about offline: odd signatures, and challenges.
import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { test } from 'node:test';
import { check } from '../check.mjs';
import { Invalid, bytes, hex, join, parse } from '../codec.mjs';
import { hasPrimeOrder, verifies } from '../ed25519.mjs';
import { fold } from '../merge/fold.mjs';
import { keyedRecord } from '../record.mjs';
import { Roster } from '../roster.mjs';
import { CHALLENGE, anchored, goodProof } from './cases.mjs';
import { GENESIS, ZERO, forge, publicKey, setRelease } from './forge.mjs';
import { Story, parseRecord } from './story.mjs';

const P = 2n ** 255n - 19n;
const L = 2n ** 252n + 27742317777372353535851937790883648493n;
const encode = (n) => Buffer.from(n.toString(16).padStart(64, '0'), 'hex').reverse();
const decode = (data) => BigInt(`0x${hex(Buffer.from(data).reverse())}`);
const BASE = Buffer.from(`58${'66'.repeat(31)}`, 'hex');
const IDENTITY = encode(1n);

test('only keys of prime order are used', () => {
  assert.ok(hasPrimeOrder(BASE) && hasPrimeOrder(publicKey('h0')));
  const mixedOrder = encode(P - decode(BASE));
  for (const key of [IDENTITY, encode(0n), encode(P - 1n), encode(P + 1n), encode(2n), mixedOrder]) {
    assert.equal(hasPrimeOrder(key), false, hex(key));
  }
});

test('a signature that meets the equation can still be refused', () => {
  const message = Buffer.from('m');
  // With B as the key, the secret is 1, and S = r + k.
  const signature = (point, r, excess = 0n) => {
    const k = decode(createHash('sha512').update(join(point, BASE, message)).digest());
    return join(point, encode(((r + k) % L) + excess));
  };
  assert.equal(verifies(BASE, message, signature(BASE, 1n)), true);
  assert.equal(verifies(BASE, message, signature(BASE, 1n, L)), false);
  assert.equal(verifies(BASE, message, signature(IDENTITY, 0n)), false);
  assert.equal(verifies(IDENTITY, message, join(BASE, encode(1n))), false);
});

test('a challenge needs R witnesses that follow it', () => {
  const proof = goodProof();
  anchored(proof);
  assert.equal(check(forge(proof), GENESIS.leaf, CHALLENGE).after_challenge, true);
  assert.match(check(forge(proof), GENESIS.leaf, ZERO).reason, /not after the challenge/);
  proof.witnesses[2].echoes[0] = ZERO;
  assert.match(check(forge(proof), GENESIS.leaf, CHALLENGE).reason, /not after the challenge/);
});

test('the release level is that of the genesis until a record raises it', () => {
  const level = (...changes) => new Roster([GENESIS, ...changes].map(({ encoded }) => parseRecord(encoded))).release;
  assert.deepEqual([level(), level(setRelease(5)), level(setRelease(4), setRelease(3))], ['0.3', '0.3', '0.4']);
  assert.deepEqual([level(setRelease(4), setRelease(5)), level(...[4, 5, 6, 7].map(setRelease))], ['0.5', '0.5.1']);
});

test('a version 2 record reads as in the example, and only with known fields in order', () => {
  const read = (details) => parseRecord(Buffer.from(`0201016b017800000000000000050000${details}013700`, 'hex'));
  assert.equal(read('01016e00').name, 'n');
  for (const bad of ['0700', '040101016e00', '010000', '040300']) assert.throws(() => read(bad), Invalid, bad);
});

test('folds join scripts and forms, and not letters of one script', () => {
  assert.deepEqual(['R 12', 'r１2', 'Р\u200b12'].map(fold), ['r12', 'r12', fold('P12')]);
  assert.equal(fold('e\u0301\u0323 한'), fold('Ẹ\u0301\u1112\u1161\u11ab'));
  assert.notEqual(fold('B1'), fold('BL'));
});

test('deltas read as in the example, and only with zero padding', () => {
  const read = (text) => parse(Buffer.from(text, 'hex'), (r) => r.deltas(5));
  assert.deepEqual(read('057950'), [0n, 0n, 1n, 5n, 0n]);
  assert.throws(() => read('057951'), /padded/);
});

test('in an export, a key follows each protected record', () => {
  const story = new Story();
  ['a: A set R {} sealed=x', 'b: A set R 1'].forEach((line) => story.play(line.split(' ')));
  const [sealed, plain] = story.entries()[0].map(({ encoded }) => bytes(encoded));
  const read = parse(join([2], sealed, Buffer.alloc(20, 7), plain), (r) => r.list(2, keyedRecord));
  assert.deepEqual(read.map(({ value }) => `${value}`), ['{}', '1']);
});
