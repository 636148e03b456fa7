// What only releases from 0.4.0 on stored opens whole: shares, sealed and erased records, phones' notes, cluster tokens and counts.
import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { test } from 'node:test';
import { isAskedFor, open } from './fixtures.mjs';
import { NEW, eventually } from './site.mjs';
import { TRUST, objectsIn, unit } from './steps.mjs';
import { HUBS, KINDS, LEDGER, PATIENTS, READER, photo, protectedKinds, servePhones, submit } from './stories/protected.mjs';

const hashOf = (name) => createHash('sha256').update(photo(name)).digest('hex');
const valuesIn = ({ results }) => results.map(({ key, op, value, count }) =>
  ({ key, op, count, value: op === 'log' ? value.map((entry) => [entry.record_id, entry.value]) : value }));

async function opensWhole(t, release) {
  const { site, answers, phone } = await open(t, release, protectedKinds);
  // A sealed file is fetched by the hash of its ciphertext, which the answer lists.
  const listedHash = (name) =>
    objectsIn(answers).find((each) => each.plain_sha256 === hashOf(name))?.sha256 ?? hashOf(name);
  const fetches = (from, name) => {
    site.run(NEW, `fetch ${from} ${listedHash(name)} ${READER} -o fetched`);
    assert.equal(site.read('fetched'), photo(name));
    site.delete('fetched');
  };
  await Promise.all(HUBS.map((each) => site.start(NEW, 'hub', each)));

  const hasTheSameValues = async (source) => {
    const read = await site.allJson(NEW, KINDS.map((kind) => `query ${source} --kind=${kind} ${READER}`));
    assert.deepEqual(read.map(valuesIn), answers.map(valuesIn));
    assert.match(JSON.stringify(read), /KEPT/);
    assert.doesNotMatch(JSON.stringify(read), /ERASED/);
  };

  await t.test('opens with the same values, and no form or import counts again', async () => {
    await servePhones(site, NEW);
    await eventually(() => submit(site, phone));
    for (const command of [PATIENTS, LEDGER]) site.run(NEW, command);
    await hasTheSameValues(`${HUBS[1]} --fresh=60s`);
    site.run(NEW, `erased ${HUBS[0]} --wait=60s`);
  });

  await t.test('has shares that give its files, and unsent files that are sent', async () => {
    site.run(NEW, `flush ${unit(3)} --wait=60s`);
    for (const name of ['bridge', 'wound', 'phone', 'unsent']) await eventually(() => fetches(HUBS[3], name));
  });

  await t.test('has cluster tokens that read what they did, and no more', () => {
    site.run(NEW, 'query desk.json --kind=road --fresh=60s');
    site.run(NEW, 'query desk.json --kind=supply', { exits: [1, 2] });
    site.run(NEW, 'query gone.json --kind=road', { exits: [1, 2] });
  });

  await t.test('has confirmed proofs and a decision that pass a full audit, at a hub and in its export', async () => {
    for (const source of [HUBS[2], 'all.export']) {
      const audits = await site.allJson(NEW, KINDS.map((kind) => `verify ${kind}.proof ${TRUST} --audit=${source} --full`));
      assert.ok(audits.every((audit) => audit.answer_recomputed), source);
    }
  });

  await t.test('has an export with the same values and files', async () => {
    site.run(NEW, `verify all.export ${TRUST}`);
    await hasTheSameValues('all.export');
    for (const name of ['bridge', 'wound', 'phone']) fetches('all.export', name);
  });
}

for (const release of protectedKinds.releases.filter(isAskedFor)) test(`what ${release} protected`, (t) => opensWhole(t, release));
