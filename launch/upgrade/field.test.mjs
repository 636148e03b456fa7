// What only releases from 0.5.0 on stored opens whole: locked keys, invitations, mirrors, pouches, short proofs and decisions.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { fileURLToPath } from 'node:url';
import { isAskedFor, open } from './fixtures.mjs';
import { NEW } from './site.mjs';
import { NOT_YET, TRUST, TURN_ON, append, change, named, startHubs, unit } from './steps.mjs';
import { AT_HUB, HUBS, KINDS, LEDGER, LOCKED, TRUCKS, field } from './stories/field.mjs';

const CHECKER = fileURLToPath(new URL('../../checker/verify.mjs', import.meta.url));
const valuesIn = ({ results }) => results.map(({ key, op, value, count }) =>
  ({ key, op, count, value: op === 'log' ? value.map((entry) => [entry.record_id, entry.value]) : value }));

async function opensWhole(t, release) {
  const { site, answers, mirrored } = await open(t, release, field);
  const late = () => Number(site.json(NEW, `query ${HUBS[2]} --kind=late --fresh=60s`).results[0].value);
  const hasTheSameValues = async () => {
    const read = await site.allJson(NEW, KINDS.map((kind) => `query ${HUBS[1]} --kind=${kind} --fresh=60s`));
    assert.deepEqual(read.map(valuesIn), answers.map(valuesIn));
  };

  await t.test('has a mirror that answers, and a pouch whose receipts are taken, with no hub', () => {
    assert.deepEqual(valuesIn(site.json(NEW, `query ${unit(1)} --kind=supply`, NOT_YET)), valuesIn(mirrored));
    assert.match(site.run(NEW, `pouch take ${unit(1)} returning`, NOT_YET).text, /1 record\b.* saved/);
  });

  await t.test('has a pouch that is delivered, and invitations that are good for one device', async () => {
    await startHubs(site, NEW, 3);
    site.run(NEW, 'pouch deliver leaving --hub=driver.json');
    assert.equal(late(), 4300);
    site.run(NEW, 'flush away --wait=60s');
    site.run(NEW, 'join unused --invite=invitations/u4.invite');
    append(site, NEW, 'unused', { ...named(600_000, 'WB-600000'), kind: 'late' });
    assert.match(site.run(NEW, 'join again --invite=invitations/u2.invite', { exits: [1] }).text, /another device has used/);
    assert.equal(late(), 654_300);
  });

  await t.test('has short proofs and decisions that both checkers accept', async () => {
    await hasTheSameValues();
    const files = [...KINDS, ...TRUCKS].map((name) => `${name}.proof`);
    const audits = await site.allJson(NEW, files.map((file) => `verify ${file} ${TRUST} --audit=${HUBS[2]} --full`));
    assert.ok(audits.every((audit) => audit.answer_recomputed));
    // It judges a decision only in a full proof.
    for (const file of files) site.run(process.execPath, `${CHECKER} ${file} --trust c/trust.json`, file === 'decision.proof' ? NOT_YET : {});
  });

  await t.test('has locked keys that sign, and at the new level no import or take counts again', async () => {
    change(site, NEW, `${TURN_ON.replace('c/authority', 'second')} ${LOCKED}`);
    site.run(NEW, LEDGER);
    site.run(NEW, `decide ${unit(0)} ${AT_HUB} --require=road:R12:state=closed --take=supply:water=5 --ref=SENT`, { exits: [2] });
    await hasTheSameValues();
    site.run(NEW, `mirror ${unit(1)} --hub=depot.json`);
    change(site, NEW, `recover safe --to=third ${TRUST} --hub=${HUBS[0]} ${LOCKED} --new-passphrase-file=passphrase`);
    await hasTheSameValues();
  });
}

for (const release of field.releases.filter(isAskedFor)) test(`what ${release} kept for the field`, (t) => opensWhole(t, release));
