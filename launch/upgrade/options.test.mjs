// See `run` beside this file.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { NEW, OLD, Site } from './site.mjs';

test('no command or option of the previous release is gone', (t) => {
  const site = new Site(t);
  const compare = (command) => {
    const [was, now] = [OLD, NEW].map((release) => site.run(release, `${command} --help`.trim()).stdout);
    const optionsIn = (help) => help.match(/(?<=^ {2}(?:-\w, | {4}))--[\w-]+/gm);
    assert.deepEqual(optionsIn(was).filter((option) => !optionsIn(now).includes(option)), [], command);
    was.split(/^Commands:$/m)[1]?.match(/(?<=^ {2})[a-z][\w-]*/gm).forEach((word) => compare(`${command} ${word}`));
  };
  compare('');
});
