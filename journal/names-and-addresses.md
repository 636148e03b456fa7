# Names and addresses

**Problem.** Three hubs whose names each had a dead IPv4 address and a working IPv6 one never linked. Hubs, units,
`join` and API clients all dialled the first address only. Reading the code showed two more faults. A hub's look-ups
shared four threads, so four names that hung stopped all dialling. A unit looked names up on virtual threads, where
the system call holds a carrier.

**What was done.** One `AddressBook` serves all four. Each name has its own look-up thread, one at a time. A look-up
holds known addresses back for 100 ms at most. The address that last worked survives any answer, and is written to
disk, because the power cut that restarts a hub is the likeliest time for the name service to be gone too. That is
safe because an address is only a hint: the key is checked on every connection.

| Way to try several addresses | Used by | Why |
|---|---|---|
| Race whole attempts, TLS included | Units, `join` | A captive portal takes TCP at once, and would win every race that ended there |
| One at a time, the failed one to the back | Hubs | A hub keeps its peer's newest connection. If two attempts both succeeded, each end could close the one that the other kept. It costs 3.5 s for each silent address, once |
| Race TCP only | API clients | It is what OkHttp does |

**API clients.** Neither of the JDK's HTTP clients can be given an address. Putting one in the URL breaks the `Host`
header and the certificate's name. A socket factory that ignores the JDK's choice works for https only, and still waits
for the JDK's look-up. OkHttp takes a resolver and races by itself. It adds 3 MB of jars, with Kotlin's library, and
274 classes to a `query`. The processor time of that command rose from 2.03 to 2.20 s (medians of 15, taken in turn on a
machine with a load average of 25 to 40; the two builds also differed in other commits). An API client remembers
addresses only while it runs.

**Not done.** A name that has never been looked up successfully cannot be reached. A hub does not learn a peer's
address from that peer's own calls, since those give it a link anyway.
