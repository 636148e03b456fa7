// States that only release 0.1 could reach.
import assert from 'node:assert/strict';
import { OLD } from '../site.mjs';
import { NOT_YET, THREE_HUBS, TRUST, append, change, forkRoster, hub, queue, startHubs, startThreeHubs, unit, water } from '../steps.mjs';

const story = (name, slot, play) => ({
  name, slot, releases: ['0.1.0'], cluster: THREE_HUBS,
  async play(site) {
    await startThreeHubs(site);
    return play(site);
  },
});

function undoAnEnrolment(site) {
  site.run(OLD, 'keygen dropped -o dropped.request');
  forkRoster(site, 'add rival --name=dropped --request=dropped.request');
}

export const undeclaredLoss = story('undeclared-loss', 3, undoAnEnrolment);

export const declaredLoss = story('declared-loss', 4, (site) => {
  undoAnEnrolment(site);
  change(site, OLD, `set c/authority --force --hub=${hub(0)}`);
});

export const unfinishedHandOver = story('unfinished-hand-over', 5, (site) => {
  site.run(OLD, 'keygen h2-new -o h2.request');
  change(site, OLD, `replace-hub c/authority h2 --request=h2.request --address=127.0.0.1:${site.port + 3}`);
  site.run(OLD, `join h2-new ${TRUST} --roster=change`);
});

export const lostCutOff = story('lost-cut-off', 6, async (site) => {
  // A hub that is then destroyed is the only one to see a clone's record.
  await site.stopAll('SIGTERM');
  site.copy(hub(0), 'destroyed');
  site.copy(unit(0), 'clone');
  await site.start(OLD, 'hub', 'destroyed');
  site.run(OLD, 'append clone --via=h0 --wait=10s', { records: [water(500)], ...NOT_YET });
  site.run(OLD, 'roster revoke c/authority u0 --keep=2 --hub=destroyed -o change');
  await site.stop('destroyed');
  await startHubs(site, OLD, 3);
  append(site, OLD, unit(0), water(20), water(300));
  site.run(OLD, `roster submit ${hub(0)} change --wait=60s`);
  assert.deepEqual(site.json(OLD, `query ${hub(0)} --kind=supply --fresh=60s -o hidden.proof`).results, []);
});

export const tenBranches = story('ten-branches', 7, async (site) => {
  const clones = Array.from({ length: 10 }, (_, i) => `clone${i}`);
  await site.stopAll('SIGTERM');
  clones.forEach((clone, i) => {
    site.copy(unit(0), clone);
    queue(site, OLD, clone, water(2 << i));
  });
  await startHubs(site, OLD, 3);
  clones.forEach((clone, i) => site.run(OLD, `flush ${clone} --via=h${i % 3} --wait=60s`));
  site.run(OLD, `query ${hub(0)} --kind=supply --fresh=60s -o branches.proof`);
});
