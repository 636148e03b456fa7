# Tokens that every hub accepts

**Problem.** A token was a file at one hub, so a dispatcher stopped when that hub did. And only that hub knew the token's kinds, so it could [lie about them](bugs/liar-hides-used-ref.md).

## Where a grant lives

| Option | Why not |
|---|---|
| Its hash and kinds in the roster | Every proof and unit would carry each reader's name and kinds for ever. A hub that is cut off refuses a new token, just when its region needs one |
| Any hub signs, and hubs pass it on | One lying hub could make tokens that outlive it |
| `b + 1` hubs sign | It needs the network, and new signatures as hubs retire |
| **The authority signs, and the token carries that (chosen)** | Making one needs the authority's folder. Hubs cannot list tokens, so that folder keeps the list |

Only revocations enter the roster, as type 10, with 8 bytes for each token. An authority restored from a backup may have forgotten a token, so hubs log each id, and `--all` raises a generation
that every token names. A generation needs no clock, and forks merge by taking the highest. A hub honours the revocations of every branch that it holds, and `resolve-fork` signs them again.

The type needs no release level, since a hub of 0.3 accepts no cluster token. With a real one beside two of 0.4, a revocation submitted at the old hub reached both new ones, a unit of 0.3 went on
saving, and a reader whose home was the old hub read at another.

**Without the authority,** one hub can block a token for itself. We did not let that spread. If one hub's word sufficed, a liar could lock out every reader. A vote of `b + 1` hubs would be sound,
but needs a second replicated store beside the roster, and is not built. A stolen unit needs the authority too.

## The secret is a key

A bearer token that is good everywhere can be replayed by any hub that sees it, and a reader that moves shows it to many. So the grant names an Ed25519 key, and Muster's clients prove that key in
the TLS handshake, as units do. `curl` sends the seed instead. The role admin is refused, so that a replayed token changes nothing.

## A hub that missed a revocation

An old copy of a hub's folder has the same bytes as a hub that was switched off at that time.

| Rule after a start | Fault |
|---|---|
| Accept at once | A restored hub serves a revoked token until it has pulled the roster |
| Refuse until `R` hubs have been heard | After a power cut in a region that is cut off, its readers get nothing for as long as that lasts |
| **Refuse until then, for 30 s at most, and for as long as the hub is lost (chosen)** | A copy that is restored without `--restored`, and reaches no peer, accepts the token, as does any hub that is cut off |

On a real hub with no peer, a good token got 503 at 6 s and 200 at 33 s. With `--restored` it still got 503 at 36 s, and 200 once the peers were back. `ClusterTokensTest` holds the first refusal,
but not the end of the wait or the case of `--restored`.

## The two limits on refs

A unit now reads its token's kinds from the signed grant, so a hub can neither hide a kind nor pretend that decisions are forbidden. The other limit stays: a token that may not read a kind must not learn
what was taken from it, whoever has signed the token.
