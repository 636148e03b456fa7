// A desk with no mirror, whose hub is cut off and then stops. SHOTS=FOLDER keeps screenshots.
import assert from 'node:assert/strict';
import { after, before, test } from 'node:test';
import { muster, set, shows, startCluster, textOf } from './cluster.mjs';
import { fill, isOpen, jsonOf, openDesk, press, stock } from './desk.mjs';

let cluster;
let unit;

const shoot = (page, name) => process.env.SHOTS && page.screenshot({ path: `${process.env.SHOTS}/${name}.png`, fullPage: true });

async function find(page, ref, listed) {
  await page.fill('#find-ref', ref);
  await page.click('#find button');
  await shows(page, '#found', listed);
}

before(async () => {
  cluster = await startCluster(async (path) => {
    for (const name of ['u1', 'u2']) {
      await assert.rejects(muster('decide', `${path}/units/${name}`, '--ref', 'TWICE', '--take', 'supply:rice=5', '--override', 'no link', '--wait', '0s'), { code: 4 });
    }
  });
  await cluster.save('u0', set('road', 'R1', { state: 'open' }), set('road', 'R2', { state: 'closed' }),
    ...['rice', 'water'].map((key) => ({ kind: 'supply', key, op: 'add', value: 100 })));
  for (const name of ['u1', 'u2']) await muster('flush', `${cluster.path}/units/${name}`, '--wait', '5m');
  unit = await cluster.serve('u1', '--hub', cluster.hub);
});
after(() => cluster.stop());

test("cancelling one of two units' trucks under a ref asks whose, in the page's words, and warns of the doubt", async (t) => {
  const page = await openDesk(cluster, t, unit);
  await page.route(/v1\/cancel/, (route) => route.continue({ url: `${route.request().url()}&fresh=60s` }));
  await page.fill('#cancel-ref', 'TWICE');
  await page.click('#cancel-now');
  await shows(page, '#cancelled.bad', /several units.*Under Taken by/);
  await page.fill('#taken-by', 'u2');
  await page.fill('#cancel-ref', 'TWICE ');
  assert.equal(await page.inputValue('#taken-by'), '');
  await page.fill('#taken-by', 'u2');
  await page.click('#cancel-now');
  await shows(page, '#cancelled', /^Cancelled: TWICE.*Saved at the hubs/);
  await shows(page, '#cancel-cautions', /stands: u1.*IN DOUBT.*muster count/);
  assert.notDeepEqual((await jsonOf('query', cluster.hub, '--kind', 'supply', '--key', 'rice', '--fresh', '60s')).doubts, []);
  await shoot(page, 'one-of-two');
});

test('a closure that a no-go showed needs its tick once the cut-off hub has stopped', async (t) => {
  cluster.signal('SIGKILL', 'h1', 'h2');
  const page = await openDesk(cluster, t, unit);
  await fill(page, { ref: 'T2', require: [isOpen('R2')] });
  assert.equal(await press(page, '#decide'), 'NO-GO: T2');
  await shows(page, '#outcome', 'closed');
  cluster.signal('SIGKILL', 'h0');
  await page.click('#ask-override');
  await shows(page, '#known-false', 'Go despite road:R2');
  await page.fill('#reason', 'urgent');
  assert.equal(await press(page, '#override-now'), 'NO-GO: T2');
});

test("with no hub and no mirror, the unit's own decisions are found, and a cancellation is followed until it is saved", async (t) => {
  const page = await openDesk(cluster, t, unit);
  await fill(page, { ref: 'T3', require: [isOpen('R1')], take: [stock('water', 1)] });
  await page.click('#preview');
  await page.fill('#reason', 'seen open');
  assert.equal(await press(page, '#override-now'), 'OVERRIDE: T3');
  await find(page, 't3', /^T3not saved yetOVERRIDE/);
  await shows(page, '#found-label', /^UNKNOWN/);
  await page.click('#found button');
  await page.click('#cancel-now');
  await page.fill('#cancel-reason', 'it is still in the yard');
  await page.click('#cancel-now');
  await shows(page, '#cancelled.wait', /^Cancelled: T3.*NOT SAVED/);
  await shows(page, '#found', /^T3CANCELLED, not saved yetOVERRIDE/);
  assert.equal(await textOf(page, '#ruling'), 'CANCELLED: T3');
  await shoot(page, 'cancelled-with-no-hub');
  await muster('up', cluster.path);
  await shows(page, '#cancelled.good', /^Cancelled: T3.*Saved at the hubs\.$/);
});
