# An edit of another row made a dated report its unit's last word again

**Found by** an independent test of depot work.

**How it showed.** A sheet with `--time` said that R1 was open. The unit then closed it, with the same date, or before a row that was dated ahead. An edit of R2 opened R1 again, with no doubt. With `--hub`, such an edit also contested a key that had been resolved.

**Cause.** Any change to a `set` sheet writes all its rows again, and they were compared with later reports only by time.

**Fix.** An unchanged row is listed if the unit has said otherwise further on in its log, or if it is superseded. A row that is dated in the future is listed when it is imported.

**Test.** `ImportedReportsTest.norDoesADatedRowThatIsOnlyWrittenAgain` and the test before it.

**Left.** With no `--time`, a row whose value only gains a column or another spelling is a new report.
