# One waybill that two units enter counts twice

Status: fixed

**Found by** a review of the design, on real processes.

**How it showed.** Two units each added 100 under the id `waybill-881`, as the manual advised. The sum was 200, with no doubt.

**Cause.** An id is known only within its unit, and nothing else identified a fact.

**Fix.** A record with a `name` counts once at any unit. Ids cannot do that, since apps number from 1, so one id and amount at two units is the doubt `entered_twice`.

**Test.** `CountCommandTest.aWaybillCountsOnceAtTwoUnitsAndAnIdsSpellingMeansNothing`, and `ResolverTest.aDoubledSumBesideAStocktakeIsCountedOrStaysInDoubt`.
