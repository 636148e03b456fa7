# A dated stocktake added that day's delivery again

**Found by** a tester's script, `dated-stocktake-adds-that-days-delivery`. Release 0.4.0 has it.

**How it showed.** The proof was of the evening before. 30 came in the morning, and the team found 130. With a column of dates as `--time`, the sum was 160, with no doubt.

**Cause.** A date was read as the start of its day. That is the safe end for a delivery or a report, and the unsafe one for a count.

**Fix.** A count's record takes the latest time that its date can mean: the day's end, or the file's time if that is earlier. Midnight is treated as a date, since spreadsheets write dates so. The checks against the proof and against later counts still use the day's start, which is their safe end. So does the version's hash, so a file that 0.4.0 imported is still the same version. `count --time` had the same fault, and has the same fix.

**Test.** Two tests in `CountSheetsTest`, and one in `CounterTest`.

**Cost.** A delivery later on the same day is in doubt, if it came before the file was saved. A time of day avoids that.
