// Checks the history of load.mjs against the promises, and measures its pauses.

/** Hubs round an age to whole milliseconds. */
const ROUNDING_MILLIS = 2;

const groups = (items, keyOf) => items.reduce((all, item) => {
  (all[keyOf(item)] ??= []).push(item);
  return all;
}, {});

/** How many of 1, 2, 3… make that sum. A fraction if one is missing or counted twice. */
const recordsIn = (sum) => (Math.sqrt(8 * sum + 1) - 1) / 2;

/** What the history breaks. `logs` has, for each hub and then each unit, the records that it lists at the end. */
export function broken({ writes, reads }, logs) {
  const faults = [];
  const byUnit = Object.entries(groups(writes, (write) => write.unit));
  const answers = new Map();
  for (const read of reads) {
    const fault = (text) => faults.push(`${text}: ${JSON.stringify(read)}`);
    const answer = JSON.stringify(read.sums);
    if ((answers.get(read.root) ?? answer) !== answer) fault('another answer at the same root');
    answers.set(read.root, answer);
    const since = read.asked - (read.fresh ? 0 : read.age + ROUNDING_MILLIS);
    for (const [unit, own] of byUnit) {
      const held = recordsIn(read.sums[unit] ?? 0);
      if (!Number.isInteger(held)) fault(`no prefix of ${unit}`);
      else if (held > own.length || own[held - 1]?.sent > read.answered) fault(`more than ${unit} had sent`);
      else if (read.status === 'complete' && own[held]?.saved < since) fault(`complete without a saved record of ${unit}`);
    }
  }
  for (const [hub, listed] of Object.entries(logs)) {
    for (const [unit, own] of byUnit) {
      const expected = JSON.stringify(own.map(({ seq, amount }) => [seq, amount, 'counted']));
      const found = JSON.stringify(listed[unit].map(({ seq, value, state }) => [seq, Number(value), state]));
      if (found !== expected) faults.push(`${hub} does not list exactly what ${unit} had saved, in order`);
    }
  }
  return faults;
}

/** The longest that a writer waited for a save, and that no hub gave a complete answer to a fresh read. */
export function pauses({ writes, reads }) {
  const saving = Object.entries(groups(writes, (write) => write.unit))
    .map(([unit, own]) => [unit, Math.round(own.reduce((most, write) => Math.max(most, write.saved - write.sent), 0))]);
  const proved = reads.filter((read) => read.fresh && read.status === 'complete').map((read) => read.answered);
  const proving = proved.slice(1).reduce((most, time, i) => Math.max(most, time - proved[i]), 0);
  return { savingMillis: Object.fromEntries(saving), provingMillis: Math.round(proving) };
}
