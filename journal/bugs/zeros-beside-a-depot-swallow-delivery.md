# Zeros beside a supplier's name passed for a waybill

Status: fixed

**Found by** a tester's script of this name.

**How it showed.** Two trucks from "Warehouse 2" with the waybill `000` counted as one, in no doubt, under the name `{supplier}/{waybill}`.

**Cause.** [An earlier fix](zeros-in-part-of-a-waybill-unname-it.md) took zeros for part of a name if any other part had a digit.

**Fix.** Zeros belong to a name only before a longer part of four or more digits and nothing else. `00` may also follow one. Phones and `import` share the rule.

No rule on the text is always right, since `000/100234` may be a branch and a number, or no waybill and a supplier's code. Three ways to raise a doubt were weighed, and none was built:

- The form's id in the blob makes two forms conflict. But a protected blob is not compared, and after a count the second truck passes for the first again.
- An unnamed amount beside a named 0 needs that blob too.
- Names that differ only in spacing have one fold, and always raise a doubt. Nobody could read or type them.

**Test.** `SubmissionsTest.zerosAreAWaybillOnlyAsTheBranchOrLineOfASerialNumber`.

**Cost.** `WB-3/00` is now [no name](waybill-with-line-00-counts-twice.md), so each form with it counts, and `import --name-by` refuses it. The two shapes that remain are in `docs/reference/limits.md`.
