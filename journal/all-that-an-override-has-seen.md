# An override goes by the real merge of all that its unit has seen

**The problem.** With no complete read, `LastKnown` worked the unit's later records into its mirror by hand, and `OwnKnowledge.lastReportsPast` picked its last report by position. `Decider` then chose between them and the hub. Eight scripts got a truck past a closure or a shortage that the unit knew of, each by a rule of the merge that these guesses lacked: corrections, names, sheets, times, spellings, seals. No test named either.

**The test came first.** `OverrideModelTest` draws a day at a depot, and after each step asks for one crate more than the real merge has. That merge is of the unit's whole log and of every frontier that it has been shown. On the two tame kinds of day it also asks for exactly what is there, which must pass, and the road's verdict must equal the merge's. On 0.5.0 the first seed of each kind failed within four steps.

## Options

| Option | Result |
|---|---|
| Teach the guesses each missing rule | Not built. It is a third merge, and the next rule would be missed again |
| Admit only what `LaterRecords.fit` admits, and have all else need `--despite` | Not built. `fit` takes no sheet, count, cancellation or correction, nor a name without the key's history, which a mirror lacks. One waybill in an outage would put a tick on every truck, and teach dispatchers to give `--despite` blindly |
| Run `Merge` on the outbox as it is | It needs each log from record 0, so it fails for good once an outbox is trimmed |
| Keep histories in the mirror | It changes what hubs sign, and multiplies the mirror's size |
| **Run `Merge` twice on a rewritten log, and apply the difference** | Chosen |

`RewrittenLogs` writes the records on the key again as the log of a unit that no roster has, and renames the ids that they list. Other units' reports from the signed answer join it as logs of one record. So the real rules decide which report stands, and what a correction, sheet or count does to the unit's own part of a sum. A *sighting* is one signed answer: the hub's, the mirror's, or that in an earlier decision's proof.

## What a sum hides

A signed sum has one part for each unit, and no records. So the difference is exact only if the unit is alone on the key. Otherwise `SinceSighting` gives a lower bound. It groups the unit's amounts by name or sheet, and counts a group's loss but not its gain, since another unit may have entered or counted the same goods. An addition with no name or id always counts. An undone subtraction counts only if [no other unit has ended it](bugs/override-takes-goods-that-an-undo-never-returned.md). Where there is no bound, as when the unit corrects another's amount, the term needs `--despite`.

My first idea was the smaller of two totals, with and without the named records. It fails on paper: a correction of -450 and a duplicate of +100 net out, and the bound is 100 too high. Another was to take each unit's smaller part from two sightings. A count in one and a take in the other defeats that, so two sightings that each have news on a sum now stop the take.

**What cannot be known.** If two units enter one waybill with different amounts, or import rival versions of a sheet, the merge picks one and is in doubt. A unit with no hub cannot see the other's name in a sum, so it goes by the signed total. To refuse would stop every truck after any named delivery on a shared key. A hub in reach, even a cut-off one, [is asked for the names](bugs/override-cannot-see-rival-waybill.md). The test leaves out those two doubts only where no hub has shown them.

## Choices

| Question | Answer |
|---|---|
| May more knowledge ever turn a no-go into an override? | Only if the new sighting has every record of the old one, as when the road has been reopened. A hub that knows less adds refusals and removes none |
| Are earlier decisions sightings? | Yes. A desk recorded a no-go for a closure, lost its hub, and needed no tick 17 s later. They also give a unit with no mirror its stock, and let one with a trimmed outbox go on. It keeps the last complete one, and the last at each cut-off hub |
| Own takes, with no sighting and no own delivery? | They say nothing of the stock. Otherwise each truck after the first would be refused |
| A report that the unit cannot open? | It needs `--despite`, even with a complete read. Otherwise asking a hub would waive what having no hub does not |
| A kind that the token may not read? | Any record on the key needs `--despite`, so the verdict confirms no guess |
| A new version of decisions? | No. An auditor already accepts more under `refuted` than the proof shows |

The test found one fault in the new code: a decision that is sealed to other readers hides its proof from its own writer. It now counts as a gap in the outbox.

**Cost.** An override with no complete read still walks the outbox once. It now also parses each decision there, checks the stored proofs that it uses, and merges the key's own records about ten times for each sighting. More overrides need `--despite`; the reference lists when.
