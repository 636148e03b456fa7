# A kind with a colon cannot be named in a decision

Status: not a bug

A lead of the independent test of dispatch at f41f734. In `KIND:KEY` the kind ends at the first colon, since keys
may have colons. So `aid:food:rice` names the key `food:rice` of the kind `aid`, and that is what is judged. Nobody
has reported it, which is a no-go. An override subtracts from that key, which every reader of it then sees as
overdrawn. `DispatchApiTest.aKindEndsAtItsFirstColonAndAnOverrideThatMissesItsKeyIsNoticed` shows both.

A way to quote a kind would be a new feature. It would also change the meaning of texts that recorded decisions may
hold. The manual now names the limit.

`import` does not split a kind. On real processes, a sheet under `aid:food` was imported, known again and undone, with the right sum
each time and nothing under `aid`.
