// Upgrades clusters in states that only release 0.1 could reach. See `run` beside this file.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { NEW, OLD } from './site.mjs';
import { NOT_YET, TRUST, append, change, forkRoster, hub, queue, threeHubs, unit, upgradeThreeHubs, water, waterAt } from './steps.mjs';

for (const [when, before] of [['before', true], ['after', false]]) {
  test(`a fork that undid an enrolment, with the loss declared ${when} the upgrade`, async (t) => {
    const site = await threeHubs(t);
    site.run(OLD, 'keygen dropped -o dropped.request');
    forkRoster(site, 'add rival --name=dropped --request=dropped.request');
    const declare = (release) => change(site, release, `set c/authority --force --hub=${hub(0)}`);

    if (before) declare(OLD);
    await upgradeThreeHubs(site);
    if (!before) {
      assert.match(site.run(NEW, `query ${hub(0)} --kind=supply --fresh=5s`, NOT_YET).text, /--force/);
      declare(NEW);
    }

    append(site, NEW, unit(1), water(2));
    assert.equal(waterAt(site, NEW, hub(2)), 3);
    assert.ok(site.json(NEW, `status ${hub(2)}`).declared_loss);
  });
}

test('a change of hubs whose hand-over 0.1 did not finish', async (t) => {
  const site = await threeHubs(t);
  site.run(OLD, 'keygen h2-new -o h2.request');
  change(site, OLD, `replace-hub c/authority h2 --request=h2.request --address=127.0.0.1:${site.port + 3}`);
  site.run(OLD, `join h2-new ${TRUST} --roster=change`);

  await upgradeThreeHubs(site);
  await site.start(NEW, 'hub', 'h2-new');

  append(site, NEW, unit(1), water(2));
  assert.equal(waterAt(site, NEW, 'h2-new'), 3);
});

test('a cut-off of 0.1 that no hub holds is signed again', async (t) => {
  const site = await threeHubs(t);
  // A hub that is then destroyed is the only one to see a clone's record.
  for (const i of [0, 1, 2]) await site.stop(hub(i));
  site.copy(hub(0), 'destroyed');
  site.copy(unit(0), 'clone');
  await site.start(OLD, 'hub', 'destroyed');
  site.run(OLD, 'append clone --via=h0 --wait=10s', { records: [water(500)], ...NOT_YET });
  site.run(OLD, 'roster revoke c/authority u0 --keep=2 --hub=destroyed -o change');
  await site.stop('destroyed');
  for (const i of [0, 1, 2]) await site.start(OLD, 'hub', hub(i));
  append(site, OLD, unit(0), water(20), water(300));
  site.run(OLD, `roster submit ${hub(0)} change --wait=60s`);
  assert.deepEqual(site.json(OLD, `query ${hub(0)} --kind=supply --fresh=60s -o hidden.proof`).results, []);

  await upgradeThreeHubs(site);
  assert.match(site.run(NEW, `query ${hub(0)} --kind=supply --fresh=5s`, NOT_YET).text, /roster revoke --unsaved/);
  change(site, NEW, `revoke c/authority u0 --keep=2 --unsaved --hub=${hub(0)}`);

  assert.equal(waterAt(site, NEW, hub(1)), 21);
  site.run(NEW, `verify hidden.proof ${TRUST} --audit=${hub(1)} --full`);
});

test('a log with ten branches keeps them, and its unit needs a new key', async (t) => {
  const site = await threeHubs(t);
  const clones = Array.from({ length: 10 }, (_, i) => `clone${i}`);
  for (const i of [0, 1, 2]) await site.stop(hub(i));
  clones.forEach((clone, i) => {
    site.copy(unit(0), clone);
    queue(site, OLD, clone, water(2 << i));
  });
  for (const i of [0, 1, 2]) await site.start(OLD, 'hub', hub(i));
  clones.forEach((clone, i) => site.run(OLD, `flush ${clone} --via=h${i % 3} --wait=60s`));
  site.run(OLD, `query ${hub(0)} --kind=supply --fresh=60s -o branches.proof`);

  await upgradeThreeHubs(site);

  assert.equal(waterAt(site, NEW, hub(1)), 2047);
  site.run(NEW, `verify branches.proof ${TRUST} --audit=${hub(1)} --full`);
  const refused = site.run(NEW, `append ${clones[0]} --wait=5s`, { records: [water(5000)], ...NOT_YET });
  assert.match(refused.text, /forked too often/);
  site.run(NEW, `export ${clones[0]} -o unsaved.export`);
  site.run(NEW, `ingest ${hub(0)} unsaved.export`);
  assert.equal(waterAt(site, NEW, hub(0)), 7047);
});
