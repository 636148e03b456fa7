// The rule of "Signatures" in spec/formats.md. OpenSSL checks the equation and compares R by its
// bytes, which leaves the order of the key, the range of S, and that R is not the identity.
import { createPublicKey, verify } from 'node:crypto';
import { hex, join, tag } from './codec.mjs';

const P = 2n ** 255n - 19n;
const L = 2n ** 252n + 27742317777372353535851937790883648493n;

const mod = (n) => ((n % P) + P) % P;
const littleEndian = (data) => BigInt(`0x${hex(Buffer.from(data).reverse())}`);

function repeat(combine, neutral, base, times) {
  let result = neutral;
  for (const bit of times.toString(2)) {
    result = combine(result, result);
    if (bit === '1') result = combine(result, base);
  }
  return result;
}

const power = (base, exponent) => repeat((a, b) => (a * b) % P, 1n, base, exponent);
const D = mod(-121665n * power(121666n, P - 2n));
const ROOT_OF_MINUS_ONE = power(2n, (P - 1n) / 4n);

/** The complete addition law, in the extended coordinates of RFC 8032. */
function add([x1, y1, z1, t1], [x2, y2, z2, t2]) {
  const a = (y1 - x1) * (y2 - x2);
  const b = (y1 + x1) * (y2 + x2);
  const c = ((2n * t1 * t2) % P) * D;
  const d = 2n * z1 * z2;
  const [e, f, g, h] = [b - a, d - c, d + c, b + a].map((n) => n % P);
  return [e * f, g * h, f * g, e * h].map((n) => n % P);
}

/** A point and its negation have one order, so the sign bit is not needed. */
export function hasPrimeOrder(encoded) {
  const y = littleEndian(encoded) % 2n ** 255n;
  if (y >= P) return false;
  const square = mod((y * y - 1n) * power(mod(D * y * y + 1n), P - 2n));
  const guess = power(square, (P + 3n) / 8n);
  const x = [guess, mod(guess * ROOT_OF_MINUS_ONE)].find((root) => mod(root * root) === square);
  if (x === undefined || x === 0n) return false;
  const [endX, endY, endZ] = repeat(add, [0n, 1n, 1n, 0n], [x, y, 1n, mod(x * y)], L);
  return mod(endX) === 0n && mod(endY - endZ) === 0n;
}

const usableKeys = new Map();

function usable(key) {
  const x = key.toString('base64url');
  if (!usableKeys.has(x)) {
    const jwk = { format: 'jwk', key: { kty: 'OKP', crv: 'Ed25519', x } };
    usableKeys.set(x, hasPrimeOrder(key) ? createPublicKey(jwk) : null);
  }
  return usableKeys.get(x);
}

export function verifies(key, message, signature) {
  const r = littleEndian(signature.subarray(0, 32));
  const s = littleEndian(signature.subarray(32));
  return usable(key) !== null && r !== 1n && s < L && verify(null, message, usable(key), signature);
}

export const signedAs = (name, cluster, key, { encoded, signature }) =>
  verifies(key, join(tag(name), cluster, encoded), signature);
