// Three real hubs, any two of which save and prove, and a browser to look at the first.
import assert from 'node:assert/strict';
import { execFile, execFileSync, spawn } from 'node:child_process';
import { once } from 'node:events';
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { createServer } from 'node:http';
import { tmpdir } from 'node:os';
import { setTimeout as sleep } from 'node:timers/promises';
import { fileURLToPath } from 'node:url';
import { promisify } from 'node:util';
import { chromium } from 'playwright-core';
import { HANG_GUARD } from '../../../../checker/test/hang.mjs';
import { freePorts } from '../../../../checker/test/ports.mjs';

const MUSTER = process.env.MUSTER ?? fileURLToPath(new URL('../../../../muster', import.meta.url));
const PATIENCE_MILLIS = Number(process.env.PATIENCE_MILLIS ?? 300_000);
const STEP_MILLIS = 250;

export const muster = async (...args) => (await promisify(execFile)(MUSTER, args, HANG_GUARD)).stdout;

export const set = (kind, key, value, more) => ({ kind, key, op: 'set', value, ...more });
export const numbered = (length, make) => Array.from({ length }, (_, index) => make(index));
export const shows = (page, selector, text) => page.locator(selector, { hasText: text }).first().waitFor();
export const textOf = (page, selector) => page.locator(selector).textContent();

/** Hubs that stall give a cautious answer, which the page shows in `note` with a warning's tone. A user then clicks again. */
export async function clickUntilSure(page, button, note) {
  do {
    await page.click(button);
    await page.locator(note, { hasNotText: '…' }).waitFor({ state: 'attached' });
  } while (await page.locator(`${note}:is(.wait, :empty)`).count());
}

/** Moves the page's clock only while the page is idle, so that nothing ages or times out as a busy machine draws it. */
async function stepClock(page) {
  while (!page.isClosed()) {
    await sleep(STEP_MILLIS);
    // A step fails while the page loads another, or closes.
    await page.clock.runFor(STEP_MILLIS).catch(() => {});
  }
}

/** `beforeHubs` gets the cluster's folder, and a way to queue records at a unit while no hub runs. */
export async function startCluster(beforeHubs = () => {}) {
  const folder = mkdtempSync(`${tmpdir()}/muster-console-`);
  const path = `${folder}/cluster`;
  const shape = ['--hubs', '3', '--units', '5', '--crashes', '1', '--liars', '0', '--max-age', '8s'];
  await muster('init', path, ...shape, '--base-port', `${await freePorts()}`);
  const desk = createServer((_, reply) => reply.end('A dashboard')).listen(0, '127.0.0.1').unref();
  await once(desk, 'listening');
  const origin = `http://127.0.0.1:${desk.address().port}`;
  let files = 0;
  const units = [];

  async function append(unit, records, wait) {
    const file = `${folder}/${files++}.jsonl`;
    writeFileSync(file, records.map((record) => (typeof record === 'string' ? record : JSON.stringify(record))).join('\n'));
    await muster('append', `${path}/units/${unit}`, file, '--wait', wait);
  }

  await beforeHubs(path, (unit, ...records) => assert.rejects(append(unit, records, '0s'), { code: 3 }));
  await muster('up', path, '--api-origin', origin);
  const browser = await chromium.launch({
    executablePath: execFileSync('which', ['chromium'], { encoding: 'utf8' }).trim(),
    args: ['--disable-gpu', '--disable-quic'],
  });
  const hub = `${path}/hubs/h0`;
  const { url, token } = JSON.parse(readFileSync(`${hub}/api.json`));

  return {
    path,
    hub,
    token,
    url,
    /** An empty page's, which may call the hubs. */
    origin,

    save: (unit, ...records) => append(unit, records, '5m'),

    signal(signal, ...hubs) {
      for (const name of hubs) process.kill(parseInt(readFileSync(`${path}/hubs/${name}/pid`, 'utf8')), signal);
    },

    /** Runs `muster unit`, and gives its `url` and `token`. */
    async serve(name, ...options) {
      const unit = spawn(MUSTER, ['unit', `${path}/units/${name}`, ...options], { stdio: ['ignore', 'pipe', 'ignore'] });
      const ended = once(unit, 'exit');
      units.push(unit);
      await Promise.race([once(unit.stdout, 'data'), ended]);
      return { ...JSON.parse(readFileSync(`${path}/units/${name}/api.json`)), kill: (signal) => unit.kill(signal) && ended };
    },

    /** A page whose clock the test can move, at the first hub unless `at` is given. It closes with the test `t`. */
    async open(t, link, { at = `${url}/`, ...options } = {}) {
      const page = await browser.newPage({ timezoneId: 'UTC', ...options });
      const errors = [];
      page.on('pageerror', (error) => errors.push(error));
      t.after(async () => {
        await page.close();
        if (errors.length) throw errors[0];
      });
      page.setDefaultTimeout(PATIENCE_MILLIS);
      await page.clock.install({ time: 0 });
      await page.clock.pauseAt(Date.now());
      await page.goto(`${at}#${new URLSearchParams(link)}`);
      stepClock(page);
      return page;
    },

    async stop() {
      await browser.close();
      desk.close();
      await Promise.all(units.map((unit) => unit.kill('SIGKILL') && once(unit, 'exit')));
      await muster('down', path);
      rmSync(folder, { recursive: true });
    },
  };
}
