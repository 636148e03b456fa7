// A cluster of real processes in a temporary folder, whose nodes may run any release.
import assert from 'node:assert/strict';
import { execFile, spawn, spawnSync } from 'node:child_process';
import { once } from 'node:events';
import { cpSync, mkdtempSync, openSync, readFileSync, realpathSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { setTimeout as sleep } from 'node:timers/promises';
import { promisify } from 'node:util';
import { HANG_GUARD } from '../../checker/test/hang.mjs';
import { freePorts } from '../../checker/test/ports.mjs';

/** The bin/muster of an earlier release. Only live upgrades and `record.mjs` need one. */
export const OLD = process.env.OLD_MUSTER;
export const NEW = realpathSync(new URL('../../.build/current/bin/muster', import.meta.url));

const PATIENCE_MILLIS = 120_000;
const COMMANDS_AT_ONCE = 4;

export async function eventually(check) {
  for (const deadline = Date.now() + PATIENCE_MILLIS; ; await sleep(200)) {
    try {
      return await check();
    } catch (failure) {
      if (Date.now() > deadline) throw failure;
    }
  }
}

export class Site {
  folder = mkdtempSync(`${tmpdir()}/muster-upgrade-`);
  #running = new Map();

  /** An empty folder. The test's end removes it. */
  constructor(test, port) {
    test.after(() => this.#remove());
    this.port = port;
  }

  /** Made by that release, with no node running. */
  static async create(test, options, release = OLD) {
    return new Site(test, await freePorts(8)).init(release, options);
  }

  init(release, options) {
    this.run(release, `init c ${options} --base-port=${this.port}`);
    return this;
  }

  /** Runs a command whose words have no spaces, and demands one of the exit codes. */
  run(release, command, { exits = [0], records = [] } = {}) {
    const input = records.map((record) => JSON.stringify(record)).join('\n');
    const { status, stdout, stderr } =
      spawnSync(release, command.split(' '), { cwd: this.folder, encoding: 'utf8', input, ...HANG_GUARD });
    assert.ok(exits.includes(status), `${release} ${command} gave ${status}:\n${stdout}${stderr}`);
    return { status, stdout, text: stdout + stderr };
  }

  /** Runs commands that must each exit with 0, a few at a time, and gives what they printed as JSON. */
  async allJson(release, commands) {
    const printed = [];
    const waiting = commands.entries();
    await Promise.all(Array.from({ length: COMMANDS_AT_ONCE }, async () => {
      for (const [i, command] of waiting) {
        const options = { cwd: this.folder, maxBuffer: Infinity, ...HANG_GUARD };
        printed[i] = JSON.parse((await promisify(execFile)(release, `${command} --json`.split(' '), options)).stdout);
      }
    }));
    return printed;
  }

  read(file) {
    return readFileSync(`${this.folder}/${file}`, 'utf8');
  }

  write(file, text) {
    writeFileSync(`${this.folder}/${file}`, text);
  }

  copy(from, to) {
    cpSync(`${this.folder}/${from}`, `${this.folder}/${to}`, { recursive: true });
  }

  delete(path) {
    rmSync(`${this.folder}/${path}`, { recursive: true });
  }

  json(release, command, options) {
    return JSON.parse(this.run(release, `${command} --json`, options).stdout);
  }

  status(hub) {
    return this.#get(hub, '/v1/status');
  }

  /** The results on every page of a complete answer. */
  async wholeAnswer(hub, question) {
    const path = `/v1/query?${question}&limit=10000`;
    let page = await this.#get(hub, `${path}&fresh_ms=60000`);
    assert.equal(page.status, 'complete');
    const results = page.results;
    while (page.cursor) {
      page = await this.#get(hub, `${path}&cursor=${encodeURIComponent(page.cursor)}`);
      results.push(...page.results);
    }
    return results;
  }

  async #get(hub, path) {
    const { url, token } = JSON.parse(this.read(`${hub}/api.json`));
    const reply = await fetch(url + path, { headers: { authorization: `Bearer ${token}`, connection: 'close' } });
    assert.ok(reply.ok, `${hub} ${path} gave ${reply.status}`);
    return reply.json();
  }

  /** Starts `hub` or `unit` on a folder, and waits until it serves. */
  async start(release, role, node, ...options) {
    const log = openSync(`${this.folder}/${node}.log`, 'a');
    const child = spawn(release, [role, node, ...options], { cwd: this.folder, stdio: ['ignore', 'pipe', log] });
    this.#running.set(node, child);
    await Promise.race([once(child.stdout, 'data'), once(child, 'exit')]);
    assert.equal(child.exitCode, null, `${node} did not start`);
  }

  async stop(node, signal = 'SIGTERM') {
    const child = this.#running.get(node);
    this.#running.delete(node);
    if (child.kill(signal)) await once(child, 'exit');
  }

  async upgrade(role, node, signal) {
    await this.stop(node, signal);
    await this.start(NEW, role, node);
  }

  async stopAll(signal) {
    await Promise.all([...this.#running.keys()].map((node) => this.stop(node, signal)));
  }

  async #remove() {
    await this.stopAll('SIGKILL');
    rmSync(this.folder, { recursive: true });
  }
}
