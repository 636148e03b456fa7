# An attachment that was saved under an abandoned branch of the roster cannot be read

Status: fixed

**Found by** reading the design of [attachments](../attachments.md), whose fault test had no forks.

**How it shows.** Two copies of the authority each sign a change, and one changes the hubs. A photo is saved under that branch, and the other is kept. The record stays, and the photo is gone.
So is an older photo, if the abandoned branch had coded it again and dropped the first shares.

**Cause.** A coding was named by its epoch's number, and checked against the hubs that the roster gives for that number. The kept branch has no such epoch, or another of that number.

**Fix.** A name also holds a digest of the hubs and budgets up to its epoch. A hub trusts the coding of its own share, which it checked when it took it, and any holder codes such a file again for today's hubs.
Coding again under the old name would have overwritten shares before the new ones were saved. The old shares go only once a *later* epoch's are saved. Otherwise hubs on two branches could each drop the other's coding.

Two more cases of the kind are mended with it. A hub that took one retired hub's column on the other branch never fetched the one that the kept branch gives it, since hubs compare only names.
And a retired hub could not code a file again, though only retired hubs might have its shares.

**Test.** `ShareForkTest`, on real nodes in virtual time.
