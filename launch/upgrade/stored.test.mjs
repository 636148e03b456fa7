// All that an earlier release stored opens with the same values, and passes a full audit. See `run` beside this file.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { fileURLToPath } from 'node:url';
import { FROM, NEW, OLD, Site } from './site.mjs';
import { NOT_YET, TRUST, TURN_ON, append, change, hub, named, queue, road, unit, water, waterAt } from './steps.mjs';

const HUB = hub(0);
const AT_HUB = `--hub=${HUB} --fresh=60s`;
const KINDS = ['supply', 'road', 'stock', 'shelter', 'visit', 'fuel', 'rice', 'bridge', 'decision'];
const REFS = ['STOPPED', 'ESCORTED', 'SENT'];
const CHAIN = ['first.export', 'second.export', 'third.export'];
/** 0.1 had no undo, take, cursor, pin, export of a unit, or token for some kinds. */
const AFTER_THE_FIRST = FROM !== '0.1.0';
const REFUSED = { exits: [1, 2] };
const CHECKER = fileURLToPath(new URL('../../checker/verify.mjs', import.meta.url));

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
  if (AFTER_THE_FIRST) imported(unit(1), 'fuel', 'add', ['north,11', 'south,13'], ' --undo');
}

function resolveAndDecide(site) {
  const decide = `decide ${unit(2)} ${AT_HUB} --require=road:R12:state=open`;
  append(site, OLD, unit(0), road('open'));
  append(site, OLD, unit(1), road('closed'));
  site.run(OLD, `${decide} --ref=STOPPED`, { exits: [1] });
  site.run(OLD, `${decide} --ref=ESCORTED --override=escorted`, { exits: [4] });
  site.run(OLD, `resolve ${unit(2)} ${AT_HUB} --kind=road --key=R12 --value={"state":"open"}`);
  site.run(OLD, `${decide} --ref=SENT${AFTER_THE_FIRST ? ' --take=stock:north=4' : ''}`);
  if (AFTER_THE_FIRST) site.run(OLD, `resolve ${unit(2)} ${AT_HUB} --kind=rice --key=north --value=90`);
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

/** The second branch comes between two links of the chain. */
async function forkALog(site) {
  const bridge = (state) => ({ ...road(state), kind: 'bridge' });
  site.copy(unit(5), 'clone');
  append(site, OLD, unit(5), bridge('up'), bridge('down'));
  site.run(OLD, `export ${HUB} -o second.export --since=first.export`);
  await site.stop(HUB);
  queue(site, OLD, 'clone', bridge('gone'));
  await site.start(OLD, 'hub', HUB);
  site.run(OLD, 'flush clone --wait=60s');
}

function issueTokens(site) {
  const add = (name, role) => site.run(OLD, `token add ${HUB} --name=${name} -o ${name}.json --role=${role}`);
  add('auditor', 'audit');
  add('revoked', 'audit');
  site.run(OLD, `token revoke ${HUB} --name=revoked`);
  if (AFTER_THE_FIRST) {
    add('roads', 'read --kind=road --expires=30d');
    add('expired', 'read --all-kinds --expires=1s');
  }
}

/** A later release may add fields to a row, and may doubt it. */
const valuesIn = (results) => results.map(({ key, op, value, count, contested }) =>
  ({ key, op, count, contested, value: op === 'log' ? value.map((entry) => [entry.record_id, entry.value]) : value }));

test(`what ${FROM} stored`, async (t) => {
  const site = await Site.create(t, '--hubs=1 --units=7 --crashes=0 --liars=0');
  site.copy(HUB, 'spare');
  await site.start(OLD, 'hub', HUB);
  append(site, OLD, unit(0), water(1, 'w-1'));
  importSheets(site);
  site.run(OLD, `export ${HUB} -o first.export`);
  resolveAndDecide(site);
  await forkALog(site);
  revokeAndCarry(site);
  issueTokens(site);
  const pages = await site.allJson(OLD, KINDS.map((kind) => `query ${HUB} --kind=${kind} --fresh=60s -o ${kind}.proof`));
  const answers = KINDS.map((kind, i) => ({ kind, ...pages[i] }));
  await site.allJson(OLD, REFS.map((ref) => `query ${HUB} --kind=decision --key=${ref} --fresh=60s -o ${ref}.proof`));
  site.run(OLD, `export ${HUB} -o third.export --since=second.export`);
  if (AFTER_THE_FIRST) {
    site.run(OLD, `query ${HUB} --kind=late --cursor=late.cursor`);
    site.copy('c/trust.json', 'pinned.json');
    site.run(OLD, 'verify road.proof --trust=pinned.json --pin');
  }
  await site.stop(HUB, 'SIGKILL');
  queue(site, OLD, unit(4), { ...water(4000), kind: 'late' });
  if (AFTER_THE_FIRST) {
    queue(site, OLD, unit(6), { ...water(7), kind: 'courier' });
    site.run(OLD, `export ${unit(6)} -o unit.export`);
  }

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
    site.run(NEW, `verify road.proof ${TRUST} --audit=auditor.json`);
    site.run(NEW, 'ingest auditor.json first.export', REFUSED);
    site.run(NEW, 'query revoked.json --kind=road', REFUSED);
    if (AFTER_THE_FIRST) {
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

  await t.test("has a cursor, a pin and a unit's export that still work", { skip: !AFTER_THE_FIRST }, () => {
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
    if (AFTER_THE_FIRST) {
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
    site.run(NEW, `verify second.export ${TRUST} --since=first.export`, NOT_YET);
    await site.stop(HUB);
    await site.start(NEW, 'hub', 'spare');
    for (const file of CHAIN) site.run(NEW, `ingest spare ${file}`);
    await hasTheSameValues('spare');
  });
});
