// All that an earlier release stored opens with the same values, and passes a full audit.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { fileURLToPath } from 'node:url';
import { isAskedFor, open } from './fixtures.mjs';
import { NEW } from './site.mjs';
import { NOT_YET, TRUST, TURN_ON, append, change, named, unit, water, waterAt } from './steps.mjs';
import { AT_HUB, CHAIN, HUB, KINDS, REFS, isAfterTheFirst, stored } from './stories/stored.mjs';

const REFUSED = { exits: [1, 2] };
const CHECKER = fileURLToPath(new URL('../../checker/verify.mjs', import.meta.url));

/** A later release may add fields to a row, and may doubt it. */
const valuesIn = (results) => results.map(({ key, op, value, count, contested }) =>
  ({ key, op, count, contested, value: op === 'log' ? value.map((entry) => [entry.record_id, entry.value]) : value }));

async function opensWhole(t, release) {
  const { site, answers } = await open(t, release, stored);
  const afterTheFirst = isAfterTheFirst(release);

  const hasTheSameValues = async (node) => {
    for (const { kind, results } of answers) {
      assert.deepEqual(valuesIn(await site.wholeAnswer(node, `kind=${kind}`)), valuesIn(results), kind);
    }
  };

  await t.test('opens with the same values, and its outboxes are sent', async () => {
    await site.start(NEW, 'hub', HUB);
    site.run(NEW, `flush ${unit(4)} --wait=60s`);
    append(site, NEW, unit(0), water(1, 'w-1'));
    site.run(NEW, `import ${unit(1)} stock.csv --kind=stock --op=add --key=place --value=value`);
    await hasTheSameValues(HUB);
    assert.equal(waterAt(site, NEW, HUB), 321);
    assert.equal(Number(site.json(NEW, `query ${HUB} --kind=late`).results[0].value), 4000);
  });

  await t.test('has tokens that read what they did, and no more', () => {
    // The hub takes another port if some other program has the one in these files.
    const { url } = JSON.parse(site.read(`${HUB}/api.json`));
    for (const name of ['auditor', 'revoked', ...(afterTheFirst ? ['roads', 'expired'] : [])]) {
      site.write(`${name}.json`, JSON.stringify({ ...JSON.parse(site.read(`${name}.json`)), url }));
    }
    site.run(NEW, `verify road.proof ${TRUST} --audit=auditor.json`);
    site.run(NEW, 'ingest auditor.json first.export', REFUSED);
    site.run(NEW, 'query revoked.json --kind=road', REFUSED);
    if (afterTheFirst) {
      site.run(NEW, 'query roads.json --kind=road --fresh=60s');
      site.run(NEW, 'query roads.json --kind=supply', REFUSED);
      site.run(NEW, 'query expired.json --kind=road', REFUSED);
    }
  });

  await t.test('has a revocation that still cuts off, and that a change file still carries', () => {
    const { results } = site.json(NEW, `query ${HUB} --kind=supply --key=water --history --fresh=60s`);
    const ofRevoked = results.filter((row) => row.unit.startsWith('u3@'));
    assert.deepEqual(ofRevoked.map(({ state }) => state), ['counted', 'excluded']);
    site.run(NEW, `roster submit ${HUB} change --wait=60s`);
    assert.match(site.run(NEW, `flush ${unit(3)} --wait=60s`, REFUSED).text, /revoked/);
  });

  await t.test("has a cursor, a pin and a unit's export that still work", { skip: !afterTheFirst }, () => {
    assert.match(site.run(NEW, `query ${HUB} --kind=late --cursor=late.cursor`).text, /4,?000/);
    assert.ok(site.json(NEW, 'verify road.proof --trust=pinned.json').roster_pinned);
    site.run(NEW, `ingest ${HUB} unit.export`);
    assert.equal(site.json(NEW, `query ${HUB} --kind=courier --fresh=60s`).results.length, 1);
  });

  await t.test('keeps them at the new level, where no import, carry or take counts again', async () => {
    change(site, NEW, TURN_ON);
    for (const node of [unit(0), unit(1), unit(2), 'heir']) site.run(NEW, `flush ${node} --wait=60s`);
    append(site, NEW, unit(0), { ...named(5, 'waybill-1'), kind: 'late' });
    site.run(NEW, `import ${unit(1)} stock.csv --kind=stock --op=add --key=place --value=value`);
    site.run(NEW, `carry ${unit(3)} heir --wait=60s`, { exits: [0, 2] });
    if (afterTheFirst) {
      const again = `decide ${unit(2)} ${AT_HUB} --require=road:R12:state=open --ref=SENT --take=stock:north=4`;
      assert.match(site.run(NEW, again, { exits: [2] }).text, /already gone ahead/);
    }
    await hasTheSameValues(HUB);
  });

  await t.test('gives the same answers at its frontiers, and its proofs and decisions pass a full audit', async () => {
    const again = await site.allJson(NEW, KINDS.map((kind) => `query ${HUB} --kind=${kind} --at=${kind}.proof`));
    const audits = await site.allJson(NEW, KINDS.map((kind) => `verify ${kind}.proof ${TRUST} --audit=${HUB} --full`));
    answers.forEach(({ kind, root, results }, i) => {
      assert.deepEqual([again[i].root, valuesIn(again[i].results)], [root, valuesIn(results)], kind);
      assert.ok(audits[i].answer_recomputed, kind);
    });
    for (const ref of REFS) {
      assert.match(site.run(NEW, `verify ${ref}.proof ${TRUST} --audit=${HUB} --full`).text, new RegExp(`Decision +${ref}`));
    }
  });

  await t.test('has proofs that the second checker accepts', () => {
    for (const kind of KINDS) site.run(process.execPath, `${CHECKER} ${kind}.proof --trust c/trust.json`);
  });

  await t.test('has a chain of exports that is read and audited with no hub, and that this release goes on', async () => {
    const files = CHAIN.join(' ');
    const audit = CHAIN.map((file) => `--audit=${file}`).join(' ');
    site.run(NEW, `verify ${files} ${TRUST}`);
    const read = await site.allJson(NEW, KINDS.map((kind) => `query ${files} --kind=${kind}`));
    answers.forEach(({ kind, results }, i) => assert.deepEqual(valuesIn(read[i].results), valuesIn(results), kind));
    await site.allJson(NEW, ['bridge', 'stock', 'SENT'].map((name) => `verify ${name}.proof ${TRUST} ${audit} --full`));

    site.run(NEW, `query ${HUB} --kind=late --fresh=60s -o late.proof`);
    site.run(NEW, `export ${HUB} -o fourth.export --since=third.export`);
    site.run(NEW, `verify late.proof ${TRUST} ${audit} --audit=fourth.export --full`);
  });

  await t.test('comes back from its exports', async () => {
    site.run(NEW, `verify first.export ${TRUST}`);
    site.run(NEW, `verify second.export ${TRUST} --since=first.export`, { exits: [release < '0.4' ? 3 : 0] });
    await site.stop(HUB);
    await site.start(NEW, 'hub', 'spare');
    for (const file of CHAIN) site.run(NEW, `ingest spare ${file}`);
    await hasTheSameValues('spare');
  });
}

for (const release of stored.releases.filter(isAskedFor)) test(`what ${release} stored`, (t) => opensWhole(t, release));
