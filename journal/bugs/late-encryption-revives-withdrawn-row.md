# Protecting a kind brought back a withdrawn entry in silence

Status: fixed in part

**Found by** a tester, with the script `late-encryption-revives-withdrawn-row`.

**How it showed.** A person was found, and their entry in a list of the missing was superseded. The kind was protected, and the next version of the list had them missing again, with no doubt.

**Cause.** The doubt `revived` goes by an entry's name. A plain row, its late copy and a protected row were each named in a different way.

**Fix.** An entry keeps the name that hubs first got for it. Late copies and protected imports look that up in the outbox. A merge rule was no option: hubs cannot compare a plain row with a ciphertext,
so they would have to doubt every entry of the key for good.

**Test.** `AwayUnitTest.aWithdrawnEntryIsInDoubtWhenAProtectedVersionRepeatsIt`.

**Cost.** Hubs can tell that a protected row equals a plain one that they hold. A protected import of a log reads the outbox once more, and holds 8 bytes for each log row in it.

**What is left.** The names still change if the outbox has dropped the previous version, as it does after 256 MiB of later records or with a new key. So they do if that version was exported or accepted in the clear,
and the unit has yet to hear that it is saved. No test shows these cases.
