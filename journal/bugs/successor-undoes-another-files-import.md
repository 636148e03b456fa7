# After a new key, an undo takes back another file's import

Status: open

**Found by** a tester's script, `successor-undoes-another-files-import`, in three runs of three.

**How it shows.** A unit with a new key runs `import --undo` on a file of a protected kind that was never imported.
That takes back the import of a file in another folder with the same name, time of saving and keys, as two files from one archive may have.
The history keeps the rows, and importing again brings them back. This came with 4c4f20d39. The old key refuses the undo, and so does release bce50d03.

**Cause.** `UndoneFile` accepts an import by the file's name, time and outline. It has the path too, but does not compare it.

**Likely fix, not tried.** If the path differs, give the refusal that asks for `--replaces`.

**Test.** It has no test yet.
