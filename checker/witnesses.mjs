// The rules for anchors and witnesses that full and short proofs share.
import { demand, list, sha256, tag } from './codec.mjs';
import { signedAs } from './ed25519.mjs';
import { MAX_NOTICES } from './parse.mjs';
import { leaf, rootFromPath } from './trees.mjs';

export function checkAnchor({ cluster, hubs, anchor: { parts, chain } }) {
  demand(chain[0].nonce.equals(sha256(tag('nonce'), list(parts))), 'the nonce is not of its parts');
  const hub = hubs[chain[0].hub];
  demand(hub, "the chain's hub is not enrolled");
  chain.forEach((link, i) => {
    const isOwn = link.hub === chain[0].hub && signedAs('inventory', cluster, hub.key, link);
    demand(isOwn, 'the chain is not signed by one hub');
    demand(i === 0 || link.previous.equals(chain[i - 1].hash), 'the chain is broken');
  });
}

export function counts({ inventory: { hub }, standing }, roster) {
  const { number, since, inService } = roster.epoch;
  return (
    !standing.lost &&
    standing.settledEpoch === number &&
    standing.roster.size >= since &&
    roster.hasPrefix(standing.roster) &&
    standing.notices.filter((notice) => notice.hub === hub).length < MAX_NOTICES &&
    inService.includes(hub)
  );
}

export function follows({ inventory, echo }, chain) {
  const echoes = ({ hub, counter, hash }) =>
    counter === echo.counter &&
    rootFromPath(leaf(hash), BigInt(hub), inventory.echoCount, echo.path)?.equals(inventory.echoRoot);
  return chain.some(
    (link) => link.hash.equals(inventory.hash) || link.hash.equals(inventory.previous) || echoes(link),
  );
}
