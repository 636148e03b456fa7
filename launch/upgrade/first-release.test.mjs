// Starts this release on clusters in states that only release 0.1 could reach.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { open } from './fixtures.mjs';
import { NEW } from './site.mjs';
import { NOT_YET, TRUST, append, change, hub, startHubs, unit, water, waterAt } from './steps.mjs';
import { declaredLoss, lostCutOff, tenBranches, undeclaredLoss, unfinishedHandOver } from './stories/first-release.mjs';

async function upgraded(t, story) {
  const { site } = await open(t, '0.1.0', story);
  await startHubs(site, NEW, 3);
  return site;
}

for (const [when, story] of [['before', declaredLoss], ['after', undeclaredLoss]]) {
  test(`a fork that undid an enrolment, with the loss declared ${when} the upgrade`, async (t) => {
    const site = await upgraded(t, story);
    if (story === undeclaredLoss) {
      assert.match(site.run(NEW, `query ${hub(0)} --kind=supply --fresh=5s`, NOT_YET).text, /--force/);
      change(site, NEW, `set c/authority --force --hub=${hub(0)}`);
    }

    append(site, NEW, unit(1), water(2));
    assert.equal(waterAt(site, NEW, hub(2)), 3);
    assert.ok(site.json(NEW, `status ${hub(2)}`).declared_loss);
  });
}

test('a change of hubs whose hand-over 0.1 did not finish', async (t) => {
  const site = await upgraded(t, unfinishedHandOver);
  await site.start(NEW, 'hub', 'h2-new');

  append(site, NEW, unit(1), water(2));
  assert.equal(waterAt(site, NEW, 'h2-new'), 3);
});

test('a cut-off of 0.1 that no hub holds is signed again', async (t) => {
  const site = await upgraded(t, lostCutOff);
  assert.match(site.run(NEW, `query ${hub(0)} --kind=supply --fresh=5s`, NOT_YET).text, /roster revoke --unsaved/);
  change(site, NEW, `revoke c/authority u0 --keep=2 --unsaved --hub=${hub(0)}`);

  assert.equal(waterAt(site, NEW, hub(1)), 21);
  site.run(NEW, `verify hidden.proof ${TRUST} --audit=${hub(1)} --full`);
});

test('a log with ten branches keeps them, and its unit needs a new key', async (t) => {
  const site = await upgraded(t, tenBranches);

  assert.equal(waterAt(site, NEW, hub(1)), 2047);
  site.run(NEW, `verify branches.proof ${TRUST} --audit=${hub(1)} --full`);
  const refused = site.run(NEW, `append clone0 --wait=5s`, { records: [water(5000)], ...NOT_YET });
  assert.match(refused.text, /forked too often/);
  site.run(NEW, `export clone0 -o unsaved.export`);
  site.run(NEW, `ingest ${hub(0)} unsaved.export`);
  assert.equal(waterAt(site, NEW, hub(0)), 7047);
});
