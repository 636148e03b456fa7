# Planning pulls for 10,000 logs

## The problem

On sixty machines, a hub that fell behind the pushes of `crowd.json` seldom got back. In one whole run of 28f8c44c, five hubs took no pushes for 46 to 99 s.
Two of them had all of the 101 slowest proofs, none of which came in time.

[An earlier profile](profiles-from-sixty-machines.md) had found that planning pulls looked at every lacking log for every peer. 70c826b7 made it look only at logs that have changed,
and at *watched* logs: those with records that have come but are not yet stored, and so might be given up.

## The cause

A hub that is behind a crowd watches nearly every log. At `h6`, planning still took 78% of the protocol's thread, and looking at watched logs 65%. Taking the pulled records took 4%.

A round of planning was due 10 ms after the last one began, and the chores, which include one, after 25 ms. Once a round takes longer than that, one follows nearly every event.
Answers then wait in the thread's queue, and so does the news that the disk has synced. So more logs stay watched, and the hub cannot get out.

## The changes

1. A round looks at 256 watched logs, in turn. With 15,000 watched, a write that was given up is noticed within 59 rounds, which is 1.5 s at a busy hub. It used to be the next round.
2. Between chores, rounds are 10 ms apart for each 4,096 logs, since each still compares all logs with every peer's. Smaller clusters plan as before.

## What each gained

`muster scenario one-hub` ran `crowd.json` without its samples, with `--hub 6 --cores 2 --ramp 14 --seconds 48 --rate 20000`. At about second 18 the hub was stopped for 4 s, and a spinning
program shared its two cores for the next 28. The four variants ran side by side on an AMD EPYC of 32 cores, three times, and changed cores each time. Each cell has the three runs.

| | Thousands of records stored a second, from second 24 | The protocol's thread, µs a record | Fresh reads `complete`, of 43 | Their median, s |
|---|---|---|---|---|
| Before | 15.5, 14.6, 10.4 | 21, 22, 47 | 19, 19, 20 | 14.8, 14.9, 14.4 |
| The first change | 17.2, 17.0, 15.2 | 16, 18, 19 | 37, 36, 43 | 12.4, 13.1, 12.3 |
| **Both** | 21.4, 18.0, 22.6 | 11, 19, 15 | 42, 42, 43 | 7.6, 9.7, 3.2 |
| Both, and a rest after chores that overran | 18.6, 18.2, 22.3 | 15, 16, 15 | 39, 43, 43 | 8.9, 9.1, 5.2 |

The last gained nothing more, and was not kept. The machine's cores waited for their host about 150 s in each run, so the figures rank the variants and no more.

**Such a hub still proves in seconds, and not in 700 ms.** With so little CPU it barely gains on the stream.

## What is left

- A `provisional` answer works out afresh what the hub lacks. That was 11% of the work of `h6`'s request threads.
- When the thread's queue is seconds long, its timer seldom fires. The hub then reports a lag of about 200 ms, so its pulls hardly slow down.
- A hub that takes no pushes checks the head of every pulled run.

## Wrong guesses

- That reads took the cores from intake. At `h6` they took under a third of what the protocol's thread did. They help to push a hub over the edge, but planning kept it there.
- That the rule for going back to pushes was too strict. These hubs were tens or hundreds of thousands of records behind.
- That the timed simulator would show it. It charges an event the same, whatever that event does.

## A changed test

`LackingLogsTest` compares the planning with a look at every log. It now lets four rounds begin before each comparison, which is a whole turn of its 1,000 changing logs.
A new test bounds the looks in a round, and requires that every log gets its turn.
