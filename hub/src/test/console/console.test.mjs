// The console in Chromium, on real hubs. Ages are tested by moving the page's clock.
import assert from 'node:assert/strict';
import { cpSync, writeFileSync } from 'node:fs';
import { after, before, describe, test } from 'node:test';
import { clickUntilSure, muster, numbered, set, shows, startCluster, textOf } from './cluster.mjs';

const PHONE = { viewport: { width: 360, height: 640 }, isMobile: true };
const HOUR_MILLIS = 3_600_000;

let cluster;
const open = (t, link, options) => cluster.open(t, { token: cluster.token, ...link }, options);

async function search(t, link, options) {
  const page = await open(t, link, options);
  await shows(page, '#search-label', /copy complete/i);
  return page;
}

/** From here on no such request gets an answer. Returns once the page waits for one. */
const hold = (page, path) => new Promise((held) => page.route(`**/v1/${path}`, held));

/** Alters what the hub says, for a state that real hubs are in only by chance. */
const alter = (page, path, change) =>
  page.route(`**/v1/${path}?*`, async (route) => {
    try {
      const json = await (await route.fetch()).json();
      change(json);
      await route.fulfill({ json });
    } catch (problem) {
      if (!page.isClosed()) await route.abort();
    }
  });

/** No proof is young enough for the page's searches from here on. */
async function readProvisionally(page) {
  await page.route('**/v1/query?*fresh_ms=*', (route) => route.continue({ url: `${route.request().url()}&max_age_ms=0` }));
  await shows(page, '#search-label', /^PROVISIONAL.*This copy was last complete/);
}

before(async () => {
  cluster = await startCluster((path, queue) => {
    cpSync(`${path}/units/u2`, `${path}/units/restored`, { recursive: true });
    return queue('restored', set('ferry', 'reused', 'closed', { id: '7' }));
  });
  await cluster.save('u0',
    set('road', 'R12', { state: 'open' }),
    set('bridge', 'B1', { state: 'open' }),
    set('bridge', 'B2', { state: 'open' }),
    set('arabic', 'a', { note: 'الطريق R12 مغلق' }),
    set('arabic', 'b', { note: 'R12 مغلق بسبب الفيضان' }),
    set('arabic', 'c', { note: 'Road to حلب is closed' }),
    set('note', '<i>k', { '<b>': '<img src=x>' }),
    set('casualty', 'c1', { name: 'Amal', history: `${'long '.repeat(200)}END`, where: { lat: -1.5 } },
      { blob: Buffer.alloc(34_000).toString('base64'), time: '2024-03-05T09:14:00Z' }),
    '{"kind": "supply", "key": "water", "op": "add", "value": 9007199254740993}',
    set('camp', 'S10', 'closed'),
    ...numbered(12, (index) => set('camp', `s${index}`, 'open')),
    ...numbered(2950, (index) => set('shelter', `s${index}`, { beds: index })),
    ...numbered(1200, (index) => ({ kind: 'radio', key: 'net', op: 'log', value: `call ${2 * index}`, time: 1.7e12 + 2000 * index })));
  await cluster.save('u1',
    set('bridge', 'B1', { state: 'down' }),
    { kind: 'radio', key: 'net', op: 'log', value: 'call 2397', time: 1.7e12 + 2_397_000 });
});
after(() => cluster.stop());

describe('with all hubs up', { concurrency: 4 }, () => {
  test('a picture is shown, and no other attachment is drawn or run', async (t) => {
    const script = '<svg xmlns="http://www.w3.org/2000/svg" onload="top.ran = true"/>';
    const others = ['drawing.svg', 'page.html', 'fake.png'].map((name) => `${cluster.path}/${name}`);
    for (const file of others) writeFileSync(file, script);
    await cluster.save('u0', set('damage', 'B1', 'down', { attach: [`${import.meta.dirname}/../../../../docs/console.png`, ...others] }));
    const page = await search(t, { kind: 'damage' });
    await page.locator('.attached').first().scrollIntoViewIfNeeded();
    assert.ok(await page.locator('.attached img').evaluate((picture) => picture.naturalWidth > 100));
    await page.locator('.attached').last().scrollIntoViewIfNeeded();
    await shows(page, '.attached', 'not the picture');
    const download = page.waitForEvent('download');
    await page.locator('.attached', { hasText: 'image/svg+xml' }).getByRole('button').click();
    assert.match((await download).suggestedFilename(), /\.bin$/);
    assert.equal(await page.locator('.attached img').count(), 1);
    assert.equal(await page.evaluate(() => window.ran), undefined);
  });

  test('a result follows the road as it closes, and every search is fresh', async (t) => {
    const page = await search(t, { kind: 'road', key: 'R12' });
    await shows(page, '#results', 'open');
    // The reads that follow a search name its proof, and are as fresh as that.
    const asked = page.waitForRequest(/v1\/query(?!.*[?&]proof=)/);
    await cluster.save('u0', set('road', 'R12', { state: 'closed' }));
    await shows(page, '#results', 'closed');
    assert.match((await asked).url(), /fresh_ms=/);
    assert.doesNotMatch(await textOf(page, '#results'), /open/);
  });

  test('only a page of the allowed origin can follow changes', async (t) => {
    const page = await open(t, {});
    const firstEventAt = async (origin) => {
      await page.goto(origin);
      return page.evaluate(async ({ url, token }) => {
        const headers = { Authorization: `Bearer ${token}` };
        const { body } = await fetch(`${url}/v1/changes/stream?kind=bridge&since=start`, { headers });
        let text = '';
        for await (const part of body.pipeThrough(new TextDecoderStream())) if ((text += part).includes('\n\n')) break;
        return text;
      }, { url: cluster.url, token: cluster.token });
    };
    assert.match(await firstEventAt(cluster.origin), /"key":"B1"/);
    await assert.rejects(firstEventAt(cluster.origin.replace('127.0.0.1', 'localhost')), /Failed to fetch/);
  });

  test('a page that wakes from sleep calls nothing complete', async (t) => {
    const page = await search(t, { kind: 'bridge' });
    await shows(page, '#units', 'u0');
    // The roll call is asked for only after a status has come.
    for (const path of ['status?units=true', 'query?*fresh_ms=*', 'status?units=false*']) await hold(page, path);
    await page.clock.fastForward(HOUR_MILLIS);
    await shows(page, '#search-label', /OUT OF DATE: read 6\d min ago/);
    assert.doesNotMatch(await page.locator('body').innerText(), /copy complete/i);
    await page.clock.fastForward(2 * HOUR_MILLIS);
    await shows(page, '#search-label', 'read 3 h ago');
    await shows(page, '#units tr:has-text("u0")', '3 h ago');
  });

  test('a result that cannot be read again expires, though the hub is complete', async (t) => {
    const page = await search(t, { kind: 'bridge' });
    await hold(page, 'query?*');
    await page.clock.fastForward(9000);
    await shows(page, 'main:has(#headline:text("Copy complete")) #search-label', 'OUT OF DATE');
    await page.unrouteAll();
    await page.clock.fastForward(30_000);
    await shows(page, '#search-label', 'Copy complete');
  });

  test('a list is only as complete as its weakest page', async (t) => {
    const page = await search(t, { kind: 'shelter' });
    await alter(page, 'query', (reading) => reading.cursor || Object.assign(reading, { status: 'provisional', reasons: ['The last page.'] }));
    await shows(page, '#look-up:has(#search-reasons:has-text("The last page."))', 'PROVISIONAL');
  });

  test('a long list comes whole, and on a phone both labels stay in view', async (t) => {
    const page = await search(t, { kind: 'shelter' }, PHONE);
    assert.equal(await page.locator('#results > li').count(), 2950);
    assert.equal(await page.locator('#results .report').last().evaluate((far) => far.checkVisibility({ contentVisibilityAuto: true })), false);
    await page.locator('#results > li').last().evaluate((row) => row.scrollIntoView({ block: 'center' }));
    for (const label of ['#search-label', '#badge']) {
      const onTop = await page.locator(label).evaluate((shown) => {
        const { x, y, width, height } = shown.getBoundingClientRect();
        return document.elementFromPoint(x + width / 2, y + height / 2) === shown;
      });
      assert.ok(onTop, label);
    }
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), PHONE.viewport.width);
  });

  test('far down a long list, a refresh keeps the place and lays out only what is near', async (t) => {
    const page = await search(t, { kind: 'shelter' });
    const browser = await page.context().newCDPSession(page);
    await browser.send('Performance.enable');
    const began = await page.evaluate(() => Date.now());
    const row = await page.locator('#results > li').nth(1500).elementHandle();
    await row.evaluate((far) => far.scrollIntoView({ block: 'center' }));
    await page.waitForFunction((far) => far.querySelector('.report').checkVisibility({ contentVisibilityAuto: true }), row);
    const place = () => row.evaluate((far) => far.getBoundingClientRect().top - far.parentNode.getBoundingClientRect().top);
    const before = await place();
    await alter(page, 'query', (reading) => (reading.results = reading.results.filter(({ key }) => key !== 's0')));
    await shows(page, '#search-count', '2,949 found');
    assert.ok(Math.abs((await place()) - before) <= 1);
    // Ages and plots take a few layouts for each second of the page's clock. One for each row would be thousands.
    const layouts = (await browser.send('Performance.getMetrics')).metrics.find(({ name }) => name === 'LayoutCount').value;
    const pageSeconds = (await page.evaluate(() => Date.now()) - began) / 1000;
    assert.ok(layouts < 100 + 10 * pageSeconds, `${layouts} layouts in ${pageSeconds} s`);
  });

  test('so does one that pushes the rows in view among those that are laid out late', async (t) => {
    await cluster.save('u1', ...numbered(320, (index) => set('hangar', `t${100 + index}`, 'word '.repeat(100))));
    const page = await search(t, { kind: 'hangar' });
    const row = await page.locator('#results > li').nth(290).elementHandle();
    await row.evaluate((near) => near.scrollIntoView());
    const place = () => row.evaluate((near) => near.getBoundingClientRect().top - near.parentNode.getBoundingClientRect().top);
    const before = await place();
    await cluster.save('u1', ...numbered(20, (index) => set('hangar', `a${index}`, 'new')));
    await shows(page, '#search-count', '340 found');
    await page.waitForFunction((near) => near.previousSibling.querySelector('.report').checkVisibility({ contentVisibilityAuto: true }), row);
    assert.ok(Math.abs((await place()) - before) <= 1);
  });

  test('a long list is in doubt if two keys far down it look alike', async (t) => {
    await cluster.save('u1', ...numbered(1200, (index) => set('well', `w${index}`, 'dry')), set('well', 'W999', 'wet'));
    await shows(await open(t, { kind: 'well' }), '#search-label', 'IN DOUBT');
  });

  test('a list that is cut short is not green', async (t) => {
    await cluster.save('u1', ...numbered(10_500, (index) => set('ford', `f${index}`, 'open')));
    const page = await open(t, { kind: 'ford' });
    await shows(page, '#search-label', 'PARTIAL LIST');
    await page.click('#download');
    await shows(page, '#download-note.bad', 'too long to prove');
  });

  test('words stand in reading order, in Arabic with Latin in it and the other way round', async (t) => {
    const page = await search(t, { kind: 'arabic' });
    const leftToRight = (sentence) => page.getByText(sentence).evaluate((shown, text) => {
      const left = (word) => {
        const range = new Range();
        range.setStart(shown.firstChild, shown.textContent.indexOf(word));
        range.setEnd(shown.firstChild, shown.textContent.indexOf(word) + word.length);
        return range.getBoundingClientRect().left;
      };
      return text.split(' ').sort((a, b) => left(a) - left(b));
    }, sentence);
    for (const arabic of ['الطريق R12 مغلق', 'R12 مغلق بسبب الفيضان']) {
      assert.deepEqual(await leftToRight(arabic), arabic.split(' ').reverse());
    }
    assert.deepEqual(await leftToRight('Road to حلب is closed'), 'Road to حلب is closed'.split(' '));
  });

  test('markup stays text, sums stay exact, and a contested key shows both reports', async (t) => {
    const page = await search(t, { kind: 'note' });
    assert.match(await textOf(page, '#results'), /<i>k<b><img src=x>/);
    assert.equal(await page.locator('#results :is(i, img)').count(), 0);
    for (const [kind, expected] of [['supply', '9007199254740993'], ['bridge', /CONTESTED.*down.*u1.*open.*u0/]]) {
      await page.fill('#kind', kind);
      await page.press('#kind', 'Enter');
      await shows(page, '#results', expected);
    }
  });

  test('contested keys can be listed alone, and a history has each report', async (t) => {
    const page = await search(t, { kind: 'bridge', show: 'contested' });
    assert.deepEqual(await page.locator('#results strong').allTextContents(), ['B1']);
    await page.selectOption('#view', 'history');
    await page.press('#key', 'Enter');
    await shows(page, '#results', /^B1statedownfrom u1.*stateopenfrom u0.*B2/);
  });

  test('a value is fields with a date and its attachment, and a fold stays open over a refresh', async (t) => {
    const page = await search(t, { kind: 'casualty' });
    assert.deepEqual(await page.locator('#results dt').allTextContents(), ['history', 'name', 'where', 'lat']);
    const folded = await textOf(page, '#results');
    assert.match(folded, /5 Mar 2024, 09:14 UTC \([\d,]+ days ago\) · attachment, 34.0 kB/);
    assert.doesNotMatch(folded, /END|[{"]/);
    await page.press('#results summary', 'Enter');
    await shows(page, '#results', 'END');
    await cluster.save('u1', set('casualty', 'c0', { name: 'Basma' }));
    await shows(page, '#results', /Basma.*END/);
  });

  test('a log over several pages and units is one row, newest first', async (t) => {
    const page = await search(t, { kind: 'radio' });
    assert.equal(await page.locator('#results > li').count(), 1);
    assert.deepEqual((await page.locator('.report > bdi').allTextContents()).slice(0, 3), ['call 2398', 'call 2397', 'call 2396']);
    await page.getByText('1,181 older').click();
    await shows(page, '.report:last-child', /^call 0from/);
  });

  test('a look-alike key puts a row in doubt, and a mistyped key that nobody wrote gets a hint', async (t) => {
    const page = await open(t, { kind: 'camp', key: 'S7 ' });
    await shows(page, '#search-cautions', 'No report has the very key "S7 ". Did you mean "s7"?');
    await shows(page, '#search-label.wait', 'NOTHING FOUND');
    await page.check('#whole');
    await page.press('#key', 'Enter');
    await shows(page, '#search-label.wait', 'NOTHING FOUND');
    assert.equal(await textOf(page, '#search-doubts'), '');
    await page.uncheck('#whole');
    await page.fill('#key', 's');
    await page.press('#key', 'Enter');
    await shows(page, '#results > li:has(a[href$="key=s10"])', 'IN DOUBT');
    await page.click('#results a[href$="key=s10"]');
    await shows(page, '#search-count', /^1 found/);
    await shows(page, '#search-doubts', '"camp:S10"');
    await shows(page, '#search-label', 'IN DOUBT');
  });

  test('a link opens its very kind and key, though a field cannot hold them', async (t) => {
    await cluster.save('u1', set('pier ', 'north\nside', 'closed'), set('pier ', 'south', 'open'));
    const page = await open(t, { kind: 'pier ', key: 'north\nside' });
    await shows(page, '#results', 'closed');
    await page.fill('#key', 'south');
    await page.press('#key', 'Enter');
    await shows(page, '#results', 'open');
  });

  test('a reused id, a hidden report and a doubled import are each named', async (t) => {
    const { path } = cluster;
    await cluster.save('u2', set('ferry', 'reused', 'open', { id: '7' }));
    await muster('flush', `${path}/units/restored`, '--wait=2m');
    await cluster.save('u1', set('ferry', 'hidden', 'closed'), set('ferry', 'hidden', 'open', { time: '2020-01-01T00:00:00Z' }));
    writeFileSync(`${path}/fuel.csv`, 'item,amount\ndoubled,5\n');
    for (const unit of ['u0', 'u1']) {
      await muster('import', `${path}/units/${unit}`, `${path}/fuel.csv`, '--kind=ferry', '--op=add', '--key=item', '--value=amount', '--wait=2m');
    }
    const page = await open(t, { kind: 'ferry' });
    for (const doubt of [/^reused: .*under its id "7" says otherwise/, /^hidden: .*is hidden by/, /^doubled: .*may count twice/]) {
      await shows(page, '#search-doubts li', doubt);
    }
    await shows(page, '#search-label', 'IN DOUBT');
  });

  test('a sum stays exact in a browser that cannot keep the source of a number', async (t) => {
    const page = await search(t, { kind: 'bridge' });
    await page.evaluate(() => {
      const { parse } = JSON;
      JSON.parse = (text, revive) => parse(text, revive && ((name, value) => revive(name, value)));
      delete JSON.rawJSON;
    });
    await page.fill('#kind', 'supply');
    await page.press('#kind', 'Enter');
    await shows(page, '#results', 'water');
    assert.match(await textOf(page, '#results'), /9007199254740993/);
  });

  test('a peer that was never heard is not shown as up to date', async (t) => {
    const page = await open(t, {});
    await alter(page, 'status', ({ peers }) => Object.assign(peers[0], { reach: 'none', heard_ms: undefined, lag_records: 0 }));
    await shows(page, '#peers tr', /unreachablenot since this hub startedunknown/);
  });

  test('a log is newest first also past the year 9999', async (t) => {
    const times = { b: '2027-01-01T00:00:00Z', d: '+14000-01-01T00:00:00Z', a: '2026-06-01T00:00:00Z', c: '+11000-06-01T00:00:00Z' };
    await cluster.save('u1', ...Object.keys(times).map((value) => ({ kind: 'far', key: 'k', op: 'log', value })));
    const page = await search(t, { kind: 'far' });
    await alter(page, 'query', ({ results }) => results[0].value.forEach((entry) => (entry.time = times[entry.value])));
    await shows(page, '#results', '+14000');
    assert.deepEqual(await page.locator('.report > bdi').allTextContents(), ['d', 'c', 'b', 'a']);
  });

  test('a very long array opens part by part', async (t) => {
    await cluster.save('u1', set('survey', 'k', numbered(200_000, () => 1)));
    const page = await search(t, { kind: 'survey' });
    await page.getByText('199,988 items more').click();
    await shows(page, '#results summary', '197,988 items more');
  });

  test('the folds of a log stay open as it grows', async (t) => {
    const entry = (value) => ({ kind: 'diary', key: 'k', op: 'log', value });
    await cluster.save('u1', ...numbered(25, (index) => entry(`day ${index}`)), entry(`${'long '.repeat(100)}END`));
    const page = await search(t, { kind: 'diary' });
    await page.getByText('6 older').click();
    await page.getByText('All 503 characters').click();
    await cluster.save('u1', entry('latest'));
    await shows(page, '#results', 'latest');
    assert.match(await page.locator('#results').innerText(), /END[^]*7 older[^]*day 0/);
  });

  test('a new search starts at the top, and an opened key stands alone', async (t) => {
    await cluster.save('u1', ...numbered(150, (index) => set('lane', `R${index}`, index === 1 ? 'closed' : 'open')));
    const page = await search(t, { kind: 'lane' });
    await page.locator('#results').evaluate((list) => (list.scrollTop = list.scrollHeight));
    await page.fill('#key', 'R1');
    await page.press('#key', 'Enter');
    await shows(page, '#search-count', '61 found.');
    assert.equal(await page.locator('#results').evaluate((list) => list.scrollTop), 0);
    await page.click('#results a[href$="key=R1"]');
    await shows(page, '#search-count', /^1 found\.$/);
    assert.match(await textOf(page, '#results'), /^R1closed/);
  });

  test('a list of contested keys has every report', async (t) => {
    const report = (unit, keys, value, time) => cluster.save(unit, ...keys.map((key) => set('gate', key, value, { time })));
    const keys = ['one', ...numbered(11, (index) => `many${index}`)];
    await report('u0', keys, 'closed', '2024-01-01T00:00:00Z');
    await report('u1', keys, 'slow', '2024-01-02T00:00:00Z');
    await report('u4', keys, 'open', '2024-01-03T00:00:00Z');
    await shows(await search(t, { kind: 'gate', key: 'o', show: 'contested' }), '#results', /open.*slow.*closed/);
    const page = await search(t, { kind: 'gate', show: 'contested' });
    assert.equal(await page.locator('#results > li', { hasText: /open.*slow.*closed/ }).count(), keys.length);
  });

  test('the reader of a log keeps their place as it grows', async (t) => {
    const entry = (value) => ({ kind: 'watch', key: 'k', op: 'log', value });
    await cluster.save('u1', ...numbered(200, (index) => entry(`hour ${index}.`)));
    const page = await search(t, { kind: 'watch' });
    await page.getByText('180 older').click();
    const read = page.getByText('hour 90.');
    await read.scrollIntoViewIfNeeded();
    const place = () => read.evaluate((shown) => shown.getBoundingClientRect().top - shown.closest('#results').getBoundingClientRect().top);
    const before = await place();
    await cluster.save('u1', entry('latest'));
    await shows(page, '#results', '181 older');
    assert.ok(Math.abs((await place()) - before) <= 1);
  });

  test('on a phone of any width, the list stays still as the age in the labels changes', async (t) => {
    const page = await search(t, { kind: 'bridge' }, PHONE);
    await page.route('**/v1/**', () => {});
    const tops = await page.evaluate(async () => {
      const { setAgedText } = await import('./console/text.js');
      const topWith = (age) => {
        setAgedText(document.getElementById('search-label'), `Copy complete, checked ${age} ago.`);
        setAgedText(document.getElementById('meaning'), `It holds every record that was saved anywhere up to ${age} ago.`);
        return document.getElementById('results').getBoundingClientRect().top;
      };
      return Array.from({ length: 40 }, (_, step) => {
        document.body.style.width = `${280 + 5 * step}px`;
        return new Set(['under 1 s', '2 s', '12 s'].map(topWith)).size;
      });
    });
    assert.deepEqual(new Set(tops), new Set([1]));
  });

  test('a slip in a kind or a prefix is not green, and gets a hint', async (t) => {
    await cluster.save('u1', set('store', 'depot-3/water', 'full'));
    for (const [link, hint] of [[{ kind: 'roads' }, 'Did you mean "road"?'], [{ kind: 'store', key: 'Depot-3/' }, 'Did you mean "depot-3/water"?']]) {
      const page = await open(t, link);
      await shows(page, '#search-cautions', hint);
      await shows(page, '#search-label.wait', 'NOTHING FOUND');
    }
    await shows(await search(t, { kind: 'store', show: 'contested' }), '#search-count', 'Nothing found');
  });

  test('reports that disagree are never drawn alike', async (t) => {
    const long = (state) => ({ ...Object.fromEntries(numbered(30, (index) => [`a${index}`, index])), z: { state } });
    await cluster.save('u0', set('tank', 'level', 5), set('tank', 'survey', long('sound')));
    await cluster.save('u1', set('tank', 'level', '5'), set('tank', 'survey', long('cracked')));
    const page = await search(t, { kind: 'tank' });
    assert.deepEqual(await page.locator('#results > li:first-child .report > bdi').allTextContents(), ['"5"', '5']);
    assert.match(await page.locator('.difference').innerText(), /z\.state[^]*sound[^]*cracked/);
  });

  test('a warning of a provisional proof ends when the hub recovers', async (t) => {
    const page = await search(t, { kind: 'bridge' });
    let cutOff = true;
    await alter(page, 'status', (status) => cutOff && Object.assign(status, { status: 'provisional', reasons: ['Cut off.'] }));
    await readProvisionally(page);
    await shows(page, '#headline', 'Provisional');
    await page.click('#download');
    await shows(page, '#download-note', 'PROVISIONAL');
    cutOff = false;
    await page.unroute('**/v1/query?*fresh_ms=*');
    await page.locator('#download-anyway').waitFor({ state: 'hidden' });
    assert.equal(await textOf(page, '#download-note'), '');
  });

  test('signing out leaves neither the token nor what it read', async (t) => {
    const page = await search(t, { kind: 'bridge' });
    await page.click('#sign-out');
    await page.locator('#sign-in').waitFor();
    assert.equal(await page.evaluate(() => sessionStorage.length), 0);
    assert.equal(await textOf(page, '#results'), '');
  });

  test('a unit that this hub has not heard since it started is not said never to have been', async (t) => {
    await shows(await open(t, {}), '#units tr', /u3.*not since this hub started/);
  });

  test('a new search drops the request of the one before', async (t) => {
    const page = await search(t, { kind: 'bridge' });
    await page.evaluate(() => {
      AbortSignal.timeout = () => new AbortController().signal;
    });
    await hold(page, 'query?*');
    await Promise.all([page.waitForEvent('requestfailed'), page.press('#kind', 'Enter')]);
  });

  test('a page that was signed out stays so when the hub is out of reach', async (t) => {
    const page = await search(t, { kind: 'bridge' });
    await page.evaluate(() => sessionStorage.setItem('token', 'wrong'));
    await shows(page, '#sign-in-why', 'Ask whoever runs this hub');
    await page.route('**/v1/**', (route) => route.abort());
    await shows(page, '#sign-in-why', 'not answering');
    assert.equal(await page.locator('main').isVisible(), false);
  });

  test('a proof that the page calls provisional is so to verify', async (t) => {
    const page = await search(t, { kind: 'bridge' });
    await readProvisionally(page);
    await page.click('#download');
    const [download] = await Promise.all([page.waitForEvent('download'), page.click('#download-anyway')]);
    await assert.rejects(muster('verify', await download.path(), '--trust', `${cluster.path}/trust.json`), { code: 3, stdout: /^(?![^]*Complete).*PROVISIONAL[^]*B2/ });
  });

  test('a link works after signing in, and a wrong token is explained', async (t) => {
    const page = await cluster.open(t, { kind: 'bridge', key: 'B1' });
    await page.fill('#token', 'wrong');
    await page.press('#token', 'Enter');
    await shows(page, '#sign-in-why', 'Ask whoever runs this hub for a new one');
    await page.fill('#token', cluster.token);
    await page.press('#token', 'Enter');
    await shows(page, '#results', 'CONTESTED');
  });

  test('a token for roads is told that it cannot read casualties, and loses the page when revoked', async (t) => {
    const token = (await muster('token', 'add', cluster.hub, '--name', 'trucks', '--kind', 'road')).trim();
    const page = await open(t, { token, kind: 'casualty' });
    await shows(page, '#search-label', 'Your token does not allow this.');
    await page.fill('#kind', 'road');
    await page.locator('#kinds option').waitFor({ state: 'attached' });
    assert.equal(await page.locator('#kinds').innerHTML(), '<option value="road"></option>');
    await page.press('#kind', 'Enter');
    await shows(page, '#results', 'R12');
    await muster('token', 'revoke', cluster.hub, '--name', 'trucks');
    await shows(page, '#sign-in-why', 'was withdrawn');
    assert.equal(await textOf(page, '#results'), '');
  });

  test('the roll call names units, and can be searched by keyboard', async (t) => {
    const page = await open(t, {});
    await shows(page, '#units', 'u3');
    await page.focus('#sample-unit');
    for (let stop = 0; stop < 3; stop++) await page.keyboard.press('Shift+Tab');
    await page.keyboard.type('U1');
    assert.match((await page.locator('#units tr').allTextContents()).join('|'), /^u1[^|]*ago[^|]*$/);
  });

  test('a roll call that does not get through holds up neither the status nor a search', async (t) => {
    const page = await cluster.open(t, { kind: 'bridge' });
    await page.route('**/v1/status?units=true', (route) => route.abort());
    await page.fill('#token', cluster.token);
    await page.press('#token', 'Enter');
    await shows(page, '#search-label', 'Copy complete');
    await page.unrouteAll();
    await shows(page, '#units', 'u3');
  });

  test('an old roll call says its age, and one that was held up is soon asked for again', async (t) => {
    const page = await open(t, {});
    await shows(page, '#legend', /\d/);
    const held = await new Promise((hold) => page.route('**/v1/status?units=true', hold, { times: 1 }));
    await page.clock.fastForward(90_000);
    await shows(page, '#roll-call-age', /As of .* ago/);
    await Promise.all([page.waitForRequest('**/v1/status?units=true'), held.continue()]);
    await page.locator('#roll-call-age').waitFor({ state: 'hidden' });
  });

  test('a complete proof downloads, and verifies with the answer in it', async (t) => {
    const page = await search(t, { kind: 'bridge' });
    const [download] = await Promise.all([page.waitForEvent('download'), clickUntilSure(page, '#download', '#download-note')]);
    assert.equal(download.suggestedFilename(), 'muster.proof');
    assert.match(await muster('verify', await download.path(), '--trust', `${cluster.path}/trust.json`), /^Complete [^]*B1.* CONTESTED[^]*B2.*open/m);
  });

  test('a proof is of the answer on the page, though the hub has a later one, and the page says when it has moved on', async (t) => {
    await cluster.save('u1', set('tent', 'shown', 'dry'));
    const page = await search(t, { kind: 'tent' });
    const held = await hold(page, 'query?*fresh_ms=*');
    await cluster.save('u1', set('tent', 'later', 'wet'));
    // The page's proof may have aged while the record was saved, and then needs the second click.
    const downloaded = page.waitForEvent('download');
    await page.click('#download');
    await shows(page, '#download-note', 'the answer that was on the page at');
    if (await page.locator('#download-anyway').isVisible()) await page.click('#download-anyway');
    const verified = await muster('verify', await (await downloaded).path(), '--trust', `${cluster.path}/trust.json`).catch(({ stdout }) => stdout);
    assert.match(verified, /shown.*dry/);
    assert.doesNotMatch(verified, /later.*wet/);
    assert.equal(await textOf(page, '#download-changed'), '');
    await held.continue();
    await shows(page, '#download-changed', 'CHANGED since');
  });

  test('an answer that only its blobs make too long is not downloaded in part', async (t) => {
    const blob = Buffer.alloc(600_000).toString('base64');
    await cluster.save('u1', ...numbered(3, (index) => ({ kind: 'decision', key: `T${index}`, op: 'log', value: 'go', blob })));
    const page = await search(t, { kind: 'decision' });
    await page.click('#download');
    await shows(page, '#download-note.bad', 'too long to prove');
  });

  test('sampling shows its verdict and each stripe', async (t) => {
    const page = await open(t, { sample: 'u1' });
    await shows(page, '#sample-verdict', /stripes sampled|At risk/);
    await clickUntilSure(page, '#sample button', '#sample-verdict');
    await shows(page, '#sample-verdict', /(\d+) of \1 stripes sampled.*1 time in 1,048,576/);
    await shows(page, '#stripes', 'Available u1, records 0');
  });

  test('a sample of nothing is at risk if the hub says so', async (t) => {
    const page = await open(t, {});
    await alter(page, 'sample', (found) => Object.assign(found, { verdict: 'at_risk', stripes: [], sampled_stripes: 0 }));
    await page.fill('#sample-unit', 'u3');
    await page.press('#sample-unit', 'Enter');
    await shows(page, '#sample-verdict', /At risk.*hears too few hubs/);
  });
});

test('a declared loss shows on the page and with each result', async (t) => {
  const page = await search(t, { kind: 'bridge' });
  assert.equal(await textOf(page, '#declared-loss'), '');
  const change = `${cluster.path}/forced`;
  await muster('roster', 'set', `${cluster.path}/authority`, '--force', '--hub', cluster.hub, '-o', change);
  await muster('roster', 'submit', cluster.hub, change, '--wait', '2m');
  await shows(page, '#declared-loss', 'may be missing');
  await shows(page, '#search-cautions', await textOf(page, '#declared-loss'));
  await shows(page, '#search-label', 'Copy complete, but for a declared loss');
});

test('a hub that is cut off, and then dies', async (t) => {
  const page = await search(t, { kind: 'bridge' });
  cluster.signal('SIGKILL', 'h1', 'h2');

  await t.test('turns the result provisional', async () => {
    await shows(page, '#headline', 'Provisional');
    await shows(page, '#search-label', 'PROVISIONAL');
    await shows(page, '#results', 'CONTESTED');
  });

  await t.test('warns before it gives a proof', async () => {
    const names = [];
    page.on('download', (download) => names.push(download.suggestedFilename()));
    await page.click('#download');
    await shows(page, '#download-note', 'PROVISIONAL');
    const [download] = await Promise.all([page.waitForEvent('download'), page.click('#download-anyway')]);
    assert.deepEqual(names, ['muster-provisional.proof']);
    await assert.rejects(muster('verify', await download.path(), '--trust', `${cluster.path}/trust.json`), { code: 3 });
  });

  await t.test('still lists a unit that has never written as silent', async () => {
    await shows(page, '#legend', /\d silent5 unaccounted/);
    await shows(page, '#units tr', /u3.*silent, unaccounted/);
  });

  await t.test('marks the result out of date once it is dead', async () => {
    cluster.signal('SIGKILL', 'h0');
    await shows(page, '#headline', 'No answer from this hub');
    await shows(page, '#search-label', 'OUT OF DATE');
    await shows(page, '#search-reasons', 'This hub is not answering. Check your connection, or open another hub.');
  });
});
