# Two stages of CI shared their ports

**Found by** reading the tests, after the console's stage had failed once in CI and passed everywhere else. That run's log was cut, so this is the likely cause and not a proved one.

**Cause.** Each JavaScript test named its own lowest port. The upgrades counted up from 17,100 by hundreds, and had grown to cover 17,300 and 17,700, which the console's tests use.
An upgrade stops its hubs, and their ports then look free.

**Fix.** A process claims a range by holding its first port, as the Java tests do. No test names a port. The end of CI's log now repeats each failure.

**Cost.** None.
