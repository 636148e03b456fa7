# The last 300 ms of the tail

## The problem

With [datagrams and relays](broadcast.md), the whole of `peak.json` had a report-to-proof of 314 ms at p50 and 759 at
p99. The target is 500. We knew that the busiest hub was slow, and little else.

## First, what the links alone allow

A Monte Carlo model of 80 lines had bundles, relays, lost packets and inventories, and no CPU. It gave due-to-proved as
191/249 ms at p50/p99, and ranked the changes to the protocol that we had in mind:

| In the model | p50/p99, ms | Cost |
|---|---|---|
| As built | 191/249 | |
| No loss at all | 148/177 | |
| At most 12 relays for a bundle | 189/237 | Less parity |
| Parity on everything | 153/218 | 16% more packets |
| Inventories twice as often | 161/221 | 1,100 more packets a second |
| All hubs' inventories in step | 173/234 | Needs the way out to fit in one interval, which a slow hub's does not |

So the protocol explained a third of the real p99. The rest had to be the machines.

## Then, where a real read waits

A private build logged counters each second on all 60 four-core machines, and the steps of each fresh read. At eeef176:

| A fresh read, ms after it was asked | p50 | p90 | p99 |
|---|---|---|---|
| 41 hubs have echoed | 185 | 216 | 280 |
| The hub holds all that they list | 263 | 326 | 459 |
| The proof is built | 297 | 376 | 526 |
| The reader has it | 309 | 396 | 557 |

- **Machines were 70 to 85% busy, and threads waited for a core as long as they ran.** A record changes threads six times at
  each hub. The virtual network takes over a core of the four.
- **The slow reads were at the slow machines.** Eight hubs had 58 of the 81 reads over 500 ms that we tallied. A hub is 1.7% of all
  reads, so p99 is set by the worst two or three.
- **The harness was part of it.** The readers' own JVM paused for 46 ms at the median and 156 at p99, and the 900 units kept seven
  machines 75% busy. We tuned that collector, and gave the units eleven machines.

## Racing inside one run

Two runs of one build had differed by more than most changes would. So each option became a switch that all hubs flipped together
every 10 s, three rounds in one run, on the same machines and warm. Each row has about 1,600 reads, so its p99 is the worst 16, and
one stall moves it. Compare rows only within a table.

| First run | Report-to-proof p50/p90/p99 | Over 500 ms | Verdict |
|---|---|---|---|
| A unit's runs kept together, 12 relays at most, slow hubs relay less | 317/406/545 | 2.6% | |
| Without early pulls | 320/407/553 | 1.8% | Early pulls removed |
| No limit on relays | 322/429/805 | 4.0% | Limit kept |
| Slow hubs relay like any other | 321/433/613 | 4.6% | They relay less |
| Parity on all bundles over 8 kB | 303/404/632 | 3.5% | No: 9% more bytes, and only the median gains |
| 1,600 inventories a second, not 1,100 | 320/470/665 | 7.5% | No |
| Bundles every 20 ms, not 40 | 330/442/665 | 4.2% | No. Slower even at the median |
| Four relays at least, and partial receipts sooner | 319/421/569 | 2.7% | No difference |

Every option that spent packets to save time lost. So the second run tried spending less.

| Second run | Report-to-proof p50/p90/p99 | Acknowledgments over 450 ms | Machine's CPU, cores | Verdict |
|---|---|---|---|---|
| Slow hubs sign no receipts unasked; light hubs bundle every 60 ms | 306/362/453 | 0.31% | 2.60 | |
| Slow hubs sign | 314/380/558 | 0.81% | 2.66 | They do not |
| Light hubs every 40 ms | 308/379/470 | 0.69% | 2.68 | |
| Light hubs every 80 ms, others 50, pieces of 36 KiB | 318/371/453 | 0.55% | 2.47 | The 80 ms kept, for its CPU and bytes |
| Units do not linger over late answers, and all their receipts have parity | 309/363/432 | 0.08% | 2.59 | Both kept; not told apart |
| Commits 20 ms apart, datagram rounds 3 ms | 318/373/465 | 0.41% | 2.45 | No |
| Commits 5 ms apart, rounds 0.7 ms | 305/378/462 | 0.57% | 2.71 | No |

That whole run, with all its variants, gave 311/479 ms, and the first 319/672. They had different machines, and the second had
the units on eleven, so the step between them is not all the code's.

## What was chosen, and why it works

- **Slow machines do less of what is optional.** Each hub reports how late its timers fire. One that is usually later than the median
  gets less relaying. If it is well later, and the quicker half can give `W` receipts, it signs only when an origin asks again. Its
  receipts were seldom among the first 21 anyway. Both rules go by the median, so they cannot excuse most hubs.
- **A unit's runs travel together.** A hub can sign for a run only when it has all before it, so a unit spread over many bundles
  waits for a loss in any of them. Runs that arrived beyond a gap fell from 1,360 to 920 a second, and heads to check from 9,500 to 8,400.
- **At most 12 relays.** A proof may leave out 19 hubs. When 20 or more have a bundle first-hand, all the rest must wait for theirs.
- **Light hubs wait longer.** Their records take one hop where a busy hub's take two, so they had 50 ms to spare.
- **A unit no longer punishes itself for loss.** It lingered for twice the delay of its hub's answers, up to 300 ms, to relieve a
  busy hub. On a lossy link that delay is mostly a resent packet.

## Wrong guesses

- That stalled relays made the tail. Timers on the event loop were up to 300 ms late, so we moved relaying to the front of its queue and
  built early pulls (55d8107). But a bundle waited 1 ms for the loop on average, and 33 at worst in all but one second in a hundred. Nearly every early pull
  fetched what had come meanwhile.
- That the busiest hub's saves (200 ms against 125) were slow from loss. Parity on the second hop left them at 202. It is the hop.
- That touching the heap at start, or shorter scheduler slices, would help. Half the hubs had each; neither half differed.

## What it cost elsewhere

`blackout.json` next gave a p99 of 16 s, where it had given 2.2. We blamed the new pushing back. But that run had two-core machines, on which the
virtual network left the hubs short of CPU, and the earlier one had four. Counters showed the heaviest unit going round its three hubs
every few seconds: one withholds, one omits it, and at the honest one its saves came too late for its patience. Six withholders
among 42 hubs were being drawn as relays, so we took the late saves for gaps. Two changes followed (97bfa34):

- A hub that twice answers a pull with nothing is no relay for a minute. That accuses nobody, and needs no proof.
- A hub far behind may be a witness after 400 ms, not 1 s. With one hub to spare, the median proof had been waiting for that.

On four-core machines again, the p99 was 2.6 s. We did not run the two-core case again, so the share of these changes is not known.
The runs that we label 97bfa34 were built from that change before it was rebased, and that build's own commit is lost.

## The run that counts

At a5adaed, with no counters and no switches, 200 s of `peak.json` with the busiest hub killed half-way gave 311/467 ms, and acknowledgments
281/443. We had machine time for one run, and for 200 of the file's 300 s; the length was fixed before it began. Its p99 in the median
second was about 430 ms. The slowest read, 4.9 s, was asked just as the killed hub finished catching up. We suppose that it was at that hub, and did not check.

CPU stayed at 73 µs a record and queries at 47 ms. Both miss. The other design that we built for the CPU,
[signature tables](signature-tables.md), would close under a third of that gap.

## Not tried

A peer could send parity over what it has just received from all origins, which would mend a loss in about half a round trip
for some 3% more bytes. The model bounds the gain at 40 ms at the median.
