// Protected kinds in the console and over plain HTTP, on real hubs.
import assert from 'node:assert/strict';
import { fileURLToPath } from 'node:url';
import { after, before, test } from 'node:test';
import { muster, set, shows, startCluster, textOf } from './cluster.mjs';

const PICTURE = fileURLToPath(new URL('../../../../docs/console.png', import.meta.url));

let cluster;
const open = (t, kind) => cluster.open(t, { token: cluster.token, kind });
const get = async (path) => fetch(`${cluster.url}/v1/${path}`, { headers: { authorization: `Bearer ${cluster.token}` } });

async function sign(command, ...options) {
  const change = `${cluster.path}/change`;
  await muster(...command, `${cluster.path}/authority`, ...options, '--hub', cluster.hub, '-o', change);
  await muster('roster', 'submit', cluster.hub, change);
}

before(async () => {
  cluster = await startCluster(17_700);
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
  assert.match(await textOf(page, '#results'), /minor/);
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
