# A well-formed endless file costs a checker 1 GiB

Status: not a bug

Known from `journal/what-a-go-rests-on.md` and `journal/forked-logs.md`.

**The endless file.** The format allows 1 GiB. `verify` refuses a longer file by its size, and both checkers
refuse any stream as soon as what has come cannot start a proof file. A stream that stays well-formed may be a
valid file until it passes the limit, so no checker can refuse it sooner.

**The padded proof.** A log that 0.1 stored with 300 branches takes 32 kB of each proof. Every one of those
branches may hold saved records, so a complete frontier must list them. No hub takes such a log any more, and a
revocation, which is the authority's word on what counts, cuts the list to eight. The changelog says to sign one.
