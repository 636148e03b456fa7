# A mended stocktake with no name counted beside the first

**Found by** a tester's script, `unnamed-mended-stocktake-doubts-other-keys`.

**How it showed.** A figure was mended and the file imported again, with no `--sheet`. The mistyped count still stood, so the key had `rival_counts`.

**Cause.** Files of counts were never compared with earlier ones, since a later stocktake rightly counts beside an earlier.

**Fix.** If a standing import has the same path and a row in common, and is not older than the proof, the importer asks for `--replaces` or `--separate`.
It does not choose, since replacing takes back every count that the new file lacks, and the file may be of another aisle. The tester allowed this refusal, but the script gives no verdict on it.

**Test.** `CountSheetsTest.aMendedFileWithNoNameMustSayWhatItReplaces`. **Cost.** None.
