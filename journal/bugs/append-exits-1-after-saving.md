# `append` exits with 1 after it has saved its records

Status: open

Kind: Wrong. Found by the independent test of clients at f41f734.

**Promise.** Exit code 0 means saved, and 1 failed (`docs/commands.md`). `docs/writing.md` warns against
sending records again only after exit code 3.

**How it showed.** With standard output on a full disk, `append` saved its record and exited with 1. Its only
message was "The result could not be written to standard output in full", which does not say that the record
was written. A job that retried the failure made one delivery of 500 sum to 1,000 in a `complete` answer. It
showed in both runs, and the control passed. A record with an `id` would not count twice.

**Cause.** `Main` turns exit code 0 into 1 for every command whose output was lost. That is right for a read,
but not for a command that has already written. `go-exits-as-no-go` has the same cause, and a fix for `decide`
alone leaves this one. `resolve`, `import` and `carry` pass through the same line, and were not tried.

**Steps.**

1. `muster init c --hubs 3 --units 2 --crashes 1 --liars 0`, and `muster up c`.
2. Pipe `{"kind":"supply","key":"water","op":"add","value":500}` to `muster append c/units/u0 >/dev/full`.
3. If the exit code is neither 0 nor 3, run it again with output to an ordinary file.
4. `muster query c/hubs/h0 --kind supply --key water --fresh 10s` gives 1000. The right sum is 500.

The control uses an ordinary file in step 2.
