// What the previous release can and cannot do once this one's formats are on. See `run` beside this file.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { NEW, OLD, Site, eventually } from './site.mjs';
import { NOT_YET, TRUST, TURN_ON, append, change, hub, named, queue, road, threeHubs, unit, water, waterAt } from './steps.mjs';

test('a hub that stays behind is never complete without a new record, and counts again once upgraded', async (t) => {
  const site = await threeHubs(t);
  for (const i of [0, 1]) await site.upgrade('hub', hub(i));
  await site.stop(hub(1));
  site.copy(hub(1), 'before-the-level');
  await site.start(NEW, 'hub', hub(1));
  assert.match(site.run(NEW, `status ${hub(0)}`).text, /h2.*: still on 0\.3/);

  change(site, NEW, TURN_ON);
  site.run(NEW, `flush ${unit(1)} --wait=60s`);
  append(site, NEW, unit(1), named(20, 'waybill-1'));
  append(site, OLD, unit(0), water(300));

  site.run(OLD, `query ${hub(2)} --kind=supply --fresh=5s`, NOT_YET);
  await eventually(async () => assert.deepEqual((await site.status(hub(0))).need_upgrade, ['h2']));
  site.run(NEW, `export ${hub(0)} -o new.export`);
  site.run(OLD, `ingest ${hub(2)} new.export`, { exits: [1] });
  site.run(NEW, `ingest ${hub(2)} new.export`, { exits: [1, 2] });
  site.run(OLD, `query ${hub(2)} --kind=supply --fresh=5s`, NOT_YET);

  await site.stop(hub(1), 'SIGKILL');
  await assert.rejects(site.start(OLD, 'hub', hub(1)));
  assert.match(site.read(`${hub(1)}.log`), /run the version that wrote it/);
  await site.start(OLD, 'hub', 'before-the-level', '--restored');
  for (const each of [hub(2), 'before-the-level']) site.run(OLD, `query ${each} --kind=supply --fresh=5s`, NOT_YET);
  await site.stop('before-the-level');

  await site.start(NEW, 'hub', hub(1));
  await site.upgrade('hub', hub(2));
  assert.equal(waterAt(site, NEW, hub(2)), 321);
});

test('a unit that has the level before any hub only waits, and goes back to no old release', async (t) => {
  const site = await threeHubs(t);
  for (const i of [0, 1]) await site.upgrade('hub', hub(i));
  assert.match(site.run(NEW, `append ${unit(1)}`, { records: [named(20, 'waybill-1')], exits: [2] }).text, /--release 0\.4/);
  site.run(NEW, `roster ${TURN_ON} -o change`);
  site.run(NEW, `join ${unit(1)} ${TRUST} --roster=change`);
  queue(site, NEW, unit(1), water(4000), named(20, 'waybill-1'));

  assert.match(site.run(NEW, `flush ${unit(1)} --via=h0 --wait=3s`, NOT_YET).text, /yet to turn on/);
  site.run(NEW, `flush ${unit(1)} --via=h2 --wait=3s`, NOT_YET);
  site.run(NEW, `export ${unit(1)} -o unit.export`);
  assert.match(site.run(OLD, `append ${unit(1)} --wait=3s`, { records: [water(7)], exits: [1, 2] }).text, /version/);
  append(site, OLD, unit(0), water(300));
  assert.equal(waterAt(site, OLD, hub(2)), 301);

  site.run(NEW, `roster submit ${hub(0)} change --wait=60s`);
  site.run(NEW, `flush ${unit(1)} --wait=60s`);
  assert.equal(waterAt(site, NEW, hub(1)), 4321);
});

test('a level on the branch of the roster that is given up stays on', async (t) => {
  const site = await threeHubs(t);
  for (const i of [0, 1, 2]) await site.upgrade('hub', hub(i));
  site.copy('c/authority', 'rival');
  change(site, NEW, TURN_ON);
  site.run(NEW, `flush ${unit(1)} --wait=60s`);
  append(site, NEW, unit(1), named(20, 'waybill-1'));
  const { root } = site.json(OLD, 'roster set rival --max-age=40s -o rival.change');

  const resolve = `resolve-fork rival --hub=${hub(0)} --keep=${root}`;
  site.run(OLD, `roster ${resolve} -o change`, { exits: [1, 2] });
  change(site, NEW, resolve);

  append(site, NEW, unit(1), named(300, 'waybill-2'));
  append(site, OLD, unit(0), water(4000));
  assert.equal(waterAt(site, NEW, hub(2)), 4321);
  assert.equal((await site.status(hub(2))).release, '0.4');
});

test('old units, readers and checkers work in a new cluster', async (t) => {
  const site = await Site.create(t, '--hubs=3 --units=3 --crashes=1 --liars=0', NEW);
  for (const i of [0, 1, 2]) await site.start(NEW, 'hub', hub(i));
  site.run(OLD, 'keygen late -o late.request');
  change(site, NEW, 'add c/authority --name=late --request=late.request');
  site.run(OLD, `join late ${TRUST} --via=127.0.0.1:${site.port}`);
  append(site, OLD, 'late', water(1), road('open'));
  append(site, OLD, unit(0), water(300));
  for (const i of [1, 2]) append(site, NEW, unit(i), named(20, 'waybill-1'));

  site.run(NEW, `prove ${hub(0)} --fresh=60s -o new.proof`);
  site.run(OLD, `verify new.proof ${TRUST}`);
  site.run(OLD, `query ${hub(0)} --kind=road --fresh=60s -o road.proof`);
  site.run(OLD, `verify road.proof ${TRUST}`);
  site.run(NEW, `verify road.proof ${TRUST} --audit=${hub(1)} --full`);
  assert.equal(waterAt(site, OLD, hub(1)), 321);

  // An old dispatcher cannot judge the doubts on a key with names.
  const decide = `decide late --hub=${hub(0)} --fresh=60s --require=road:R12:state=open`;
  site.run(OLD, `${decide} --ref=PLAIN`);
  assert.match(site.run(OLD, `${decide} --ref=NAMED --take=supply:water=1`, { exits: [1] }).text, /Upgrade it/);
});

test('an old dispatcher with a grant takes nothing on a go, and its override is not silent', async (t) => {
  const site = await Site.create(t, '--hubs=1 --units=3 --crashes=0 --liars=0', NEW);
  await site.start(NEW, 'hub', hub(0));
  append(site, OLD, unit(0), water(100), road('open'));
  assert.match(change(site, NEW, `set c/authority u0 --writes=decision --hub=${hub(0)}`), /u0 runs release 0\.3/);
  site.run(OLD, `flush ${unit(0)} --wait=60s`);
  const decide = (i) => `decide ${unit(i)} --hub=${hub(0)} --fresh=60s --require=road:R12:state=open --take=supply:water=40`;
  site.run(OLD, `${decide(1)} --ref=UNLIMITED`);

  assert.match(site.run(OLD, `${decide(0)} --ref=LIMITED`, { exits: [1] }).text, /NO-GO.*cannot check/s);
  site.run(OLD, `${decide(0)} --ref=URGENT --override=urgent`, { exits: [4] });

  assert.equal(waterAt(site, NEW, hub(0)), 60);
  assert.match(site.run(OLD, `${decide(1)} --ref=SECOND`, { exits: [1] }).text, /NO-GO/);
  assert.match(site.run(NEW, `${decide(2)} --ref=THIRD`, { exits: [1] }).text, /a take outside its dispatcher's grant/);
  await eventually(async () => assert.equal((await site.status(hub(0))).denied.units[0].unit, 'u0'));
});

test('no hub takes a sealed kind in the clear from an old unit, which seals it once upgraded', async (t) => {
  const site = await Site.create(t, '--hubs=1 --units=1 --crashes=0 --liars=0 --seal=casualty', NEW);
  await site.start(NEW, 'hub', hub(0));
  append(site, OLD, unit(0), water(1));
  queue(site, OLD, unit(0), { kind: 'casualty', key: 'C-1', op: 'set', value: 'MARKED-NAME' }, water(20));
  await eventually(() => assert.match(site.run(OLD, `flush ${unit(0)} --wait=3s`, NOT_YET).text, /upgrade the unit/));

  site.run(NEW, `flush ${unit(0)} --wait=60s`);

  const query = `query ${hub(0)} --kind=casualty --history --fresh=60s`;
  assert.doesNotMatch(site.run(NEW, query).text, /MARKED-NAME/);
  assert.match(site.run(NEW, `${query} --reader=c/reader`).text, /MARKED-NAME/);
  assert.equal(waterAt(site, NEW, hub(0)), 21);
});

test('an import in version 1 is sealed before it is sent, and can still be repeated, replaced and undone', async (t) => {
  const site = await Site.create(t, '--hubs=1 --units=1 --crashes=0 --liars=0 --seal=casualty', NEW);
  const importing = (op) => `import ${unit(0)} ${op}.csv --kind=casualty --op=${op} --key=tag --value=name`;
  const ops = ['set', 'log'];
  for (const op of ops) {
    site.write(`${op}.csv`, `tag,name\n${op}-1,MARKED-ONE\n${op}-2,MARKED-TWO\n`);
    site.run(OLD, `${importing(op)} --wait=0`, NOT_YET);
  }
  await site.start(NEW, 'hub', hub(0));
  site.run(NEW, `flush ${unit(0)} --wait=60s`);

  const query = `query ${hub(0)} --kind=casualty --fresh=60s`;
  const names = () => site.json(NEW, `${query} --reader=c/reader`).results
    .flatMap(({ op, value }) => (op === 'log' ? value.filter((entry) => !entry.superseded).map((entry) => entry.value) : value));
  assert.doesNotMatch(site.run(NEW, `${query} --history`).text, /MARKED/);
  for (const op of ops) site.run(NEW, `${importing(op)} --wait=60s`);
  assert.deepEqual(names(), ['MARKED-ONE', 'MARKED-TWO', 'MARKED-ONE', 'MARKED-TWO']);

  site.run(NEW, `${importing('set')} --undo --wait=60s`);
  site.write('log.csv', 'tag,name\nlog-1,MARKED-ONE\nlog-2,MARKED-MENDED\n');
  const [, earlier] = site.run(NEW, `query ${hub(0)} --kind=casualty --key=log-1 --history --fresh=60s --json`).text.match(/import:([0-9a-f]+):/);
  site.run(NEW, `${importing('log')} --replaces=${earlier} --wait=60s`);
  assert.deepEqual(names(), ['MARKED-ONE', 'MARKED-MENDED']);
  assert.doesNotMatch(site.run(NEW, query).text, /DOUBT|CONTESTED/);
});
