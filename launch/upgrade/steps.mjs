// What the upgrade tests do to a site.
import { NEW, OLD, Site } from './site.mjs';

export const hub = (i) => `c/hubs/h${i}`;
export const unit = (i) => `c/units/u${i}`;
export const TRUST = '--trust=c/trust.json';
export const DECIDE = `decide ${unit(7)} --fresh=60s --require=road:R12:state=open`;
export const TURN_ON = 'set c/authority --release=0.4';
export const NOT_YET = { exits: [3] };

export const water = (value, id) => ({ kind: 'supply', key: 'water', op: 'add', value, id });
export const named = (value, name) => ({ ...water(value), name });
export const road = (state) => ({ kind: 'road', key: 'R12', op: 'set', value: { state } });

export const append = (site, release, node, ...records) => site.run(release, `append ${node} --wait=60s`, { records });
export const queue = (site, release, node, ...records) => site.run(release, `append ${node} --wait=0`, { records, ...NOT_YET });
export const waterAt = (site, release, node) =>
  Number(site.json(release, `query ${node} --kind=supply --key=water --fresh=60s`).results[0].value);

/** Returns what the signing printed. */
export function change(site, release, command) {
  const { text } = site.run(release, `roster ${command} -o change`);
  site.run(release, `roster submit ${hub(0)} change --wait=60s`);
  return text;
}

/** Has two copies of the authority sign, and keeps the first one's branch. */
export function forkRoster(site, rivalCommand) {
  site.copy('c/authority', 'rival');
  site.run(OLD, `roster ${rivalCommand} -o rival.change`);
  site.run(OLD, 'roster set c/authority --max-age=40s -o change');
  const [, root] = site.run(OLD, 'roster show c/authority').stdout.match(/root (\w+)/);
  site.run(OLD, `roster submit ${hub(0)} rival.change --wait=60s`);
  site.run(OLD, `ingest ${hub(0)} change`, { exits: [0, 3] });
  change(site, OLD, `resolve-fork c/authority --hub=${hub(0)} --keep=${root}`);
}

export async function threeHubs(t) {
  const site = await Site.create(t, '--hubs=3 --units=2 --crashes=1 --liars=0');
  await Promise.all([0, 1, 2].map((i) => site.start(OLD, 'hub', hub(i))));
  append(site, OLD, unit(0), water(1));
  return site;
}

export async function upgradeThreeHubs(site) {
  for (const i of [0, 1, 2]) await site.upgrade('hub', hub(i));
}
