# Tokens that name kinds

## The problem

The lowest token read every name, diagnosis and photo. Records leave a hub in five ways: a query by kind, a query by unit, an export, an audit, and inside a decision, whose value and proof quote what it read.

## Refuse, and do not filter

| Option | Verdict |
|---|---|
| Drop other kinds' rows from each reply | Not built. A hub signs the whole answer, and an export or a unit's log is checked against a root, so a reply with rows cut out cannot be verified. It would also be one filter for each route. |
| Check inside `Reads.query` | Not built. Exports and audits do not pass through it. |
| Each route declares whose records it can hold, and the router checks that before the handler runs | Chosen. |

A route that declares nothing counts as holding every kind. So the mistake that a new route can make is to be closed to a contractor, and not open.

A declaration can still be wrong. `PrivacyTest` reads the routes from the OpenAPI description, and tries each with every subject and flag, with cursors and record ids taken from casualties. It looks for a mark in the reply and in all its base64. The same requests must find the mark with an admin's token, or the test would prove nothing. Its first run failed on a cursor's own key, which the signed query repeats; that was no leak, and the cursors now end at a key without the mark.

## Decisions

A decision could be shown to a token that has every kind that it read. But a page of decisions is signed whole, so one decision about casualties would shut the contractor out of all those around it, and the refusal itself would tell of it. Decisions need every kind. The cost is that a contractor cannot look up its own truck's decision at the hub.

## Defaults

`token add` with no kind now reads no records, which breaks a script that relied on the old default. It says so when it makes the token. `audit` and `admin` keep every kind, since raw logs are what those roles are for. New files have version 2, because 0.1 ignores unknown fields and would have read a narrow token as a wide one.

## The log

A line for each request would put a write on the path of every query. The hub logs the first read of each kind by each token in each minute, into the log that it already has. A reader chooses the kind's text, so lines are capped at 32 kinds a minute. Past the cap the line says "every kind", or junk kinds could hide a real read.
