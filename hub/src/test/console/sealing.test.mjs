// Protected kinds in the console and over plain HTTP, on real hubs.
import assert from 'node:assert/strict';
import { fileURLToPath } from 'node:url';
import { after, before, test } from 'node:test';
import { muster, numbered, set, shows, startCluster, textOf } from './cluster.mjs';

const PICTURE = fileURLToPath(new URL('../../../../docs/console.png', import.meta.url));

let cluster;
const open = (t, kind) => cluster.open(t, { token: cluster.token, kind });
const get = async (path) => fetch(`${cluster.url}/v1/${path}`, { headers: { authorization: `Bearer ${cluster.token}` } });

async function sign(command, ...options) {
  const change = `${cluster.path}/change`;
  await muster(...command, `${cluster.path}/authority`, ...options, '--hub', cluster.hub, '-o', change);
  await muster('roster', 'submit', cluster.hub, change, '--wait', '5m');
}

before(async () => {
  cluster = await startCluster();
  await sign(['roster', 'kind'], 'casualty', '--seal', 'u1', '--clear', 'triage');
  await sign(['roster', 'kind'], 'missing', '--erasable');
  const person = (kind, key) => set(kind, key, { name: `Asha ${key}`, triage: 'minor' }, { attach: [PICTURE] });
  await cluster.save('u0', person('casualty', 'C-1'), person('missing', 'M-1'), person('missing', 'M-2'));
  await sign(['erase'], '--kind', 'missing', '--key', 'M-2');
});
after(() => cluster.stop());

test('a sealed report shows only its clear fields, and says so', async (t) => {
  const page = await open(t, 'casualty');
  await shows(page, '#results', 'Sealed');
  assert.match(await textOf(page, '#results'), /minor.*sealed attachments: 1/);
  assert.doesNotMatch(await textOf(page, '#results'), /Asha|Download/);
});

test('an erasable report shows with its picture until it is erased', async (t) => {
  const page = await open(t, 'missing');
  await shows(page, '#results', 'Asha M-1');
  await page.locator('#results figure').scrollIntoViewIfNeeded();
  await page.locator('#results figure img').waitFor();
  await shows(page, '#results', 'Erased');
  assert.doesNotMatch(await textOf(page, '#results'), /Asha M-2/);
});

test("a hub's tables open what is erasable, and mark the rest", async () => {
  for (const format of ['csv', 'geojson']) {
    assert.match(await (await get(`query?kind=missing&format=${format}`)).text(), /Asha M-1.*it has been erased/s);
    assert.match(await (await get(`query?kind=casualty&format=${format}`)).text(), /^(?=.*minor)(?=.*it is sealed)(?!.*Asha)/s);
  }
  const [{ attachments }] = (await (await get('query?kind=casualty')).json()).results;
  assert.equal((await get(`attachments/${attachments[0].sha256}?open=true`)).status, 403);
});

test('sealed reports are not said to read alike or to disagree, nor to be whole on the map', async (t) => {
  await sign(['roster', 'kind'], 'found', '--seal', 'u1', '--clear', 'lat,lon');
  await cluster.save('u0', set('found', 'F-1', { state: 'alive', lat: 27.5, lon: 85 }));
  await cluster.save('u2', set('found', 'F-1', { state: 'dead', lat: 27.5, lon: 85 }));
  const page = await cluster.open(t, { token: cluster.token, kind: 'found', show: 'map' });
  await shows(page, '#results', 'cannot be compared');
  assert.doesNotMatch(await textOf(page, '#results'), /read alike|disagree/);
  await page.click('#map');
  await shows(page, '.leaflet-popup', 'it is sealed');
});

test('a denied report is pointed out when it is the only one of its key, or the newest', async (t) => {
  await cluster.save('u0', set('road', 'R1', 'open', { time: '2024-01-01T00:00:00Z' }));
  await cluster.save('u3', set('road', 'R1', 'closed'), set('road', 'R2', 'closed'));
  const change = `${cluster.path}/change`;
  await muster('roster', 'set', `${cluster.path}/authority`, 'u3', '--writes', 'other', '--keep', '0', '--hub', cluster.hub, '-o', change);
  await muster('roster', 'submit', cluster.hub, change, '--wait', '5m');
  const search = (key) => cluster.open(t, { token: cluster.token, kind: 'road', key });
  await shows(await search('R2'), '#search-cautions', 'none that counts');
  const page = await search('R1');
  await shows(page, '#results', 'A report from u3 is outside');
  await shows(page, '#search-label.wait', 'DENIED reports');
  assert.equal(await page.locator('#search-label.good').count(), 0);
});

test('a picture that arrives late is shown by itself', async (t) => {
  const page = await cluster.open(t, { token: cluster.token });
  await page.route(/attachments\/[0-9a-f]{64}/, (route) => route.fulfill({ status: 404, json: { error: 'No hub has it.' } }), { times: 1 });
  await page.fill('#kind', 'missing');
  await page.press('#kind', 'Enter');
  await page.locator('#results figure').scrollIntoViewIfNeeded();
  await page.locator('#results figure img').waitFor();
  await page.locator('#results figure', { hasNotText: 'not arrived' }).waitFor();
});

test('a picture stops saying that it may not be saved once it is', async (t) => {
  const page = await cluster.open(t, { token: cluster.token });
  let saved = false;
  await page.route('**/v1/attachments/status/*', (route) => route.fulfill({ json: { saved, shares: 1, needed_to_read: 1 } }));
  await page.fill('#kind', 'missing');
  await page.press('#kind', 'Enter');
  await page.locator('#results figure').scrollIntoViewIfNeeded();
  await shows(page, '#results figure', 'Not known to be saved');
  saved = true;
  await page.locator('#results figure', { hasNotText: 'Not known to be saved' }).waitFor();
  assert.equal(await page.locator('#results figure img').count(), 1);
});

test('an erased report of a sealed kind is called erased', async (t) => {
  await sign(['erase'], '--kind', 'found', '--key', 'F-1');
  const page = await open(t, 'found');
  await shows(page, '#search-count', '1 found');
  assert.match(await textOf(page, '#results'), /Erased/);
});

test('two identical reports of an erasable kind are not listed as contested', async (t) => {
  for (const unit of ['u0', 'u2']) {
    await cluster.save(unit, ...numbered(12, (index) => set('missing', `M-3${index}`, { name: 'Bina' })), set('missing', 'M-4', { name: unit }));
  }
  const page = await cluster.open(t, { token: cluster.token, kind: 'missing', show: 'contested' });
  await shows(page, '#search-count', 'found');
  assert.deepEqual(await page.locator('#results > li > strong').allTextContents(), ['M-4']);
  assert.match(await textOf(page, '#search-cautions'), /Of 1 row: 1 contested/);
});
