# Two routes publish a roster change unchecked

Status: open

**Found by** a reading of the code. It has not been reproduced.

**How it shows.** A change that `roster submit` would refuse could take effect, and stop saving or proving, as [through an export](unit-export-turns-on-release.md).

**Cause.** Only the commands use `SubmissionCheck`. A unit's `ShowRoster` and a raw `POST /v1/ingest` do not.

**Test.** None in the repository.
