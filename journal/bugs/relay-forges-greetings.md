# A lying relay can greet a hub in other hubs' names

Status: fixed

**Found by** the independent test of the core at 9e082f60, as a lead. It was then shown in the simulator, and not on
real processes.

**How it showed.** A hub that was set up again from its first folder reached only a liar. The liar passed it
greetings "from" three other hubs, each saying that it had never seen this one. The hub then counted with an empty
disk, so one liar had two voices.

**Cause.** A greeting that shows an inventory proves itself, but one that shows nothing has nothing signed in it.
Routed messages may be believed only where they are signed, and the fix of redeployed-hubs-prove-empty counted these.
The same hid an old disk from every peer behind the liar.

**Options.** Counting only direct greetings would keep a new cluster with few links from ever starting. A signature
alone could be replayed from the hub's true first start.

**Fix.** A routed greeting counts only with its sender's signature over what it shows and the receiver's boot number.
Direct links are authenticated already, and `join` keeps the plain form.

**Cost.** A new route takes one more one-way trip, and a signature at each end, before inventories flow.

**Test.** `StandingTest.aRelayCannotGreetAHubThatIsSetUpAgainInOthersNames`, which fails if plain routed greetings
are taken.
