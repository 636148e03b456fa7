// The folders that each release left after a story, kept in `fixtures/RELEASE/STORY.tar.gz`. Their keys guard nothing.
import { execFileSync } from 'node:child_process';
import { once } from 'node:events';
import { mkdirSync } from 'node:fs';
import { createServer } from 'node:net';
import { dirname } from 'node:path';
import { fileURLToPath } from 'node:url';
import { Site, eventually } from './site.mjs';

const FOLDER = fileURLToPath(new URL('fixtures', import.meta.url));
const MEMO = 'memo.json';

/** A roster names its hubs' ports, so each fixture has ten of its own, above those of other tests. */
const [LOWEST_PORT, PORTS_OF_A_RELEASE, PORTS_OF_A_STORY] = [17_000, 300, 10];
const RELEASES = ['0.1.0', '0.2.0', '0.3.0', '0.4.0', '0.4.1', '0.5.0'];

/** A test's commands block its process, so `run` gives each release a process of its own. */
export const isAskedFor = (release) => release === (process.env.RELEASE || release);

const fileOf = (release, story) => `${FOLDER}/${release}/${story.name}.tar.gz`;

/** Holds the last of the fixture's ports, so that two runs on one machine take turns. */
async function emptySite(test, release, story) {
  const port = LOWEST_PORT + RELEASES.indexOf(release) * PORTS_OF_A_RELEASE + story.slot * PORTS_OF_A_STORY;
  const held = await eventually(async () => {
    const server = createServer().listen(port + PORTS_OF_A_STORY - 1, '127.0.0.1');
    await once(server, 'listening');
    return server.unref();
  });
  const site = new Site(test, port);
  test.after(() => held.close());
  return site;
}

/** Plays the story with that release's program, and keeps the folders and what the story returned. */
export async function record(test, program, release, story) {
  const site = (await emptySite(test, release, story)).init(program, story.cluster);
  site.write(MEMO, JSON.stringify((await story.play(site, release)) ?? {}));
  await site.stopAll('SIGTERM');
  const file = fileOf(release, story);
  mkdirSync(dirname(file), { recursive: true });
  execFileSync('tar', ['--sparse', '--numeric-owner', '--exclude=h*.log', '--exclude=u*.log', '--exclude=LOG*', '-czf', file, '-C', site.folder, '.']);
}

/** A site as the story left it, with no node running, and what the story returned. */
export async function open(test, release, story) {
  const site = await emptySite(test, release, story);
  execFileSync('tar', ['--no-same-owner', '-xzf', fileOf(release, story), '-C', site.folder]);
  return { site, ...JSON.parse(site.read(MEMO)) };
}
