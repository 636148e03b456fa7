// A unit's desk in a browser, with its hubs up and then down. SHOTS=FOLDER keeps screenshots.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { existsSync, statSync, writeFileSync } from 'node:fs';
import { get } from 'node:http';
import { after, before, describe, test } from 'node:test';
import { pathToFileURL } from 'node:url';
import { muster, set, shows, startCluster, textOf } from './cluster.mjs';
import { DECIDING, fill, isOpen, jsonOf, openDesk, PHONE, press, ruling, stock } from './desk.mjs';

const MARKUP = '<img src=x onerror=alert(1)>';

let cluster;
/** One with a hub's folder, and one whose token reads only roads. Both mirror roads and stock. */
let unit;
let narrow;

const folder = (name) => `${cluster.path}/units/${name}`;
const water = async () => (await jsonOf('query', cluster.hub, '--kind', 'supply', '--key', 'water', '--fresh', '60s')).results[0].value;
const lookUp = (t, at, link, options) => cluster.open(t, { token: at.token, ...link }, { at: `${at.url}/desk/`, ...options });

/** A busy machine may need more than the five seconds that the page gives a hub. */
async function openPatiently(t, at, options) {
  const page = await openDesk(cluster, t, at, options);
  await page.route(DECIDING, (route) => route.continue({ url: `${route.request().url()}&fresh=60s` }));
  return page;
}

async function fits(page, name) {
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth - innerWidth), 0);
  assert.doesNotMatch(await textOf(page, 'main'), /undefined|null|NaN|\[object/);
  if (!process.env.SHOTS) return;
  await page.screenshot({ path: `${process.env.SHOTS}/${name}-in-view.png` });
  await page.evaluate(() => scrollTo(0, 0));
  await page.screenshot({ path: `${process.env.SHOTS}/${name}.png`, fullPage: true });
}

async function statusOf(path, headers, at = unit) {
  const [reply] = await once(get(`${at.url}${path}`, { headers: { authorization: `Bearer ${at.token}`, ...headers } }), 'response');
  reply.resume();
  return reply.statusCode;
}

before(async () => {
  cluster = await startCluster();
  await cluster.save('u0',
    set('road', 'R12', { state: 'open' }),
    set('road', 'R13', { state: 'closed', why: 'bridge down' }),
    set('road', 'R14:state!=x', { state: 'closed' }),
    set('road', 'R14', { state: 'open' }),
    { kind: 'supply', key: 'water', op: 'add', value: 500 },
    { kind: 'supply', key: 'rice', op: 'add', value: 80 });
  const roads = `${cluster.path}/roads.json`;
  writeFileSync(roads, JSON.stringify({ url: cluster.url, token: (await muster('token', 'add', cluster.hub, '--name', 'roads', '--kind', 'road')).trim() }));
  await Promise.all(['u1', 'u2'].map((name) => muster('mirror', folder(name), '--hub', cluster.hub, '--scope', 'road', '--scope', 'supply', '--scope', 'decision')));
  [unit, narrow] = await Promise.all([cluster.serve('u1', '--hub', cluster.hub), cluster.serve('u2', '--hub', roads)]);
});
after(() => cluster.stop());

test('before the first decision, none is found', async (t) => {
  const page = await openDesk(cluster, t, unit);
  await page.click('#find button');
  await shows(page, '#found-label', '0 found');
});

describe('with its hub', { concurrency: 3 }, () => {
  test("the file in the unit's folder opens the desk, and the console there reads the hub", async (t) => {
    const file = `${folder('u1')}/desk.html`;
    assert.equal(statSync(file).mode & 0o077, 0);
    const page = await cluster.open(t, {}, { at: pathToFileURL(file).href });
    await shows(page, '#hub', 'u1');
    assert.equal(page.url(), `${unit.url}/desk/dispatch`);
    await page.click('text=Look up');
    await page.fill('#kind', 'road');
    await page.fill('#key', 'R1');
    await page.press('#key', 'Enter');
    await shows(page, '#search-label.good', 'Copy complete');
    await shows(page, '#results', /R13.*closed/);
    await fits(page, 'look-up');
  });

  test('a truck goes once, is found, and is cancelled', async (t) => {
    const page = await openPatiently(t, unit);
    await fill(page, { ref: 'TRUCK-17', require: [isOpen('R12'), { kind: 'road', key: 'R12', operator: 'age', value: '6h' }], take: [stock('water', 100)] });
    await page.press('#ref', 'Enter');
    assert.equal(await ruling(page), 'Would go: TRUCK-17');
    assert.equal(await water(), 500);
    await page.dblclick('#decide');
    assert.equal(await ruling(page), 'GO: TRUCK-17');
    await shows(page, '#record', 'Saved at the hubs');
    assert.equal(await water(), 400);
    await page.click('#find button');
    await shows(page, '#found', /TRUCK-17GO.*road:R12:@age<=6h.*Took: supply:water=100/);
    await fits(page, 'go');

    await fill(page, { ref: 'truck-17', take: [stock('water', 100)] });
    assert.equal(await press(page, '#decide'), 'ALREADY GONE AHEAD: truck-17');
    await shows(page, '#found', /TRUCK-17GO/);
    await page.click('#found .keyed:has-text("TRUCK-17") button');
    await page.click('#cancel-now');
    await shows(page, '#cancelled', 'Cancelled: TRUCK-17. Put back: supply:water=100.');
    await shows(page, '#found', /TRUCK-17CANCELLEDGO/);
    assert.equal(await water(), 500);
    await page.fill('#cancel-ref', 'TRUCK-17');
    await page.click('#cancel-now');
    await shows(page, '#cancelled.bad', 'cancelled already');
  });

  test('a ref that only looks like another is not shown as gone or as cancelled', async (t) => {
    const page = await openPatiently(t, unit);
    for (const [ref, key] of [['LIKE-1', 'nails'], ['LIKE1', 'rope']]) {
      await cluster.save('u0', { kind: 'supply', key, op: 'add', value: 9 });
      await fill(page, { ref, take: [stock(key, 1)] });
      assert.equal(await press(page, '#decide'), `GO: ${ref}`);
    }
    await fill(page, { ref: 'LIKE-01', take: [stock('nails', 1)] });
    assert.equal(await press(page, '#decide'), 'NOT DECIDED: LIKE-01');
    await fill(page, { ref: 'like-1', take: [stock('nails', 1)] });
    assert.equal(await press(page, '#decide'), 'ALREADY GONE AHEAD: like-1');

    await page.fill('#cancel-ref', 'LIKE1');
    await page.click('#cancel-now');
    await shows(page, '#cancelled', 'Cancelled: LIKE1.');
    assert.equal(await textOf(page, '#ruling'), 'ALREADY GONE AHEAD: like-1');
  });

  test('a truck that was cancelled while its answer was lost is no go when it is asked for again', async (t) => {
    const page = await openPatiently(t, unit);
    await cluster.save('u0', { kind: 'supply', key: 'cans', op: 'add', value: 5 });
    const cancel = async (ref) => {
      await page.fill('#cancel-ref', ref);
      await page.click('#cancel-now');
      await shows(page, '#cancelled', `Cancelled: ${ref}.`);
    };
    await fill(page, { ref: 'CAN 2', take: [stock('cans', 5)] });
    assert.equal(await press(page, '#decide'), 'GO: CAN 2');
    await cancel('can2');
    assert.equal(await textOf(page, '#ruling'), 'CANCELLED: CAN 2');

    await page.route(DECIDING, async (route) => {
      await route.fetch({ url: `${route.request().url()}&fresh=60s` });
      await route.abort();
    }, { times: 1 });
    await fill(page, { ref: 'CAN 3', take: [stock('cans', 5)] });
    assert.equal(await press(page, '#decide'), 'UNKNOWN: CAN 3');
    await cancel('CAN 3');
    assert.equal(await press(page, '#ask-again'), 'CANCELLED: CAN 3');
  });

  test('a go on the page ends when its truck is cancelled elsewhere, and its ref then says so', async (t) => {
    await cluster.save('u0', { kind: 'supply', key: 'tarps', op: 'add', value: 9 });
    const page = await openPatiently(t, unit);
    for (const by of ['u1', 'u3']) {
      await fill(page, { ref: `TARP ${by}`, take: [stock('tarps', 1)] });
      assert.equal(await press(page, '#decide'), `GO: TARP ${by}`);
      await shows(page, '#record', 'Saved at the hubs');
      const cancelled = by === 'u1'
        ? await fetch(`${unit.url}/v1/cancel?fresh=60s`, { method: 'POST', headers: { authorization: `Bearer ${unit.token}` }, body: '{"ref": "TARP u1"}' })
        : await muster('decide', folder(by), '--hub', cluster.hub, '--fresh', '60s', '--cancel', 'TARP u3');
      assert.notEqual(cancelled.ok, false);
      await shows(page, '#ruling', `CANCELLED: TARP ${by}`);
    }
    await fill(page, { ref: 'tarp u3', take: [stock('tarps', 1)] });
    await page.click('#decide');
    await shows(page, '#ruling', 'CANCELLED: tarp u3');
  });

  test('a double click removes one requirement, and waives nothing', async (t) => {
    const page = await openPatiently(t, unit);
    await fill(page, { ref: 'T', require: [isOpen('R12'), isOpen('R99'), isOpen('R13')] });
    await page.locator('#require .remove').nth(1).dblclick();
    assert.deepEqual(await page.locator('#require [name=key]').evaluateAll((fields) => fields.map((field) => field.value)), ['R12', 'R13']);
    assert.equal(await press(page, '#preview'), 'Would not go: T');
    await page.locator('#known-false label').dispatchEvent('click', { detail: 2 });
    assert.equal(await page.locator('#known-false :checked').count(), 0);
  });

  test('a ref is found however it is spelt, also once it is cancelled', async (t) => {
    await cluster.save('u0', { kind: 'supply', key: 'soap', op: 'add', value: 9 });
    const decide = (...terms) => muster('decide', folder('u3'), '--hub', cluster.hub, '--fresh', '60s', ...terms);
    for (const ref of ['LORRY-1', 'Lorry 2']) await decide('--ref', ref, '--take', 'supply:soap=1');
    await decide('--cancel', 'Lorry 2');
    const page = await openDesk(cluster, t, unit);
    for (const [typed, listed] of [['lorry-1', /^LORRY-1GO/], ['LORRY2', /^Lorry 2CANCELLEDGO/], ['lorry-', /^LORRY-1GO/]]) {
      await page.fill('#find-ref', typed);
      await page.click('#find button');
      await shows(page, '#found-label', '1 found');
      assert.match(await textOf(page, '#found'), listed);
    }
  });

  test('a take in Arabic keeps its order, its digits may be of any script, and a separator is explained', async (t) => {
    await cluster.save('u0', { kind: 'supply', key: 'd3/ماء', op: 'add', value: 2000 });
    const page = await openPatiently(t, unit);
    await fill(page, { ref: 'شاحنة 7', take: [stock('d3/ماء', '1,000')] });
    await page.click('#decide');
    assert.match(await page.locator('#take [name=amount]').evaluate((field) => field.validationMessage), /no comma/);
    assert.ok(await page.locator('#outcome').isHidden());
    await page.fill('#take [name=amount]', '٢٥');
    assert.equal(await press(page, '#decide'), 'GO: شاحنة 7');
    await page.fill('#find-ref', 'شاحنة');
    await page.click('#find button');
    for (const line of ['#advice', '#found p:has-text("Took")']) {
      await shows(page, line, 'supply:d3/ماء=25');
      const lefts = await page.locator(line).evaluate((shown) => ['d3/', 'ماء', '=25'].map((part) => {
        const texts = document.createTreeWalker(shown, NodeFilter.SHOW_TEXT);
        while (!texts.nextNode().data.includes(part));
        const [range, start] = [new Range(), texts.currentNode.data.indexOf(part)];
        range.setStart(texts.currentNode, start);
        range.setEnd(texts.currentNode, start + part.length);
        return range.getBoundingClientRect().left;
      }));
      assert.deepEqual(lefts, lefts.toSorted((a, b) => a - b));
    }
    await fits(page, 'arabic');
  });

  test('on a phone, an override tells the unknown from the false, which must be ticked', async (t) => {
    const page = await openPatiently(t, unit, PHONE);
    await fill(page, { ref: 'TRUCK-19', require: [isOpen('R13'), isOpen('R99')], take: [stock('rice', 10)] });
    assert.equal(await press(page, '#decide'), 'NO-GO: TRUCK-19');
    await shows(page, '#why', /R13.*closed.*R99.*nobody has reported/);
    await fits(page, 'phone-no-go');
    await page.click('#ask-override');
    await page.fill('#reason', 'escorted by engineers');
    assert.match(await textOf(page, '#waived'), /^road:R99[^R]*$/);
    assert.match(await textOf(page, '#known-false'), /^Go despite road:R13[^R]*$/);
    await fits(page, 'phone-override');
    assert.equal(await press(page, '#override-now'), 'NO-GO: TRUCK-19');
    await page.click('#ask-override');
    await page.fill('#reason', 'escorted by engineers');
    await page.check('#known-false input');
    assert.equal(await press(page, '#override-now'), 'OVERRIDE: TRUCK-19');
    await shows(page, '#why', /Waived: road:R99.*waived by name: road:R13/);
    await page.fill('#find-ref', 'TRUCK-19');
    await page.click('#find button');
    await shows(page, '#found', /OVERRIDEBecause: escorted.*NO-GO.*NO-GO/);
    await fits(page, 'phone-overridden');
  });

  test('a verdict goes when its terms are edited, and a row that is half filled in stops the request', async (t) => {
    const page = await openPatiently(t, unit);
    await fill(page, { ref: 'T', require: [isOpen('R12')] });
    assert.equal(await press(page, '#check'), 'Would go: T');
    await page.fill('#require [name=key]', '');
    await page.click('#decide');
    assert.ok(await page.locator('#outcome').isHidden());
  });

  test('text stays text, in the page and in a requirement', async (t) => {
    const page = await openPatiently(t, unit);
    await fill(page, { ref: MARKUP, require: [isOpen('R14:state!=x')] });
    assert.equal(await press(page, '#check'), `NOT DECIDED: ${MARKUP}`);
    await shows(page, '#advice', 'would read as another key');
    await cluster.save('u3', { kind: 'supply', key: `${MARKUP}x`, op: 'add', value: 5 }, set('road', 'R15', { state: `y${MARKUP}` }));
    await fill(page, { ref: MARKUP, require: [isOpen('R15', `x${MARKUP}`)], take: [stock(`${MARKUP}x`, 1)] });
    assert.equal(await press(page, '#decide'), `NO-GO: ${MARKUP}`);
    await shows(page, '#outcome', `y${MARKUP}`);
    await page.fill('#find-ref', '<img');
    await page.click('#find button');
    await shows(page, '#found', MARKUP);
    assert.equal(await page.locator('main img').count(), 0);
  });

  test('another page can neither read nor decide, even with the token', async (t) => {
    const page = await cluster.open(t, {}, { at: `${cluster.origin}/` });
    const tries = await page.evaluate(({ url, token }) => Promise.allSettled([
      fetch(`${url}/desk/v1/status`, { headers: { authorization: `Bearer ${token}` } }),
      fetch(`${url}/v1/decide`, { method: 'POST', headers: { authorization: `Bearer ${token}` }, body: '{"ref": "X"}' }),
      fetch(`${url}/desk/dispatch`, { mode: 'no-cors' }),
    ]).then((all) => all.map(({ status }) => status)), { url: unit.url, token: unit.token });
    assert.deepEqual(tries, ['rejected', 'rejected', 'rejected']);
    const renamed = { host: 'desk.example.org' };
    assert.deepEqual(await Promise.all([
      statusOf('/desk/v1/status', { origin: unit.url }),
      statusOf('/v1/status', renamed),
      statusOf('/desk/v1/status', { authorization: '' }),
      statusOf('/desk/v1/mirror?kind=road', { authorization: `Bearer ${cluster.token}` }),
      statusOf('/desk/v1/status', { origin: cluster.origin }),
      statusOf('/v1/status', { origin: 'null' }),
      statusOf('/desk/', renamed),
      statusOf('/v1/status', { ...renamed, origin: 'http://desk.example.org' }),
      statusOf('/desk/v1/export'),
      statusOf('/desk/v1/attachments/..%2Fexport'),
    ]), [200, 200, 401, 401, 403, 403, 403, 403, 404, 404]);
  });

  test("it shows no more than its hub's token may read, though its mirror has more", async (t) => {
    await shows(await lookUp(t, narrow, { kind: 'road' }), '#results', 'R12');
    const page = await lookUp(t, narrow, { kind: 'supply' });
    await page.locator('#search-label.bad').waitFor();
    assert.equal(await textOf(page, '#results'), '');
    assert.equal(await statusOf('/desk/v1/mirror?kind=supply', {}, narrow), 403);
  });
});

describe('with no hub', () => {
  test("an answer from the hub is not replaced by an older one from the mirror, and is joined by the unit's own reports", async (t) => {
    await cluster.save('u0', set('road', 'R20', { state: 'closed' }));
    const page = await lookUp(t, unit, { kind: 'road', key: 'R20' });
    await shows(page, '#search-label.good', 'Copy complete');
    cluster.signal('SIGKILL', 'h0', 'h1', 'h2');
    await page.waitForResponse(/v1\/mirror/);
    await page.waitForResponse(/v1\/mirror/);
    await shows(page, '#results', /R20.*closed/);
    const later = JSON.stringify(set('road', 'R20', { state: 'washed away' }));
    await fetch(`${unit.url}/v1/append?wait=0`, { method: 'POST', headers: { authorization: `Bearer ${unit.token}` }, body: later });
    await shows(page, '#unmerged', /R20.*washed away/);
    await fits(page, 'own-later-report');
    assert.doesNotMatch(await textOf(page, '#search-label'), /^Copy complete/);
  });

  test('a go never comes from the mirror, which is shown beside the verdict', async (t) => {
    const page = await openDesk(cluster, t, unit, PHONE);
    await fill(page, { ref: 'TRUCK-21', require: [isOpen('R12'), isOpen('R99')], take: [stock('water', 30)] });
    assert.equal(await press(page, '#decide'), 'NO-GO: TRUCK-21');
    await shows(page, '#mirrored', /^PROVISIONAL.*last complete at.*R12stateopen.*road:R99 is UNKNOWN/);
    await page.click('#ask-override');
    await page.fill('#reason', 'clinic has no water');
    await fits(page, 'phone-cut-off');
    assert.equal(await press(page, '#override-now'), 'OVERRIDE: TRUCK-21');
    await shows(page, '#record.wait', /^NOT SAVED.*Only this unit has it/);
    await page.fill('#find-ref', 'TRUCK-21');
    await page.click('#find button');
    await shows(page, '#found', /not mergedOVERRIDE/);
    await fits(page, 'phone-cut-off-override');
  });

  test("the console reads the mirror, with its time and the unit's own reports apart", async (t) => {
    const page = await lookUp(t, unit, { kind: 'supply' }, PHONE);
    await shows(page, '#search-label.wait', /^PROVISIONAL: from this unit's mirror.*last complete at \d+ [A-Z]/);
    await shows(page, '#unmerged', /water-30.*not merged/);
    await fits(page, 'phone-mirror');
    for (const link of [{ kind: 'road', key: 'R99' }, { kind: 'ford' }]) {
      const other = await lookUp(t, unit, link);
      await shows(other, '#search-label.wait', /^UNKNOWN/);
      assert.doesNotMatch(await textOf(other, '#look-up'), /Nothing found/i);
    }
    await shows(await lookUp(t, unit, { kind: 'road', show: 'history' }), '#search-reasons', 'need a hub');
    const denied = await lookUp(t, narrow, { kind: 'supply' });
    await shows(denied, '#search-reasons', 'may not read all that its mirror keeps');
    assert.equal(await textOf(denied, '#results'), '');
  });

  test("the unit's unsaved decisions are not listed for a token that may not read them", async (t) => {
    const page = await openDesk(cluster, t, narrow);
    await fill(page, { ref: 'TRUCK-30', require: [isOpen('R12')] });
    assert.equal(await press(page, '#decide'), 'NO-GO: TRUCK-30');
    const unsavedAt = async ({ url, token }) => (await fetch(`${url}/desk/v1/unsaved`, { headers: { authorization: `Bearer ${token}` } })).text();
    assert.doesNotMatch(await unsavedAt(narrow), /TRUCK/);
    assert.match(await unsavedAt(unit), /TRUCK-21/);
  });

  test('a cancellation needs a reason, and its truck is then found as cancelled', async (t) => {
    const page = await openDesk(cluster, t, unit);
    await page.fill('#cancel-ref', 'TRUCK-21');
    await page.click('#cancel-now');
    await shows(page, '#cancelled.bad', 'cannot see whether goods have been received');
    assert.doesNotMatch(await textOf(page, '#cancelled'), /--/);
    await page.fill('#cancel-reason', 'it is still in the yard');
    await page.click('#cancel-now');
    await shows(page, '#cancelled', 'Cancelled: TRUCK-21. Put back: supply:water=30.');
    await page.fill('#find-ref', 'TRUCK-21');
    await page.click('#find button');
    await shows(page, '#found', /CANCELLED, not mergedOVERRIDE/);
    await shows(await lookUp(t, unit, { kind: 'decision', key: 'TRUCK-21' }), '#unmerged', 'CANCELLED');
  });

  test('once the hubs are back, so is their answer, and an override is seen to be saved', async (t) => {
    const console = await lookUp(t, unit, { kind: 'road' });
    await shows(console, '#search-label', "from this unit's mirror");
    const page = await openDesk(cluster, t, unit);
    await fill(page, { ref: 'TRUCK-22', require: [isOpen('R12')] });
    await page.click('#preview');
    await page.fill('#reason', 'seen open');
    await press(page, '#override-now');
    await shows(page, '#record', 'NOT SAVED');
    await muster('up', cluster.path);
    await shows(page, '#record', 'Saved at the hubs');
    await shows(console, '#search-label.good', 'Copy complete');
  });

  test('a token that the hub has withdrawn shows nothing of the mirror either', async (t) => {
    await muster('mirror', folder('u2'), '--hub', `${cluster.path}/roads.json`, '--scope', 'road');
    assert.equal(await statusOf('/desk/v1/mirror?kind=road', {}, narrow), 200);
    await muster('token', 'revoke', cluster.hub, '--name', 'roads');
    while (await statusOf('/desk/v1/status', {}, narrow) !== 403);
    const page = await openDesk(cluster, t, narrow);
    await fill(page, { ref: 'T', require: [isOpen('R13')] });
    assert.equal(await press(page, '#check'), 'Would not go: T');
    assert.doesNotMatch(await textOf(page, '#outcome'), /closed/);
  });

  test('an override at a unit that was revoked while it was away turns into "do not send"', async (t) => {
    const change = `${cluster.path}/revocation`;
    await muster('roster', 'revoke', `${cluster.path}/authority`, 'u4', '--keep', '0', '--hub', cluster.hub, '-o', change);
    await muster('roster', 'submit', cluster.hub, change, '--wait', '5m');
    cluster.signal('SIGSTOP', 'h0', 'h1', 'h2');
    t.after(() => cluster.signal('SIGCONT', 'h0', 'h1', 'h2'));
    const page = await openDesk(cluster, t, await cluster.serve('u4'));
    await fill(page, { ref: 'TRUCK-23', require: [isOpen('R12')] });
    await page.click('#preview');
    await page.fill('#reason', 'seen open');
    assert.equal(await press(page, '#override-now'), 'OVERRIDE: TRUCK-23');
    cluster.signal('SIGCONT', 'h0', 'h1', 'h2');
    await shows(page, '#ruling', 'DO NOT SEND: TRUCK-23');
  });

  test('a unit that stops takes away the file that holds its token', async () => {
    await narrow.kill('SIGTERM');
    assert.ok(!existsSync(`${folder('u2')}/desk.html`));
  });
});
