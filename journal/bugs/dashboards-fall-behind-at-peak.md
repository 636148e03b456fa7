# Each follower read every record

Status: fixed

**Found by** the script of this name.

**How it showed.** At 20,000 records a second, 800 followers of a quiet kind were silent for over 30 s, and fell ever further behind.

**Cause.** `ChangeScan` filtered after reading, for each follower, twice a second, in one shared turn.

**Fix.** [Followers cost what they are sent](../what-followers-cost.md).

**Test.** `ChangeScanTest.aRecordThatNobodyWantsIsReadOnceForAllFollowers`, `NewsTest`, and `DashboardTest.aStreamOfAQuietKindIsWokenByItsOwnRecordsAlone`.
