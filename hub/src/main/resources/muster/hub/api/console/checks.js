// Puts in words what the hub says that a decision on each key would meet. It judges nothing itself.

import { getText } from "./hub.js";
import { count, some } from "./text.js";

const PATIENCE_MILLIS = 90_000;
const MAX_WARNINGS = 100;

const unitsOf = ({ denied }) => some([...new Set(denied.map(({ unit }) => unit))]);

const standsForMore = ({ cause }) => cause === "more";

export const isInDoubt = (finding) => Boolean(finding?.doubts.length || finding?.pending);

/** For the key's own row. Null if no denied record bears on it. */
export function deniedNote(finding) {
  if (finding?.denied.length) return `A report from ${unitsOf(finding)} is outside that unit's grant, and does not count. See History.`;
  return finding?.pending ? "A grant denies records that bear on it." : null;
}

function warningsOn(finding) {
  const from = finding.denied.length ? `, from ${unitsOf(finding)}` : "";
  const pending = `${JSON.stringify(finding.key)} would read otherwise but for denied records${from}. Settle it, or have the authority admit them or revoke their unit.`;
  return [...(finding.pending ? [pending] : []), ...finding.doubts.filter((doubt) => !standsForMore(doubt)).map(({ text }) => text)];
}

const cutShort = (lines) =>
  lines.length > MAX_WARNINGS ? [...lines.slice(0, MAX_WARNINGS), `And ${count(lines.length - MAX_WARNINGS)} more. Open a key that is marked to see its own.`] : lines;

/** `findings` is by key. A page with no evidence cannot be checked, and is provisional. */
export async function checkKeys(kind, pages, dropped) {
  const checked = [];
  for (const { evidence } of pages.filter((page) => page.evidence)) {
    checked.push(JSON.parse(await getText("checks", { kind, query: evidence.query, proof: evidence.proof_hash }, PATIENCE_MILLIS, dropped)));
  }
  const findings = new Map(checked.flatMap(({ results }) => results).map((finding) => [finding.key, finding]));
  const warnings = [...new Set([...findings.values()].flatMap(warningsOn))];
  // The hub's word that it has not listed all is never among what is cut.
  const unlisted = new Set([...findings.values()].flatMap(({ doubts }) => doubts.filter(standsForMore)).map(({ text }) => text));
  const denials = [...findings.values()].filter((finding) => finding.denied.length && !finding.pending)
    .map((finding) => `${JSON.stringify(finding.key)}: ${deniedNote(finding)}`);
  return { findings, denials: cutShort(denials), doubts: [...cutShort(warnings), ...unlisted], lookAlikes: checked[0]?.look_alikes ?? [] };
}
