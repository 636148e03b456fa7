# A waybill that two units spell differently counts twice

Status: fixed

**Found by** following the manual on real processes, before 0.4 was released.

**How it shows.** One unit adds 100 under the name `WB-1`, and another under `wb-1`. The sum is 200, with no doubt. So it is with `append` at one unit, and
with a file whose earlier rows the outbox no longer has.

**Cause.** Names are compared as bytes. Keys that fold alike raise a doubt, and names do not.

**Fix.** Names, request ids and the names that a count includes raise `entered_twice` if they fold alike, and the names of sheets raise
`imported_twice`. See [Look-alike names and vain withdrawals](../look-alike-names.md).

**Test.** The cases with "spelling" in their titles, in the transcripts `names.txt` and `sheets.txt`.
