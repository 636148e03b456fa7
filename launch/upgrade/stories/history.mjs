// Five hubs, with forks of a log and of the roster, a replaced hub, and records that were only queued or accepted.
import assert from 'node:assert/strict';
import { OLD, eventually } from '../site.mjs';
import { DECIDE, NOT_YET, TRUST, append, change, despite, forkRoster, hub, queue, road, startHubs, unit, water, waterAt } from '../steps.mjs';

export const HUBS = [hub(0), hub(1), hub(2), hub(3), 'h4-new'];
const QUESTIONS = [
  '--kind=supply', '--kind=supply --history', '--kind=road --key=R12', '--kind=stock', '--kind=note --blobs',
  '--kind=decision --key=TRUCK-1', '--kind=decision --key=TRUCK-2', '--kind=decision --key=TRUCK-3',
  '--unit=u2', '--unit=u3',
];
export const IMPORT = `import ${unit(1)} stock.csv --kind=stock --op=add --key=depot --value=count`;

async function play(site, release) {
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
  const counted = (value, id) => {
    total += value;
    return water(value, id);
  };

  await startHubs(site, OLD, 5);
  append(site, OLD, unit(0), ...Array.from({ length: 3000 }, (_, i) => counted(1, `w-${i}`)), road('open'));
  append(site, OLD, unit(0), { kind: 'note', key: 'photo', op: 'log', value: 'bridge', blob: 'AAECAw==' });
  append(site, OLD, unit(1), road('closed'));
  await remember('--kind=road');
  const decide = `${DECIDE} --hub=${hub(0)}`;
  site.run(OLD, `${decide} --ref=TRUCK-1`, { exits: [1] });
  site.run(OLD, `${decide} --ref=TRUCK-2 --override=escorted${despite(release)}`, { exits: [4] });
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

  site.run(OLD, `token add ${hub(0)} --name=desk --role=read${release === '0.1.0' ? '' : ' --all-kinds'} -o desk.json`);
  await remember(...QUESTIONS);
  site.run(OLD, `export ${hub(0)} -o old.export`);
  assert.equal(waterAt(site, OLD, 'h4-new'), total);
  assert.deepEqual(site.json(OLD, `status ${hub(0)}`).forks, release < '0.5' ? ['(roster)', 'u2'] : ['u2']);

  await site.stop(hub(0));
  await site.stop(hub(1), 'SIGKILL');
  const sent = site.json(OLD, `append ${unit(4)} --wait=10s`, { records: [counted(10_000)], ...NOT_YET });
  assert.equal(sent.state, 'accepted');
  queue(site, OLD, unit(5), counted(2000));
  // 0.1 let a unit use an id twice. The second record never counts, and must not block the outbox.
  queue(site, OLD, unit(0), ...(release === '0.1.0' ? [water(7, 'w-1')] : []), counted(40_000));
  return { answers, total };
}

/** Saving needs 4 of its 5 hubs, and proving needs 3. */
export const history = {
  name: 'history', slot: 1, releases: ['0.1.0', '0.2.0', '0.4.1', '0.5.0'], cluster: '--hubs=5 --units=8 --crashes=1 --liars=1', play,
};
