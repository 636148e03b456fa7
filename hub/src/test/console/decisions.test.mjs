// The console beside `decide`, on real hubs: what stops a truck is never green.
import assert from 'node:assert/strict';
import { after, before, describe, test } from 'node:test';
import { clickUntilSure, muster, numbered, set, shows, startCluster, textOf } from './cluster.mjs';

let cluster;
const open = (t, link, options) => cluster.open(t, { token: cluster.token, ...link }, options);
const add = (kind, key, value) => ({ kind, key, op: 'add', value });
const log = (kind, key, value) => ({ kind, key, op: 'log', value });
const markedOn = (page) => page.locator('#results > li:has-text("IN DOUBT") > strong').allTextContents();
const decide = (...terms) => muster('decide', `${cluster.path}/units/u1`, '--hub', cluster.hub, '--fresh', '60s', ...terms);
const isNoGo = (...terms) => assert.rejects(decide('--dry-run', '--ref', 'T0', ...terms), { stdout: /grant denies/ });

/** What `verify` says of the page's proof, whatever its exit code. */
async function verified(page) {
  const [download] = await Promise.all([page.waitForEvent('download'), clickUntilSure(page, '#download', '#download-note')]);
  return muster('verify', await download.path(), '--trust', `${cluster.path}/trust.json`).catch(({ stdout }) => stdout);
}

async function grant(...options) {
  const change = `${cluster.path}/change`;
  await muster('roster', 'set', `${cluster.path}/authority`, 'u3', ...options, '--hub', cluster.hub, '-o', change);
  await muster('roster', 'submit', cluster.hub, change, '--wait', '5m');
}

before(async () => {
  cluster = await startCluster();
  await grant('--writes', 'road,ford,supply,radio,gate');
  const place = { lat: 27.5, lon: 85 };
  await cluster.save('u0',
    ...numbered(15, (index) => set('road', `R${index}`, { state: 'open', ...place })),
    set('ford', 'F1', { state: 'open' }),
    add('supply', 'water', 100),
    add('stock', 'rice', 100),
    ...numbered(3, (index) => log('radio', 'net', `call ${index}`)));
  await cluster.save('u3',
    set('road', 'R7', { state: 'closed', ...place }, { time: '2024-01-01T00:00:00Z' }),
    set('road', 'R9', { state: 'closed', ...place }),
    set('ford', 'F1', { state: 'closed' }),
    set('ford', 'F2', { state: 'closed' }),
    add('supply', 'water', -95),
    log('radio', 'net', 'bridge down'),
    ...numbered(130, (index) => set('gate', `G${index}`, 'closed')));
  await grant('--writes', 'other', '--keep', '0');
});
after(() => cluster.stop());

describe('beside decide', { concurrency: 3 }, () => {
  test('a denied amount puts its sum in doubt, and the total too', async (t) => {
    await isNoGo('--take', 'supply:water=50');
    const page = await open(t, { kind: 'supply' });
    await shows(page, '#search-label.bad', 'IN DOUBT');
    await shows(page, '#results', /water.*IN DOUBT: A report from u3 is outside.*100/);
    await shows(await open(t, { kind: 'supply', show: 'counts', sum: 'value' }), '#search-label.bad', 'IN DOUBT');
  });

  test('denied closures, earlier or later, are marked in a long list and on the map', async (t) => {
    await isNoGo('--require', 'road:R7:state=open');
    await decide('--dry-run', '--ref', 'T0', '--require', 'road:R8:state=open');
    const page = await open(t, { kind: 'road', show: 'map' });
    await shows(page, '#search-label.bad', 'IN DOUBT');
    assert.deepEqual(await markedOn(page), ['R7', 'R9']);
    await shows(page, '#map-note', /^15 on the map.*red: 2\.$/);
    await shows(await open(t, { kind: 'road', key: 'R8', whole: true }), '#search-label.good', 'Copy complete');
  });

  test('a denied entry puts a log in doubt, however many come before it', async (t) => {
    const page = await open(t, { kind: 'radio' });
    await shows(page, '#search-label.bad', 'IN DOUBT');
    assert.deepEqual(await markedOn(page), ['net']);
    assert.doesNotMatch(await textOf(page, '#results'), /undefined/);
  });

  test('a filter names the keys that denied reports keep out of it, until they are settled', async (t) => {
    const page = await open(t, { kind: 'ford', where: 'state=closed' });
    await shows(page, '#search-doubts', /"F1" would read otherwise.*from u3.*"F2"/);
    await shows(page, '#search-label.bad', 'IN DOUBT');
    await muster('resolve', `${cluster.path}/units/u2`, '--hub', cluster.hub, '--kind', 'ford', '--key', 'F1', '--value', '{"state":"open"}');
    await decide('--dry-run', '--ref', 'T0', '--require', 'ford:F1:state=open');
    await shows(await open(t, { kind: 'ford', key: 'F1' }), '#search-label.good', 'Copy complete');
  });

  test('every row in doubt is marked: each of two spellings, and all after the first 100', async (t) => {
    await cluster.save('u4', ...numbered(130, (index) => [set('well', `w${index}`, 'dry'), set('well', `W${index}`, 'wet')]).flat(), set('well', 'x', 'dry'));
    const page = await open(t, { kind: 'well' });
    await shows(page, '#search-count', '261 found');
    assert.equal((await markedOn(page)).length, 260);
    await shows(page, '#search-doubts', 'And 160 more');
    const half = await open(t, { kind: 'well', key: 'w' });
    await shows(half, '#search-count', '130 found');
    assert.equal((await markedOn(half)).length, 130);
    await half.click('#download');
    await shows(half, '#download-note.bad', 'more doubts than one proof can hold');
  });

  test('a proof has the doubts of the page: a look-alike off the list, a denied closure, and a sum', async (t) => {
    await cluster.save('u4', set('pass', 'R8', 'open'), set('pass', 'r8', 'closed'));
    for (const [link, doubt] of [
      [{ kind: 'pass', key: 'R' }, /^Doubt .*r8/m],
      [{ kind: 'pass', key: 'R8', whole: true }, /^Doubt .*r8/m],
      [{ kind: 'road' }, /^Doubt +R7 .*\nDoubt +R9 /m],
      [{ kind: 'road', where: 'state=open' }, /^Doubt +R7 /m],
      [{ kind: 'supply' }, /^Doubt +water /m],
      [{ kind: 'supply', show: 'counts', sum: 'value' }, /^Doubt +water /m],
    ]) {
      const page = await open(t, link);
      await shows(page, '#search-label.bad', 'IN DOUBT');
      const said = await verified(page);
      assert.match(said, /^Valid.*IN DOUBT/);
      assert.match(said, doubt);
      await page.close();
    }
  });

  test('past 100 keys that have only denied reports, the page says that there are more', async (t) => {
    const page = await open(t, { kind: 'gate' });
    await shows(page, '#search-doubts li:last-child', /more/i);
    assert.doesNotMatch(await textOf(page, '#search-doubts li:last-child'), /^And \d+ more/);
  });

  test('a decision says that it was cancelled, and its proof can be downloaded', async (t) => {
    for (const ref of ['T1', 'T2']) await decide('--ref', ref, '--take', 'stock:rice=10');
    await decide('--cancel', 'T1');
    const page = await open(t, { kind: 'decision' });
    await shows(page, '#results', 'CANCELLED');
    assert.deepEqual(await page.locator('#results > li:has-text("CANCELLED") > strong').allTextContents(), ['T1']);
    assert.doesNotMatch(await textOf(page, '#results'), /undefined/);
    await shows(await open(t, { kind: 'decision', key: 'T1', show: 'history' }), '#results', 'CANCELLED');
    const [download] = await Promise.all([page.waitForEvent('download'), clickUntilSure(page, '#download', '#download-note')]);
    assert.match(await muster('verify', await download.path(), '--trust', `${cluster.path}/trust.json`), /T2/);
  });

  test("a token cannot check another kind's keys", async () => {
    const token = (await muster('token', 'add', cluster.hub, '--name', 'trucks', '--kind', 'road')).trim();
    const get = (path, parameters, bearer) => fetch(`${cluster.url}/v1/${path}?${new URLSearchParams(parameters)}`, { headers: { authorization: `Bearer ${bearer}` } });
    const { evidence } = await (await get('query', { kind: 'supply' }, cluster.token)).json();
    const statusOf = async (asked) => (await get('checks', { query: evidence.query, proof: evidence.proof_hash, ...asked }, token)).status;
    assert.deepEqual(await Promise.all([{ kind: 'supply' }, { kind: 'road' }, {}, { kind: 'road', query: '!' }].map(statusOf)), [403, 400, 403, 400]);
  });
});
