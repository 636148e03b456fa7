// All that an earlier release stored opens with the same values, and passes a full audit. See `run` beside this file.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { FROM, NEW, OLD, Site } from './site.mjs';
import { NOT_YET, TRUST, TURN_ON, append, change, hub, named, queue, road, unit, water, waterAt } from './steps.mjs';

const HUB = hub(0);
const AT_HUB = `--hub=${HUB} --fresh=60s`;
const KINDS = ['supply', 'road', 'stock', 'shelter', 'visit', 'fuel', 'rice', 'decision'];
const REFS = ['STOPPED', 'ESCORTED', 'SENT'];
const CAN_UNDO_AND_TAKE = FROM !== '0.1.0';

function importSheets(site) {
  const imported = (node, kind, op, rows, options = '') => {
    site.write(`${kind}.csv`, `place,value\n${rows.join('\n')}\n`);
    return site.json(OLD, `import ${node} ${kind}.csv --kind=${kind} --op=${op} --key=place --value=value${options}`).import;
  };
  const corrected = (kind, op, first, second) =>
    imported(unit(1), kind, op, second, ` --replaces=${imported(unit(1), kind, op, first)}`);
  corrected('stock', 'add', ['north,50', 'south,7', 'east,3'], ['north,60', 'south,7']);
  corrected('shelter', 'set', ['school,open', 'hall,full'], ['school,full']);
  imported(unit(1), 'visit', 'log', ['camp,morning', 'camp,evening']);
  imported(unit(1), 'fuel', 'add', ['north,11', 'south,13']);
  for (const node of [unit(1), unit(2)]) imported(node, 'rice', 'add', ['north,100', 'south,200']);
  if (CAN_UNDO_AND_TAKE) imported(unit(1), 'fuel', 'add', ['north,11', 'south,13'], ' --undo');
}

function resolveAndDecide(site) {
  const decide = `decide ${unit(2)} ${AT_HUB} --require=road:R12:state=open`;
  append(site, OLD, unit(0), road('open'));
  append(site, OLD, unit(1), road('closed'));
  site.run(OLD, `${decide} --ref=STOPPED`, { exits: [1] });
  site.run(OLD, `${decide} --ref=ESCORTED --override=escorted`, { exits: [4] });
  site.run(OLD, `resolve ${unit(2)} ${AT_HUB} --kind=road --key=R12 --value={"state":"open"}`);
  site.run(OLD, `${decide} --ref=SENT${CAN_UNDO_AND_TAKE ? ' --take=stock:north=4' : ''}`);
  if (CAN_UNDO_AND_TAKE) site.run(OLD, `resolve ${unit(2)} ${AT_HUB} --kind=rice --key=north --value=90`);
}

function revokeAndCarry(site) {
  append(site, OLD, unit(3), water(20, 'kept'), water(300, 'carried'));
  waterAt(site, OLD, HUB);
  change(site, OLD, `revoke c/authority u3 --keep=1 --hub=${HUB}`);
  site.run(OLD, 'keygen heir -o heir.request');
  change(site, OLD, 'add c/authority --name=u3 --request=heir.request');
  site.run(OLD, `join heir ${TRUST} --roster=change`);
  site.run(OLD, `carry ${unit(3)} heir --wait=60s`);
}

/** A later release may add fields to a row, and may doubt it. */
const valuesIn = (results) => results.map(({ key, op, value, count, contested }) =>
  ({ key, op, count, contested, value: op === 'log' ? value.map((entry) => [entry.record_id, entry.value]) : value }));

test(`what ${FROM} stored`, async (t) => {
  const site = await Site.create(t, '--hubs=1 --units=5 --crashes=0 --liars=0');
  site.copy(HUB, 'spare');
  await site.start(OLD, 'hub', HUB);
  append(site, OLD, unit(0), water(1, 'w-1'));
  importSheets(site);
  site.run(OLD, `export ${HUB} -o first.export`);
  resolveAndDecide(site);
  revokeAndCarry(site);
  const pages = await site.allJson(OLD, KINDS.map((kind) => `query ${HUB} --kind=${kind} --fresh=60s -o ${kind}.proof`));
  const answers = KINDS.map((kind, i) => ({ kind, ...pages[i] }));
  await site.allJson(OLD, REFS.map((ref) => `query ${HUB} --kind=decision --key=${ref} --fresh=60s -o ${ref}.proof`));
  site.run(OLD, `export ${HUB} -o second.export --since=first.export`);
  await site.stop(HUB, 'SIGKILL');
  queue(site, OLD, unit(4), { ...water(4000), kind: 'late' });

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

  await t.test('keeps them at the new level, where no import, carry or take counts again', async () => {
    change(site, NEW, TURN_ON);
    for (const node of [unit(0), unit(1), unit(2), 'heir']) site.run(NEW, `flush ${node} --wait=60s`);
    append(site, NEW, unit(0), { ...named(5, 'waybill-1'), kind: 'late' });
    site.run(NEW, `import ${unit(1)} stock.csv --kind=stock --op=add --key=place --value=value`);
    site.run(NEW, `carry ${unit(3)} heir --wait=60s`, { exits: [0, 2] });
    if (CAN_UNDO_AND_TAKE) {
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

  await t.test('comes back from its exports', async () => {
    site.run(NEW, `verify first.export ${TRUST}`);
    site.run(NEW, `verify second.export ${TRUST} --since=first.export`, NOT_YET);
    await site.stop(HUB);
    await site.start(NEW, 'hub', 'spare');
    for (const file of ['first.export', 'second.export']) site.run(NEW, `ingest spare ${file}`);
    await hasTheSameValues('spare');
  });
});
