// "Which records count" in spec/merge.md.
import { idText, isMasked, outlineOf } from '../record.mjs';
import { isMark, markOldTakes, spelledBy } from './earlier.mjs';
import { looksLike } from './fold.mjs';
import { formLineOf, linesOf } from './forms.mjs';
import { allows, canSupersede, chargeFor, includes, together } from './grants.mjs';
import { byId, groupBy, idOrder } from './order.mjs';
import { Sheets } from './sheets.mjs';

export const seriesName = (kind, key, op) => JSON.stringify([kind, key, op]);

const MAX_REPORTS_SEARCHED = 16;

/** Takes the reports of one device on one branch, in their order. */
export function unended(reports, searched = MAX_REPORTS_SEARCHED) {
  const ends = ({ device: later }, { device }) => later.clock > device.clock && later.clock > (device.edit ?? device).clock;
  return reports.slice(-searched).filter((report, i, open) => !open.some((later, k) => k > i && ends(later, report)));
}

export const isByAnotherFact = (record, by) => by.series !== record.series || by.name !== record.name;
const isRenamed = (add) => add.op === 'add' && add.status === 'void' && add.superseders.some(({ name }) => name !== add.name);
export const hasOnlyFiles = ({ requestId }) => requestId.startsWith('phone/') && requestId.endsWith('/files');

function markFirstUses(log) {
  const uses = groupBy(log, ({ requestId }) => requestId);
  log.forEach((record) => (record.isFirstOnItsBranch = !record.requestId || uses.get(record.requestId)[0] === record));
}

/** All records at or below a frontier, each with its status. */
export class Records {
  /** In id order, as is every list here. */
  all;
  /** By name: `{kind, key, op, records}`. */
  series = new Map();
  /** Each has the records of one branch that are not excluded, in the log's order. */
  branches = [];
  suspects = new Set();
  #byId = new Map();
  #entries;
  #listing;
  #listingUnknown;
  #logs;
  #countsPending;
  #withPending;

  /**
   * `logs` has the records of each of the frontier's entries but the roster's, each with its `id`.
   * `roster` has `units`, and `hasSecondCutOffRule`. `version` is that of the queries that it is to answer.
   */
  constructor(logs, roster, version, countsPending = false) {
    this.#logs = logs;
    this.#countsPending = countsPending;
    this.version = version;
    this.roster = roster;
    const entries = logs.filter((log) => log.length > 0).map((log) => log.map((record) => this.#take(record)));
    entries.forEach(markOldTakes);
    entries.forEach(markFirstUses);
    this.#entries = groupBy(entries, ([{ id }]) => id.unit);
    this.all = [...this.#byId.values()].sort(byId);
    for (const [name, records] of groupBy(this.all, ({ seriesName: each }) => each)) {
      const [{ kind, key, op }] = records;
      const series = { kind, key, op: op === 'count' ? 'add' : op, records };
      this.series.set(name, series);
      records.forEach((record) => (record.series = series));
    }
    this.#entries.forEach((some, unit) => this.#findGrants(unit, some));
    this.#findStanding();
    this.#findSuperseders();
    this.sheets = new Sheets(this, () => true);
    this.series.forEach((series) => this.#judge(series));
  }

  /** The same records, if the pending ones counted. */
  withPending() {
    return (this.#withPending ??= new Records(this.#logs, this.roster, this.version, true));
  }

  #take(parsed) {
    const text = idText(parsed.id);
    if (!this.#byId.has(text)) {
      const isAmount = ['add', 'count'].includes(parsed.op);
      this.#byId.set(text, {
        ...parsed,
        ...spelledBy(parsed),
        ...(this.version > 1 && formLineOf(parsed)),
        text,
        masked: parsed.origin && isMasked(parsed.origin) ? parsed.origin : null,
        identity: idText(parsed.origin ?? parsed.id),
        ids: [text, idText(parsed.origin ?? parsed.id)],
        seriesName: seriesName(parsed.kind, parsed.key, isAmount ? 'add' : parsed.op),
        amount: isAmount ? BigInt(parsed.value.toString()) : null,
        supersedes: parsed.listed.filter((id) => !isMark(id)),
        status: 'excluded',
        branches: new Set(),
        cutOffs: 0,
      });
    }
    return this.#byId.get(text);
  }

  /** The records of one of the frontier's entries of which this one is a prefix. */
  #logWith({ unit, size, root }) {
    return this.#entries.get(unit)?.find((log) => log[Number(size) - 1]?.id.root.equals(root));
  }

  lacks(entry) {
    return entry.unit !== 0n && entry.size > 0n && !this.#logWith(entry);
  }

  liesIn({ unit, position, root }, entry) {
    if (unit !== entry.unit || position >= entry.size || unit === 0n) return false;
    return this.#logWith(entry)?.[Number(position)].id.root.equals(root) ?? true;
  }

  isWithin({ id, origin }, entries) {
    return entries.some((entry) => this.liesIn(id, entry) || (origin && this.liesIn(origin, entry)));
  }

  /** From each branch, the last of these records. */
  lastOfEachBranch(records) {
    const last = new Map(records.flatMap((record) => [...record.branches].map((branch) => [branch, record])));
    return [...new Set(last.values())].sort(byId);
  }

  #branchesOf(unit, logs) {
    const { cutOff, grants } = this.roster.units.get(unit);
    if (!cutOff) {
      if (grants?.ended.some((one) => this.lacks(one.cutOff) && !includes(grants.present, one.grant))) this.suspects.add(unit);
      return logs;
    }
    const size = Number(cutOff.size);
    if (!this.lacks(cutOff)) return [this.#logWith(cutOff)?.slice(0, size) ?? []];
    this.suspects.add(unit);
    return this.roster.hasSecondCutOffRule ? logs.map((log) => log.slice(0, size - 1)) : logs.filter((log) => log.length < size);
  }

  /** Gives each record of a limited unit the grants that cover it and have room for it. */
  #findGrants(unit, logs) {
    const { grants, cutOff: revoked } = this.roster.units.get(unit);
    const pending = grants && this.#countsPending && !revoked ? [together(grants.ever)] : [];
    for (const log of grants ? logs : []) {
      let used = 0;
      for (const record of log) {
        const isBelowEnd = (cutOff) => !this.lacks(cutOff) || record.id.position < cutOff.size - 1n;
        const ended = grants.ended.filter(({ cutOff }) => this.liesIn(record.id, cutOff) && isBelowEnd(cutOff));
        used += chargeFor(record, this.version);
        record.cutOffs = ended.length;
        record.realGrants = [grants.present, ...ended.map(({ grant }) => grant)].filter(({ quota }) => used <= quota);
        record.grants = [...record.realGrants, ...pending];
        record.isReallyDenied = !record.realGrants.some((grant) => allows(grant, record));
        if (!record.grants.some((grant) => allows(grant, record))) record.status = 'denied';
      }
    }
  }

  #findStanding() {
    this.branches = [...this.#entries].flatMap(([unit, logs]) => this.#branchesOf(unit, logs));
    this.branches.forEach((branch) => branch.forEach((record) => record.branches.add(branch)));
    const left = this.all.filter(({ branches }) => branches.size > 0);
    const uses = groupBy(left.toSorted((a, b) => b.cutOffs - a.cutOffs), ({ id, requestId }) => requestId && `${id.unit}/${requestId}`);
    for (const record of left) {
      record.uses = uses.get(`${record.id.unit}/${record.requestId}`) ?? [record];
      if (record.status === 'denied') continue;
      record.stands = record.uses[0] === record;
      record.status = record.stands ? 'counted' : 'repeat';
    }
    this.#resolveMaskedOrigins();
    const standing = this.all.filter(({ stands }) => stands);
    const copies = groupBy(standing, (record) => record.origin && record.seriesName + record.identity);
    for (const record of standing.filter(({ origin }) => origin)) {
      const original = this.#byId.get(record.identity);
      const originalStands = original?.stands && !original.origin && original.series === record.series;
      record.isSpare = originalStands || copies.get(record.seriesName + record.identity)[0] !== record;
    }
  }

  /** Gives each copy with a masked origin the identity for which that stands. */
  #resolveMaskedOrigins() {
    const masked = this.all.filter(({ origin }) => origin && isMasked(origin));
    if (masked.length === 0) return;
    const sourceOf = ({ origin, id }) => origin ?? id;
    const placeOf = (record, outline) => [record.seriesName, sourceOf(record).unit, sourceOf(record).position, outline.toString('hex')].join();
    const originals = this.all.filter(({ origin, stands }) => !origin || (stands && !isMasked(origin)));
    originals.sort((a, b) => !a.stands - !b.stands || idOrder(sourceOf(a), sourceOf(b)));
    const byPlace = groupBy(originals, (record) => placeOf(record, outlineOf(record)));
    for (const copy of masked) {
      const [original] = byPlace.get(placeOf(copy, copy.origin.root.subarray(8, 16))) ?? [];
      if (original) Object.assign(copy, { origin: sourceOf(original), identity: original.identity, ids: [...copy.ids, original.identity] });
    }
  }

  #findSuperseders() {
    const pairs = this.all.flatMap((by) => by.supersedes.map((id) => ({ by, id })));
    this.#listing = groupBy(pairs, ({ id }) => idText(id));
    this.#listingUnknown = groupBy(pairs, ({ id }) => !isMasked(id) && !this.#byId.has(idText(id)) && `${id.unit}/${id.position}`);
    const isHeeded = ({ stands, status }) => (this.version > 1 ? status !== 'denied' : stands);
    const copies = groupBy(this.all.filter(isHeeded), (record) => record.origin && record.seriesName + record.identity);
    for (const record of this.all) {
      record.supersessions = this.#supersessionsOf(record, copies.get(record.seriesName + record.identity) ?? []);
      record.superseders = [...new Set(record.supersessions.map(({ by }) => by))];
      record.superseded = record.superseders.length > 0;
    }
  }

  /** Each has the record that supersedes, and the unit whose word it takes away. */
  #supersessionsOf(record, copies) {
    const names = [...new Set([record, ...copies].flatMap(({ ids }) => ids))];
    const author = record.id.unit;
    const found = names.flatMap((text) => this.#listing.get(text) ?? []).map(({ by }) => ({ by, author }));
    // An id has a hash of its record, so these steps cannot loop.
    for (let step = record; step?.restates; step = this.#byId.get(step.restates)) {
      found.push(...(this.#listing.get(step.restates) ?? []).map(({ by, id }) => ({ by, author: id.unit, restated: true })));
    }
    return found.filter((each) => each.by.stands && canSupersede(each, record));
  }

  #judge(series) {
    const voids = (by) => by.op === 'add' && by.series === series && (by.name || by.role === 'cancel');
    const readAnew = linesOf(series.records.filter(({ stands }) => stands), 'new');
    const isReadAgain = ({ reading, line }) => reading === 'old' && readAnew.has(line);
    const named = [];
    for (const record of series.records.filter(({ stands }) => stands)) {
      if (record.isSpare) {
        record.status = 'duplicate';
      } else if (this.sheets.leavesOut(record) || isReadAgain(record) || (record.op === 'add' && record.superseders.some(voids))) {
        record.status = 'void';
      } else if (record.name && (record.op === 'add' || (record.op === 'log' && !record.superseded))) {
        named.push(record);
      }
    }
    for (const add of this.version > 1 ? series.records.filter(isRenamed) : []) {
      add.superseders.filter((by) => !isByAnotherFact(add, by) && by.amount === 0n).forEach((by) => (by.isLeftBehind = true));
    }
    for (const all of groupBy(named, ({ name }) => name).values()) {
      const namesake = all.find(({ isLeftBehind }) => !isLeftBehind) ?? all[0];
      all.filter((record) => record !== namesake).forEach((record) => Object.assign(record, { namesake, status: 'duplicate' }));
    }
    series.standing = series.records.filter(({ stands }) => stands);
    series.counted = series.records.filter(({ status }) => status === 'counted');
  }

  /** The record of the frontier with that id, as text. */
  find(text) {
    return this.#byId.get(text);
  }

  /** The records of any status that list this one's id as superseded. */
  listing({ text }) {
    return (this.#listing.get(text) ?? []).map(({ by }) => by);
  }

  /** Whether a record may have meant to supersede this copy, by the id that its origin masks. */
  isMissed(copy) {
    const listing = copy.masked && this.#listingUnknown.get(`${copy.masked.unit}/${copy.masked.position}`);
    return Boolean(listing?.some(({ by }) => by.stands && canSupersede({ by, author: copy.id.unit }, copy)));
  }

  /** The counted records of a `set` series, for each device on each branch. */
  reportsByDevice(series) {
    const reports = series.counted.filter((record) => record.device);
    return [...new Set(reports.flatMap(({ branches }) => [...branches]))]
      .flatMap((branch) => [...groupBy(reports, ({ branches, device }) => branches.has(branch) && device.number).values()]);
  }

  isSettled(record) {
    const nameOf = (unit) => this.roster.units.get(unit)?.name;
    const holdsNameOf = (unit, author) => unit >= author && nameOf(unit) === nameOf(author);
    return record.supersessions
      .filter(({ by, author }) => !(by.device && by.id.unit === author))
      .some(({ by, author }) => looksLike(by, record) || !holdsNameOf(by.id.unit, author));
  }

  /** Takes the counted records of one device on one branch. */
  #lastOfDevice(reports) {
    const settled = reports.findLastIndex((record) => this.isSettled(record));
    const open = reports.slice(settled + 1).filter(({ superseded }) => !superseded);
    if (open.length === 0) return [reports[settled] ?? reports.at(-1)];
    const newest = open.reduce((best, next) => (next.device.clock >= best.device.clock ? next : best));
    const lastEdit = open.filter(({ device }) => device.edit).slice(-1);
    return [open.at(-1), newest, ...lastEdit.filter(({ device }) => device.edit.clock >= newest.device.clock), ...(this.version > 1 ? unended(open) : [])];
  }

  /** Of a `set` series: the last reports of each branch and its devices, and the candidates among them. */
  setValue(series) {
    const own = this.lastOfEachBranch(series.counted.filter(({ device }) => !device));
    const ofDevices = this.reportsByDevice(series).flatMap((some) => this.#lastOfDevice(some));
    const last = [...new Set([...own, ...ofDevices])].sort(byId);
    return { last, candidates: last.filter(({ superseded }) => !superseded) };
  }
}
