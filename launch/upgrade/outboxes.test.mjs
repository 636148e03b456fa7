// What an earlier release left in an outbox is sent, under the protection that its kind has by then.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { open } from './fixtures.mjs';
import { NEW } from './site.mjs';
import { TRUST, TURN_ON, append, change, hub, objectsIn, unit, waterAt } from './steps.mjs';
import * as stories from './stories/outboxes.mjs';

const READER = '--reader=c/reader';

async function upgraded(t, story) {
  const opened = await open(t, story.releases[0], story);
  await opened.site.start(NEW, 'hub', hub(0));
  return opened;
}

/** Only the second unit can then read casualties. */
async function sealedAfterTheUpgrade(t, story) {
  const { site } = await upgraded(t, story);
  change(site, NEW, TURN_ON);
  change(site, NEW, 'kind c/authority casualty --seal=u1');
  for (const i of [0, 1]) site.run(NEW, `flush ${unit(i)} --wait=60s`);
  return site;
}

test('what 0.4.0 queued under a weaker protection is encrypted again', async (t) => {
  const { site, cases } = await upgraded(t, stories.weakerProtection);
  for (const [i, { kind, before, after }] of cases.entries()) {
    await t.test(`${before}, then ${after}`, () => {
      change(site, NEW, `kind c/authority ${kind} ${after}`);
      site.run(NEW, `flush ${unit(i)} --wait=60s`);

      const readBy = (reader) => site.run(NEW, `query ${hub(0)} --kind=${kind} --history --fresh=60s --reader=${reader}`).text;
      assert.match(readBy(unit(3)), /QUEUED/);
      assert.doesNotMatch(readBy(unit(4)), /QUEUED/);
    });
  }
});

test('rows that 0.4.0 imported into a sealed kind, with plain hashes, are saved', async (t) => {
  const { site } = await upgraded(t, stories.plainRowHashes);
  for (const i of [0, 1]) site.run(NEW, `flush ${unit(i)} --wait=60s`);

  assert.equal(Number(site.json(NEW, `query ${hub(0)} --kind=casualty --fresh=60s`).results[0].value), 10);
});

test("a hub takes what 0.4.0 sealed to a key that is newer than the hub's roster, or older for the same readers", async (t) => {
  const { site } = await upgraded(t, stories.otherSealingKeys);
  site.run(NEW, `roster submit ${hub(0)} change --wait=60s`);
  for (const i of [0, 1]) site.run(NEW, `flush ${unit(i)} --wait=60s`);

  site.run(NEW, `roster submit ${hub(0)} unsent --wait=60s`);
  assert.match(site.run(NEW, `query ${hub(0)} --kind=casualty --fresh=60s ${READER}`).text, /OLDER.*NEWER/s);
});

test('a decision of 0.4.0 that quotes a hidden field is sealed', async (t) => {
  const { site } = await upgraded(t, stories.quotingDecision);
  change(site, NEW, 'kind c/authority casualty --seal=u1 --clear=severity');
  site.run(NEW, `flush ${unit(0)} --wait=60s`);

  const query = `query ${hub(0)} --kind=decision --fresh=60s --json`;
  assert.doesNotMatch(site.run(NEW, query).text, /QUOTED/);
  assert.match(site.run(NEW, `${query} --reader=${unit(1)}`).text, /QUOTED/);
});

test('a protected entry keeps the name that 0.4.0 gave it, so one that was withdrawn is in doubt when it comes again', async (t) => {
  const { site } = await upgraded(t, stories.namedEntries);
  const imports = (last) => {
    site.write('list.csv', `camp,who\nA,Ann\nA,Ann\nA,Bob\nB,${last}\n`);
    const command = `import ${unit(0)} list.csv --kind=casualty --op=log --key=camp --value=who --sheet=list --wait=60s`;
    const [, code] = site.run(NEW, command, { exits: [2] }).text.match(/--accept (\w+)/);
    site.run(NEW, `${command} --accept=${code}`);
  };
  const campA = () => site.json(NEW, `query ${hub(0)} --kind=casualty --key=A --fresh=60s ${READER}`);
  const bob = objectsIn(campA()).find((each) => each.value === 'Bob').record_id;
  append(site, NEW, unit(1), { kind: 'casualty', key: 'A', op: 'log', value: 'found', supersedes: [bob] });

  for (const last of ['Cyril', 'Cyrus']) {
    imports(last);
    assert.match(JSON.stringify(campA()), /revived/);
    assert.equal(objectsIn(campA()).filter((each) => each.value === 'Ann').length, 2);
  }
});

test('an export replaces nothing that an export of 0.4.0 in the same folder has taken', async (t) => {
  const { site } = await open(t, '0.4.0', stories.unnotedExport);
  site.run(NEW, 'roster kind c/authority casualty --seal=u1 -o change');
  site.run(NEW, `join ${unit(0)} ${TRUST} --roster=change`);
  site.run(NEW, `export ${unit(0)} -o tuesday`);
  await site.start(NEW, 'hub', hub(0));
  for (const file of ['monday', 'tuesday']) site.run(NEW, `ingest ${hub(0)} ${file}`, { exits: [0, 3] });

  assert.doesNotMatch(site.read('tuesday'), /LATER/);
  const roads = site.run(NEW, `query ${hub(0)} --kind=road --fresh=60s`).text;
  assert.match(roads, /open/);
  assert.doesNotMatch(roads, /closed/);
});

test('what 0.3 queued in the clear is sealed before it is sent', async (t) => {
  const site = await sealedAfterTheUpgrade(t, stories.clearRecords);

  const query = `query ${hub(0)} --kind=casualty --history --fresh=60s`;
  assert.doesNotMatch(site.run(NEW, query).text, /MARKED-NAME/);
  assert.match(site.run(NEW, `${query} --reader=${unit(1)}`).text, /MARKED-NAME/);
  assert.equal(waterAt(site, NEW, hub(0)), 21);
});

test('an import of 0.3 is sealed before it is sent, and can still be repeated, replaced and undone', async (t) => {
  const site = await sealedAfterTheUpgrade(t, stories.clearImports);
  const importing = (op) => `import ${unit(0)} ${op}.csv --kind=casualty --op=${op} --key=tag --value=name`;
  const ops = ['set', 'log'];

  const query = `query ${hub(0)} --kind=casualty --fresh=60s`;
  const names = () => site.json(NEW, `${query} --reader=${unit(1)}`).results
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
