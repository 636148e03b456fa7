// Plays the transcripts that the Java merge plays.
import assert from 'node:assert/strict';
import { readFileSync, readdirSync } from 'node:fs';
import { test } from 'node:test';
import { CAUSES } from '../merge/doubts.mjs';
import { rowsOf } from '../merge/rows.mjs';
import { Story } from './story.mjs';

const FOLDER = new URL('../../merge/src/test/resources/transcripts/', import.meta.url);

/** What the merge gives for a line that expects something. */
function found(records, what, subject) {
  const rows = (type, more) => rowsOf(records, { type, keys: { kind: 'k', key: subject, exact: true }, ...more });
  const labels = (some) => some.flatMap(({ record }) => record?.label ?? []);
  return {
    sum: () => rows('values').flatMap(({ parts }) => (parts ? `${parts.reduce((all, { sum }) => all + sum, 0n)}` : [])),
    set: () => rows('values').flatMap(({ candidates = [] }) => candidates.map(({ value }) => `${value}`)),
    log: () => labels(rows('values')),
    status: () => records.all.filter(({ label }) => label === subject).map(({ status }) => status),
    doubts: () => rows('doubts').map(({ cause, record, series }) => `${CAUSES[cause][0]}:${record?.label ?? series.key}`),
    named: () => labels(rowsOf(records, { type: 'named', keys: { kind: 'k', key: '', exact: false }, name: subject })),
    counts: () => labels(rows('counts')),
    newest: () => labels(rows('newest', { until: 2n ** 63n - 1n, anyChange: false })),
  }[what]();
}

for (const file of readdirSync(FOLDER).filter((name) => name.endsWith('.txt'))) {
  const text = readFileSync(new URL(file, FOLDER), 'utf8').replace(/#.*/g, '');
  for (const [title, ...lines] of text.split(/^case /m).slice(1).map((each) => each.split('\n'))) {
    test(`${file}: ${title}`, () => {
      const story = new Story();
      let version = 4;
      for (const words of lines.filter((line) => line.trim()).map((line) => line.trim().split(/ +/))) {
        if (words[0] === 'version') version = Number(words[1]);
        if (words[0] === 'version' || story.play(words)) continue;
        const [what, subject, ...expected] = words;
        assert.deepEqual(found(story.merged(version), what, subject).sort(), expected.filter((word) => word !== '-').sort(), words.join(' '));
      }
    });
  }
}
