// What the previous release's manual tells users to do works alike in this one. See `run` beside this file.
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { test } from 'node:test';
import { NEW, OLD, Site } from './site.mjs';
import { TRUST, append, hub, road, unit } from './steps.mjs';

const OLD_SOURCE = process.env.OLD_SOURCE ?? assert.fail("Set OLD_SOURCE to that release's source tree.");
const H = hub(0);
const AUTH = 'c/authority';
const IMPORT = `import ${unit(1)} districts.csv --kind=deaths --op=add --key=DISTRICT --value=deaths`;
const DECIDE = `decide ${unit(0)} --hub=${H} --fresh=60s --require=road:R12:state=open --require=road:R12:@age<=6h`;
const TAKE = '--take=supply:depot-3/water=100';

/** In order. Each is run with --json. */
const COMMANDS = [
  `status ${H}`, `status ${H} --units`, `status ${unit(7)}`, `flush ${unit(7)} --wait=60s`,
  `${IMPORT} --dry-run`, IMPORT, IMPORT, `${IMPORT} --undo`,
  `import ${unit(2)} shelters.geojson --kind=shelter --op=set --key=name`,
  `import ${unit(2)} blank.csv --kind=rice --op=add --key=place --value=kg`,
  `import ${unit(2)} blank.csv --kind=rice --op=add --key=place --value=kg --skip-blank --thousands=, --totals=skip`,
  `query ${H} --kind=road --key=R12 --fresh=60s`, `query ${H} --kind=supply --prefix=depot-3/`,
  `query ${H} --kind=road --key=R12 --history`, `query ${H} --unit=u7`, `query ${H} --contested`, `kinds ${H}`,
  `query ${H} --kind=road --cursor=road.cursor`,
  `${DECIDE} --ref=TRUCK-15`, `${DECIDE} --ref=TRUCK-16 --override=escorted --despite=road:R12:state=open`,
  `resolve ${unit(0)} --hub=${H} --fresh=60s --kind=road --key=R12 --value={"state":"open"}`,
  `${DECIDE} --ref=TRUCK-17 ${TAKE} --read=shelter:school`, `${DECIDE} --ref=TRUCK-17 ${TAKE}`,
  `query ${H} --kind=road --fresh=60s -o roads.proof`, `query ${H} --kind=road --cursor=road.cursor`,
  `query ${H} --kind=road --at=roads.proof`,
  `verify roads.proof ${TRUST}`, `verify roads.proof ${TRUST} --audit=${H}`, `verify roads.proof ${TRUST} --audit=${H} --full`,
  `prove ${H} --fresh=60s -o now.proof`, 'verify now.proof --trust=pinned.json --pin',
  `query ${hub(2)} --kind=decision --key=TRUCK-17 --fresh=60s -o truck-17.proof`, `verify truck-17.proof ${TRUST}`,
  `token add ${H} --name=trucks --kind=road --kind=supply --expires=30d -o trucks.json`,
  'query trucks.json --kind=road', 'query trucks.json --kind=casualty', `token list ${H}`, `token revoke ${H} --name=trucks`,
  `export ${H} -o monday.export`,
  `roster set ${AUTH} u7 --region=north -o change`, `roster submit ${H} change`, `roster show ${AUTH}`,
  `query ${H} --unit=u6 --fresh=60s -o u6.proof`,
  `roster revoke ${AUTH} u6 --seen=u6.proof --keep=0 --dry-run`, `roster revoke ${AUTH} u6 --seen=u6.proof --keep=0 -o change`,
  'keygen heir -o heir.request', `roster add ${AUTH} --name=u6 --request=heir.request -o change`, `roster submit ${H} change`,
  `join heir ${TRUST} --roster=change`, `carry ${unit(6)} heir --wait=60s`,
  `prove ${H} --fresh=60s -o site.proof`, `roster update ${AUTH} --hub=${H}`,
  `export ${H} -o tuesday.export --since=monday.export`, `export ${H} -o site.export --since=now.proof`, `ingest ${H} monday.export`,
  'keygen spare -o spare.request', `roster replace-hub ${AUTH} h2 --request=spare.request --dry-run`,
];

const HUB_PATHS = [
  'query?kind=road&key=R12&fresh_ms=60000', 'query?kind=supply', 'query?kind=decision&blobs=true', 'query?unit=u7',
  'prove', 'changes?kind=road', 'kinds', 'status?units=true', 'query?kind=road&unknown=1',
];

const TRUCK = { ref: 'TRUCK-18', require: ['road:R12:state=open'], take: ['supply:depot-3/water=100'] };
const UNIT_CALLS = [
  ['append?wait=60s', { kind: 'supply', key: 'depot-3/water', op: 'add', value: 500, id: 'waybill-881' }],
  ['append?wait=60s', { kind: 'supply', key: 'depot-3/water', op: 'add', value: 5, id: 'waybill-881' }],
  ['append', { kind: 'supply' }],
  ['resolve', { kind: 'road', key: 'R12', value: { state: 'open' } }],
  ['decide', TRUCK], ['decide', TRUCK], ['decide', { ref: 'TRUCK-19', require: ['road:R13:state=open'] }], ['status'],
];

/** Such as `.results[].value.state:string`, for each field in some lines of JSON. */
function fieldsIn(lines) {
  const walk = (value, path) => {
    if (Array.isArray(value)) return value.flatMap((item) => walk(item, `${path}[]`));
    if (value === null) return [];
    return typeof value === 'object' ? Object.entries(value).flatMap(([name, item]) => walk(item, `${path}.${name}`)) : [`${path}:${typeof value}`];
  };
  return [...new Set(lines.split('\n').filter((line) => /^[[{]/.test(line)).flatMap((line) => walk(JSON.parse(line), '')))];
}

async function call(site, node, path, body) {
  const { url, token } = JSON.parse(site.read(`${node}/api.json`));
  const headers = { authorization: `Bearer ${token}`, connection: 'close' };
  const reply = await fetch(`${url}/${path}`, { method: body ? 'POST' : 'GET', headers, body: body && JSON.stringify(body) });
  return { status: reply.status, text: await reply.text() };
}

/** Each path, method and parameter of an API, and each property of its schemas. */
function surfaceOf({ paths, components }) {
  const nameOf = (parameter) => (parameter.$ref ? components.parameters[parameter.$ref.split('/').at(-1)] : parameter).name;
  return [
    ...Object.entries(paths).flatMap(([path, methods]) => Object.entries(methods).flatMap(([method, { parameters = [] }]) =>
      ['', ...parameters.map(nameOf)].map((name) => `${method} ${path} ${name}`))),
    ...Object.entries(components.schemas).flatMap(([schema, { properties = {} }]) => Object.keys(properties).map((name) => `${schema}.${name}`)),
  ];
}

/** What one release gives at each step: an exit code or HTTP status, and the names that a script may rely on. */
async function followTheManual(t, release) {
  const site = await Site.create(t, '--hubs=3 --units=10 --crashes=0 --liars=1', release);
  await Promise.all([0, 1, 2].map((i) => site.start(release, 'hub', hub(i))));
  site.copy('c/trust.json', 'pinned.json');
  site.write('districts.csv', 'DISTRICT,deaths\nnorth,12\nsouth,7\neast,30\n');
  site.write('blank.csv', 'place,kg\nnorth,"1,420"\nsouth,\neast,80\nTotal,"1,500"\n');
  const school = { type: 'Feature', geometry: { type: 'Point', coordinates: [85.3, 27.7] }, properties: { name: 'school' } };
  site.write('shelters.geojson', JSON.stringify({ type: 'FeatureCollection', features: [school] }));
  append(site, release, unit(6), road('open'));

  const steps = [];
  const run = (command, records) => site.run(release, command, { exits: [0, 1, 2, 3, 4], records });
  const note = (step, { status, stdout, text }, namesIn = fieldsIn) => steps.push({ step, status, names: namesIn(stdout ?? text) });
  note('append', run(`append ${unit(7)} --json`, [road('closed'), { kind: 'supply', key: 'depot-3/water', op: 'add', value: 500 }]));
  for (const command of COMMANDS) note(command, run(`${command} --json`));
  note('csv', run(`query ${H} --kind=supply --format=csv`), (table) => table.split('\r\n')[0].split(','));
  note('geojson', run(`query ${H} --kind=shelter --format=geojson`), (map) => fieldsIn(JSON.stringify(JSON.parse(map))));
  for (const path of HUB_PATHS) note(path, await call(site, H, `v1/${path}`));
  note('health', await call(site, H, 'health'));
  note('metrics', await call(site, H, 'metrics'), (text) => text.match(/^# TYPE .*/gm));
  await site.start(release, 'unit', unit(3), `--hub=${H}`);
  for (const [path, body] of UNIT_CALLS) note(path, await call(site, unit(3), `v1/${path}`, body));
  for (const node of [H, unit(3)]) note(`${node}'s API`, await call(site, node, 'v1/openapi.json'), (text) => surfaceOf(JSON.parse(text)));
  return { site, steps };
}

test("the previous release's manual", async (t) => {
  const before = await followTheManual(t, OLD);
  const { site, steps } = await followTheManual(t, NEW);

  await t.test('has commands and calls that end alike, and lose no field', () => {
    const changes = before.steps.flatMap(({ step, status, names }, i) => {
      const lost = names.filter((name) => !steps[i].names.includes(name));
      return status === steps[i].status && lost.length === 0 ? [] : [{ step, was: status, now: steps[i].status, lost }];
    });
    assert.deepEqual(changes, []);
    const refusals = steps.map(({ status }) => status).filter((status) => status !== 0 && status !== 200);
    assert.deepEqual(refusals, [2, 1, 4, 2, 1, 400, 409, 400, 409, 422]);
  });

  await t.test('has Java examples that compile and run', () => {
    const jar = NEW.replace(/bin\/muster$/, 'lib/muster.jar');
    const example = (name, words) => {
      site.write(`${name}.java`, readFileSync(`${OLD_SOURCE}/examples/${name}.java`));
      return site.run(`${process.env.JAVA_HOME}/bin/java`, `--enable-native-access=ALL-UNNAMED -cp ${jar} ${name}.java ${words}`).stdout;
    };
    assert.match(example('SendTruck', `${unit(5)} ${H} R12`), /^verdict: go$/m);
    assert.match(example('ReportRoad', `${unit(8)} ${hub(1)}`), /^this copy is complete$/m);
    assert.match(example('CheckProof', `roads.proof ${site.read('c/trust.json').match(/[0-9a-f]{64}/)}`), /^valid, complete/m);
  });
});
