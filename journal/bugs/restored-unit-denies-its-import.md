# A restored unit says that it "has made no import" of a true id, and does not ask for `--hub`

Status: fixed

**Found by** an independent test of the latest fixes, on real processes, at 8612e94f.

Kind: promise (minor; nothing is written).

**Promise.** importing.md: if the unit was restored or forked, "the command asks for `--hub HUB`".

**How it shows.** Import, restore from before it, `flush`, and `--replaces ID`: exit 2, "This unit has made no import ID. Give the id that `muster import` printed."
The import stands, and the same command works with `--hub`.

**Cause.** `ImportPlan.named` does not look at `hasUnreadHole`, and `replacing` comes before that check in `of`.

**Control.** No restore.

**Fix.** A unit that has not read what its other copy wrote asks for `--hub` when it is given an id that it does not know.

**Test.** `ImportHistoryTest.andAsksForAHubIfItIsGivenAnIdThatItSkipped`, seen to fail without the fix. The script exits with 0.
