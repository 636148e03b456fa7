// What the upgrade tests do to a site.
import { OLD } from './site.mjs';

export const hub = (i) => `c/hubs/h${i}`;
export const unit = (i) => `c/units/u${i}`;
export const TRUST = '--trust=c/trust.json';
export const DECIDE = `decide ${unit(7)} --fresh=60s --require=road:R12:state=open`;
export const TURN_ON = 'set c/authority --release=0.5.1';
export const NOT_YET = { exits: [3] };

export const water = (value, id) => ({ kind: 'supply', key: 'water', op: 'add', value, id });
export const named = (value, name) => ({ ...water(value), name });
export const casualty = (key, name) => ({ kind: 'casualty', key, op: 'set', value: { name } });
export const road = (state) => ({ kind: 'road', key: 'R12', op: 'set', value: { state } });

/** From 0.5.0 on, an override of a closed road must name it. */
export const despite = (release) => (release < '0.5' ? '' : ' --despite=road:R12:state=open');

export const objectsIn = (json) => (json instanceof Object ? [json, ...Object.values(json).flatMap(objectsIn)] : []);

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
  // Later releases refuse this, and take both branches with the resolution.
  site.run(OLD, `ingest ${hub(0)} change`, { exits: [0, 1, 3] });
  change(site, OLD, `resolve-fork c/authority --hub=${hub(0)} --keep=${root}`);
}

export const startHubs = (site, release, count) =>
  Promise.all(Array.from({ length: count }, (_, i) => site.start(release, 'hub', hub(i))));

export const THREE_HUBS = '--hubs=3 --units=2 --crashes=1 --liars=0';

export async function startThreeHubs(site) {
  await startHubs(site, OLD, 3);
  append(site, OLD, unit(0), water(1));
}
