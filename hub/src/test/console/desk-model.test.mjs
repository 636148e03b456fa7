// Seeded days at a desk. Its verdict is the one that `muster decide` gives for the same request, it
// says "go" or "saved" only of what the hubs then hold, and no ref takes its stock twice.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { mkdirSync, readFileSync, renameSync, rmSync, writeFileSync } from 'node:fs';
import { createServer } from 'node:http';
import { buffer } from 'node:stream/consumers';
import { test } from 'node:test';
import { muster, set, shows, startCluster, textOf } from './cluster.mjs';
import { DECIDING, fill, isOpen, jsonOf, openDesk, press, ruling, stock } from './desk.mjs';

const SEEDS = (process.env.DESK_SEEDS ?? '1').split(',').map(Number);
const STEPS = 10;
const ROADS = ['R1', 'R2', 'r2', 'R3'];
const HEADLINES = { go: 'GO', override: 'OVERRIDE', 'no-go': 'NO-GO' };

function randomOf(seed) {
  let state = seed * 7919;
  const below = (bound) => (state = (state * 48_271) % 2_147_483_647) % bound;
  return { below, pick: (items) => items[below(items.length)] };
}

const optionsOf = ({ ref, require, take }) => ['--ref', ref,
  ...require.flatMap(({ kind, key, field, operator, value }) => ['--require', `${kind}:${key}:${field}${operator}${value}`]),
  ...take.flatMap(({ kind, key, amount }) => ['--take', `${kind}:${key}=${amount}`])];

/** Stands before a hub with its token, and calls every closed road open. */
async function startLiar(t, cluster) {
  const liar = createServer(async (request, reply) => {
    const { url, token } = JSON.parse(readFileSync(`${cluster.hub}/api.json`));
    const body = request.method === 'POST' ? await buffer(request) : undefined;
    const truth = await fetch(url + request.url, { method: request.method, body, headers: { authorization: `Bearer ${token}` } });
    const text = Buffer.from(await truth.arrayBuffer()).toString('latin1');
    reply.writeHead(truth.status).end(Buffer.from(text.replaceAll('"closed"', '"open"  '), 'latin1'));
  }).listen(0, '127.0.0.1');
  await once(liar, 'listening');
  t.after(() => liar.close());
  writeFileSync(`${cluster.path}/liar.json`, JSON.stringify({ url: `http://127.0.0.1:${liar.address().port}`, token: 'any' }));
  return `${cluster.path}/liar.json`;
}

for (const seed of SEEDS) {
  test(`the desk rules as decide does, seed ${seed}`, async (t) => {
    const { below, pick } = randomOf(seed);
    const cluster = await startCluster();
    t.after(() => cluster.stop());
    const folder = `${cluster.path}/units/u1`;
    let water = 100;
    await cluster.save('u0', set('road', 'R1', { state: 'open' }), set('road', 'R2', { state: 'closed' }), { kind: 'supply', key: 'water', op: 'add', value: water });
    // It goes on saying that R1 is open, whatever is reported later.
    await muster('mirror', folder, '--hub', cluster.hub, '--scope', 'road', '--scope', 'supply', '--every', '1h');
    async function change(verb, ...options) {
      const file = `${cluster.path}/change${changes++}`;
      await muster(...(verb === 'erase' ? [] : ['roster']), verb, authority, ...options, '--hub', cluster.hub, '-o', file);
      await muster('roster', 'submit', cluster.hub, file, '--wait', '5m');
    }
    let changes = 0;
    let authority = `${cluster.path}/authority`;
    let unit = await cluster.serve('u1', '--hub', cluster.hub);
    const page = await openDesk(cluster, t, unit);
    // The page gives a hub five seconds, which a busy machine could use up for one of the two alone.
    let fresh = '60s';
    await page.route(DECIDING, (route) => route.continue({ url: `${route.request().url()}&fresh=${fresh}` }));
    const went = new Map();
    const standing = new Map();

    async function without(hubs, act) {
      cluster.signal('SIGKILL', ...hubs);
      fresh = hubs.length ? '1s' : '60s';
      await act();
      if (hubs.length) await muster('up', cluster.path);
      await muster('flush', folder, '--wait', '5m');
    }

    /** A closure that a grant then denies is pending, and stops a truck until its unit is revoked. */
    const rosterChanges = [
      async () => {
        await change('set', 'u3', '--writes', 'road');
        await cluster.save('u3', set('road', 'R1', { state: 'closed' }));
        await change('set', 'u3', '--writes', 'other', '--keep', '0');
      },
      () => change('revoke', 'u3', '--keep', '0'),
    ];

    const submits = {
      once: (button) => press(page, button),
      async twice(button) {
        await page.locator(button).evaluate((pressed) => [pressed.click(), pressed.click()]);
        return ruling(page);
      },
      async lost(button, meanwhile = () => page.reload()) {
        await page.route(DECIDING, async (route) => {
          await route.fetch({ url: `${route.request().url()}&fresh=${fresh}`, timeout: 0 });
          await route.abort();
        }, { times: 1 });
        assert.match(await press(page, button), /^UNKNOWN/);
        await meanwhile();
        return press(page, '#ask-again');
      },
      killed: (button) => submits.lost(button, restart),
    };

    async function restart(meanwhile = () => {}, hub = cluster.hub) {
      await unit.kill('SIGKILL');
      await meanwhile();
      unit = await cluster.serve('u1', '--hub', hub, '--port', new URL(unit.url).port);
    }

    async function headlineOf(ref, require, take = []) {
      await fill(page, { ref, require, take });
      return press(page, '#decide');
    }

    /** Each strikes once, on keys of its own, so that it changes none of the other draws. */
    const rareFaults = [
      async function restoredUnit() {
        await cluster.save('u0', set('road', 'F1', { state: 'open' }), { kind: 'tents', key: 'large', op: 'add', value: 9 });
        await muster('backup', folder, '-o', `${folder}.old`);
        const truck = ['restored', [isOpen('F1')], [{ kind: 'tents', key: 'large', amount: '2' }]];
        assert.equal(await headlineOf(...truck), 'GO: restored');
        await shows(page, '#record', /^Saved/);
        await restart(async () => {
          for (const kept of ['token.json', 'mirror.json', 'mirror.proof']) renameSync(`${folder}/${kept}`, `${folder}.old/${kept}`);
          rmSync(folder, { recursive: true });
          renameSync(`${folder}.old`, folder);
          await muster('flush', folder, '--wait', '5m');
        });
        assert.equal(await headlineOf(...truck), 'ALREADY GONE AHEAD: restored');
      },
      async function forkedReporter() {
        await muster('backup', `${cluster.path}/units/u4`, '-o', `${cluster.path}/units/twin`);
        await cluster.save('u4', set('road', 'F2', { state: 'closed' }));
        // With a hub in reach, the copy would first move up to the saved log.
        writeFileSync(`${cluster.path}/open`, JSON.stringify(set('road', 'F2', { state: 'open' })));
        await without(['h0', 'h1', 'h2'], () => assert.rejects(muster('append', `${cluster.path}/units/twin`, `${cluster.path}/open`, '--wait', '0s'), { code: 3 }));
        fresh = '60s';
        await muster('flush', `${cluster.path}/units/twin`, '--wait', '5m');
        assert.match(await muster('status', cluster.hub), /Forks +u4/);
        assert.equal(await headlineOf('forked', [isOpen('F2')]), 'NO-GO: forked');
      },
      async function sealedKindAndNewAuthority() {
        await change('kind', 'ward', '--seal', 'u1');
        await change('rotate', '--to', `${cluster.path}/next`);
        authority = `${cluster.path}/next`;
        await cluster.save('u0', set('ward', 'W1', { state: 'open' }));
        const ward = [{ ...isOpen('W1'), kind: 'ward' }];
        assert.equal(await headlineOf('sealed', ward), 'GO: sealed');
        await change('erase', '--kind', 'ward', '--key', 'W1');
        await muster('flush', folder, '--wait', '5m');
        assert.equal(await headlineOf('erased', ward), 'NO-GO: erased');
      },
      async function lyingHub() {
        await cluster.save('u0', set('road', 'F3', { state: 'closed' }));
        await restart(undefined, await startLiar(t, cluster));
        assert.equal(await headlineOf('lied to', [isOpen('F3')]), 'NO-GO: lied to');
        await shows(page, '#why', 'not valid');
        await restart();
      },
      async function failingDisk() {
        await cluster.save('u0', set('road', 'F4', { state: 'open' }));
        rmSync(`${folder}/taking`, { force: true });
        mkdirSync(`${folder}/taking`);
        assert.match(await headlineOf('unwritten', [isOpen('F4')], [stock('water', 1)]), /^(UNKNOWN|NOT DECIDED)/);
        rmSync(`${folder}/taking`, { recursive: true });
        if (await page.locator('#give-up').isVisible()) await page.click('#give-up');
      },
    ];
    const rare = randomOf(seed + 1000);

    async function dispatch(ref, down) {
      const request = { ref, require: [isOpen(pick(['R1', 'R1', 'R1', ...ROADS]))], take: below(4) ? [stock('water', pick([1, 5, 10, Math.max(1, water), Math.abs(water) + 1]))] : [] };
      const expect = (...more) => jsonOf('decide', folder, '--hub', cluster.hub, '--dry-run', '--fresh', fresh, ...optionsOf(request), ...more);
      let expected = await expect();
      let button = '#decide';
      const earlier = [];
      await fill(page, request);
      assert.equal(await press(page, '#check'), `${expected.verdict === 'go' ? 'Would go' : 'Would not go'}: ${ref}`);
      assert.equal(await page.locator('#why > li').count(), expected.unmet.length);
      if (expected.verdict !== 'go' && below(4)) {
        await page.click('#ask-override');
        await page.fill('#reason', 'escorted');
        const refuted = (await expect('--override', 'escorted')).refuted?.map(({ what }) => what) ?? [];
        assert.deepEqual(await page.locator('#known-false input').evaluateAll((boxes) => boxes.map((box) => box.value)), refuted);
        if (refuted.length) {
          assert.equal(await press(page, '#override-now'), `NO-GO: ${ref}`);
          earlier.push('no-go');
          await page.click('#ask-override');
          await page.fill('#reason', 'escorted');
        }
        const despite = refuted.filter(() => below(3));
        for (const what of despite) await page.check(`#known-false input[value="${what}"]`);
        expected = await expect('--override', 'escorted', ...despite.flatMap((what) => ['--despite', what]));
        button = '#override-now';
      }
      const how = pick(Object.keys(submits));
      const headline = await submits[how](button);
      const goes = expected.verdict !== 'no-go';
      t.diagnostic(`${ref} [${down}] ${how} ${button}: ${headline}`);
      assert.equal(headline, `${how === 'killed' && goes && request.take.length ? 'ALREADY GONE AHEAD' : HEADLINES[expected.verdict]}: ${ref}`);
      if (down.length) assert.doesNotMatch(await textOf(page, '#record'), /^Saved/);
      else if (!headline.startsWith('ALREADY')) await shows(page, '#record', /^Saved/);
      went.set(ref, [...earlier, expected.verdict, ...(how === 'killed' && !headline.startsWith('ALREADY') ? [expected.verdict] : [])]);
      if (goes && request.take.length) standing.set(ref, Number(request.take[0].amount));
      water -= standing.get(ref) ?? 0;
    }

    async function cancel() {
      const ref = pick([...standing.keys()]);
      await page.fill('#cancel-ref', ref);
      await page.dblclick('#cancel-now');
      await shows(page, '#cancelled', `Cancelled: ${ref}`);
      water += standing.get(ref);
      standing.delete(ref);
    }

    for (let step = 0; step < STEPS; step++) {
      fresh = '60s';
      if (rare.below(STEPS - step) < rareFaults.length) await rareFaults.splice(rare.below(rareFaults.length), 1)[0]();
      if (!below(4)) await cluster.save(pick(['u0', 'u0', 'u2']), set('road', pick(ROADS), { state: pick(['open', 'closed']) }));
      if (!below(4) && standing.size) await cancel();
      if (!below(3)) await rosterChanges.shift()?.();
      const down = below(4) ? [] : pick([['h1', 'h2'], ['h0', 'h1', 'h2']]);
      await without(down, () => dispatch(`T${step}`, down));
    }

    // A unit that is revoked gives no go, whether or not it has heard of that.
    const { saved } = await (await fetch(`${unit.url}/v1/status`, { headers: { authorization: `Bearer ${unit.token}` } })).json();
    await change('revoke', 'u1', '--keep', `${saved}`);
    fresh = '1s';
    await fill(page, { ref: 'last', take: [stock('water', 1)] });
    assert.match(await press(page, '#decide'), /^(NO-GO|NOT DECIDED)/);

    const read = async (...what) => (await jsonOf('query', cluster.hub, '--fresh', '60s', ...what)).results;
    assert.equal((await read('--kind', 'supply'))[0].value, water);
    const recorded = await read('--kind', 'decision', '--history');
    for (const [ref, verdicts] of went) assert.deepEqual(recorded.filter(({ key }) => key === ref).map(({ value }) => value.verdict), verdicts, ref);
  });
}
