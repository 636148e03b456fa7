// The console's filters, counts and map in Chromium, on real hubs.
import assert from 'node:assert/strict';
import { cpSync, mkdirSync, writeFileSync } from 'node:fs';
import { after, before, describe, test } from 'node:test';
import { numbered, set, shows, startCluster, textOf } from './cluster.mjs';

const MARKUP = '<img src=x onerror="top.ran=1">';

let cluster;
const open = (t, link, options) => cluster.open(t, `token=${encodeURIComponent(cluster.token)}&${link}`, options);
const keysOn = (page) => page.locator('#results > li > strong').allTextContents();
const tableOn = (page) => page.locator('#counts tr').evaluateAll((rows) => rows.map((row) => [...row.cells].map((cell) => cell.textContent)));

before(async () => {
  cluster = await startCluster();
  await cluster.save('u0',
    set('road', 'R1', { state: 'closed', tons: 5, lat: 27.5, lon: 85 }, { time: '2024-01-01T00:00:00Z' }),
    set('road', 'R12', { state: 'closed', tons: 20, lat: 28.5, lon: 84 }),
    set('road', 'R2', { state: 'closed', tons: 1, lat: 27.6, lon: 85.1 }, { time: '2024-01-01T00:00:00Z' }),
    set('road', 'R3', { tons: 2 }),
    ...['diesel', 'Diesel', 'petrol'].map((key) => ({ kind: 'fuel', key, op: 'add', value: 5 })),
    ...['a', 'a', 'b'].map((key, n) => ({ kind: 'call', key, op: 'log', value: { n, urgent: true, from: 'x'.repeat(250) } })),
    `{"kind": "site", "key": "<b>k", "op": "set", "value": {"lat": 27.50, "lon": 85.0, "note": ${JSON.stringify(MARKUP)}}}`,
    '{"kind": "supply", "key": "d1/water", "op": "add", "value": 9007199254740993}',
    '{"kind": "supply", "key": "d2/water", "op": "add", "value": 2}');
  await cluster.save('u1', set('road', 'R2', { state: 'open', tons: 1, lat: 27.6, lon: 85.1 }));
});
after(() => cluster.stop());

describe('questions', { concurrency: 3 }, () => {
  test('filters narrow a list, hide no contested key, and stay in its link', async (t) => {
    const page = await open(t, 'kind=road');
    await shows(page, '#search-count', '4 found');
    await page.click('#filters summary');
    await page.getByLabel('Where').fill('state=closed ');
    await page.keyboard.press('Enter');
    await shows(page, '#search-count', '3 found');
    assert.deepEqual(await keysOn(page), ['R1', 'R12', 'R2']);
    assert.match(await textOf(page, '#search-cautions'), /1 contested.*Left out, with no "state".*1 row/);
    await page.locator('#conditions input').last().fill('tons>2');
    await page.fill('#after', '1h');
    await page.keyboard.press('Enter');
    await shows(page, '#search-count', '1 found');
    await page.reload();
    await shows(page, '#search-count', '1 found');
    assert.deepEqual(await keysOn(page), ['R12']);
    assert.equal(await textOf(page, '#filters summary'), 'Filters: 3 set');
  });

  test('a key that is opened from a filtered list is shown whole and alone', async (t) => {
    const page = await open(t, 'kind=road&near=27.5,85,30');
    await shows(page, '#search-count', '2 found');
    await page.getByRole('link', { name: 'R1' }).click();
    await shows(page, '#search-count', '1 found');
    assert.equal(await page.inputValue('#near'), '');
  });

  test('a misspelt field is named, and is not green', async (t) => {
    await shows(await open(t, 'kind=road&where=stat%3Dclosed'), '#search-label.bad', '"stat"');
  });

  test('also if the hub has first answered, as a provisional one does', async (t) => {
    const page = await open(t, 'kind=road&where=state%3Dclosed');
    await shows(page, '#search-count', '3 found');
    await page.route('**/v1/query?*', (route) => route.continue({ url: route.request().url().replace('state', 'stat') }));
    await shows(page, '#search-label.bad', '"stat"');
    assert.deepEqual(await keysOn(page), []);
  });

  test('a count shows its groups, and is not green while it rests on a contest', async (t) => {
    const page = await open(t, 'kind=road&show=counts&by=state&sum=tons');
    await shows(page, '#search-label.wait', 'CONTESTED rows');
    assert.deepEqual((await tableOn(page)).sort(), [
      ['closed', '2', '25', '', '1'],
      ['not given', '1', '2', '', ''],
      ['open', '1', '1', '1', ''],
      ['state', 'Rows', 'Sum', 'Contested', 'More by a contested report']]);
  });

  test('a total keeps every digit, and a group that is named in markup stays text', async (t) => {
    await shows(await open(t, 'kind=supply&show=counts&sum=value'), '#search-count', '2 rows in all, which add up to 9,007,199,254,740,995.');
    await shows(await open(t, 'kind=site&show=counts&by=note'), '#counts td', MARKUP);
  });

  test('the map says what it leaves out, and shows both sides of a contest', async (t) => {
    await shows(await open(t, 'kind=road&show=map'), '#map-note', /3 on the map.*red: 1.*NOT ON THE MAP.*1 row/);
    const page = await open(t, 'kind=road&key=R2&show=map');
    await shows(page, '#map-note', '1 on the map');
    await page.click('#map');
    await shows(page, '.leaflet-popup', /R2 CONTESTED.*closed.*open/);
  });

  test("the map counts a log's entries, and a contested key once", async (t) => {
    const place = { lat: 27.5, lon: 85 };
    await cluster.save('u3',
      ...numbered(6, (n) => ({ kind: 'sighting', key: 'k', op: 'log', value: { n, ...(n < 3 && place) } })),
      set('camp', 'C1', { state: 'full', ...place }));
    await cluster.save('u1', set('camp', 'C1', { state: 'empty' }));
    await shows(await open(t, 'kind=sighting&show=map'), '#map-note', /^3 on the map.*lack of a place: 3 rows/);
    await shows(await open(t, 'kind=camp&show=map'), '#map-note', /^1 on the map.*red: 1\.$/);
  });

  test('a row with an empty collection has no place, and the map goes on following', async (t) => {
    await cluster.save('u2', set('zone', 'Z1', { geometry: { type: 'GeometryCollection', geometries: [] } }));
    const page = await open(t, 'kind=zone&show=map');
    await shows(page, '#map-note', /^0 on the map.*lack of a place: 1 row/);
    await cluster.save('u2', set('zone', 'Z2', { lat: 27.5, lon: 85 }));
    await shows(page, '#map-note', /^1 on the map.*lack of a place: 1 row/);
  });

  test('a line across 180 degrees takes the short way', async (t) => {
    await cluster.save('u2', set('ferry', 'F1', { geometry: { type: 'LineString', coordinates: [[179.9, -16.8], [-179.9, -16.8]] } }));
    const page = await open(t, 'kind=ferry&show=map');
    await shows(page, '#map-note', '1 on the map');
    assert.match(await textOf(page, '.leaflet-control-scale-line'), /^(\d+ m|[1-9] km)$/);
  });

  test('an answer that cannot be drawn is not green, and the search goes on', async (t) => {
    const page = await open(t, 'kind=fuel&key=petrol');
    await shows(page, '#search-label.good', 'Copy complete');
    await page.evaluate(() => {
      globalThis.groupBy = Map.groupBy;
      Map.groupBy = null;
    });
    await shows(page, '#search-reasons', 'could not draw the answer');
    await shows(page, '#search-label.bad', 'OUT OF DATE');
    await page.evaluate(() => void (Map.groupBy = globalThis.groupBy));
    await shows(page, '#search-label.good', 'Copy complete');
  });

  test('a map and a count of an empty kind fill in when its first report comes', async (t) => {
    const [map, counts] = [await open(t, 'kind=clinic&show=map'), await open(t, 'kind=clinic&show=counts')];
    await shows(map, '#search-label.wait', 'NOTHING FOUND');
    await shows(counts, '#search-label.bad', 'No record here has the kind');
    await cluster.save('u0', set('clinic', 'K1', { lat: 27.5, lon: 85 }));
    await shows(map, '#map-note', '1 on the map');
    await shows(counts, '#search-count', '1 row in all');
  });

  test('a typed time is in the zone that rows show, and its link says which', async (t) => {
    const page = await open(t, 'kind=road&key=R1&whole=true', { timezoneId: 'Asia/Kathmandu' });
    await shows(page, '#results', '1 Jan 2024, 05:45');
    await page.click('#filters summary');
    await page.fill('#after', '2024-01-01 05:30');
    await page.fill('#before', '2024-01-02');
    await page.keyboard.press('Enter');
    await shows(page, '#search-count', '1 found');
    const link = new URLSearchParams(new URL(page.url()).hash.slice(1));
    assert.deepEqual([link.get('after'), link.get('before')], ['2024-01-01T05:30+05:45', '2024-01-02T00:00+05:45']);
  });

  test("at a phone's width, a count breaks no word", async (t) => {
    const page = await open(t, 'kind=road&show=counts&by=state,@key&sum=tons', { viewport: { width: 320, height: 640 }, isMobile: true });
    await shows(page, '#counts', 'closed');
    const broken = await page.locator('#counts bdi').evaluateAll((words) => words.filter((word) => {
      const range = new Range();
      range.selectNodeContents(word);
      return range.getClientRects().length > 1;
    }).map((word) => word.textContent));
    assert.deepEqual(broken, []);
  });

  test('a click on the map opens every row at that spot', async (t) => {
    const around = { type: 'Polygon', coordinates: [[[84.99, 27.49], [85.01, 27.49], [85.01, 27.51], [84.99, 27.51], [84.99, 27.49]]] };
    await cluster.save('u2',
      set('bridge', 'B1', { state: 'closed', lat: 27.5, lon: 85 }),
      set('bridge', 'B2', { state: 'open', lat: 27.5, lon: 85 }),
      set('bridge', 'B3', { state: 'flooded', geometry: around }));
    const page = await open(t, 'kind=bridge&show=map');
    await shows(page, '#map-note', '3 on the map');
    await page.click('#map');
    await shows(page, '.leaflet-popup', /B3.*flooded.*B2.*open.*B1.*closed/);
  });

  test('a popup stays open and current while rows change', async (t) => {
    await cluster.save('u4', set('well', 'W1', { state: 'dry', lat: 27.5, lon: 85 }));
    const page = await open(t, 'kind=well&show=map');
    await shows(page, '#map-note', '1 on the map');
    await page.click('#map');
    await shows(page, '.leaflet-popup', 'dry');
    await cluster.save('u4', set('well', 'W1', { state: 'full', lat: 27.5, lon: 85 }));
    await shows(page, '.leaflet-popup', 'full');
  });

  test('a sum in doubt is marked on its row', async (t) => {
    const page = await open(t, 'kind=fuel');
    await shows(page, '#search-count', '3 found');
    assert.deepEqual(await page.locator('#results > li:has-text("IN DOUBT") > strong').allTextContents(), ['Diesel', 'diesel']);
  });

  test('a filtered log says how many entries its keys have', async (t) => {
    await shows(await open(t, 'kind=call&where=urgent%3Dtrue'), '#search-count', '2 found, with 3 entries');
  });

  test('a long name of a group leaves its figures in view', async (t) => {
    const page = await open(t, 'kind=call&show=counts&by=from');
    await shows(page, '#counts', 'xxxx');
    assert.ok(await page.locator('#counts').evaluate((table) => table.scrollWidth <= table.clientWidth));
  });

  test('the header is not green while the search is provisional', async (t) => {
    const page = await open(t, 'kind=road');
    await shows(page, '#badge', 'Copy complete');
    await page.route(/\/v1\/query\?.*fresh_ms/, async (route) => {
      const json = await (await route.fetch()).json();
      await route.fulfill({ json: { ...json, status: 'provisional', reasons: ['No fresh proof.'] } });
    });
    await shows(page, '#badge', 'Search is provisional');
    await page.unrouteAll({ behavior: 'ignoreErrors' });
    await shows(page, '#badge', 'Copy complete');
  });

  test('a history gives the op and the name of each record', async (t) => {
    await cluster.save('u3', { kind: 'stock', key: 'rice', op: 'add', value: 5, name: 'WB-881' });
    await shows(await open(t, 'kind=stock&show=history'), '#results', /add · named .?WB-881/i);
  });

  test("the map has the operator's base layers, runs no text, and loads nothing from elsewhere", async (t) => {
    const folder = `${cluster.hub}/map`;
    mkdirSync(folder);
    cpSync(`${import.meta.dirname}/../../../../docs/console.png`, `${folder}/tiles/8/188/107.png`);
    writeFileSync(`${folder}/outlines.geojson`, JSON.stringify({ type: 'LineString', coordinates: [[84, 27.5], [86, 27.5]] }));
    writeFileSync(`${folder}/credit.txt`, MARKUP);
    const page = await open(t, 'kind=site');
    const origins = new Set();
    page.on('request', (request) => origins.add(new URL(request.url()).origin));
    await shows(page, '#search-count', '1 found');
    await page.route('**/leaflet.js*', (route) => route.abort(), { times: 1 });
    await page.selectOption('#view', 'map');
    await page.press('#kind', 'Enter');
    await page.locator('#map .leaflet-tile-loaded').waitFor();
    await page.locator('.leaflet-outlines-pane canvas').waitFor();
    await page.click('#map');
    await shows(page, '.leaflet-popup', MARKUP);
    await shows(page, '.leaflet-popup a', '<b>k');
    assert.equal(await textOf(page, '#map-credit'), MARKUP);
    assert.equal(await page.evaluate(() => window.ran), undefined);
    assert.deepEqual([...origins], [cluster.url]);
  });

  test('the roll call counts 15,000 units, and finds the last', async (t) => {
    const page = await open(t, '');
    const units = numbered(15_000, (index) => ({ name: `tablet-${index}`, region: `r${index % 77}`, records: 1, accounted: true, silent: index < 5000 }));
    await page.route('**/v1/status?units=true', (route) => route.fulfill({ json: { units } }));
    await shows(page, '#legend', /5,000 silent.*10,000 heard/);
    const polled = await page.waitForResponse('**/v1/status?units=false*');
    assert.deepEqual((await polled.json()).silent, []);
    await page.fill('#unit-filter', 'tablet-14999');
    assert.equal(await page.locator('#units tr').count(), 1);
  });
});
