# A named amount that is superseded from another key counts under both

Status: fixed

**Found by** reading the rules of the merge, before 0.4 was released.

**How it shows.** A waybill of 100 is entered under water. It is entered again under rice, with the first in `supersedes`. Both sums have it, with no doubt.
A note that supersedes it, or a corrected amount with no name, leaves it counted too.

**Cause.** Only a named add or a cancel of the same series makes an add void. No rule looked at any other record that supersedes one.

**Fix.** The add is in doubt as `still_counted`. [Why it is not made void](../look-alike-names.md#superseding-to-no-effect).

**Test.** The cases that expect `still_counted` in the transcript `names.txt`.
