// The fold of log 0: "The roster" in spec/formats.md.
import { Invalid, demand, hex, parse, sha256 } from './codec.mjs';
import { MAX_HUBS, hubId } from './parse.mjs';
import { entry } from './record.mjs';
import { rotation } from './keychain.mjs';
import { EMPTY_ROOT, logRoot } from './trees.mjs';

export const MAX_UNITS = 100_000;
const MAX_AGE_MILLIS = 365 * 86_400_000;

const text = (r) => r.text(255);
const key = (r) => r.raw(32);
const ids = (r) => r.list(MAX_HUBS, hubId);
const address = (r) => ({ host: text(r), port: r.upTo(65535) });
const hub = (r) => ({ name: text(r), region: text(r), key: key(r), ...address(r) });
const unit = (r) => ({ name: text(r), region: text(r), key: key(r), homes: ids(r) });
const budget = (r) => ({ crashes: r.upTo(MAX_HUBS), liars: r.upTo(MAX_HUBS) });
const maxAge = (r) => r.upTo(MAX_AGE_MILLIS);
const areas = (r) => r.list(256, () => ({ kind: r.text(128), prefix: r.text(1024) }));
const grant = (r) => ({ writes: areas(r), supersedes: areas(r), counts: areas(r), quota: r.varint() });
const endedGrant = (r) => ({ grant: grant(r), cutOff: entry(r) });
const distinct = (items) => new Set(items).size === items.length;

/** Each type's fields, and the name of the method that applies them. */
const CHANGES = [
  ['genesis', (r) => ({ authority: key(r), salt: r.hash(), millis: maxAge(r), add: r.list(MAX_HUBS, hub), ...budget(r) })],
  ['enrolUnits', (r) => r.list(MAX_UNITS, unit)],
  ['changeHubs', (r) => ({ add: r.list(MAX_HUBS, hub), retire: ids(r), ...budget(r), forced: r.bool() })],
  ['setUnit', (r) => ({ id: r.unit(), name: text(r), region: text(r), homes: ids(r) })],
  ['setHub', (r) => ({ id: hubId(r), name: text(r), region: text(r), ...address(r) })],
  ['setMaxAge', maxAge],
  ['revoke', entry],
  ['resolveFork', (r) => r.list(256, entry)],
  null,
  ['setRelease', (r) => r.u8()],
  null,
  null,
  null,
  ['setGrants', (r) => ({ units: r.list(MAX_UNITS, () => r.unit()), present: grant(r), ended: r.list(256, endedGrant), used: r.raw(16) })],
  null,
  ['rotate', rotation],
];

const LEVELS = ['0.3', '0.4', '0.5', '0.5.1'];
const FIRST_LEVEL_CODE = 3;

function levelOfGenesis({ key, value, requestId }) {
  if (value.toString('latin1') !== '0.4') return '0.3';
  if (key.toString('latin1') !== '0.5') return '0.4';
  return requestId.toString('latin1') === '0.5.1' ? '0.5.1' : '0.5';
}

/** Each change makes all its checks before it alters anything, so an invalid one has no effect. */
export class Roster {
  leaves = [];
  hubs = [];
  units = new Map();
  /** Each has `since`, the size of the log at which it begins. */
  epochs = [];
  abandoned = [];
  /** The rotations since `authority`, which is the first key. */
  chain = [];
  hasSecondCutOffRule = false;
  hasSecondForkRule = false;
  #keys = new Set();
  #lastToTakeName = new Map();

  constructor(records) {
    for (const record of records) {
      this.leaves.push(record.leaf);
      this.release ??= levelOfGenesis(record);
      this.hasSecondCutOffRule ||= record.value.toString('latin1') === '2';
      this.hasSecondForkRule ||= record.value.toString('latin1') === '3';
      try {
        this.#apply(record);
      } catch (error) {
        if (!(error instanceof Invalid) || this.leaves.length === 1) throw error;
      }
    }
  }

  get epoch() {
    return this.epochs.at(-1);
  }

  hasPrefix({ unit: id, size, root }) {
    if (id !== 0n || size > this.leaves.length) return false;
    return logRoot(this.leaves.slice(0, Number(size))).equals(root);
  }

  hasRetired(hubKey) {
    const id = this.hubs.findIndex((each) => each.key.equals(hubKey));
    return id >= 0 && !this.epoch.inService.includes(id);
  }

  #apply({ kind, blob }) {
    demand(kind === 'roster', 'a record of log 0 is not of the kind roster');
    const [method, fields] = parse(blob, (r) => {
      r.version();
      const change = CHANGES[r.u8()];
      demand(change, 'unknown roster change');
      return [change[0], change[1](r)];
    });
    demand((method === 'genesis') === (this.leaves.length === 1), 'the genesis must come first');
    this[method](fields);
  }

  #demandNewKeys(nodes) {
    const keys = nodes.map((node) => hex(node.key));
    demand(distinct(keys) && !keys.some((each) => this.#keys.has(each)), 'a key is used twice');
  }

  #demandUsableName({ name, homes }, current) {
    const holder = this.#lastToTakeName.get(name);
    const free = !holder || holder.cutOff || holder.name !== name;
    demand(name !== '' && (free || name === current?.name), "a unit's name is taken");
    demand(homes.every((id) => id < this.hubs.length), 'a home is not enrolled');
  }

  genesis({ authority, millis, ...hubs }) {
    this.authority = authority;
    this.#keys.add(hex(authority));
    this.setMaxAge(millis);
    this.changeHubs({ ...hubs, retire: [], forced: false });
  }

  changeHubs({ add, retire, crashes, liars, forced }) {
    const before = this.epoch?.inService ?? [];
    demand(distinct(retire) && retire.every((id) => before.includes(id)), 'a hub is not in service');
    this.#demandNewKeys(add);
    const hubs = [...this.hubs, ...add];
    const added = add.map((_, i) => this.hubs.length + i);
    const inService = [...before.filter((id) => !retire.includes(id)), ...added];
    const names = inService.map((id) => hubs[id].name);
    demand(distinct(names) && !names.includes(''), "a hub's name is taken");
    demand(hubs.length <= MAX_HUBS, 'there are too many hubs');
    demand(crashes + 2 * liars + 1 <= inService.length, 'the budget needs more hubs');
    this.hubs = hubs;
    add.forEach((node) => this.#keys.add(hex(node.key)));
    const witnesses = inService.length - crashes - liars;
    const [number, since] = [this.epochs.length, this.leaves.length];
    this.epochs.push({ number, since, inService, witnesses, liars, forced });
  }

  enrolUnits(units) {
    this.#demandNewKeys(units);
    units.forEach((each) => this.#demandUsableName(each));
    demand(distinct(units.map(({ name }) => name)), "a unit's name is used twice");
    demand(this.units.size + units.length <= MAX_UNITS, 'there are too many units');
    for (const each of units) {
      const id = (BigInt(this.units.size + 1) << 32n) + BigInt(sha256(each.key).readUInt32BE());
      const enrolled = { ...each, since: this.leaves.length, cutOff: null };
      this.units.set(id, enrolled);
      this.#keys.add(hex(each.key));
      this.#lastToTakeName.set(each.name, enrolled);
    }
  }

  setUnit(change) {
    const current = this.units.get(change.id);
    demand(current, 'the unit is not enrolled');
    this.#demandUsableName(change, current);
    if (current.name !== change.name) this.#lastToTakeName.set(change.name, current);
    current.name = change.name;
  }

  setHub({ id, name }) {
    demand(id < this.hubs.length, 'the hub is not enrolled');
    const taken = this.epoch.inService.some((other) => other !== id && this.hubs[other].name === name);
    demand(name !== '' && !taken, "a hub's name is taken");
    this.hubs[id].name = name;
  }

  setMaxAge(millis) {
    demand(millis > 0, 'the max age is 0');
    this.maxAgeMillis = millis;
  }

  revoke(cutOff) {
    demand(this.units.has(cutOff.unit), 'the unit is not enrolled');
    demand(cutOff.size > 0n || cutOff.root.equals(EMPTY_ROOT), 'an empty cut-off has a root');
    this.units.get(cutOff.unit).cutOff = cutOff;
  }

  setRelease(code) {
    const level = LEVELS[code - FIRST_LEVEL_CODE];
    demand(level !== undefined && level === LEVELS[LEVELS.indexOf(this.release) + 1], 'the release level is not the next');
    this.release = level;
  }

  setGrants({ units, present, ended }) {
    demand(this.release !== '0.3', 'grants need release 0.4');
    demand(units.every((id) => this.units.has(id)), 'the unit is not enrolled');
    demand(units.every((id) => ended.every(({ cutOff }) => cutOff.unit === id && cutOff.size > 0n)), 'a cut-off has no record of its unit');
    for (const unit of units.map((id) => this.units.get(id))) {
      unit.grants = { present, ended, ever: [...(unit.grants?.ever ?? []), present, ...ended.map((one) => one.grant)] };
    }
  }

  rotate(link) {
    this.chain.push(link);
  }

  resolveFork(tips) {
    this.abandoned.push(...tips);
  }
}
