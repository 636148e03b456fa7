# Repeating a unit's export crashed if its file was cut short

**Found by** a tester, as a lead. It was never released.

**How it showed.** `export UNITDIR` onto its own damaged file threw `BadFrameException`, or refused to replace it.

**Cause.** Only the file's header was read before it was taken for whole.

**Fix.** The whole file is read. A damaged one is written again, unless it begins with a record that the unit has since trimmed. A damaged list of attachments is written again too.
A repeat that finds all in place exits with 0. It used to be refused, just after a failed sync had said to run it again.

**Test.** `ExportFaultsTest.aUnitsExportThatIsCutShortIsWrittenAgain`.

**Cost.** None.
