# An honest hub with disk faults may be named a suspect

Status: open

**Found by** the independent test of hubs at f41f734, as a lead.

**Likely cause.** A read that fails in `tree`, and not in a record, notes no damage. The hub then refuses a
record that it goes on listing. A suspect is only avoided, and no answer depends on it.

**Why it is open.** It was not reproduced. A hub in a read outage now reports that it refuses writes, which
`PeerAuditor` could take as an excuse. Whether a relay can get a hub named by forging sizes in a routed report
was not tried either.
