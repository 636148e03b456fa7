# Protecting late

A unit with no link must write, so it can queue a plain record of a kind that has been sealed meanwhile. Nothing can erase that record once a hub has it.

| Option | Why not, or why |
|---|---|
| Hold it back until an operator runs `carry` | A log is sent in order, so every later report would wait for a person |
| Keep its id, and send a ciphertext with only the hash of its body | Every hub and checker would need a new record format |
| Encrypt it in place, as a new record | Its id changes, and so do all later ones. Apps, corrections, counts and the notes of imports and phones hold those |
| **Replace it and each later record with a copy, at the same position** | Chosen. The merge already lets a copy stand for its `origin`, and positions stay good for those who wait on them |

The third was once thought to rule out any fix. Copies answer both of its faults. A reference to an old id reaches the copy. And if an original did reach a hub, the two count once,
so the unit need not know for certain what it has sent. `place` finds an old entry by the origin of the record at that position, so no table of old ids can be lost in a restore.

## What counts as sent

A record is left alone if a hub has accepted or shown it, if it has gone out on the present link, or if the unit's `export` has it. The file `given-out` keeps that across a close. [Knowing what has left](knowing-what-has-left.md) has since made this stricter.

A mark of all that was ever put on a link would never fork the log. But a unit sends into a dead link for seconds before it notices, and those records would then leak, with no fault but being cut off.
So the doubt goes the other way. The log forks only if a hub took a record, the unit never heard so or was killed, and its next hub has the protection but lacks the record. A backup from before
the replacement forks too, since keys are random. A fork can contest a `set` key, and counts nothing twice.

## Replacing files

Each file's header has the log before it, so no single rename can change several. They are drafted beside the old ones, a note marks the drafts whole, and any opening finishes the renames.
The note has the log's new end, so `status` does not call a half-replaced outbox damaged. Cutting the log back and appending again was not built, since recovery rightly takes a synced record that is missing for damage.

## Hiding the origin

These attempts failed. [Masking origins](masking-origins.md) has the fix, which is the second of them with a rule to go with it.

An origin is a root of the plain log. Its holder can test a guess of the first replaced value, and with that one known, of the next.
A hub must be able to match a copy with its original, so either the match ignores the secret, or the original has something that cannot be guessed.

| Option | Why not, or why |
|---|---|
| A keyed or random origin | It would not match an original that some hub has, and a delivery would count twice. A unit that was restored with `cp` cannot know that no hub has one |
| Match by position and time | Queries of version 1 could not, and would count both |
| A salt in every plain record | It is 41 bytes on each report of every cluster, to protect records that a hub would have taken in the clear when they were written |
| A salt in each append that is made with no link, once for each kind | Built, and taken out again. It did hide the origins, since a root covers all earlier records. But most salted records are never replaced, so hubs no longer held byte for byte what apps had sent, even in a cluster that protects nothing. The history checker relies on that, and four tests of quotas failed |

A salt needs no new format: every release ignores a tag among the ids that a record supersedes. Rows may list none, which showed only in the parser. A blob would make two equal imports differ, and a request id on a `set`
would switch off a rule of `hidden_report`. So a `set` row had its salt as a name, and any other as a request id.
