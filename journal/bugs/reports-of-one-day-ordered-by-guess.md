# Reports of one day were ordered by a guess

Status: fixed

**Found by** a last trial of depot work.

**How it showed.** Under `set --time`, a closure with only a date lost to a row of 00:30 that day. Of two sheets with only that date, the one imported last won. Nothing was listed, and `decide` said go.

**Cause.** A date was compared as its midnight, and a tie went to the later import.

**Fix.** A date stands for its day, up to when its file was saved. Where such a span meets a report with another value, the row is listed, once. `ReportRows` compares the rows of a file, and `OlderRows` compares a new row with the unit's word. `--older skip` does not leave such a row out. Reports of two units were contested already.

Our first try took every midnight in a file for a date, and refused two tests' files whose times start at `00:00:00Z`. Within a file, a time that ends in `Z` is now exact. We did not order two files by when they were saved, since a copy or a download changes that.

**Test.** `ReportsOfOneDayTest`.
