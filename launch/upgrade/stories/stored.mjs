// One hub, with imports, decisions, a fork, a carry, tokens, exports and unsent records.
import { OLD } from '../site.mjs';
import { TRUST, append, change, despite, hub, queue, road, unit, water, waterAt } from '../steps.mjs';

export const HUB = hub(0);
export const AT_HUB = `--hub=${HUB} --fresh=60s`;
export const KINDS = ['supply', 'road', 'stock', 'shelter', 'visit', 'fuel', 'rice', 'bridge', 'decision'];
export const REFS = ['STOPPED', 'ESCORTED', 'SENT'];
export const CHAIN = ['first.export', 'second.export', 'third.export'];

/** 0.1 had no undo, take, cursor, pin, export of a unit, or token for some kinds. */
export const isAfterTheFirst = (release) => release !== '0.1.0';

function importSheets(site, afterTheFirst) {
  const imported = (node, kind, op, rows, options = '') => {
    site.write(`${kind}.csv`, `place,value\n${rows.join('\n')}\n`);
    return site.json(OLD, `import ${node} ${kind}.csv --kind=${kind} --op=${op} --key=place --value=value${options}`).import;
  };
  const corrected = (kind, op, first, second) =>
    imported(unit(1), kind, op, second, ` --replaces=${imported(unit(1), kind, op, first)}`);
  corrected('stock', 'add', ['north,50', 'south,7', 'east,3'], ['north,60', 'south,7']);
  corrected('shelter', 'set', ['school,open', 'hall,full'], ['school,full']);
  imported(unit(1), 'visit', 'log', ['camp,morning', 'camp,evening']);
  imported(unit(1), 'fuel', 'add', ['north,11', 'south,13']);
  for (const node of [unit(1), unit(2)]) imported(node, 'rice', 'add', ['north,100', 'south,200']);
  if (afterTheFirst) imported(unit(1), 'fuel', 'add', ['north,11', 'south,13'], ' --undo');
}

function resolveAndDecide(site, release) {
  const afterTheFirst = isAfterTheFirst(release);
  const decide = `decide ${unit(2)} ${AT_HUB} --require=road:R12:state=open`;
  append(site, OLD, unit(0), road('open'));
  append(site, OLD, unit(1), road('closed'));
  site.run(OLD, `${decide} --ref=STOPPED`, { exits: [1] });
  site.run(OLD, `${decide} --ref=ESCORTED --override=escorted${despite(release)}`, { exits: [4] });
  site.run(OLD, `resolve ${unit(2)} ${AT_HUB} --kind=road --key=R12 --value={"state":"open"}`);
  site.run(OLD, `${decide} --ref=SENT${afterTheFirst ? ' --take=stock:north=4' : ''}`);
  if (afterTheFirst) site.run(OLD, `resolve ${unit(2)} ${AT_HUB} --kind=rice --key=north --value=90`);
}

function revokeAndCarry(site) {
  append(site, OLD, unit(3), water(20, 'kept'), water(300, 'carried'));
  waterAt(site, OLD, HUB);
  change(site, OLD, `revoke c/authority u3 --keep=1 --hub=${HUB}`);
  site.run(OLD, 'keygen heir -o heir.request');
  change(site, OLD, 'add c/authority --name=u3 --request=heir.request');
  site.run(OLD, `join heir ${TRUST} --roster=change`);
  site.run(OLD, `carry ${unit(3)} heir --wait=60s`);
}

/** The second branch comes between two links of the chain. */
async function forkALog(site) {
  const bridge = (state) => ({ ...road(state), kind: 'bridge' });
  site.copy(unit(5), 'clone');
  append(site, OLD, unit(5), bridge('up'), bridge('down'));
  site.run(OLD, `export ${HUB} -o second.export --since=first.export`);
  await site.stop(HUB);
  queue(site, OLD, 'clone', bridge('gone'));
  await site.start(OLD, 'hub', HUB);
  site.run(OLD, 'flush clone --wait=60s');
}

function issueTokens(site, afterTheFirst) {
  const add = (name, role) => site.run(OLD, `token add ${HUB} --name=${name} -o ${name}.json --role=${role}`);
  add('auditor', 'audit');
  add('revoked', 'audit');
  site.run(OLD, `token revoke ${HUB} --name=revoked`);
  if (afterTheFirst) {
    add('roads', 'read --kind=road --expires=36500d');
    add('expired', 'read --all-kinds --expires=1s');
  }
}

async function play(site, release) {
  const afterTheFirst = isAfterTheFirst(release);
  site.copy(HUB, 'spare');
  await site.start(OLD, 'hub', HUB);
  append(site, OLD, unit(0), water(1, 'w-1'));
  importSheets(site, afterTheFirst);
  site.run(OLD, `export ${HUB} -o first.export`);
  resolveAndDecide(site, release);
  await forkALog(site);
  revokeAndCarry(site);
  issueTokens(site, afterTheFirst);
  const pages = await site.allJson(OLD, KINDS.map((kind) => `query ${HUB} --kind=${kind} --fresh=60s -o ${kind}.proof`));
  const answers = KINDS.map((kind, i) => ({ kind, ...pages[i] }));
  await site.allJson(OLD, REFS.map((ref) => `query ${HUB} --kind=decision --key=${ref} --fresh=60s -o ${ref}.proof`));
  site.run(OLD, `export ${HUB} -o third.export --since=second.export`);
  if (afterTheFirst) {
    site.run(OLD, `query ${HUB} --kind=late --cursor=late.cursor`);
    site.copy('c/trust.json', 'pinned.json');
    site.run(OLD, 'verify road.proof --trust=pinned.json --pin');
  }
  await site.stop(HUB, 'SIGKILL');
  queue(site, OLD, unit(4), { ...water(4000), kind: 'late' });
  if (afterTheFirst) {
    queue(site, OLD, unit(6), { ...water(7), kind: 'courier' });
    site.run(OLD, `export ${unit(6)} -o unit.export`);
  }
  return { answers };
}

export const stored = {
  name: 'stored', slot: 0, releases: ['0.1.0', '0.2.0', '0.3.0', '0.4.0', '0.4.1', '0.5.0'], cluster: '--hubs=1 --units=7 --crashes=0 --liars=0', play,
};
