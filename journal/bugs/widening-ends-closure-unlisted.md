# A wider grant ends a closure with no word

**Found by** a tester's script, `widening-ends-closure-unlisted`.

**How it showed.** `roster set --supersedes` listed no record, and turned a no-go into a go.

**Cause.** The preview asked only whether each record counts, not what it may supersede.

**Fix.** It also lists each record that names another unit's, if that right changes at its position.

**Test.** `GrantCommandsTest.wideningListsARecordThatWouldSupersedeMore`.

**Cost.** It may list a record whose effect stays the same.
