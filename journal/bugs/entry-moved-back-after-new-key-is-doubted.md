# A log entry that is moved back after a new key is in doubt

Status: open

**Found by** `CarriedFormsTest`, when it still asked for the doubts of `log` entries.

**How it shows.** A gateway moves to a new key, with a cut-off that keeps a form's `log` entry. One edit moves the entry to another key, and the next moves it back.
The entry is shown, but is in doubt as `revived`.

**Cause.** That rule asks whether another unit superseded the namesake from another series. A later holder of the unit's name counts as another unit.

**Why it is open.** The fix belongs in the signed rule and both checkers, and has not been tried.

**Test.** `CarriedFormsTest.anEntryThatIsMovedAndMovedBackIsInNoDoubt`, which is expected to fail.
