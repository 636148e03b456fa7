// "Fields" and "Comparisons" in spec/queries.md. An object is a Map, and a number a Decimal.
import { isUtf8 } from 'node:buffer';
import { compare } from '../codec.mjs';
import { fold } from './fold.mjs';

const SPACE = '[\\t-\\r\\x1c- \\u1680\\u2000-\\u2006\\u2008-\\u200a\\u2028\\u2029\\u205f\\u3000]';
const NUMERAL = /^[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d{1,9})?$/;

/** Gives the text without the spaces around it, if it then has this form. */
export const spaced = (form) => (text) => (typeof text === 'string' ? new RegExp(`^${SPACE}*(${form.source})${SPACE}*$`).exec(text)?.[1] : undefined);
const writtenNumber = spaced(/-?(?![1-9]\d{0,2}\.\d{3}(?!\d))(0|[1-9]\d{0,99})(\.\d{1,100})?/);

/** `units` times ten to the power of minus `scale`. */
export class Decimal {
  constructor(units, scale = 0) {
    Object.assign(this, { units, scale });
  }

  static parse(text) {
    const [, sign, whole, fraction, exponent = '0'] = /^([+-]?)(\d*)\.?(\d*)(?:[eE](.*))?$/.exec(text);
    return new Decimal(BigInt(sign + whole + fraction), fraction.length - Number(exponent));
  }

  digits = () => String(this.units).replace('-', '');
  double = () => Number(`${this.units}e${-this.scale}`);
  #at = (scale) => this.units * 10n ** BigInt(scale - this.scale);

  shortest() {
    const zeros = this.digits().length - this.digits().replace(/0+$/, '').length;
    return this.units === 0n ? new Decimal(0n) : new Decimal(this.units / 10n ** BigInt(zeros), this.scale - zeros);
  }

  plus(other) {
    const scale = Math.max(this.scale, other.scale);
    return new Decimal(this.#at(scale) + other.#at(scale), scale);
  }

  /** It looks at magnitudes first, since an exponent may be too large to write out. */
  compareTo(other) {
    const sign = compare(this.units, 0n);
    if (sign === 0 || sign !== compare(other.units, 0n)) return compare(this.units, other.units);
    const scale = Math.max(this.scale, other.scale);
    return sign * compare(this.digits().length - this.scale, other.digits().length - other.scale) || compare(this.#at(scale), other.#at(scale));
  }

  text() {
    const { units, scale, digits } = this.shortest();
    const padded = digits().padStart(scale + 1, '0');
    return (units < 0n ? '-' : '') + (scale > 0 ? `${padded.slice(0, -scale)}.${padded.slice(-scale)}` : padded + '0'.repeat(-scale));
  }
}

/** JSON.parse would round numbers and reorder names, so it is given each number and text with a letter in front. */
function exactJson(text) {
  JSON.parse(text);
  const tagged = text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g, (token) => {
    if (token[0] === '"') return `"t${token.slice(1)}`;
    if (token.replace(/\D/g, '').length > 2000) throw new SyntaxError('too long');
    return `"n${token}"`;
  });
  return untagged(JSON.parse(tagged), 0);
}

function untagged(item, depth) {
  if (depth > 100) throw new SyntaxError('too deep');
  if (Array.isArray(item)) return item.map((each) => untagged(each, depth + 1));
  if (item instanceof Object) return new Map(Object.entries(item).map(([name, each]) => [name.slice(1), untagged(each, depth + 1)]));
  if (typeof item !== 'string') return item;
  if (item[0] === 't') return item.slice(1);
  const number = Decimal.parse(item.slice(1));
  if (number.digits().length > 1000 || Math.abs(number.scale) > 2 ** 30) throw new SyntaxError('too large');
  return number;
}

/** All that a question may see of a value's bytes. */
export function visible(data) {
  if (!isUtf8(data)) return undefined;
  try {
    return exactJson(data.toString());
  } catch (error) {
    if (error instanceof SyntaxError) return data.toString();
    throw error;
  }
}

function member(object, name) {
  if (!(object instanceof Map)) return undefined;
  const dot = name.indexOf('.');
  return object.has(name) || dot < 0 ? object.get(name) : member(object.get(name.slice(0, dot)), name.slice(dot + 1));
}

export function fieldOf({ key, value }, name) {
  if (/^@key(\.[1-9])?$/.test(name)) return name === '@key' ? key : key.split('/')[name.at(-1) - 1];
  return name === 'value' && !(value instanceof Map) ? value : member(value, name);
}

export function amountOf(field) {
  if (!(field instanceof Decimal)) return writtenNumber(field) && Decimal.parse(writtenNumber(field));
  const number = field.shortest();
  return number.scale <= 200 && number.digits().length - number.scale <= 200 ? number : undefined;
}

const isText = (field) => ['string', 'boolean'].includes(typeof field);
export const labelOf = (field) => (isText(field) ? String(field).replace(/\p{Surrogate}/gu, '?') : amountOf(field)?.text() ?? null);

function readingsOf(text) {
  const parts = /\d/.test(text) && /^([+-]?[\d.,']{0,200}?)(?:[.,](\d{0,100}))?$/.exec(text);
  if (!parts) return [];
  const [whole, last] = [parts[1].replace(/[.,']/g, ''), parts[2] ?? ''];
  return [`${whole}.${last}0`, ...(last.length === 3 ? [whole + last] : [])].map((each) => Decimal.parse(each).text());
}

function mayMean(text, expected) {
  const folded = fold(text);
  const alike = ['', fold(expected), fold(expected.replace(/^(["'])(.*)\1$/, '$2'))];
  return alike.includes(folded) || readingsOf(folded).some((one) => readingsOf(fold(expected)).includes(one));
}

const ORDERINGS = [(order) => order < 0, (order) => order >= 0, (order) => order > 0, (order) => order <= 0];

/** True, false, or undefined if the field cannot be judged. */
export function meets(field, { operator, expected }) {
  const written = writtenNumber(field);
  const number = field instanceof Decimal ? field : written && Decimal.parse(written);
  const order = number && NUMERAL.test(expected) ? number.compareTo(Decimal.parse(expected)) : undefined;
  if (operator > 1) return order === undefined ? undefined : ORDERINGS[operator - 2](order);
  if (order === undefined && !isText(field)) return undefined;
  const same = order === undefined ? String(field) === expected : order === 0;
  const sure = field instanceof Decimal || (same ? order === undefined || written === expected : !mayMean(String(field), expected));
  return sure ? same === (operator === 0) : undefined;
}
