# A unit writes the lowest version that says what it means

**The problem.** Version 2 may be written only once the roster is at release 0.4. In version 1 an id such as `take:over-17` [has a meaning](bugs/app-id-passes-for-take.md).

| Option | Why not |
|---|---|
| Write every record in version 2 after the switch | A reader of 0.3 cannot parse any listed record, although nothing in it is new. Each record that an app builds with `FieldRecord.of` would be encoded twice |
| Refuse the reserved prefixes for good | The meaning would still hang on spelling, and `take:` is a likely prefix for a depot's app |
| **Version 2 only where it differs** | Chosen: a name, a row, a count, a copy, a take, or an id that version 1 would read |

Below release 0.4 a take is written in version 1, where its id says the same. Whatever else needs version 2 is refused, with the command that turns it on.

A take keeps 0.3's request id, `take:` and the hash of its ref, so that a ref which was used before the upgrade is still used after it. Apps may not give an id of exactly that form.

**A wrong guess.** The importer's old-style rows must stay in version 1, so they seemed to need a mark. They do not: only the methods that take apps' records change a version.
