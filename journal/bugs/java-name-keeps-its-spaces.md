# A name from Java kept its spaces

**Found by.** A tester, with the script `sums/java-name-keeps-its-spaces`.

**How it showed.** One waybill, entered by a command and by a Java program, counted twice and was in doubt.

**Cause.** Only the JSON reader and the importer tidied names.

**Fix.** `Unit.append` and `submit` tidy them too. Decoding does not, since that would change old answers.

**Test.** `RecordVersionsTest.aNameFromJavaIsTidiedAsACommandsIs`.

**Cost.** A retry, across the upgrade, of a record with an id and an untidy name is refused as a different record.
