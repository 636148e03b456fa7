// The chain of the authority's keys: "Rotations" in spec/formats.md.
import { demand, join, list } from './codec.mjs';
import { signedAs } from './ed25519.mjs';

const MARK = -(2n ** 63n);
const key = (r) => r.raw(32);

/** `encoded` is the part before its signature, and `whole` is all of it. */
export function rotation(r) {
  const fields = r.keeping(() => ({ authority: key(r), recovery: r.optional(key), byRecovery: r.bool() }));
  const signature = r.signature();
  return { ...fields, signature, whole: join(fields.encoded, signature) };
}

/** The time in a head of that log, and any chain before it. `stamp` has the bytes of both. */
export function stamped(r, unit) {
  const { encoded: stamp, ...fields } = r.keeping(() => {
    const time = r.i64();
    if (unit !== 0n || time !== MARK) return { chain: [], time };
    const chain = r.list(64, rotation);
    demand(chain.length > 0, 'a head has an empty chain of keys');
    return { chain, time: r.i64() };
  });
  return { ...fields, stamp };
}

function shared(one, other) {
  const at = one.findIndex((link, i) => !other[i]?.whole.equals(link.whole));
  return at < 0 ? one.length : at;
}

export const isSame = (one, other) => one.length === other.length && shared(one, other) === one.length;

function recoveries(chain, from) {
  const trusted = chain[from - 1]?.recovery;
  if (!trusted) return 0;
  const rest = chain.slice(from);
  return rest.every(({ recovery }) => recovery?.equals(trusted)) ? rest.filter((link) => link.byRecovery).length : Infinity;
}

export function outranks(one, other) {
  const from = shared(one, other);
  return from === other.length ? one.length > from : recoveries(one, from) > recoveries(other, from);
}

/** Checks a head of log 0 over the records of that roster. */
export function checkRosterHead(head, cluster, roster) {
  let keys = { authority: roster.authority, recovery: null };
  head.chain.forEach((link, at) => {
    const signer = link.byRecovery ? keys.recovery : keys.authority;
    const keepsRecovery = !keys.recovery || link.recovery?.equals(keys.recovery);
    const encoded = join(list(head.chain.slice(0, at).map(({ whole }) => whole)), link.encoded);
    const mayName = keepsRecovery || (link.byRecovery && link.recovery);
    demand(signer && mayName && signedAs('rotation', cluster, signer, { ...link, encoded }), 'a rotation is not signed by a key that may');
    keys = link;
  });
  demand(shared(roster.chain, head.chain) === roster.chain.length, 'a replaced key signed the roster');
  demand(signedAs('head', cluster, keys.authority, head), "in the roster, a head's signature is bad");
}
