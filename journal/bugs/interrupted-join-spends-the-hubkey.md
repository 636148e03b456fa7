# An interrupted `join` spent the hub's key file

Status: fixed

**Found by** [a trial](../trial-of-key-files-tokens-and-samples.md), with a script of this name.

**How it showed.** On a cluster's first day the other hubs are not installed, and `join` waits for them. The operator pressed Ctrl-C, deleted the folder and joined again, at two hubs of three. Both started as lost, though neither had run, and the first change was not saved.

**Cause.** `join` [marked the file as used](hubs-reinstalled-from-hubkey-prove-empty.md), and took the folder's mark of an unused key, before it asked the other hubs. So its one long wait lay between spending those marks and making the hub new.

**Fix.** It asks before it stores the roster. Asking just before the marks would not do: an interrupted folder could then run as a hub, and still have the mark of an unused key.

**Cost.** None. A crash in the few writes that follow still leaves a new hub lost, which is the safe side.

**Test.** `InterruptedJoinTest`, for the same folder and for another.
