// "Grants" in spec/merge.md.
import { isMasked } from '../record.mjs';

const RIGHTS = ['writes', 'supersedes', 'counts'];
const has = (areas, kind, key) => areas.some((area) => ['*', kind].includes(area.kind) && key.startsWith(area.prefix));

function allowsPlainly({ writes, supersedes, counts }, { op, kind, key }) {
  return has({ count: counts, sheet: supersedes }[op] ?? writes, kind, key);
}

/** Whether one grant allows all that another does. */
export const includes = (grant, other) =>
  grant.quota >= other.quota &&
  RIGHTS.every((right) => other[right].every(({ kind, prefix }) => has(grant[right], kind, prefix)));

/** All their areas, with no quota. */
export const together = (grants) =>
  ({ ...Object.fromEntries(RIGHTS.map((right) => [right, grants.flatMap((grant) => grant[right])])), quota: Infinity });

/** What a record uses up of a quota. */
export function chargeFor({ quotaBytes, origin, id, protection, attachments, value }, version) {
  if (version === 1 || !origin || (origin.unit !== id.unit && !isMasked(origin))) return quotaBytes;
  const ofEncryption = protection ? 384 + 96 * (attachments?.count ?? 0) + Math.min(value.length, protection.length) : 0;
  return Math.max(16, quotaBytes - 50 - ofEncryption);
}

/** But for the quota. */
export function allows(grant, record) {
  const { op, kind, key, sheet, origin, supersedes, id } = record;
  if (!allowsPlainly(grant, record)) return false;
  if (op === 'sheet') return sheet.replaces.length === 0 || has(grant.supersedes, kind, '');
  const keepsToItself = [origin ?? id, ...supersedes].every(({ unit }) => unit === id.unit);
  return op === 'count' || keepsToItself || has(grant.supersedes, kind, key);
}

/** Whether one record can supersede another, which is the word of the unit `author`. */
export function canSupersede({ by, author, restated }, record) {
  const grants = record.isReallyDenied && by.id.unit !== author && !restated ? by.realGrants : by.grants;
  const needsNoMore = by.id.unit === author || record.op === 'count';
  return grants?.some((grant) => has(grant.supersedes, record.kind, record.key) || (needsNoMore && allowsPlainly(grant, record))) ?? true;
}
