# The audit merges a key's history again for each override

Status: fixed for deliveries and takes. Open for rows of sheets, and for reports

**Found by** the script `audit-reads-key-again-for-each-override`.

**How it shows.** A sum had 20,000 deliveries, and 60 overrides took from it. `audit --decisions` used more than ten times the CPU of a full audit, which the manual says it equals. With 100,000 deliveries each override took 14 s.

**Cause.** `OverrideReview.judge` built a `FrontierRecords` for each override, and `OverriddenTerms.judge` merged that override's keys from their first records, in some sixty passes. The search for late and missed records walked them again.

**Fix.** [Plain additions are sorted out once, and only summed at each override](../summing-plain-additions.md). The script is right.

**Cost.** 48 bytes of scratch for each addition on a judged key, and about 550 lines.

**Test.** `AuditCostTest` counts allocated bytes as the measure of work, and `AbridgedMergeTest` holds the answers to those of the whole merge.

## What is open

A sheet's rows, a phone's lines, carried copies and `set` reports are still judged again for each override. `AuditCostTest.soTheyDoIfTheDeliveriesAreRowsOfASheet` is expected to fail. With 500 rows, each override allocates 50 MB, down from 85.
