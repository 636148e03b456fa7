// Upgrades a cluster of the previous release under load, by the steps in CHANGELOG.md. See `run` beside this file.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { broken, pauses } from './judge.mjs';
import { KIND, startLoad } from './load.mjs';
import { NEW, OLD, Site, eventually } from './site.mjs';
import { TRUST, TURN_ON, append, change, hub, named, road, unit, waterAt } from './steps.mjs';

const RECORDS_IN_A_STEP = 20;

test('hubs go to this release one at a time, with kills, while saving and proving go on', async (t) => {
  // Saving and proving each need 4 of these 6 hubs.
  const site = await Site.create(t, '--hubs=6 --units=5 --crashes=1 --liars=1');
  const hubs = [0, 1, 2, 3, 4, 5].map(hub);
  const units = [0, 1, 2, 3].map(unit);
  await Promise.all(hubs.map((each) => site.start(OLD, 'hub', each)));
  await Promise.all(units.map((each, i) => site.start(i < 3 ? OLD : NEW, 'unit', each)));
  append(site, OLD, unit(4), road('open'));
  const load = startLoad(t, site, { units, hubs });

  const proofs = [];
  /** Every writer gets more saved, and a hub that is up proves it. */
  const goesOn = async (at) => {
    const before = load.saved();
    await eventually(() => assert.ok(load.saved().every((count, i) => count >= before[i] + RECORDS_IN_A_STEP), 'saving has stopped'));
    proofs.push(`${proofs.length}.proof`);
    site.run(OLD, `query ${at} --kind=${KIND} --fresh=60s -o ${proofs.at(-1)}`);
  };
  const restart = async (release, node, signal) => {
    await eventually(async () => assert.ok((await site.status(node)).safe_to_stop, `${node} is not safe to stop`));
    await site.stop(node, signal);
    await site.start(release, 'hub', node);
    await goesOn(node);
  };

  await restart(NEW, hubs[0], 'SIGTERM');
  for (const [i, release] of [OLD, NEW].entries()) {
    for (const at of [0, 1]) site.run(release, `decide ${unit(4)} --hub=${hubs[at]} --fresh=60s --require=road:R12:state=open --ref=MIXED-${i}-${at}`);
  }
  await restart(NEW, hubs[1], 'SIGKILL');
  await restart(OLD, hubs[1], 'SIGKILL');
  await restart(NEW, hubs[1], 'SIGTERM');
  await restart(NEW, hubs[2], 'SIGKILL');

  // With three of each, no quorum is of one release. With two down, every hub that is left is needed.
  await eventually(async () => assert.deepEqual((await site.status(hubs[0])).on_previous_release.filter((name) => name[0] === 'h'), ['h3', 'h4', 'h5']));
  assert.match(site.run(NEW, `roster ${TURN_ON} --hub=${hubs[0]} -o change`, { exits: [1] }).text, /needs 4 hubs .* Only 3/);
  await site.stop(hubs[0], 'SIGKILL');
  await site.stop(hubs[3], 'SIGKILL');
  await goesOn(hubs[1]);
  await goesOn(hubs[4]);
  await site.start(NEW, 'hub', hubs[0]);
  await site.start(NEW, 'hub', hubs[3]);
  await restart(NEW, hubs[4], 'SIGTERM');
  await restart(NEW, hubs[5], 'SIGKILL');

  change(site, NEW, `${TURN_ON} --hub=${hubs[0]}`);
  await goesOn(hubs[5]);
  site.run(NEW, `flush ${unit(4)} --wait=60s`);
  append(site, NEW, unit(4), named(5, 'waybill-1'));
  await restart(NEW, hubs[2], 'SIGKILL');
  const history = await load.stop();
  const seconds = Math.round((history.writes.at(-1).saved - history.writes[0].sent) / 1000);
  const { records } = await site.status(hubs[0]);
  t.diagnostic(`${records} records and ${history.reads.length} reads in ${seconds} s, with pauses of ${JSON.stringify(pauses(history))}`);

  const listing = async (node) => Object.fromEntries(await Promise.all(
    units.map(async (each) => [each, await site.wholeAnswer(node, `kind=${KIND}&key=${each}&history=true`)])));
  const logs = Object.fromEntries(await Promise.all(hubs.map(async (each) => [each, await listing(each)])));
  assert.deepEqual(broken(history, logs).slice(0, 5), []);
  for (const each of hubs) {
    assert.ok(history.reads.some((read) => read.hub === each && read.status === 'complete'), `${each} was never read`);
    assert.doesNotMatch(site.read(`${each}.log`), /malformed/);
    const { lost, suspects, forks, release } = await site.status(each);
    assert.deepEqual({ lost, suspects, forks, release }, { lost: false, suspects: [], forks: [], release: '0.5.1' });
  }
  assert.equal(waterAt(site, NEW, hubs[3]), 5);
  await site.allJson(NEW, proofs.map((file, i) => `verify ${file} ${TRUST} --audit=${hubs[i % hubs.length]} --full`));
  site.run(OLD, `verify ${proofs.at(-1)} ${TRUST}`);

  const lastRead = history.reads.findLast((read) => read.fresh && read.status === 'complete');
  const spoilt = (sums) => broken({ writes: history.writes, reads: [{ ...lastRead, sums: { ...lastRead.sums, ...sums } }] }, {});
  assert.match(spoilt({ [units[0]]: 1 }).join(), /complete without a saved record/);
  assert.match(spoilt({ [units[0]]: lastRead.sums[units[0]] + 1 }).join(), /no prefix/);
});
