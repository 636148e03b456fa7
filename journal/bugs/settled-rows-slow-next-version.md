# An import asked the hub once for each settled row

Status: fixed, before any release

**Found by** a tester's script, `settled-rows-slow-next-version`.

**How it showed.** With 5,000 rows that another unit had settled, a sheet's next version took 28 to 46 s, where 0.4.0 took 5.

**Cause.** [The check for withdrawn rows](withdrawn-undated-row-returns-at-next-edit.md) read the history of each superseded row's key by itself.

**Fix.** Past 100 such rows it reads the kind's history once.

**Test.** `ImportedReportsTest.manySettledRowsAreToldFromAWithdrawnOneInAFewReads`. **Cost.** That read grows with the kind, and not with the sheet.
