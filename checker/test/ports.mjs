// A stopped hub's port looks free, so each process keeps to a range of its own, and holds the first port of it.
import { createServer } from 'node:net';

// Below the ranges of `.ci/try-package`, of the Java tests, and of the system.
const [LOWEST, END, RANGE] = [11_000, 16_000, 100];

const listen = (port) => new Promise((done) => {
  const server = createServer().on('error', () => done(null));
  server.listen(port, '127.0.0.1', () => done(server));
});

const isFree = async (port) => {
  const server = await listen(port);
  return server !== null && new Promise((done) => server.close(() => done(true)));
};

async function claimRange() {
  for (let first = LOWEST; first < END; first += RANGE) {
    if ((await listen(first))?.unref()) return first;
  }
  throw new Error('Other tests hold every range of ports.');
}

let range;

/** The first of some free ports in a row. */
export async function freePorts(count = 3) {
  const first = await (range ??= claimRange());
  for (let base = first + 1; base + count <= first + RANGE; base += count) {
    if ((await Promise.all(Array.from({ length: count }, (_, i) => isFree(base + i)))).every(Boolean)) return base;
  }
  throw new Error(`No ${count} ports in a row are free after ${first}.`);
}
