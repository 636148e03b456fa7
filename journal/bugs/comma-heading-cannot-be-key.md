# A heading with a comma cannot be named in `--key`

Status: fixed

**Found by** the independent test of less used paths.

**How it showed.** `--key 'Village, ward'` asked for a column `Village`. No quoting helped.

**Cause.** `--key` is a list. The parser does not split between quotes, but it left them in the name.

**Fix.** They are taken off a name that has a comma, and `--help` says so. Trying the whole text as one heading was not built: it could not name such a column beside another.

**Test.** A row of `CheckedRowsTest`, which failed without the fix.
