# Where the time goes

## The questions

Written before the machines were borrowed.

1. At full size, how far is report-to-proof from the least that the links allow, in which phase is the difference, and are the machines then computing, sending, syncing or waiting?
2. At which rate does the cluster break, and what breaks first?
3. Does `crowd.json` hold its peak with the new flow control, and what does a hub's time go to there?

One machine has left these open. It holds sixty hubs only in slow motion, for 35 s, with pauses that are four times too short and no kill. The crowd overloads its 32 cores even at a seventh of real speed.
No build since 0.4.0 has run on separate machines, and the flow control has been replaced since. Both files name 60 hubs of four cores, so no smaller cluster answers them.

A fourth question came of the first answers, and was again written first. In the crowd, records waited seconds to be accepted, while no hub said that it kept them waiting.
Are the ten machines of units the limit, with a thousand units on two threads each, or the product? The simulator gives units no cost and shows no such wait, and one machine cannot hold the run.
The first 100 s of the file with twenty machines of units, and profiles of them, should say.
