# A second closure by sheet never counted

**Found by** the script `second-closure-by-sheet-is-void`.

**How it showed.** A second unit imported a later saving of the same `set` rows, and the road stayed open.

**Cause.** Of several imports of one version, the oldest counts.

**Fix.** The version of a `set` sheet with no times includes its saving.

**Test.** `RepeatedImportsTest.aRoadClosesASecondTimeAtAnotherUnit`.

**Cost.** Nothing.
