import { createServer } from 'node:net';

const isFree = (port) => new Promise((done) => {
  const server = createServer().on('error', () => done(false));
  server.listen(port, '127.0.0.1', () => server.close(() => done(true)));
});

/** The first of three free ports in a row. `lowest` is below the range that the system hands out. */
export async function freePorts(lowest) {
  for (let base = lowest; ; base += 3) {
    if ((await Promise.all([base, base + 1, base + 2].map(isFree))).every(Boolean)) return base;
  }
}
