// What a build holds, and what its launcher runs from which jar.
import assert from 'node:assert/strict';
import { execFileSync, spawn, spawnSync } from 'node:child_process';
import { once } from 'node:events';
import { cpSync, mkdtempSync, readdirSync, readFileSync, realpathSync, rmSync } from 'node:fs';
import { getPriority, tmpdir } from 'node:os';
import { after, test } from 'node:test';
import { fileURLToPath } from 'node:url';
import { HANG_GUARD } from '../../checker/test/hang.mjs';
import { freePorts } from '../../checker/test/ports.mjs';

const root = (path) => fileURLToPath(new URL(`../../${path}`, import.meta.url));
const BUILD = realpathSync(root('.build/current'));
const RECORD = '{"kind": "road", "key": "R12", "op": "set", "value": "closed"}';

const work = mkdtempSync(`${tmpdir()}/muster-build-`);
after(() => rmSync(work, { recursive: true }));

const WITHOUT_LAB = `${work}/product`;
cpSync(BUILD, WITHOUT_LAB, { recursive: true, filter: (path) => !/-lab\.jar$|\.aot$/.test(path) });

const entries = (jar) =>
  execFileSync(`${process.env.JAVA_HOME}/bin/jar`, ['tf', `${BUILD}/lib/${jar}`], {
    encoding: 'utf8',
    maxBuffer: Infinity,
  }).split('\n');

const launcher = (home, env = {}) => (code, args, input) => {
  const run = spawnSync(`${home}/bin/muster`, args, {
    cwd: work,
    encoding: 'utf8',
    env: { ...process.env, ...env },
    input,
    ...HANG_GUARD,
  });
  assert.equal(run.status, code, run.stderr);
  return run.stdout + run.stderr;
};

const init = async (muster, name) => {
  const port = await freePorts();
  muster(0, ['init', name, '--hubs=1', '--units=1', '--crashes=0', '--liars=0', `--base-port=${port}`]);
};

test('the product jar has no class of the lab', () => {
  const lab = entries('muster-lab.jar').filter((name) => name.endsWith('.class'));
  const product = new Set(entries('muster.jar'));

  assert.ok(lab.some((name) => name.startsWith('muster/lab/lie/')));
  assert.ok(lab.includes('muster/testkit/PowerCutDisk.class'));
  assert.ok(product.has('muster/hub/Hub.class'));
  assert.deepEqual(lab.filter((name) => product.has(name)), []);
  assert.deepEqual([...product].filter((name) => name.startsWith('muster/lab/')), []);
});

test('the product jar has each native library once', () => {
  const native = entries('muster.jar').filter((name) => /\.(so|dll|dylib|jnilib)$/.test(name));

  assert.deepEqual(
    native.map((name) => name.match(/corretto|epoll|rocksdb|zstd/)?.[0] ?? name).sort(),
    ['corretto', 'epoll', 'rocksdb', 'zstd'],
  );
});

test('the libraries that a hub needs lie unpacked, so that it starts on a full disk', () => {
  const native = readdirSync(`${BUILD}/lib`).filter((name) => name.endsWith('.so'));

  assert.deepEqual(native.map((name) => name.match(/Corretto|netty|rocksdb|zstd/)?.[0]).sort(), ['Corretto', 'netty', 'rocksdb', 'zstd']);
});

test('the start-up archive serves the product and the lab', () => {
  const muster = launcher(BUILD, { MUSTER_JAVA_OPTIONS: '-XX:AOTMode=on' });

  muster(0, ['--version']);
  muster(0, ['sim', '--help']);
});

test('a hub starts from its own archive, prepares for load, and lowers only its optimizing compiler', async () => {
  const muster = launcher(BUILD, { MUSTER_JAVA_OPTIONS: `-XX:AOTMode=on -Xlog:async:stall -Xlog:class+init:file=${work}/init-%p` });
  await init(muster, 'ahead');
  let pid;
  try {
    muster(0, ['up', 'ahead']);
    pid = Number(readFileSync(`${work}/ahead/hubs/h0/pid`, 'utf8'));
    const niceness = (name) =>
      readdirSync(`/proc/${pid}/task`)
        .map((thread) => readFileSync(`/proc/${pid}/task/${thread}/stat`, 'utf8'))
        .find((stat) => stat.includes(`(${name} Compiler`))
        .split(') ')[1].split(' ')[16];

    assert.match(readFileSync(`/proc/${pid}/maps`, 'utf8'), /lib\/hub\.aot/);
    assert.ok(Number(niceness('C2')) >= 6 && Number(niceness('C1')) <= getPriority());
  } finally {
    muster(0, ['down', 'ahead']);
  }
  assert.match(readFileSync(`${work}/init-${pid}`, 'utf8'), /Initializing 'muster\/protocol\/repair\/OpenPull'/);
});

test('a start-up archive is used with its own jar, and with no other', () => {
  const home = `${work}/patched`;
  execFileSync('cp', ['-a', BUILD, home]);
  const flags = () => launcher(home, { MUSTER_JAVA_OPTIONS: '-XX:+PrintCommandLineFlags' })(0, ['--version']);
  assert.match(flags(), /AOTCache=/);

  for (const time of ['2001-01-01', '2101-01-01']) {
    execFileSync('touch', ['-d', time, `${home}/lib/muster.jar`]);
    assert.doesNotMatch(flags(), /AOTCache=/);
  }
});

test('a unit has read the time zones before it can run out of file handles', async () => {
  const muster = launcher(BUILD);
  await init(muster, 'zones');
  const env = { ...process.env, MUSTER_JAVA_OPTIONS: `-Xlog:class+init:file=${work}/unit-init` };
  const unit = spawn(`${BUILD}/bin/muster`, ['unit', 'zones/units/u0'], { cwd: work, env });
  await once(unit.stdout, 'data');
  unit.kill();
  await once(unit, 'exit');

  assert.match(readFileSync(`${work}/unit-init`, 'utf8'), /Initializing 'java\/time\/zone\/ZoneRulesProvider'/);
});

test("the lab's commands are in the help, and run by their names", () => {
  const commands = (home) => launcher(home)(0, ['--help']).match(/(?<=^ {2})[a-z][a-z-]*(?= {2})/gm);
  const product = commands(WITHOUT_LAB);
  const lab = commands(BUILD).filter((name) => !product.includes(name));

  assert.ok(['demo', 'scenario', 'sim'].every((name) => lab.includes(name)), `${lab}`);
  for (const name of lab) {
    assert.match(launcher(BUILD)(0, [name, '--help']), new RegExp(`^Usage: muster ${name} `));
  }
});

test('a cluster runs with the lab deleted', async () => {
  const muster = launcher(WITHOUT_LAB);
  await init(muster, 'plain');
  try {
    muster(0, ['up', 'plain']);
    muster(0, ['append', 'plain/units/u0', '--wait=60s'], RECORD);
    assert.match(muster(0, ['query', 'plain/hubs/h0', '--kind=road', '--fresh=60s']), /R12 closed/);
  } finally {
    muster(0, ['down', 'plain']);
  }
  assert.match(muster(2, ['demo']), /needs .*muster-lab\.jar, which is missing/);
});

test('on another platform a hub says why it cannot run, and a unit works', async () => {
  // The libraries choose their native code by this property.
  const muster = launcher(BUILD, { MUSTER_JAVA_OPTIONS: '-Dos.arch=s390x' });
  await init(muster, 'foreign');
  const files = () => readdirSync(`${work}/foreign/hubs/h0`, { recursive: true });
  const before = files();

  for (const args of [['hub', 'foreign/hubs/h0'], ['up', 'foreign'], ['demo']]) {
    assert.match(muster(2, args), /^error: This build of Muster cannot run a hub on Linux s390x.*\nA hub needs/);
  }
  assert.deepEqual(files(), before);
  assert.match(muster(3, ['append', 'foreign/units/u0', '--wait=0'], RECORD), /queued/i);
});
