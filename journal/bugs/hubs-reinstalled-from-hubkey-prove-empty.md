# Hubs that were set up again from their key files proved an empty copy

Status: open if `join` can reach no other hub

**Found by** an independent test of the operator's tools, with a script of this name.

**How it showed.** The budget had grown since the files were made. Two hubs were set up again from them, reached only each other, and called an empty copy complete.

**Cause.** Each use of the file made a new hub, which waits for `W - 1` others of the roster in that file.

**Fix.** `join` asks the public hubs of that roster whether the key has run, as it does with `--via`, and if so the hub starts as lost. With none in reach, the two look exactly like hubs on their first day. Marking the file as used was rejected: a trial run would leave every hub lost, and a copy would bypass it.

**Cost.** `join` waits for hubs that do not answer.

**Test.** `ChangesBehindNatTest.aKeysFileThatIsUsedAgainMakesALostHub`.
