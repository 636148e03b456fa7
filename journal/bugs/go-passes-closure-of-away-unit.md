# A go passed a closure that was denied only because its unit was away

**Found by** a review of the manual's limits.

**How it showed.** A unit reported a closure while out of reach, and its grant was narrowed or its quota passed before the report arrived. `decide` listed the closure as denied, and gave a go. Stock that such a unit had issued could be taken again.

**Cause.** No denied record blocked a go, so that a thief could not stop dispatch.

**Fix.** `DeniedReports` heeds a unit that may write the key, or once could. Its last denied report must meet the requirement, as a rival would, until `resolve` supersedes it. A sum with a denied record gives no go until a count covers that. Only decisions of version 5 have the rule.

An honest unit and a thief do write the same records, which was the reason for leaving it. But a thief is stopped by a revocation, and a needless no-go costs less than a wrong go. A signed doubt was weighed too. It would block on a denied "open", since the merge knows no requirement.

A grant that ended before the unit's first saved record is not stored, so `GrantHistory` reads the roster's log. If such a unit was unlimited, `roster set` first signs that grant, so that the log has it. With `--keep 0` it does not, since the authority has then ruled on the unit's past. The first try took every unit for once unlimited, unless its grant had the time of its enrolment. That overrode the ruling, and misread rosters of 0.4.0.

That rule missed four cases, and [another has replaced it](../pending-records.md).

**Test.** `UnheardUnitsTest`. `GrantCommandsTest.aGoListsDeniedReportsOnItsKeys` demanded the wrong go. It is now `aDecisionListsAndHeedsTheDeniedReportsOfAUnitThatWasAway`, and demands the same list and a no-go. `SealedKindsTest.aGoOpensTheErasableReportsThatItListsAndEraseNamesIt` now narrows with `--keep 0`, so that it still has its go.

**Cost.** A thief can block the keys that the stolen unit ever had, until it is revoked. An unlimited unit that 0.4.0 narrowed before any of its records was saved still blocks nothing. A denied delivery blocks takes too, since only each unit's last denied record is shown.
