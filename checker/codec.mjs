// The types of "Encoding" in spec/formats.md. Hashes, keys and signatures are Buffers.
import { isUtf8 } from 'node:buffer';
import { createHash } from 'node:crypto';

/** The file breaks a rule of the format. */
export class Invalid extends Error {}

/** The one complaint that more input could mend. */
export const ENDS_EARLY = 'the data ends early';

export function demand(condition, complaint) {
  if (!condition) throw new Invalid(complaint);
}

export const join = (...parts) => Buffer.concat(parts.map((part) => Buffer.from(part)));
export const sha256 = (...parts) => createHash('sha256').update(join(...parts)).digest();
export const hex = (bytes) => bytes.toString('hex');
export const compare = (a, b) => (a < b ? -1 : a > b ? 1 : 0);
export const ascends = (items, order) => items.slice(1).every((x, i) => order(items[i], x) < 0);

export function i64(value) {
  const out = Buffer.alloc(8);
  out.writeBigInt64BE(BigInt.asIntN(64, BigInt(value)));
  return out;
}

export function varint(value) {
  const out = [];
  let rest = BigInt(value);
  for (; rest > 127n; rest >>= 7n) out.push(Number(rest & 127n) | 128);
  return Buffer.from([...out, Number(rest)]);
}

export const bytes = (data) => join(varint(Buffer.byteLength(data)), data);
export const list = (items) => Buffer.concat([varint(items.length), ...items]);
export const tag = (name) => join(bytes(`muster/${name}`), [1]);

export const MAX_VARINT = 2n ** 63n - 1n;

/** Reads values in order. Numbers that can pass 2^53 are BigInts. */
export class Reader {
  #data;
  #at = 0;

  constructor(data) {
    this.#data = data;
  }

  raw(length) {
    demand(length <= this.#data.length - this.#at, ENDS_EARLY);
    return this.#data.subarray(this.#at, (this.#at += length));
  }

  u8 = () => this.raw(1)[0];
  i64 = () => this.raw(8).readBigInt64BE();
  unit = () => this.raw(8).readBigUInt64BE();
  hash = () => this.raw(32);
  signature = () => this.raw(64);
  bytes = (max = Infinity) => this.raw(this.upTo(max));
  rest = () => this.raw(this.#data.length - this.#at);
  optional = (read) => (this.bool() ? read(this) : null);
  end = () => demand(this.#at === this.#data.length, 'bytes are left over');

  version(newest = 1) {
    const value = this.u8();
    demand(value >= 1 && value <= newest, 'unknown version');
    return value;
  }

  bool() {
    const value = this.u8();
    demand(value <= 1, 'a bool is not 0 or 1');
    return value === 1;
  }

  varint() {
    let value = 0n;
    for (let shift = 0n; shift < 63n; shift += 7n) {
      const next = this.u8();
      value |= BigInt(next & 127) << shift;
      if (next < 128) {
        demand(next > 0 || shift === 0n, 'a varint is padded');
        return value;
      }
    }
    throw new Invalid('a varint is too long');
  }

  upTo(max) {
    const value = this.varint();
    demand(value <= max, `${value} is past its limit of ${max}`);
    return Number(value);
  }

  text(max) {
    const data = this.bytes(max);
    demand(isUtf8(data), 'a text is not UTF-8');
    return data.toString();
  }

  list(max, read) {
    const items = [];
    for (let left = this.upTo(max); left > 0; left--) items.push(read(this));
    return items;
  }

  /** Adds `encoded`, the bytes that were read, to the object that `read` returns. */
  keeping(read) {
    const from = this.#at;
    return { ...read(this), encoded: this.#data.subarray(from, this.#at) };
  }

  deltas(count) {
    demand(this.upTo(count) === count, 'there is not one delta for each entry');
    let byte = 0;
    let bitsLeft = 0;
    const bit = () => {
      if (bitsLeft === 0) [byte, bitsLeft] = [this.u8(), 8];
      return (byte >> --bitsLeft) & 1;
    };
    const gamma = () => {
      let zeros = 0;
      while (bit() === 0) demand(++zeros < 63, 'a delta is too long');
      let value = 1n;
      while (zeros-- > 0) value = (value << 1n) | BigInt(bit());
      return value;
    };
    const values = [];
    while (values.length < count) {
      const zeros = gamma() - 1n;
      demand(zeros <= count - values.length, 'there are too many deltas');
      for (let i = 0; i < zeros; i++) values.push(0n);
      if (values.length < count) values.push(gamma());
    }
    demand(byte % 2 ** bitsLeft === 0, 'deltas are not padded with zeros');
    return values;
  }
}

/** Parses all of `data`. */
export function parse(data, read) {
  const reader = new Reader(data);
  const value = read(reader);
  reader.end();
  return value;
}
