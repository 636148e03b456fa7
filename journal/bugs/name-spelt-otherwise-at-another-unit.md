# A waybill that two units spell differently counts twice

Status: open

**Found by** following the manual on real processes, before 0.4 was released.

**How it shows.** One unit adds 100 under the name `WB-1`, and another under `wb-1`. The sum is 200, with no doubt. So it is with `append` at one unit, and
with a file whose earlier rows the outbox no longer has.

**Cause.** Names are compared as bytes. Keys that fold alike raise a doubt, and names do not.

**A fix to try.** Let `entered_twice` list two counted adds with one amount whose names differ but fold alike. The index would need a label for the fold. Names that
the importer makes are random and must not pay for it.
