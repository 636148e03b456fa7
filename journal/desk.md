# A dispatcher's desk at a unit

## The problem

Deciding took a terminal, or an app of one's own. The console could only read, and only a hub served it, so a depot with no link had no page at all.
A decision is signed by a unit and goes in its log, so the page that decides must come from the unit.

## How the page reads

| Option | Verdict |
|---|---|
| The page calls the hub itself | The browser would hold the hub's token, the hub would need `--api-origin` and a certificate that the browser trusts, and a cluster token's key could not be proved. Not built |
| The unit answers `/v1/query` from the hub, or else from the mirror | One path would have two meanings, and a page of one source could be followed by a check from the other. Not built |
| **The unit passes the console's own requests on, and the page falls back** | Chosen. The console's addresses are relative, so under `/desk/` it runs unchanged. Only a list of read routes is passed on, since a hub folder's token may also export and ingest |

The mirror has its own path and its own label, which has no branch that says "complete". It stands in only when nobody has refused the read, and never for a later answer from the hub.
Otherwise a road that the hub had just shown as closed would open again on the screen when the link failed.

A mirror can have another token than the unit's `--hub`. A cluster token's grant can be read with no link, but that of a hub's own token cannot, so there the two must be the same token.

## One truck for one request

A ref already takes stock only once. That is safe, but after a lost reply it gives a 409 in place of the verdict, and a decision with no take is recorded twice.

| Option | Verdict |
|---|---|
| Put the request's id in the decision's record | It would outlast a restart. But that id already names the take, and checkers rebuild the record, so it would be a new version of a signed format. Not built |
| **Remember verdicts by id for ten minutes, in memory** | Chosen. The ref's rule stays behind it. An old go is not given again, and values that were read do not outlive an erasure for long |

The greater danger is the person: after a timeout, a dispatcher would try a new ref. So the page keeps an unanswered request, through a reload too, and locks the form.
A refusal of the second try leaves the outcome unknown, since it says nothing of the first.

## Terms in parts

The form has a field for each part of a requirement. Joining them in the page would have copied the quoting rules, and a key such as `R14:state!=x` would have become a requirement on `R14`, which is met.
So the API takes the parts, writes the text, and refuses it unless it parses back to the same parts. What an override would waive is a dry run with an override, so the page has no rule for that either.

## What the tests and screenshots found

- The last day's decisions were a filter of values, which leaves out superseded entries. A decision vanished when it was cancelled. It is now a filter of the history.
- The mirror's values were drawn below the override's button, and after it. They are now read first and drawn above it.
- A cancellation among the unit's unmerged reports showed as an addition of 0, with no word of what it was.

`desk-model.test.mjs` drives Chromium against three real hubs, and compares each verdict with `muster decide --dry-run`. It draws contested and look-alike keys, pending closures, revocations, cancellations,
dead hubs, double clicks, lost replies, reloads and kills of the unit, all with a stale mirror that says "open". Once in each run, at a drawn step, it also has a restored unit, a forked log, a sealed and then erased key under a new authority, a lying hub and a file that cannot be written. Those were added later, and found nothing.

Three spoilt pages were tried. One gave **Ask again** a new id, and one called every record saved: both failed at once. The third ticked every `--despite` by itself, and passed, since the seed never left one unticked.
Each override of a false requirement is now tried unticked first, and that page fails too.

## Left open

At first an override with no hub did not heed the mirror. [It does now](bugs/override-passes-mirrored-closure.md), and no auditor had to change.
The unit asks its hub for no compression, since a lying hub could send a little that expands to a lot. So the console costs a thin link more through a desk than directly, and a desk rests three times as long between reads.
