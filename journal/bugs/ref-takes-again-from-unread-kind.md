# A restored unit uses a ref again, if it cannot read the first take

Status: a limit, stated in [Limits](../../docs/reference/limits.md)

**Found by** the fixing of [kind-token-reuses-ref-on-other-keys](kind-token-reuses-ref-on-other-keys.md), as its limit.

**How it shows.** On real processes: T1 takes diesel, and the unit is restored. With a token for `supply` alone, T1 then takes water, and exits with 0 in place of 2.
Both sums are right, and the go rested on stock that was there. But the second decision is a `repeat`, so it is in the ref's history and doubts, and not in the
list of decisions. An override that reads no hub can do the same.

**Cause.** The restored outbox has forgotten the ref, so only a hub knows of it.

**Why no fix exists** under the present rules for tokens. With no hub, nothing tells a used ref from a new one. With such a token, a refusal would tell its
holder that the ref has taken from a kind which it may not read, and [privacy](../../docs/guide/7-privacy.md) promises otherwise. These were weighed on paper:

| Option | Why not |
|---|---|
| Let any token ask whether a ref is used | It could list the dispatches of private kinds, since refs are easy to guess |
| Let a unit ask that of its own log, with its key | A new kind of credential in the API, and a unit's local token would then learn the same. It does nothing with no hub |
| Refuse takes with such a token at a restored unit | It could never take again |

Version 2 was looked at for a way out, on paper. A ref as the take's `name` works only within one key, and would merge two desks' trucks that share a ref. Voiding every take of a repeated decision would
make the sum wrong, since the second truck has left with its goods. So both takes must count, and the doubt belongs on the ref.

**Test.** `OwnRecordsTest.afterATakeFromAKindThatSuchATokenMayNotReadBothSumsAreRightAndTheRefIsInDoubt`.
