// Records that an earlier release queued or named in a way that this one would not. Each story has one hub.
import { OLD } from '../site.mjs';
import { NOT_YET, append, casualty, change, hub, queue, road, unit, water } from '../steps.mjs';

const story = (name, slot, release, options, play) =>
  ({ name, slot, releases: [release], cluster: `--hubs=1 --crashes=0 --liars=0 ${options}`, play });

export const weakerProtection = story('weaker-protection', 8, '0.4.0', '--units=5', async (site) => {
  const cases = [
    { kind: 'sealed', before: '--erasable', after: '--seal=u3' },
    { kind: 'hidden', before: '--seal=u3 --clear=name', after: '--clear=age' },
    { kind: 'dropped', before: '--seal u3 u4', after: '--drop-reader=u4' },
  ];
  await site.start(OLD, 'hub', hub(0));
  for (const [i, { kind, before }] of cases.entries()) {
    change(site, OLD, `kind c/authority ${kind} ${before}`);
    append(site, OLD, unit(i), road('open'));
    append(site, OLD, unit(i), { ...casualty('C-1', 'EARLIER'), kind });
  }
  await site.stop(hub(0));
  cases.forEach(({ kind }, i) => queue(site, OLD, unit(i), { ...casualty('C-2', 'QUEUED'), kind }));
  return { cases };
});

export const plainRowHashes = story('plain-row-hashes', 9, '0.4.0', '--units=2 --seal=casualty', (site) => {
  site.write('aid.csv', 'tag,name,n,day\nC-1,NAMED,5,2026-01-05\n');
  for (const [i, options] of ['--sheet=undated', '--sheet=dated --time=day'].entries()) {
    site.run(OLD, `import ${unit(i)} aid.csv --kind=casualty --op=add --key=tag --value=n ${options} --wait=0s`, NOT_YET);
  }
});

export const otherSealingKeys = story('other-sealing-keys', 10, '0.4.0', '--units=2 --seal=casualty', (site) => {
  queue(site, OLD, unit(0), casualty('C-1', 'OLDER'));
  for (const file of ['change', 'unsent']) site.run(OLD, `roster kind c/authority casualty --rotate -o ${file}`);
  site.run(OLD, `join ${unit(1)} --trust=c/trust.json --roster=unsent`);
  queue(site, OLD, unit(1), casualty('C-2', 'NEWER'));
});

export const quotingDecision = story('quoting-decision', 11, '0.4.0', '--units=2', (site) => {
  const override = '--ref=HIDDEN --require=casualty:C-9:name=QUOTED --override=urgent';
  site.run(OLD, `decide ${unit(0)} --hub=${hub(0)} ${override} --fresh=1s --wait=0s`, { exits: [4] });
});

export const namedEntries = story('named-entries', 12, '0.4.0', '--units=2 --seal=casualty', async (site) => {
  await site.start(OLD, 'hub', hub(0));
  site.write('list.csv', 'camp,who\nA,Ann\nA,Ann\nA,Bob\nB,Cy\n');
  site.run(OLD, `import ${unit(0)} list.csv --kind=casualty --op=log --key=camp --value=who --sheet=list --wait=60s`);
});

export const unnotedExport = story('unnoted-export', 13, '0.4.0', '--units=2', (site) => {
  queue(site, OLD, unit(0), casualty('C-1', 'EXPORTED'), road('closed'));
  site.run(OLD, `export ${unit(0)} -o monday`);
  queue(site, OLD, unit(0), casualty('C-2', 'LATER'), road('open'));
});

export const clearRecords = story('clear-records', 14, '0.3.0', '--units=2', (site) => {
  queue(site, OLD, unit(0), water(1), { kind: 'casualty', key: 'C-1', op: 'set', value: 'MARKED-NAME' }, water(20));
});

export const clearImports = story('clear-imports', 15, '0.3.0', '--units=2', (site) => {
  for (const op of ['set', 'log']) {
    site.write(`${op}.csv`, `tag,name\n${op}-1,MARKED-ONE\n${op}-2,MARKED-TWO\n`);
    site.run(OLD, `import ${unit(0)} ${op}.csv --kind=casualty --op=${op} --key=tag --value=name --wait=0`, NOT_YET);
  }
});
