// Turns the lines of a transcript into logs. merge/src/test/resources/transcripts/README.md has the language.
import { MAX_VARINT, bytes, i64, join, list, parse, sha256, varint } from '../codec.mjs';
import { Records } from '../merge/records.mjs';
import { idBytes, isMasked, OPS, outlineOf, ROLES, record } from '../record.mjs';
import { Roster } from '../roster.mjs';
import { logRoot } from '../trees.mjs';
import { GENESIS, enrol, revoke, setGrants, setRelease, unitId } from './forge.mjs';

const UNITS = { A: 'u0', B: 'u1', C: 'u2', D: 'u3' };

const items = (text) => (text ? text.split(',') : []);
const entryEndingAt = ({ unit, position, root }) => ({ unit, size: position + 1n, root });
const hashes = (words) => list(items(words).map((word) => sha256(word)));
const mark = (number) => i64(number).subarray(4);
const fieldsOf = (words) => Object.fromEntries(words.map((word) => /^([^=]*)=?(.*)$/.exec(word).slice(1)));
const areas = (text) => list(items(text).map((area) => join(...`${area}:`.split(':', 2).map(bytes))));
const grantBytes = ({ writes, supersedes, counts, quota = MAX_VARINT }) => join(...[writes, supersedes, counts].map(areas), varint(quota));
const UNLIMITED = { present: grantBytes({ writes: '*', supersedes: '*', counts: '*' }), ended: [] };
export const parseRecord = (encoded) => parse(bytes(encoded), record);

export class Story {
  logs = new Map(Object.entries(UNITS).map(([name, unit]) => [name, { unit: unitId(unit), records: [], held: Infinity }]));
  labels = new Map();
  grants = new Map();
  changes = [GENESIS, ...Object.values(UNITS).map((unit) => enrol(unit)), setRelease(4)];

  /** Says whether the line was an action, and not something that is expected. */
  play([first, ...words]) {
    if (first.endsWith(':')) this.#append(first.slice(0, -1), ...words);
    else if (first === 'fork') this.#fork(...words);
    else if (first === 'revoke') this.changes.push(revoke(entryEndingAt(this.labels.get(words[0]).id), '2'));
    else if (first === 'grant') this.#grant(...words);
    else if (first === 'lack') this.#lack(this.labels.get(words[0]));
    else return false;
    return true;
  }

  /** The records of each entry of the frontier, which lists no prefix of another. */
  entries() {
    const held = [...this.logs.values()].map(({ records, held: size }) => records.slice(0, size));
    const goesOn = (log, i) => (other, k) => other.includes(log.at(-1)) && (other.length > log.length || k < i);
    return held.filter((log, i) => log.length > 0 && !held.some(goesOn(log, i)));
  }

  merged(version = 4) {
    return new Records(this.entries(), new Roster(this.changes.map(({ encoded }) => parseRecord(encoded))), version);
  }

  #fork(name, label) {
    const { log, id } = this.labels.get(label);
    this.logs.set(name, { unit: id.unit, records: log.records.slice(0, Number(id.position)), held: Infinity });
  }

  #grant(name, ...words) {
    const [{ unit }, given] = [this.logs.get(name), fieldsOf(words)];
    const before = this.grants.get(unit) ?? UNLIMITED;
    const cutOffs = items(given.keep).map((label) => this.labels.get(label).id).map((id) => idBytes({ ...id, position: id.position + 1n }));
    const after = { present: grantBytes(given), ended: [...before.ended, ...cutOffs.map((cutOff) => join(before.present, cutOff))] };
    this.grants.set(unit, after);
    this.changes.push(setGrants(unit, after));
  }

  #lack({ log, id }) {
    log.held = Math.min(log.held, Number(id.position));
  }

  #append(label, name, op, key, value, ...words) {
    const log = this.logs.get(name);
    const given = fieldsOf(words);
    const time = 10 * (this.labels.size + 1);
    const fields = op === 'copy' ? this.#copyOf(this.labels.get(key), value === 'masked') : { time, kind: 'k', ...given, op, key, value };
    const encoded = this.#encode(fields);
    const made = { ...parseRecord(encoded), encoded, fields, label, log };
    log.records.push(made);
    made.id = { unit: log.unit, position: BigInt(log.records.length - 1), root: logRoot(log.records.map(({ leaf }) => leaf)) };
    this.labels.set(label, made);
  }

  #copyOf(original, masks) {
    const { fields: { v1, origin = original.id, ...fields } } = original;
    const masked = { ...origin, root: join('masked!!', outlineOf(original), origin.root.subarray(0, 16)) };
    return { origin: masks && !isMasked(origin) ? masked : origin, ...fields, ...(v1 === undefined ? {} : { role: ROLES[3] }) };
  }

  #encode({ v1, op, kind, key, time, id = '', supersedes, value, blob = '', ...details }) {
    const header = join([v1 === undefined ? 2 : 1, OPS.indexOf(op)], bytes(kind), bytes(key), i64(time), bytes(id), this.#ids(supersedes));
    return join(header, v1 === undefined ? this.#details(op, value, details) : [], bytes(value), bytes(Buffer.from(blob, 'hex')));
  }

  #details(op, value, { name, row, origin, role, ...more }) {
    const [sheet, part] = row?.split('/') ?? [];
    const old = (text) => join(i64(this.logs.get(text.split('/')[0]).unit), bytes(text.split('/')[1]));
    const ofSheet = () => join(
      sha256(value), hashes(more.parts), hashes(more.follows), list(items(more.replaces).map(old)),
      [Number('unnamed' in more)], list(items(more.sample).map(mark)),
    );
    const entries = (labels) => this.#ids(labels, (id) => ({ ...id, position: id.position + 1n }));
    const ofCount = () => join(entries(more.covers), list(items(more.names).map(bytes)), this.#ids(more.records), entries(more.checked));
    const [device, clock, edited] = items(more.device);
    const [cipher, digest] = items(more.sealed);
    const byTag = [
      name && bytes(name),
      row && join(bytes(sheet), sha256(part)),
      origin && idBytes(origin),
      role && varint(ROLES.indexOf(role)),
      op === 'sheet' && ofSheet(),
      op === 'count' && ofCount(),
      null,
      device && join(varint(device), i64(clock), edited ? join([1], i64(edited)) : [0]),
      cipher && join(sha256(cipher), [1], i64(7), sha256(cipher), [digest ? 1 : 0], digest ? i64(digest) : [], bytes(cipher)),
    ];
    return join(...byTag.flatMap((content, i) => (content ? [[i + 1], content] : [])), [0]);
  }

  #ids(labels, alter = (id) => id) {
    return list(items(labels).map((label) => idBytes(alter(label.startsWith('^') ? this.labels.get(label.slice(1)).origin : this.labels.get(label).id))));
  }
}
