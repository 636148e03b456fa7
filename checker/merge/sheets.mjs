// "Sheets" in spec/merge.md.
import { fold } from './fold.mjs';
import { byRank, groupBy, highest } from './order.mjs';

const follows = ({ sheet }, other) => sheet.version !== other.sheet.version && sheet.follows.includes(other.sheet.version);
const sheetName = (kind, name) => JSON.stringify([kind, name]);

/** The sheets, judged only by the records that `sees` lets through. */
export class Sheets {
  #chosen = new Map();
  #replacers;
  #withRows;

  constructor(records, sees) {
    const isHeeded = (record) => record.op === 'sheet' && record.stands && sees(record);
    const isReturn = ({ sheet }) => records.version > 1 && sheet.follows.includes(sheet.version);
    const standing = records.all.filter(isHeeded);
    for (const [name, all] of groupBy(standing, ({ kind, key }) => sheetName(kind, key))) {
      const last = records.lastOfEachBranch(all.filter(({ isSpare }) => !isSpare)).filter(({ superseders }) => !superseders.some(isHeeded));
      const candidates = last.filter((one) => isReturn(one) || !last.some((other) => byRank(other, one) > 0 && follows(other, one)));
      const unfollowed = candidates.filter((one) => !candidates.some((other) => follows(other, one)));
      const version = highest(unfollowed.length > 0 ? unfollowed : candidates)?.sheet.version;
      const [current] = candidates.filter(({ sheet }) => sheet.version === version).sort(byRank);
      this.#chosen.set(name, { all, candidates, current, rivals: candidates.filter(({ sheet }) => sheet.version !== version) });
    }
    const currents = [...this.#chosen.values()].flatMap(({ current }) => current ?? []);
    this.#withRows = groupBy(currents, ({ kind, key, sheet }) => sheet.parts.length > 0 && sheetName(kind, fold(key)));
    const pairs = standing.flatMap((by) => by.sheet.replaces.map((oldImport) => ({ by, oldImport })));
    this.#replacers = groupBy(pairs, ({ by, oldImport }) => sheetName(by.kind, oldImport));
  }

  /** Its standing `sheet` records, its candidates, the current one if there is any, and the rivals. */
  of(kind, name) {
    return this.#chosen.get(sheetName(kind, name)) ?? { all: [], candidates: [], rivals: [] };
  }

  hasLookAlike(kind, name) {
    return this.#withRows.get(sheetName(kind, fold(name)))?.some(({ key }) => key !== name);
  }

  /** The `sheet` records that replace a record's old import. */
  replacersOf({ kind, id, importName, oldImport }) {
    const names = importName ? [oldImport, `${id.unit}/${importName}`] : [];
    return names.flatMap((name) => this.#replacers.get(sheetName(kind, name)) ?? []).map(({ by }) => by);
  }

  leavesOut(record) {
    const { kind, row } = record;
    return row ? !this.of(kind, row.sheet).current?.sheet.parts.includes(row.part) : this.replacersOf(record).length > 0;
  }
}
