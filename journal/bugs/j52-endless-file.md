# A well-formed endless file costs a checker 1 GiB

Status: open

Known from `journal/what-a-go-rests-on.md` and `journal/forked-logs.md`, and unchanged. Both checkers read such
a file up to the format's limit before they refuse it, and a log that 0.1 stored with 300 branches pads proofs
until its unit is revoked. Neither gives a wrong verdict. No fix was tried.
