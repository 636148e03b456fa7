# Telling people of denied records

**Problem.** [Grants](grants.md) assumed that an honest unit refuses whatever hubs would deny. [It cannot always](bugs/nobody-is-told-of-denied-records.md): it may be offline when its grant is narrowed,
be restored from a backup, run 0.3, or list an id whose key it does not know. Each was told `saved`. With a take, goods left and the stock stayed as it was.

## Who works it out

| Way | Verdict |
|---|---|
| The unit, from its outbox | It deletes saved records, lacks those that a restore skipped, and never has another unit's |
| The index, as records arrive, as it counts those in the clear | Misses records that came between the signing of a change and its arrival, and never falls when a grant is widened |
| A query for each limited unit | Reads the whole log at each `status` |
| **A tally at each hub that follows limited units' logs (chosen)** | Reads each such record once more, and one log again when its grants change |

The tally keeps, for each branch, the entry that it has reached and a hash of the rules that it used. So a stored tally needs no trust: after a restart, a fork or a restore, what no longer matches is read again.
It is a third statement of the rule, after the merge and the index, so `DenialTallyTwinTest` holds it to them. No answer depends on it.

## How the writer hears

| Way | Verdict |
|---|---|
| No receipt for a denied record | A log has no holes, so every later report would stay unsaved too |
| A mark in the receipt | Changes a signed format and the hottest path, for a rare case |
| The hub's HTTP API | Most units have no token |
| **A question over the unit's link (chosen)** | One more round trip when a limited unit waits for `saved`. Other units, and 0.3, never ask |

The answer is one hub's word, which the unit [checks where it can](bugs/liar-calls-counted-take-denied.md). A liar can hide other denials from the writer, but not from other hubs' alerts or from a dispatcher.
A restored unit first took the bytes that it had used from that answer too, and now counts them itself.

## A denied take

Telling the writer does not call the truck back. So the sum is in doubt until a count covers the take. The first design had ruled out any doubt, since a partner's tablet could then stop dispatch on any key.

| Whose denied take is a doubt | Verdict |
|---|---|
| A unit that may write decisions | Misses the commonest honest case: a dispatcher that overrides offline, just after it lost that right |
| Or that once might, by an ended grant (`b939e3eb`) | An independent test took 160 of 100. A unit whose log is empty when it is limited has no ended grant. A unit of 0.3 that was limited from the start can override too |
| **Any unit's (chosen)** | The simplest rule. A stolen tablet can now hold up takes until it is revoked, but the doubt and the alert name it, and an override still works. That costs time, where the others cost stock |

A denied count or closure is only listed in the decision. It is a claim that its unit had no right to make, while a take records goods that have left.

## Units of 0.3

| Way | Verdict |
|---|---|
| Refuse the link of a limited one | Its allowed reports, such as a mined road, would wait for an upgrade |
| Refuse to limit one | A stolen or untrusted tablet is the one that most needs it |
| **Refuse the question that it asks before each take (chosen)** | That question names the unit, and 0.3 turns any refusal into a no-go with the hub's words |

The hub does not see which stock the take is of, so it also refuses a take that the grant would allow. Nothing else that 0.3 sends to the API names its unit, and it prints nothing from its link once a record is saved.
So its `append`, and a decision with no take, still say `saved`. That is true, the alert is raised, and `roster set` warns if the hub knows that the unit runs 0.3.

## Smaller cases

- **A supersession past the grant** cannot be signed as such without making every audit keep each listed record. The hub marks it in the JSON of a query, and the tally counts it if the hub has the target by then.
- **A denied row over 8 KiB** was left out of decisions. It is now a placeholder of about 130 bytes and its key.
- **Phones** were missed at first, and heard "Saved." They now get 403, or 503 until a hub has judged the form.
- **A running unit** also asks by itself, at most each 10 s, so that its status knows of records that nobody waited for.
- **`decide --dry-run`** builds the records that it would write, and checks the grant and the quota on them.
