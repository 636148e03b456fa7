# A mirror's proof of one key showed its whole scope

Status: fixed

**Found by** [a review of the manual's warnings](../warnings-that-look-like-faults.md).

**How it showed.** `query UNITDIR --key R9 -o FILE` wrote a proof with every road's value if R9 had none. So did any prefix that was narrower than the scope. Such files are made to be handed to outsiders.

**Cause.** The proof had every query that the answer had read, and those answers come from the scope's listing.

**Fix.** The listing goes into a proof only if all of its keys were asked for. Otherwise the proof has each asked key's own answer.

**Cost.** A key with no value gets no file. Its answer was UNKNOWN already. The proof of a narrower prefix shows its keys' values, but not that there are no more. Asking for the whole scope still shows that.

**Tests.** `MirrorModelTest` holds every proof against what was asked, and failed at its first step without the fix. `MirrorCommandsTest` has the command.
