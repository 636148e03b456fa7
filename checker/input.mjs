// Reads the two files. Neither is taken in whole before its start has been looked at.
import { closeSync, openSync, readSync } from 'node:fs';
import { ENDS_EARLY, Invalid, demand, parse } from './codec.mjs';
import { MAX_FILE_BYTES, envelope } from './parse.mjs';
import { MAX_SHORT_BYTES, isShort } from './short.mjs';

const MAX_TRUST_BYTES = 4096;
const FIRST_READ_BYTES = 1 << 20;
const HASH = /^[0-9a-f]{64}$/i;

export function hashFromHex(text, what) {
  if (!HASH.test(text)) throw new Error(`${what} is not 64 hexadecimal digits.`);
  return Buffer.from(text, 'hex');
}

/** Calls `use` with a function that reads up to so many more bytes of the file. */
export function withFile(path, use) {
  const file = openSync(path, 'r');
  const readUpTo = (count) => {
    const data = Buffer.allocUnsafe(count);
    let filled = 0;
    for (let got; filled < count && (got = readSync(file, data, filled, count - filled, null)) > 0; ) filled += got;
    return data.subarray(0, filled);
  };
  try {
    return use(readUpTo);
  } finally {
    closeSync(file);
  }
}

/** The cluster id and any pinned roster, from a trust file or from the id itself. */
export function readTrust(pathOrId) {
  if (HASH.test(pathOrId)) return { cluster: Buffer.from(pathOrId, 'hex'), pin: null };
  const unusable = new Error(`${pathOrId} is not a trust file of version 1 or 2.`);
  let trust;
  try {
    trust = JSON.parse(new TextDecoder().decode(withFile(pathOrId, (readUpTo) => readUpTo(MAX_TRUST_BYTES))));
  } catch (error) {
    throw error instanceof SyntaxError ? unusable : error;
  }
  if (![1, 2].includes(trust?.version)) throw unusable;
  const cluster = hashFromHex(trust.cluster, 'The cluster id');
  if (trust.version === 1 && trust.roster === undefined) return { cluster, pin: null };
  const { size, root, hubs } = trust.roster ?? {};
  if (!Number.isInteger(size) || size < 1) throw new Error('The pinned roster has no size.');
  const pin = { unit: 0n, size: BigInt(size), root: hashFromHex(root, "The pinned roster's root") };
  return { cluster, pin: { ...pin, hubs: HASH.test(hubs) ? Buffer.from(hubs, 'hex') : null } };
}

/** Reads on only while what has come could start a proof file, and otherwise throws Invalid. */
export const readProofFile = (path) =>
  withFile(path, (readUpTo) => {
    let data = Buffer.alloc(0);
    for (let wanted = FIRST_READ_BYTES; ; wanted = Math.min(data.length, MAX_FILE_BYTES + 1 - data.length)) {
      const more = readUpTo(wanted);
      data = Buffer.concat([data, more]);
      if (more.length < wanted) return data;
      if (isShort(data)) return Buffer.concat([data, readUpTo(MAX_SHORT_BYTES)]);
      demand(data.length <= MAX_FILE_BYTES, 'the file is over 1 GiB');
      try {
        parse(data, envelope);
      } catch (error) {
        if (!(error instanceof Invalid && error.message === ENDS_EARLY)) throw error;
      }
    }
  });
