# After a short outage, a healthy link is passed over for two minutes

Status: fixed

**Found** while asking why the script of [brief-contact-stops-saving-for-good](brief-contact-stops-saving-for-good.md) sometimes gives no verdict.
It waits 120 s for three hubs to have a direct link with a fourth, which has come back on 512 kbit/s.

**How it showed.** In one of four runs that were watched, the cut lasted about 7 s and the links outlived it. One of the three pairs then went by a route, and was still on it at the end, 35 s later.
The hubs synced all the while.

**Cause.** A link is [passed over](useless-link-never-routed-around.md) when nothing of the last 15 s has been echoed. The outage took half of that, and a megabyte of resends the rest.
It was then tried again only after two minutes, which is just the script's patience.

**Fix.** The first retry comes after 30 s. Only a link that fails again waits two minutes.

Not counting a silence against the link was the other way. It was not built, since a link of 1 kbit/s is silent for seconds too, and would never be passed over.

**Cost.** A useless link holds saves up once more. Over 18 runs of 300 s at 1 to 32 kbit/s, the slowest save was the same in 17, and 0.6 s slower in one.

**Test.** `RoutesTest.aLinkThatWasOnlyCloggedIsBackInHalfAMinute`, seen to fail without the fix. The script then gave its verdict in seven runs of seven. Before, it had in six of seven.
