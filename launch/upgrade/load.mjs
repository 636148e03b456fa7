// Writers and readers that record all they send and get. They have a thread of their own, since commands block the test's.
import { once } from 'node:events';
import { readFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { Worker, isMainThread, parentPort, workerData } from 'node:worker_threads';

export const KIND = 'tally';

const WRITE_PAUSE_MILLIS = 10;
const READ_PAUSE_MILLIS = 50;
const FRESH_MILLIS = 1000;
const HANG_MILLIS = 120_000;
/** Records that go with each write of the last unit, only as load. Raise it to measure pauses under more. */
const FILLERS = Number(process.env.FILLERS ?? 0);

const now = () => performance.timeOrigin + performance.now();

/** Starts a writer at each running unit and a reader at each hub. `stop` gives their history. */
export function startLoad(test, site, { units, hubs }) {
  const progress = new Int32Array(new SharedArrayBuffer(4 * units.length));
  const worker = new Worker(new URL(import.meta.url), { workerData: { folder: site.folder, units, hubs, progress } });
  test.after(() => worker.terminate());
  return {
    /** How many records each writer has had saved so far. */
    saved: () => units.map((_, i) => Atomics.load(progress, i)),
    async stop() {
      worker.postMessage('stop');
      return (await once(worker, 'message'))[0];
    },
  };
}

async function work({ folder, units, hubs, progress }) {
  const history = { writes: [], reads: [] };
  let stopping = false;
  parentPort.once('message', () => { stopping = true; });

  /** Null if the node is down or gives no answer. Its port changes at each start. */
  async function ask(node, path, body) {
    try {
      const { url, token } = JSON.parse(readFileSync(`${folder}/${node}/api.json`, 'utf8'));
      const headers = { authorization: `Bearer ${token}` };
      const reply = await fetch(url + path, { method: body ? 'POST' : 'GET', headers, body, signal: AbortSignal.timeout(HANG_MILLIS) });
      return reply.ok ? JSON.parse((await reply.text()).split('\n')[0]) : null;
    } catch {
      return null;
    }
  }

  /** The nth record adds n, so a sum shows which records it has. Each is retried under its id until it is saved. */
  async function write(unit, index) {
    const filler = `\n${JSON.stringify({ kind: 'filler', key: unit, op: 'log', value: 'x'.repeat(200) })}`;
    const fillers = filler.repeat(index === units.length - 1 ? FILLERS : 0);
    for (let amount = 1; !stopping; amount++, await sleep(WRITE_PAUSE_MILLIS)) {
      const record = JSON.stringify({ kind: KIND, key: unit, op: 'add', value: amount, id: `n${amount}` });
      const sent = now();
      let reply;
      while ((reply = await ask(unit, '/v1/append?wait=10s', record + fillers))?.state !== 'saved') await sleep(WRITE_PAUSE_MILLIS);
      history.writes.push({ unit, amount, seq: reply.seq, sent, saved: now() });
      Atomics.store(progress, index, amount);
    }
  }

  async function read(hub, fresh) {
    for (; !stopping; await sleep(READ_PAUSE_MILLIS)) {
      const asked = now();
      const page = await ask(hub, `/v1/query?kind=${KIND}${fresh ? `&fresh_ms=${FRESH_MILLIS}` : ''}`);
      if (page?.root && page.evidence) {
        const sums = Object.fromEntries(page.results.map(({ key, value }) => [key, Number(value)]));
        history.reads.push({ hub, fresh, asked, answered: now(), status: page.status, age: page.age_ms, root: page.root, sums });
      }
    }
  }

  await Promise.all([...units.map(write), ...hubs.flatMap((hub) => [read(hub, false), read(hub, true)])]);
  parentPort.postMessage(history);
}

if (!isMainThread) await work(workerData);
