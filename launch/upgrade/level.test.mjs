// What the previous release can and cannot do once this one's level is on. See `run` beside this file.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { NEW, OLD, Site, eventually } from './site.mjs';
import { NOT_YET, THREE_HUBS, TRUST, TURN_ON, append, casualty, change, hub, named, road, startHubs, startThreeHubs, unit, water, waterAt } from './steps.mjs';

async function threeHubs(t) {
  const site = await Site.create(t, THREE_HUBS);
  await startThreeHubs(site);
  return site;
}

for (const signal of ['SIGTERM', 'SIGKILL']) {
  test(`before the level, a hub that was upgraded and ended by ${signal} can go back`, async (t) => {
    const site = await threeHubs(t);
    await site.upgrade('hub', hub(0));
    await site.stop(hub(0), signal);

    await site.start(OLD, 'hub', hub(0));
    assert.equal(waterAt(site, OLD, hub(0)), 1);
  });
}

test('a hub that stays behind is never complete without a new record, and counts again once upgraded', async (t) => {
  const site = await threeHubs(t);
  for (const i of [0, 1]) await site.upgrade('hub', hub(i));
  await eventually(() => assert.match(site.run(NEW, `status ${hub(0)}`).text, /h2.*: still on 0\.5/));

  change(site, NEW, TURN_ON);
  await eventually(async () => assert.deepEqual((await site.status(hub(0))).need_upgrade, ['h2']));
  append(site, NEW, unit(1), named(20, 'waybill-1'));
  append(site, OLD, unit(0), water(300));
  site.run(OLD, `query ${hub(2)} --kind=supply --fresh=5s`, NOT_YET);

  await site.upgrade('hub', hub(2));
  assert.equal(waterAt(site, NEW, hub(2)), 321);

  await site.stop(hub(1), 'SIGKILL');
  await site.start(OLD, 'hub', hub(1));
  site.run(OLD, `query ${hub(1)} --kind=supply --fresh=5s`, NOT_YET);
});

test('a unit that has the level before any hub goes on saving, at hubs of both releases', async (t) => {
  const site = await threeHubs(t);
  for (const i of [0, 1]) await site.upgrade('hub', hub(i));
  site.run(NEW, `roster ${TURN_ON} -o change`);
  site.run(NEW, `join ${unit(1)} ${TRUST} --roster=change`);

  const large = { ...water(20), blob: 'A'.repeat(800_000) };
  for (const via of ['h2', 'h0']) site.run(NEW, `append ${unit(1)} --via=${via} --wait=60s`, { records: [large] });
  assert.equal(waterAt(site, OLD, hub(2)), 41);
});

test('a level on the branch of the roster that is given up stays on', async (t) => {
  const site = await threeHubs(t);
  for (const i of [0, 1, 2]) await site.upgrade('hub', hub(i));
  site.copy('c/authority', 'rival');
  change(site, NEW, TURN_ON);
  site.run(NEW, `flush ${unit(1)} --wait=60s`);
  append(site, NEW, unit(1), named(20, 'waybill-1'));
  const { root } = site.json(OLD, 'roster set rival --max-age=40s -o rival.change');

  change(site, NEW, `resolve-fork rival --hub=${hub(0)} --keep=${root}`);

  append(site, NEW, unit(1), named(300, 'waybill-2'));
  append(site, OLD, unit(0), water(4000));
  assert.equal(waterAt(site, NEW, hub(2)), 4321);
  assert.equal((await site.status(hub(2))).release, '0.5.1');
});

test('old units, readers and checkers work in a new cluster', async (t) => {
  const site = await Site.create(t, '--hubs=3 --units=3 --crashes=1 --liars=0 --seal=casualty', NEW);
  await startHubs(site, NEW, 3);
  site.run(OLD, 'keygen late -o late.request');
  change(site, NEW, 'add c/authority --name=late --request=late.request');
  site.run(OLD, `join late ${TRUST} --via=127.0.0.1:${site.port}`);
  append(site, OLD, 'late', water(1), road('open'));
  append(site, OLD, unit(0), water(300), casualty('C-1', 'MARKED-NAME'));
  for (const i of [1, 2]) append(site, NEW, unit(i), named(20, 'WB-1001'));

  site.run(NEW, `prove ${hub(0)} --fresh=60s -o new.proof`);
  site.run(OLD, `verify new.proof ${TRUST}`);
  site.run(OLD, `query ${hub(0)} --kind=road --fresh=60s -o road.proof`);
  site.run(OLD, `verify road.proof ${TRUST}`);
  site.run(NEW, `verify road.proof ${TRUST} --audit=${hub(1)} --full`);
  assert.equal(waterAt(site, OLD, hub(1)), 321);
  site.run(OLD, `decide late --hub=${hub(0)} --fresh=60s --require=road:R12:state=open --ref=PLAIN --take=supply:water=1`);

  const query = `query ${hub(0)} --kind=casualty --fresh=60s`;
  assert.doesNotMatch(site.run(NEW, query).text, /MARKED-NAME/);
  assert.match(site.run(OLD, `${query} --reader=c/reader`).text, /MARKED-NAME/);
});

test('an old unit in a new cluster is held to its grant', async (t) => {
  const site = await Site.create(t, '--hubs=1 --units=2 --crashes=0 --liars=0', NEW);
  await startHubs(site, NEW, 1);
  append(site, OLD, unit(0), water(100));
  change(site, NEW, `set c/authority u0 --writes=road --hub=${hub(0)}`);
  site.run(OLD, `flush ${unit(0)} --wait=60s`);

  site.run(OLD, `append ${unit(0)} --wait=60s`, { records: [water(20)], exits: [1, 2] });
  assert.equal(waterAt(site, OLD, hub(0)), 100);
});
