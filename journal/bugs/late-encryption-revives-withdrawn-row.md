# Protecting a kind brought back a withdrawn entry in silence

**Found by** a tester, with the script `late-encryption-revives-withdrawn-row`.

**How it showed.** A person was found, and their entry in a list of the missing was superseded. The kind was protected, and the next version of the list had them missing again, with no doubt.

**Cause.** The doubt `revived` goes by an entry's name. A plain row, its late copy and a protected row were each named in a different way.

**Fix.** An entry keeps the name that hubs first got for it. Late copies and protected imports look that up in the outbox. A merge rule was no option: hubs cannot compare a plain row with a ciphertext,
so they would have to doubt every entry of the key for good.

**Test.** `AwayUnitTest.aWithdrawnEntryIsInDoubtWhenAProtectedVersionRepeatsIt`.

**Cost.** Hubs can tell that a protected row equals a plain one that they hold. A protected import of a log reads the outbox once more, and holds 8 bytes for each log row in it.

**Two more cases.** The first fix looked only in the outbox, and took each unsaved row for one that would be replaced.

| Case | Fix | Test |
|---|---|---|
| The plain version was exported or accepted, and not yet saved | The import goes by `given-out`, which a unit now notes as soon as a hub accepts such rows | `AwayUnitTest.anEntryKeepsThePlainNameThatAnExportHasTaken` |
| The outbox has dropped it, or the unit has a new key | It reads the names at `--hub`. With none, it refuses a sheet that it knows to have been plain | `ProtectedImportsTest.anEntryKeepsItsPlainNameThoughTheOutboxLacksIt` |

A unit that knows nothing of the plain version, as with a new key and no `--hub`, is like another unit that imports the next version. The manual has that case.

**Why the cost stays.** The first cost is a leak of one bit: a protected row is, or is not, the plain one that hubs hold for good. It confirms no other guess, since a row that differs has a keyed name. No scheme can hide that bit and keep the doubt exact:

1. The withdrawal may be written after the import, by another unit, so the importer cannot act on it.
2. The doubt must then follow from the stored records alone, and be raised if the row is unchanged and not if it has changed.
3. Anyone who has those records can add a withdrawal to a private copy, run the merge and read off the bit.

What is left is to doubt changed rows too, by giving a key's plain names to its protected rows whatever they say. Each entry that was withdrawn and then mended, which is the usual course in a list of the missing, would be in doubt at every later version.
That was not built. A new sheet name gives rows new names, for whoever must hide the bit.
