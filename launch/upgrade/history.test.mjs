// Starts this release on a cluster that an earlier one left with a long history.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { isAskedFor, open } from './fixtures.mjs';
import { NEW } from './site.mjs';
import { DECIDE, TRUST, TURN_ON, append, change, hub, unit, water, waterAt } from './steps.mjs';
import { HUBS, IMPORT, history } from './stories/history.mjs';

async function goesOn(t, release) {
  const { site, answers, total: before } = await open(t, release, history);
  const total = before + 100_000 + 200_000;
  await Promise.all(HUBS.map((each) => site.start(NEW, 'hub', each)));

  await t.test('upgraded units send their outboxes, and nothing is lost or counted twice', async () => {
    await site.start(NEW, 'unit', unit(4));
    for (const i of [0, 4, 5]) site.run(NEW, `flush ${unit(i)} --wait=60s`);
    append(site, NEW, unit(0), water(1, 'w-2'));
    site.run(NEW, `append ${unit(0)}`, { records: [water(2, 'w-2')], exits: [2] });
    append(site, NEW, 'clone', water(100_000));
    site.run(NEW, IMPORT);
    site.run(NEW, `join late ${TRUST} --via=127.0.0.1:${site.port}`);
    append(site, NEW, 'late', water(200_000));
    site.run(NEW, `ingest ${HUBS[0]} old.export`);

    for (const each of HUBS) {
      assert.equal(waterAt(site, NEW, each), total);
      const stock = site.json(NEW, `query ${each} --kind=stock`).results;
      assert.deepEqual(stock.map((row) => Number(row.value)), [6, 7]);
      const status = site.json(NEW, `status ${each}`);
      assert.deepEqual(status.peers.map((peer) => peer.version), Array(4).fill(status.version));
      assert.deepEqual([status.forks, status.suspects, status.lost], [['u2'], [], false]);
    }
  });

  await t.test('old proofs and decisions verify, and old frontiers give the same answers', () => {
    answers.forEach(({ question, file, root, results }, i) => {
      const each = HUBS[i % HUBS.length];
      const again = site.json(NEW, `query ${each} ${question} --at=${file} -o again.proof`);
      assert.deepEqual({ root: again.root, results: again.results }, { root, results }, question);
      const { text } = site.run(NEW, `verify ${file} ${TRUST} --audit=${each} --full`);
      assert.match(text, /^Valid, complete/);
      if (question.includes('TRUCK')) assert.match(text, /Decision +TRUCK-\d/);
    });
  });

  await t.test('old tokens and the old authority still work', () => {
    change(site, NEW, TURN_ON);
    site.run(NEW, `flush ${unit(7)} --wait=60s`);
    const { url } = JSON.parse(site.read(`${hub(0)}/api.json`));
    site.write('desk.json', JSON.stringify({ ...JSON.parse(site.read('desk.json')), url }));
    assert.equal(waterAt(site, NEW, 'desk.json'), total);
    site.run(NEW, `${DECIDE} --hub=desk.json --ref=TRUCK-4`);
    change(site, NEW, `revoke c/authority u3 --keep=2 --hub=${hub(0)}`);
    assert.equal(waterAt(site, NEW, HUBS[2]), total + 900);
  });
}

for (const release of history.releases.filter(isAskedFor)) test(`a cluster of ${release} with a history`, (t) => goesOn(t, release));
