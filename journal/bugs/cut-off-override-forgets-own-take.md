# A cut-off hub made an override forget the unit's own take

Status: fixed

**Found by** the script `cut-off-override-forgets-own-take`.

**How it showed.** The unit had taken 80 of 100 at another hub. At its own hub, which lacked that, it took 80 more. With no hub it was refused.

**Cause.** A hub with all the mirror's records replaced the mirror, and only the mirror had the unit's later amounts added to it.

**Fix.** [An override goes by the real merge](../all-that-an-override-has-seen.md): the unit's later records are added to every answer that it has seen.

**Cost.** None.

**Test.** `OverrideModelTest`.
