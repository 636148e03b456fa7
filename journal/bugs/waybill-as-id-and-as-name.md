# A waybill that is an id in one record and a name in another counts twice

Status: fixed

**Found by** following the manual on real processes, before 0.4 was released.

**How it showed.** One unit added 50 under the id `WB-77`, as the manual of 0.3 advised, and another under the name `WB-77`. The sum was 100, with no doubt.
That is the usual state while units are upgraded one by one.

**Cause.** `entered_twice` compared ids only with ids.

**Fix.** It also compares the id of a record that has no name with the names of others, at any unit, since one unit may change its habit. Both still count,
because an app's id 17 need not be waybill 17. The index pays one more look-up for each addition that has a name or an id.

**Test.** "a waybill as an id and as a name" in the transcript `names.txt`. The random logs of `SecondVersionTwinTest` draw ids and names from one pool.
