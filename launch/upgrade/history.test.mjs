// Upgrades a cluster that an earlier release made, by the steps in CHANGELOG.md. See `run` beside this file.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { FROM, NEW, OLD, Site, eventually } from './site.mjs';
import { DECIDE, NOT_YET, TRUST, append, change, forkRoster, hub, queue, road, threeHubs, unit, water, waterAt } from './steps.mjs';

test('a cluster with a history, one node at a time', async (t) => {
  // Saving needs 4 of these 5 hubs, and proving needs 3.
  const site = await Site.create(t, '--hubs=5 --units=8 --crashes=1 --liars=1');
  const hubs = [hub(0), hub(1), hub(2), hub(3), 'h4-new'];
  const QUESTIONS = [
    '--kind=supply', '--kind=supply --history', '--kind=road --key=R12', '--kind=stock', '--kind=note --blobs',
    '--kind=decision --key=TRUCK-1', '--kind=decision --key=TRUCK-2', '--kind=decision --key=TRUCK-3',
    '--unit=u2', '--unit=u3',
  ];
  const IMPORT = `import ${unit(1)} stock.csv --kind=stock --op=add --key=depot --value=count`;
  const answers = [];
  const remember = async (...questions) => {
    const files = questions.map((_, i) => `${answers.length + i}.proof`);
    const pages = await site.allJson(OLD, questions.map((question, i) => `query ${hub(1)} ${question} --fresh=60s -o ${files[i]}`));
    pages.forEach(({ root, results }, i) => {
      assert.notEqual(results.length, 0, questions[i]);
      answers.push({ question: questions[i], file: files[i], root, results });
    });
  };
  let total = 0;
  const UNSENT = 2000 + 4000;
  const counted = (value, id) => {
    total += value;
    return water(value, id);
  };

  await t.test('the old release takes records, forks, imports, decisions and roster changes', async () => {
    await Promise.all([0, 1, 2, 3, 4].map((i) => site.start(OLD, 'hub', hub(i))));
    append(site, OLD, unit(0), ...Array.from({ length: 3000 }, (_, i) => counted(1, `w-${i}`)), road('open'));
    append(site, OLD, unit(0), { kind: 'note', key: 'photo', op: 'log', value: 'bridge', blob: 'AAECAw==' });
    append(site, OLD, unit(1), road('closed'));
    await remember('--kind=road');
    const decide = `${DECIDE} --hub=${hub(0)}`;
    site.run(OLD, `${decide} --ref=TRUCK-1`, { exits: [1] });
    site.run(OLD, `${decide} --ref=TRUCK-2 --override=escorted`, { exits: [4] });
    site.run(OLD, `resolve ${unit(7)} --hub=${hub(0)} --fresh=60s --kind=road --key=R12 --value={"state":"open"}`);
    site.run(OLD, `${decide} --ref=TRUCK-3`);

    site.write('stock.csv', 'depot,count\nnorth,5\nsouth,7\n');
    const first = site.json(OLD, IMPORT).import;
    site.write('stock.csv', 'depot,count\nnorth,6\nsouth,7\n');
    site.run(OLD, `${IMPORT} --replaces=${first}`);

    site.copy(unit(2), 'clone');
    await site.stop(hub(0));
    await site.stop(hub(1));
    queue(site, OLD, 'clone', counted(10));
    queue(site, OLD, unit(2), counted(20));
    await site.start(OLD, 'hub', hub(0));
    await site.start(OLD, 'hub', hub(1));
    site.run(OLD, 'flush clone --wait=60s');
    site.run(OLD, `flush ${unit(2)} --wait=60s`);
    append(site, OLD, unit(3), counted(100), water(900));
    await remember('--kind=supply');

    change(site, OLD, `revoke c/authority u3 --keep=1 --hub=${hub(1)}`);
    forkRoster(site, 'set rival --max-age=50s');
    site.run(OLD, 'keygen h4-new -o h4.request');
    site.run(OLD, `roster replace-hub c/authority h4 --request=h4.request --address=127.0.0.1:${site.port + 5} -o change`);
    site.run(OLD, `join h4-new ${TRUST} --roster=change`);
    await site.start(OLD, 'hub', 'h4-new');
    await eventually(() => assert.ok(site.json(OLD, `roster submit ${hub(0)} change`).handed_over));
    await site.stop(hub(4));
    site.run(OLD, 'keygen late -o late.request');
    change(site, OLD, 'add c/authority --name=late --request=late.request');
    await site.allJson(OLD, [0, 1, 2, 4, 5, 6, 7].map((i) => `join ${unit(i)} ${TRUST} --roster=change`));

    site.run(OLD, `token add ${hub(0)} --name=desk --role=read${FROM === '0.1.0' ? '' : ' --all-kinds'} -o desk.json`);
    await remember(...QUESTIONS);
    site.run(OLD, `export ${hub(0)} -o old.export`);
    assert.equal(waterAt(site, OLD, 'h4-new'), total);
    assert.deepEqual(site.json(OLD, `status ${hub(0)}`).forks, ['(roster)', 'u2']);
  });

  await t.test('with one hub upgraded, the rest save and prove, and that hub is cut off', async () => {
    await site.start(OLD, 'unit', unit(4));
    await site.upgrade('hub', hubs[0]);
    await eventually(() => assert.equal(site.json(NEW, `status ${hubs[0]}`).unindexed_records, 0));

    append(site, OLD, unit(4), counted(1000));
    assert.equal(waterAt(site, OLD, hubs[1]), total);
    site.run(NEW, `query ${hubs[0]} --kind=supply --fresh=2s`, NOT_YET);
    const refusal = (release, node, via, record) =>
      site.run(release, `append ${node} --via=${via} --wait=5s`, { records: [record], ...NOT_YET }).text;
    assert.match(refusal(OLD, unit(5), 'h0', counted(2000)), /upgrade this node/);
    assert.match(refusal(NEW, unit(6), 'h1', counted(4000)), /upgrade whichever end is older/);
    await eventually(() => {
      const status = site.json(NEW, `status ${hubs[0]} --units`);
      assert.deepEqual(status.peers.map((peer) => peer.version), Array(4).fill(FROM));
      assert.deepEqual(status.need_upgrade.filter((name) => name !== 'u4'), ['h1', 'h2', 'h3', 'h4', 'u5']);
    });

    assert.equal(waterAt(site, NEW, hubs[1]), total - UNSENT);
    site.run(NEW, `query ${hubs[1]} --kind=supply --fresh=60s -o early.proof`);
    site.run(NEW, `verify early.proof ${TRUST}`);
    if (FROM !== '0.1.0') site.run(NEW, `query ${hubs[1]} --kind=supply --fresh=60s --cursor=early.cursor`);
    assert.match(site.run(NEW, `status ${hubs[1]}`).text, new RegExp(`Version +${FROM}`));
    assert.match(site.run(NEW, `${DECIDE} --hub=${hubs[1]} --ref=EARLY --wait=0`, { exits: [1] }).text, /NO-GO/);
  });

  await t.test('with two, no side saves, and each still accepts', async () => {
    await site.upgrade('hub', hubs[1], 'SIGKILL');

    const sent = (release, node, record) =>
      site.json(release, `append ${node} --wait=10s`, { records: [record], ...NOT_YET }).state;
    assert.equal(waterAt(site, OLD, hubs[2]), total - UNSENT);
    assert.equal(sent(OLD, unit(4), counted(10_000)), 'accepted');
    assert.equal(sent(NEW, unit(6), counted(20_000)), 'accepted');
    // 0.1 let a unit use an id twice. The second record never counts, and must not block the outbox.
    queue(site, OLD, unit(0), ...(FROM === '0.1.0' ? [water(7, 'w-1')] : []), counted(40_000));
  });

  await t.test('with three, the new ones prove; with four, they save', async () => {
    await site.upgrade('hub', hubs[2]);
    site.run(NEW, `prove ${hubs[0]} --fresh=60s -o three.proof`);
    site.run(OLD, `query ${hubs[3]} --kind=supply --fresh=2s`, NOT_YET);

    await site.upgrade('hub', hubs[3]);
    site.run(NEW, `flush ${unit(6)} --wait=60s`);
    await site.upgrade('hub', hubs[4]);
  });

  await t.test('upgraded units send their outboxes, and nothing is lost or counted twice', async () => {
    await site.upgrade('unit', unit(4));
    for (const i of [0, 4, 5]) site.run(NEW, `flush ${unit(i)} --wait=60s`);
    append(site, NEW, unit(0), water(1, 'w-2'));
    site.run(NEW, `append ${unit(0)}`, { records: [water(2, 'w-2')], exits: [2] });
    append(site, NEW, 'clone', counted(100_000));
    site.run(NEW, IMPORT);
    site.run(NEW, `join late ${TRUST} --via=127.0.0.1:${site.port}`);
    append(site, NEW, 'late', counted(200_000));
    site.run(NEW, `ingest ${hubs[0]} old.export`);

    for (const each of hubs) {
      assert.equal(waterAt(site, NEW, each), total);
      const stock = site.json(NEW, `query ${each} --kind=stock`).results;
      assert.deepEqual(stock.map((row) => Number(row.value)), [6, 7]);
      const status = site.json(NEW, `status ${each}`);
      assert.deepEqual(status.peers.map((peer) => peer.version), Array(4).fill(status.version));
      assert.deepEqual([status.forks, status.suspects, status.lost], [['(roster)', 'u2'], [], false]);
    }
  });

  await t.test('old proofs and decisions verify, and old frontiers give the same answers', () => {
    answers.forEach(({ question, file, root, results }, i) => {
      const each = hubs[i % hubs.length];
      const again = site.json(NEW, `query ${each} ${question} --at=${file} -o again.proof`);
      assert.deepEqual({ root: again.root, results: again.results }, { root, results }, question);
      const { text } = site.run(NEW, `verify ${file} ${TRUST} --audit=${each} --full`);
      assert.match(text, /^Valid, complete/);
      if (question.includes('TRUCK')) assert.match(text, /Decision +TRUCK-\d/);
    });
  });

  await t.test('old tokens and the old authority still work', () => {
    const { url } = JSON.parse(site.read(`${hub(0)}/api.json`));
    site.write('desk.json', JSON.stringify({ ...JSON.parse(site.read('desk.json')), url }));
    assert.equal(waterAt(site, NEW, 'desk.json'), total);
    site.run(NEW, `${DECIDE} --hub=desk.json --ref=TRUCK-4`);
    change(site, NEW, `revoke c/authority u3 --keep=2 --hub=${hub(0)}`);
    assert.equal(waterAt(site, NEW, hubs[2]), total + 900);
  });

  await t.test('old commands read and check a new hub, but not its decisions', () => {
    site.run(OLD, `query ${hubs[1]} --kind=supply --fresh=60s -o new.proof`);
    site.run(OLD, `verify new.proof ${TRUST} --audit=${hubs[1]} --full`);
    site.run(NEW, `query ${hubs[1]} --kind=decision --key=TRUCK-4 --fresh=60s --one-hub -o new.proof`);
    assert.match(site.run(OLD, `verify new.proof ${TRUST}`, { exits: [1] }).text, /a query has format version 2/);
    site.run(OLD, `query ${hubs[1]} --kind=decision --key=TRUCK-4 --fresh=60s -o decision.proof`);
    assert.match(site.run(OLD, `verify decision.proof ${TRUST}`, { exits: [1] }).text, /TRUCK-4 .* INVALID, .* version 5/);

    // 0.1 asks for no doubts. 0.2 does, and must not go ahead on doubts that it cannot read.
    const [exit, verdict] = FROM === '0.1.0' ? [3, /^GO/] : [1, /^NO-GO/];
    assert.match(site.run(OLD, `${DECIDE} --hub=${hubs[1]} --ref=LATE --wait=0`, { exits: [exit] }).text, verdict);
    site.run(NEW, `flush ${unit(7)} --wait=60s`);
    site.run(NEW, `query ${hubs[1]} --kind=decision --key=LATE --fresh=60s -o late.proof`);
    site.run(NEW, `verify late.proof ${TRUST} --audit=${hubs[1]} --full`);
  });
});

for (const signal of ['SIGTERM', 'SIGKILL']) {
  test(`a hub that was upgraded and ended by ${signal} can go back`, async (t) => {
    const site = await threeHubs(t);
    await site.upgrade('hub', hub(0));
    await site.stop(hub(0), signal);

    if (FROM === '0.1.0') {
      await assert.rejects(site.start(OLD, 'hub', hub(0)));
      assert.match(site.read(`${hub(0)}.log`), /run the version that wrote it/);
      await site.start(NEW, 'hub', hub(0));
      assert.equal(site.json(NEW, `status ${hub(0)}`).lost, false);
      await site.stop(hub(0));
      site.delete(`${hub(0)}/data`);
    }
    await site.start(OLD, 'hub', hub(0));
    assert.equal(waterAt(site, OLD, hub(0)), 1);
  });
}
