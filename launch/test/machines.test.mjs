// Commands on machines as people have them: under sudo, with no locale, and with a full disk.
import assert from 'node:assert/strict';
import { execFileSync, spawn, spawnSync } from 'node:child_process';
import { once } from 'node:events';
import { existsSync, lstatSync, mkdirSync, mkdtempSync, readdirSync, readFileSync, realpathSync, rmSync, symlinkSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { dirname } from 'node:path';
import { after, test } from 'node:test';
import { setTimeout } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { HANG_GUARD } from '../../checker/test/hang.mjs';
import { freePorts } from '../../checker/test/ports.mjs';

const MUSTER = fileURLToPath(new URL('../../.build/current/bin/muster', import.meta.url));
const OWNER = 1234;
const AS_ROOT = { skip: process.getuid() !== 0 && 'Only root can act for another user' };

const work = mkdtempSync(`${tmpdir()}/muster-machines-`);
after(() => rmSync(work, { recursive: true }));

const muster = (code, line, options = {}) => {
  const run = spawnSync(MUSTER, line.split(' '), { cwd: work, encoding: 'utf8', ...options, ...HANG_GUARD });
  assert.equal(run.status, code, run.stderr);
  return run.stdout + run.stderr;
};

const init = async (name) => {
  const port = await freePorts();
  muster(0, `init ${name} --hubs=1 --units=1 --crashes=0 --liars=0 --base-port=${port}`);
};

const giveAway = (name) => execFileSync('chown', ['-R', `${OWNER}:${OWNER}`, `${work}/${name}`]);

/** Starts a service, waits for the file that says it is ready, and gives a function that stops it. */
const serve = async (t, line, ready) => {
  const service = spawn(MUSTER, line.split(' '), { cwd: work, stdio: 'ignore' });
  const ended = once(service, 'exit');
  const stop = Object.assign(() => (service.kill(), ended), { pid: service.pid });
  t.after(stop);
  while (!existsSync(`${work}/${ready}`)) {
    assert.equal(service.exitCode, null, line);
    await setTimeout(50);
  }
  return stop;
};

test("all that root's commands make in a node's folder is its owner's", AS_ROOT, async (t) => {
  await init('c');
  giveAway('c');
  const unit = 'c/units/u0';
  writeFileSync(`${work}/secret`, '{"kind": "stock", "key": "water", "op": "add", "value": 9}', { mode: 0o600 });

  const stopHub = await serve(t, 'hub c/hubs/h0', 'c/hubs/h0/api.json');
  muster(0, `append ${unit} secret --wait 5m`);
  muster(0, `decide ${unit} --hub c/hubs/h0 --ref T1 --take stock:water=1 --fresh 60s --wait 5m`);
  muster(0, 'token add c/authority --name desk --kind road');
  muster(0, 'token add c/hubs/h0 --name desk --kind road');
  const phones = `--listen 127.0.0.1:${await freePorts()} --forms ${unit}/forms`;
  await (await serve(t, `unit ${unit} ${phones}`, `${unit}/api.json`))();
  muster(0, `backup ${unit} -o copy`);
  await stopHub();

  const made = ['c', 'copy'].flatMap((top) => readdirSync(`${work}/${top}`, { recursive: true }).map((path) => `${top}/${path}`));
  for (const part of ['MANIFEST', 'taking', 'certificate.pem']) assert.ok(made.some((path) => path.includes(part)), part);
  assert.deepEqual(made.filter((path) => lstatSync(`${work}/${path}`).uid !== OWNER), []);
});

test("a link in a node's folder wins its owner no file in root's", AS_ROOT, async () => {
  await init('linked');
  giveAway('linked');
  mkdirSync(`${work}/roots`);
  rmSync(`${work}/linked/units/u0/data`, { recursive: true, force: true });
  symlinkSync(`${work}/roots`, `${work}/linked/units/u0/data`);
  execFileSync('chmod', ['755', work]);

  const input = '{"kind": "road", "key": "R1", "op": "set", "value": "open"}';
  assert.match(muster(1, 'append linked/units/u0 --wait 0s', { input }), /link ".*data".*(denied|permission)/is);
  assert.deepEqual(readdirSync(`${work}/roots`), []);
});

test("root's backup gives a unit's owner no file of root's that is linked in its folder", AS_ROOT, async () => {
  await init('keyed');
  giveAway('keyed');
  writeFileSync(`${work}/tls.key`, 'a key', { mode: 0o600 });
  symlinkSync(`${work}/tls.key`, `${work}/keyed/units/u0/tls.key`);
  execFileSync('chmod', ['755', work]);

  assert.match(muster(1, 'backup keyed/units/u0 -o keyed/copy'), /link ".*tls.key".*(denied|permission)/is);
  assert.equal(existsSync(`${work}/keyed/copy`), false);
});

test('accents work in the names of files with no locale, or one that is not installed', async () => {
  await init('accents');
  writeFileSync(`${work}/pont-été.jpg`, 'a photo');
  const input = '{"kind": "road", "key": "R1", "op": "set", "value": "closed", "attach": ["pont-été.jpg"]}';

  for (const LANG of ['', 'C', 'xx_XX.UTF-8', 'xx_XX']) {
    const env = { ...process.env, LC_ALL: '', LC_CTYPE: '', LANG };
    assert.match(muster(3, 'append accents/units/u0 --wait 0s', { input, env }), /queued/);
  }
});

test('keygen runs again after it could not write its key', () => {
  const limited = spawnSync('bash', ['-c', `ulimit -f 0; exec "$0" keygen node -o request`, MUSTER], { cwd: work, encoding: 'utf8' });
  assert.match(limited.stderr, /too large/);

  assert.match(muster(0, 'keygen node -o request'), /Made a key/);
});

test('init runs again after it could write a key but not the roster', async () => {
  const limited = spawnSync('bash', ['-c', `ulimit -f 1; exec "$0" init half --hubs=1 --units=50 --crashes=0 --liars=0`, MUSTER], { cwd: work, encoding: 'utf8' });
  assert.match(limited.stderr, /too large/);

  await init('half');
});

test('a hub whose name cannot be looked up yet exits so that its service tries again', async () => {
  await init('unnamed');
  writeFileSync(`${work}/no-hosts`, '');
  const env = { ...process.env, MUSTER_JAVA_OPTIONS: `-Djdk.net.hosts.file=${work}/no-hosts` };

  assert.match(muster(1, 'hub unnamed/hubs/h0 --listen hub0.example.org:7400', { env }), /could not be looked up/);
  muster(2, 'hub unnamed/hubs/h0 --listen hub0.example.org', { env });
});

test('a hub does not start where its index could not be kept', async () => {
  await init('dépôt📦');

  assert.match(muster(2, 'hub dépôt📦/hubs/h0'), /emoji/);
});

test('a hub loads all its native code from the release, and unpacks none', async (t) => {
  await init('native');
  const { pid } = await serve(t, 'hub native/hubs/h0', 'native/hubs/h0/api.json');

  const libraries = new Set(readFileSync(`/proc/${pid}/maps`, 'utf8').match(/\/\S*(Corretto|netty|rocksdb)\S*\.so/g));
  assert.deepEqual([...libraries].map(dirname), Array(3).fill(realpathSync(`${dirname(MUSTER)}/../lib`)));
});

test('no JVM uses machine code from the start-up archive', () => {
  const env = { ...process.env, MUSTER_JAVA_OPTIONS: '-XX:+PrintFlagsFinal' };
  const flags = muster(0, '--version', { env });

  for (const flag of ['AOTAdapterCaching', 'AOTStubCaching']) assert.match(flags, new RegExp(`${flag} += false`));
});
