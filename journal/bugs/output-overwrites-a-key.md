# A slip of `-o` destroyed a key

Status: fixed

**Found by** a trial of the guide, on real processes.

**How it showed.** `token add -o SAFE/key` wrote a token over the recovery key, and `query -o` a proof over a unit's key. Both exited with 0. `prove` and `fetch` did the same to an export.

**Cause.** Only the commands that write changes and exports looked at what they replaced.

**Fix.** `Replaceable` has one rule for all: a file replaces only one of its own sort, and a node's `api.json` is never replaced. An attachment has no sort, so `fetch` spares Muster's own files and all that lie beside a key. It still replaces any other file, as `cp` does.

**Test.** `OutputFilesTest`.
