// Four hubs, with shares, sealed and erased records, phones' notes, cluster tokens and counts.
import assert from 'node:assert/strict';
import { once } from 'node:events';
import { request } from 'node:https';
import { OLD, eventually } from '../site.mjs';
import { append, casualty, change, hub, named, queue, road, unit } from '../steps.mjs';

export const HUBS = [0, 1, 2, 3].map(hub);
const AT_HUB = `--hub=${HUBS[0]} --fresh=60s`;
export const KINDS = ['supply', 'road', 'delivery', 'casualty', 'stock', 'decision'];
export const READER = '--reader=c/reader';
export const PATIENTS = `import ${unit(1)} patients.csv --kind=casualty --op=set --key=tag --value=name --wait=60s`;
export const LEDGER = `import ${unit(1)} ledger.csv --sheet=ledger --kind=stock --op=add --key=item --value=n --wait=60s`;
const formOf = (finished) => `<data id="delivery" version="1"><depot>north</depot><waybill>WB-9</waybill><goods><item>rice</item><amount>40</amount></goods>
<photo>1.jpg</photo><finished>${finished}</finished><meta><instanceID>uuid:first</instanceID></meta></data>`;

export const photo = (name) => name.repeat(5_000);
const phonePortOf = (site) => site.port + 7;

export const servePhones = (site, release) =>
  site.start(release, 'unit', unit(2), `--listen=127.0.0.1:${phonePortOf(site)}`, '--forms=forms', `--hub=${HUBS[0]}`);

export async function submit(site, { password, finished }) {
  const form = new FormData();
  form.append('xml_submission_file', new Blob([formOf(finished)], { type: 'text/xml' }), 'form.xml');
  form.append('1.jpg', new Blob([photo('phone')], { type: 'image/jpeg' }), '1.jpg');
  const body = new Response(form);
  const sending = request({ host: '127.0.0.1', port: phonePortOf(site), path: '/submission', method: 'POST', auth: `team:${password}`, agent: false,
    rejectUnauthorized: false, headers: { 'content-type': body.headers.get('content-type'), 'x-openrosa-version': '1.0' } });
  sending.end(Buffer.from(await body.arrayBuffer()));
  const [reply] = await once(sending, 'response');
  assert.equal(reply.statusCode, 201, (await reply.toArray()).join(''));
}

async function play(site) {
  const attaching = (record, name) => {
    site.write(`${name}.jpg`, photo(name));
    return { ...record, attach: [`${name}.jpg`] };
  };
  await Promise.all(HUBS.map((each) => site.start(OLD, 'hub', each)));
  append(site, OLD, unit(0), attaching(road('open'), 'bridge'), attaching(casualty('C-1', 'KEPT'), 'wound'), casualty('C-2', 'ERASED'), named(70, 'WB-1'));
  site.run(OLD, `count ${unit(0)} ${AT_HUB} --kind=supply --key=water --value=60 --wait=60s`);
  site.run(OLD, `decide ${unit(0)} ${AT_HUB} --require=road:R12:state=open --take=supply:water=5 --ref=SENT --wait=60s`);
  site.write('patients.csv', 'tag,name\nC-3,THIRD\nC-4,FOURTH\n');
  site.write('ledger.csv', 'item,n\ntents,5\nropes,8\n');
  for (const command of [PATIENTS, LEDGER]) site.run(OLD, command);
  await servePhones(site, OLD);
  const phone = { password: site.json(OLD, `device add ${unit(2)} --name=team`).password, finished: new Date().toISOString() };
  await eventually(() => submit(site, phone));
  site.run(OLD, `erase c/authority --kind=casualty --key=C-2 --hub=${HUBS[0]} -o order`);
  site.run(OLD, `roster submit ${HUBS[0]} order --wait=60s`);
  site.run(OLD, `erased ${HUBS[0]} --wait=60s`);
  for (const name of ['desk', 'gone']) site.run(OLD, `token add c/authority --name=${name} --kind=road --expires=36500d -o ${name}.json`);
  change(site, OLD, 'revoke-token c/authority gone');
  const answers = await site.allJson(OLD, KINDS.map((kind) => `query ${HUBS[0]} --kind=${kind} --fresh=60s ${READER}`));
  for (const kind of KINDS) await eventually(() => site.run(OLD, `query ${HUBS[0]} --kind=${kind} --fresh=60s -o ${kind}.proof`));
  site.run(OLD, `export ${HUBS[0]} -o all.export`);
  for (const node of [unit(2), ...HUBS]) await site.stop(node, 'SIGKILL');
  queue(site, OLD, unit(3), attaching({ ...road('closed'), kind: 'late' }, 'unsent'));
  return { answers, phone };
}

export const protectedKinds = {
  name: 'protected', slot: 2, releases: ['0.4.0', '0.4.1', '0.5.0'], cluster: '--hubs=4 --units=4 --crashes=1 --liars=1 --seal=casualty', play,
};
