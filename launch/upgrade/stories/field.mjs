// Three hubs, with locked and replaced keys, invitations, a mirror, a pouch on its way, short proofs and cancelled trucks.
import { OLD, eventually } from '../site.mjs';
import { NOT_YET, THREE_HUBS, append, change, hub, named, queue, road, startHubs, unit } from '../steps.mjs';

export const HUBS = [0, 1, 2].map(hub);
export const AT_HUB = `--hub=${HUBS[0]} --fresh=60s`;
export const KINDS = ['supply', 'road', 'stock', 'decision'];
export const LOCKED = '--passphrase-file=passphrase';
export const LEDGER = `import ${unit(1)} ledger.csv --sheet=ledger --kind=stock --op=add --key=item --value=n --name-by=waybill --hub=${HUBS[0]} --wait=60s`;
export const TRUCKS = ['SENT', 'CANCELLED', 'ESCORTED'];

function replaceTheKey(site) {
  site.write('passphrase', 'five or six random words\n');
  site.run(OLD, 'keygen safe -o safe.request');
  site.run(OLD, 'roster passphrase safe --new-passphrase-file=passphrase');
  change(site, OLD, 'rotate c/authority --recovery=safe.request');
  change(site, OLD, 'rotate c/authority --to=second');
  site.run(OLD, 'roster passphrase second --new-passphrase-file=passphrase');
}

function invite(site) {
  site.run(OLD, `roster invite second --count=3 --expires=3650d ${LOCKED} -o invitations`);
  site.run(OLD, `roster submit ${HUBS[0]} invitations/change --wait=60s`);
  site.run(OLD, 'join used --invite=invitations/u2.invite');
  append(site, OLD, 'used', named(7, 'WB-7'));
  site.run(OLD, 'join away --invite=invitations/u3.invite');
}

function dispatch(site) {
  const decide = (ref) => `decide ${unit(0)} ${AT_HUB} --require=road:R12:state=open --take=supply:water=5 --ref=${ref} --wait=60s`;
  append(site, OLD, unit(0), road('open'), named(70, 'WB-1'));
  for (const ref of ['SENT', 'CANCELLED']) site.run(OLD, decide(ref));
  site.run(OLD, `decide ${unit(0)} --hub=${HUBS[0]} --cancel=CANCELLED --wait=60s`);
  append(site, OLD, unit(0), road('closed'));
  site.run(OLD, `${decide('ESCORTED')} --override=escorted --despite=road:R12:state=open`, { exits: [4] });
}

async function play(site) {
  await startHubs(site, OLD, 3);
  replaceTheKey(site);
  invite(site);
  dispatch(site);
  site.write('ledger.csv', 'waybill,item,n\nWB-20,tents,5\nWB-21,ropes,8\n');
  site.run(OLD, LEDGER);
  site.run(OLD, `token add second --name=depot --all-kinds --expires=36500d ${LOCKED} -o depot.json`);
  site.run(OLD, `token add second --name=driver --role=courier --expires=36500d ${LOCKED} -o driver.json`);
  site.run(OLD, `mirror ${unit(1)} --hub=depot.json --scope=road --scope=supply`);
  const answers = await site.allJson(OLD, KINDS.map((kind) => `query ${HUBS[0]} --kind=${kind} --fresh=60s`));
  for (const kind of KINDS) await eventually(() => site.run(OLD, `query ${HUBS[0]} --kind=${kind} --fresh=60s --short -o ${kind}.proof`));
  for (const ref of TRUCKS) site.run(OLD, `query ${HUBS[0]} --kind=decision --key=${ref} --fresh=60s -o ${ref}.proof`);

  // One pouch is on its way back with receipts, and the other on its way out.
  const carry = async (value, pouch) => {
    for (const each of HUBS) await site.stop(each);
    queue(site, OLD, unit(1), { ...named(value, `WB-${value}`), kind: 'late' });
    site.run(OLD, `pouch put ${unit(1)} ${pouch}`);
  };
  await carry(300, 'returning');
  await startHubs(site, OLD, 3);
  site.run(OLD, 'pouch deliver returning --hub=driver.json');
  await carry(4000, 'leaving');
  queue(site, OLD, 'away', { ...named(50_000, 'WB-50000'), kind: 'late' });
  const mirrored = site.json(OLD, `query ${unit(1)} --kind=supply`, NOT_YET);
  return { answers, mirrored };
}

export const field = { name: 'field', slot: 10, releases: ['0.5.0'], cluster: THREE_HUBS, play };
