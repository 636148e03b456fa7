# An `init` that fails may leave files, and then cannot run again

**Found by** `machines.test.mjs`, "init runs again after it could write a key but not the roster", which failed once on a machine with a load of 200.

**How it showed.** The second `init` said that its folder was not empty.

**Cause.** `init` writes the nodes' folders in a parallel stream, and empties its folder if that fails. Such a stream throws as soon as one thread does, while the others go on. They made files after the folder had been emptied.

**Fix.** Failures are collected, and the first is thrown once every thread is done.

**Test.** The same one. It shows the bug only by chance, since the test cannot hold one of those threads back. **Cost.** None.
