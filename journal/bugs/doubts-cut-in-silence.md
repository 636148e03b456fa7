# A list of doubts is cut at 100 with no sign

Status: fixed

**Found by** the independent test of readers at f41f734.

**How it showed.** Fifty keys that counted twice looked clean.

**Cause.** The cursor of the doubts was dropped.

**Fix.** The list ends with a doubt whose cause is `more`, so every reader that shows doubts shows it.

**Test.** `FollowerTruthTest.aDoubleImportIsInDoubtForFollowersAndAListThatIsCutShortSaysSo`. The script
`doubts-cut-in-silence` now exits with 0.
