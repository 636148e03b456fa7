// Records a release's fixtures, once, with its own program: OLD_MUSTER=its/bin/muster node launch/upgrade/record.mjs [STORY...]
import { execFileSync } from 'node:child_process';
import { describe, it } from 'node:test';
import { record } from './fixtures.mjs';
import { OLD } from './site.mjs';
import { field } from './stories/field.mjs';
import * as firstRelease from './stories/first-release.mjs';
import { history } from './stories/history.mjs';
import * as outboxes from './stories/outboxes.mjs';
import { protectedKinds } from './stories/protected.mjs';
import { stored } from './stories/stored.mjs';

const [release] = execFileSync(OLD, ['--version'], { encoding: 'utf8' }).match(/[\d.]+/);
const asked = process.argv.slice(2);

describe(release, () => {
  for (const story of [stored, history, protectedKinds, field, ...Object.values(firstRelease), ...Object.values(outboxes)]) {
    if (story.releases.includes(release) && (asked.length === 0 || asked.includes(story.name))) {
      it(story.name, (test) => record(test, OLD, release, story));
    }
  }
});
