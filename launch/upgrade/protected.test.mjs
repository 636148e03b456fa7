// What only 0.4.0 stored opens whole: shares, sealed and erased records, phones' notes, cluster tokens and counts. See `run` beside this file.
import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { once } from 'node:events';
import { request } from 'node:https';
import { test } from 'node:test';
import { FROM, NEW, OLD, Site, eventually } from './site.mjs';
import { TRUST, append, change, hub, named, queue, road, unit } from './steps.mjs';

const HUBS = [0, 1, 2, 3].map(hub);
const AT_HUB = `--hub=${HUBS[0]} --fresh=60s`;
const KINDS = ['supply', 'road', 'delivery', 'casualty', 'stock', 'decision'];
const READER = '--reader=c/reader';
const PATIENTS = `import ${unit(1)} patients.csv --kind=casualty --op=set --key=tag --value=name --wait=60s`;
const LEDGER = `import ${unit(1)} ledger.csv --sheet=ledger --kind=stock --op=add --key=item --value=n --wait=60s`;
const FORM = `<data id="delivery" version="1"><depot>north</depot><waybill>WB-9</waybill><goods><item>rice</item><amount>40</amount></goods>
<photo>1.jpg</photo><finished>${new Date().toISOString()}</finished><meta><instanceID>uuid:first</instanceID></meta></data>`;

const photo = (name) => name.repeat(5_000);
const hashOf = (name) => createHash('sha256').update(photo(name)).digest('hex');
const objectsIn = (json) => (json instanceof Object ? [json, ...Object.values(json).flatMap(objectsIn)] : []);
const casualty = (key, name) => ({ kind: 'casualty', key, op: 'set', value: { name } });
const valuesIn = ({ results }) => results.map(({ key, op, value, count }) =>
  ({ key, op, count, value: op === 'log' ? value.map((entry) => [entry.record_id, entry.value]) : value }));

async function submit(port, password) {
  const form = new FormData();
  form.append('xml_submission_file', new Blob([FORM], { type: 'text/xml' }), 'form.xml');
  form.append('1.jpg', new Blob([photo('phone')], { type: 'image/jpeg' }), '1.jpg');
  const body = new Response(form);
  const sending = request({ host: '127.0.0.1', port, path: '/submission', method: 'POST', auth: `team:${password}`, agent: false,
    rejectUnauthorized: false, headers: { 'content-type': body.headers.get('content-type'), 'x-openrosa-version': '1.0' } });
  sending.end(Buffer.from(await body.arrayBuffer()));
  const [reply] = await once(sending, 'response');
  assert.equal(reply.statusCode, 201, (await reply.toArray()).join(''));
}

test(`what ${FROM} added`, async (t) => {
  const site = await Site.create(t, '--hubs=4 --units=4 --crashes=1 --liars=1 --seal=casualty');
  const attaching = (record, name) => {
    site.write(`${name}.jpg`, photo(name));
    return { ...record, attach: [`${name}.jpg`] };
  };
  // A sealed file is fetched by the hash of its ciphertext, which the answer lists.
  const listedHash = (name) =>
    objectsIn(answers).find((each) => each.plain_sha256 === hashOf(name))?.sha256 ?? hashOf(name);
  const fetches = (from, name) => {
    site.run(NEW, `fetch ${from} ${listedHash(name)} ${READER} -o fetched`);
    assert.equal(site.read('fetched'), photo(name));
    site.delete('fetched');
  };
  const phonePort = site.port + 7;
  const servePhones = (release) => site.start(release, 'unit', unit(2), `--listen=127.0.0.1:${phonePort}`, '--forms=forms', `--hub=${HUBS[0]}`);

  await Promise.all(HUBS.map((each) => site.start(OLD, 'hub', each)));
  append(site, OLD, unit(0), attaching(road('open'), 'bridge'), attaching(casualty('C-1', 'KEPT'), 'wound'), casualty('C-2', 'ERASED'), named(70, 'WB-1'));
  site.run(OLD, `count ${unit(0)} ${AT_HUB} --kind=supply --key=water --value=60 --wait=60s`);
  site.run(OLD, `decide ${unit(0)} ${AT_HUB} --require=road:R12:state=open --take=supply:water=5 --ref=SENT --wait=60s`);
  site.write('patients.csv', 'tag,name\nC-3,THIRD\nC-4,FOURTH\n');
  site.write('ledger.csv', 'item,n\ntents,5\nropes,8\n');
  for (const command of [PATIENTS, LEDGER]) site.run(OLD, command);
  await servePhones(OLD);
  const { password } = site.json(OLD, `device add ${unit(2)} --name=team`);
  await eventually(() => submit(phonePort, password));
  site.run(OLD, `erase c/authority --kind=casualty --key=C-2 --hub=${HUBS[0]} -o order`);
  site.run(OLD, `roster submit ${HUBS[0]} order --wait=60s`);
  site.run(OLD, `erased ${HUBS[0]} --wait=60s`);
  for (const name of ['desk', 'gone']) site.run(OLD, `token add c/authority --name=${name} --kind=road -o ${name}.json`);
  change(site, OLD, 'revoke-token c/authority gone');
  const answers = await site.allJson(OLD, KINDS.map((kind) => `query ${HUBS[0]} --kind=${kind} --fresh=60s ${READER}`));
  for (const kind of KINDS) await eventually(() => site.run(OLD, `query ${HUBS[0]} --kind=${kind} --fresh=60s -o ${kind}.proof`));
  site.run(OLD, `export ${HUBS[0]} -o all.export`);
  for (const node of [unit(2), ...HUBS]) await site.stop(node, 'SIGKILL');
  queue(site, OLD, unit(3), attaching({ ...road('closed'), kind: 'late' }, 'unsent'));
  await Promise.all(HUBS.map((each) => site.start(NEW, 'hub', each)));

  const hasTheSameValues = async (source) => {
    const read = await site.allJson(NEW, KINDS.map((kind) => `query ${source} --kind=${kind} ${READER}`));
    assert.deepEqual(read.map(valuesIn), answers.map(valuesIn));
    assert.match(JSON.stringify(read), /KEPT/);
    assert.doesNotMatch(JSON.stringify(read), /ERASED/);
  };

  await t.test('opens with the same values, and no form or import counts again', async () => {
    await servePhones(NEW);
    await eventually(() => submit(phonePort, password));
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
});

test(`no hub takes what a unit of ${FROM} queued under a weaker protection, until the unit is upgraded`, async (t) => {
  const site = await Site.create(t, '--hubs=1 --units=5 --crashes=0 --liars=0');
  await site.start(NEW, 'hub', hub(0));
  const cases = [
    { kind: 'sealed', before: '--erasable', after: '--seal=u3' },
    { kind: 'hidden', before: '--seal=u3 --clear=name', after: '--clear=age' },
    { kind: 'dropped', before: '--seal u3 u4', after: '--drop-reader=u4' },
  ];
  for (const [i, { kind, before, after }] of cases.entries()) {
    await t.test(`${before}, then ${after}`, async () => {
      change(site, NEW, `kind c/authority ${kind} ${before}`);
      append(site, OLD, unit(i), road('open'));
      append(site, OLD, unit(i), { ...casualty('C-1', 'EARLIER'), kind });
      await site.stop(hub(0));
      queue(site, OLD, unit(i), { ...casualty('C-2', 'QUEUED'), kind });
      await site.start(NEW, 'hub', hub(0));
      change(site, NEW, `kind c/authority ${kind} ${after}`);

      const flushed = await eventually(() => {
        const { status, text } = site.run(OLD, `flush ${unit(i)} --wait=3s`, { exits: [0, 3] });
        if (status !== 0) assert.match(text, /upgrade the unit/);
        return status === 0;
      });
      assert.ok(!flushed, 'the hub took it');
      site.run(NEW, `flush ${unit(i)} --wait=60s`);

      const readBy = (reader) => site.run(NEW, `query ${hub(0)} --kind=${kind} --history --fresh=60s --reader=${reader}`).text;
      assert.match(readBy(unit(3)), /QUEUED/);
      assert.doesNotMatch(readBy(unit(4)), /QUEUED/);
    });
  }
});

test(`no hub takes the plain hashes of rows that a unit of ${FROM} imports into a sealed kind, until the unit is upgraded`, async (t) => {
  const site = await Site.create(t, '--hubs=1 --units=2 --crashes=0 --liars=0 --seal=casualty');
  await site.start(NEW, 'hub', hub(0));
  site.write('aid.csv', 'tag,name,n,day\nC-1,NAMED,5,2026-01-05\n');
  for (const [i, options] of ['--sheet=undated', '--sheet=dated --time=day'].entries()) {
    append(site, OLD, unit(i), road('open'));
    site.run(OLD, `import ${unit(i)} aid.csv --kind=casualty --op=add --key=tag --value=n ${options} --wait=0s`, { exits: [0, 3] });
    const flushed = await eventually(() => {
      const { status, text } = site.run(OLD, `flush ${unit(i)} --wait=3s`, { exits: [0, 3] });
      if (status !== 0) assert.match(text, /upgrade the unit/);
      return status === 0;
    });
    assert.ok(!flushed, 'the hub took it');
    site.run(NEW, `flush ${unit(i)} --wait=60s`);
  }

  assert.equal(Number(site.json(NEW, `query ${hub(0)} --kind=casualty --fresh=60s`).results[0].value), 10);
});

test(`a hub takes what a unit of ${FROM} sealed to a key that is newer than the hub's roster, or older for the same readers`, async (t) => {
  const site = await Site.create(t, '--hubs=1 --units=2 --crashes=0 --liars=0 --seal=casualty');
  await site.start(NEW, 'hub', hub(0));
  append(site, OLD, unit(0), road('open'));
  await site.stop(hub(0));
  queue(site, OLD, unit(0), casualty('C-1', 'OLDER'));
  await site.start(NEW, 'hub', hub(0));
  change(site, NEW, 'kind c/authority casualty --rotate');
  site.run(OLD, `flush ${unit(0)} --wait=60s`);

  site.run(NEW, 'roster kind c/authority casualty --rotate -o unsent');
  site.run(OLD, `join ${unit(1)} ${TRUST} --roster=unsent`);
  append(site, OLD, unit(1), casualty('C-2', 'NEWER'));
});

test(`no flush is done while a hub of ${FROM} cannot say which records a grant denies`, async (t) => {
  const site = await Site.create(t, '--hubs=1 --units=1 --crashes=0 --liars=0');
  queue(site, NEW, unit(0), road('closed'));
  await site.start(OLD, 'hub', hub(0));
  change(site, OLD, `set c/authority u0 --writes=supply --hub=${hub(0)}`);
  await eventually(() =>
    assert.match(site.run(NEW, `flush ${unit(0)} --wait=10s`, { exits: [3] }).text, /no records to send.*No hub has said|No hub has said.*no records to send/s));

  await site.upgrade('hub', hub(0));
  site.run(NEW, `flush ${unit(0)} --wait=60s`, { exits: [1] });
});

test(`no hub takes a decision of ${FROM} that quotes a hidden field, until the unit is upgraded`, async (t) => {
  const site = await Site.create(t, '--hubs=1 --units=2 --crashes=0 --liars=0');
  const overriding = (i, ref, requirement) => `decide ${unit(i)} --hub=${hub(0)} --ref=${ref} --require=${requirement} --override=urgent`;
  site.run(OLD, `${overriding(0, 'HIDDEN', 'casualty:C-9:name=QUOTED')} --fresh=1s --wait=0s`, { exits: [4] });
  await site.start(NEW, 'hub', hub(0));
  change(site, NEW, 'kind c/authority casualty --seal=u1 --clear=severity');

  append(site, OLD, unit(1), { kind: 'casualty', key: 'beds', op: 'add', value: 3 });
  for (const [ref, requirement] of [['CLEAR', 'casualty:C-9:severity=2'], ['AMOUNT', 'casualty:beds:>=5']]) {
    site.run(OLD, `${overriding(1, ref, requirement)} --fresh=60s --wait=0s`, { exits: [4] });
  }
  site.run(OLD, `flush ${unit(1)} --wait=60s`);

  const flushed = await eventually(() => {
    const { status, text } = site.run(OLD, `flush ${unit(0)} --wait=3s`, { exits: [0, 3] });
    if (status !== 0) assert.match(text, /upgrade the unit/);
    return status === 0;
  });
  assert.ok(!flushed, 'the hub took it');
  site.run(NEW, `flush ${unit(0)} --wait=60s`);

  const query = `query ${hub(0)} --kind=decision --fresh=60s --json`;
  assert.doesNotMatch(site.run(NEW, query).text, /QUOTED/);
  assert.match(site.run(NEW, `${query} --reader=${unit(1)}`).text, /QUOTED/);
});

test(`a protected entry keeps the name that ${FROM} gave it, so one that was withdrawn is in doubt when it comes again`, async (t) => {
  const site = await Site.create(t, '--hubs=1 --units=2 --crashes=0 --liars=0 --seal=casualty');
  await site.start(NEW, 'hub', hub(0));
  const imports = (release, last) => {
    site.write('list.csv', `camp,who\nA,Ann\nA,Ann\nA,Bob\nB,${last}\n`);
    site.run(release, `import ${unit(0)} list.csv --kind=casualty --op=log --key=camp --value=who --sheet=list --wait=60s`);
  };
  const campA = () => site.json(NEW, `query ${hub(0)} --kind=casualty --key=A --fresh=60s ${READER}`);
  imports(OLD, 'Cy');
  const bob = objectsIn(campA()).find((each) => each.value === 'Bob').record_id;
  append(site, NEW, unit(1), { kind: 'casualty', key: 'A', op: 'log', value: 'found', supersedes: [bob] });

  for (const last of ['Cyril', 'Cyrus']) {
    imports(NEW, last);
    assert.match(JSON.stringify(campA()), /revived/);
    assert.equal(objectsIn(campA()).filter((each) => each.value === 'Ann').length, 2);
  }
});

test(`an export replaces nothing that an export of ${FROM} in the same folder has taken`, async (t) => {
  const site = await Site.create(t, '--hubs=1 --units=2 --crashes=0 --liars=0');
  queue(site, OLD, unit(0), casualty('C-1', 'EXPORTED'), road('closed'));
  site.run(OLD, `export ${unit(0)} -o monday`);
  queue(site, OLD, unit(0), casualty('C-2', 'LATER'), road('open'));
  site.run(NEW, 'roster kind c/authority casualty --seal=u1 -o change');
  site.run(NEW, `join ${unit(0)} ${TRUST} --roster=change`);
  site.run(NEW, `export ${unit(0)} -o tuesday`);
  await site.start(NEW, 'hub', hub(0));
  for (const file of ['monday', 'tuesday']) site.run(NEW, `ingest ${hub(0)} ${file}`, { exits: [0, 3] });

  assert.doesNotMatch(site.read('tuesday'), /LATER/);
  const roads = site.run(NEW, `query ${hub(0)} --kind=road --fresh=60s`).text;
  assert.match(roads, /open/);
  assert.doesNotMatch(roads, /closed/);
});
