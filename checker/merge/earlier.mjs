// spec/frozen/record-1.md.
import { hex, sha256 } from '../codec.mjs';
import { ROLES } from '../record.mjs';
import { total } from './order.mjs';

const MAX_OLD_TAKES = 1000;

export const isOfVersion1 = ({ version, role }) => version === 1 || role === ROLES[3];

export const isMark = ({ unit, position, root }) =>
  unit === 0n && position === 0n && root.subarray(0, 8).toString('latin1') === 'carried!';

/** What a record's request id spells. */
export function spelledBy(record) {
  const { op, blob, role, id, origin, requestId } = record;
  const spelled = isOfVersion1(record) ? requestId : '';
  const inAdd = op === 'add' ? spelled : '';
  const importName = /^(?:import|restate1):([0-9a-f]{16,}):/.exec(spelled)?.[1];
  const isOldRow = /^import:[0-9a-f]{16,}:[0-9]+$/.test(inAdd);
  const isSample = isOldRow && [1, 2].includes(blob[0]) && blob.length % 4 === 1 && blob.length <= 65;
  const isTake = role === 'take' || inAdd.startsWith('take:');
  return {
    importName,
    oldImport: importName && `${(origin ?? id).unit}/${importName}`,
    isOldRow,
    isOldUndo: /^import:[0-9a-f]{16,}:undo:[0-9]+$/.test(inAdd),
    isOldCorrection: /^resolve:[0-9a-f]{16,}:[0-9]+$/.test(inAdd),
    oldSample: isSample ? (hex(blob.subarray(1)).match(/.{8}/g) ?? []) : null,
    restates: op === 'set' ? /^restate1:[0-9a-f]{16,24}:([0-9a-f]{1,16}-[0-9]+-[0-9a-f]{64})$/.exec(spelled)?.[1] : null,
    isTake,
    decision: isTake ? /^(take:[0-9a-f]{16,}):/.exec(requestId)?.[1] : null,
  };
}

/** Marks the takes of 0.2 among the records of one entry. */
export function markOldTakes(records) {
  let [decision, taken] = [null, 0];
  for (const record of records) {
    const subtracts = record.op === 'add' && record.amount < 0n && isOfVersion1(record) && record.requestId === '';
    if (decision && subtracts && record.time === decision.time && taken++ < MAX_OLD_TAKES) {
      const isPart = decision.value.toString('latin1').startsWith('{"proof_part":');
      const name = decision.requestId || (isPart ? `take:${hex(sha256(decision.key))}` : null);
      Object.assign(record, { isTake: true, isOldTake: true, decision: name });
    } else {
      [decision, taken] = [record.op === 'log' && record.kind === 'decision' ? record : null, 0];
    }
  }
}

export const cancelOut = (records) =>
  total(records) === 0n && 2 * records.filter(({ isOldRow }) => isOldRow).length === records.length;
