# A waybill that a count included was added again by a row that only cited it

Status: fixed

**Found by** a trial of the fixes to deciding and importing, on real hubs. Release 0.5.0 has it too.

**How it showed.** A count of 600 included `WB-7001`. A ledger that was named by waybill and line then brought that load as `WB-7001/1`. The sum was 700, with no doubt.

**Cause.** What a row cites was compared with the names of other adds, but not with the names that a count includes.

**Fix.** From query version 4, an added row is in doubt if it cites an included name, its stem, or its number of three characters or more. That also covers a row with no name. We did not take the row into the count, since a waybill may have several lines on one key, and the counter may have meant just one.

**Cost.** The key must be counted again, although the counter had named the load. The index needs no new label.

**Test.** A case of the transcript `alike.txt`, and `LaterVersionTwinTest.onRowsThatCiteWhatCountsInclude` for the index.
