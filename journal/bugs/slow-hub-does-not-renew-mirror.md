# A mirror was not renewed from a hub whose clock was slow

Status: fixed

**Found by** a trial with one hub's clock three days slow.

**How it showed.** Each new edition was refused as "older than the mirror", so the mirror never learned of a new closure.

**Cause.** Editions were ordered by their witnesses' times. An earlier time passed only if the mirror's own lay in the future.

**Fix.** An edition that has all of the mirror's records, and more, is the newer one whatever its time.

**Cost.** The time that the mirror shows can go back. It then understates what the mirror has.

**Test.** `MirrorModelTest.norDoHubsWhoseClocksAreSlow`.
