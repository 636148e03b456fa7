# Zeros in one part of a waybill took its name away

**Found by** a tester's script, `zeros-in-part-of-a-waybill-unname-it`. No release has it.

**How it showed.** Two forms for the waybill `000/004711` both counted, and `import` refused a file that 0.4.0 had taken.

**Cause.** The [fix for placeholders](dotted-placeholder-waybill-swallows-delivery.md) made any run of zeros one, and each part of a name is judged alone.

**Fix.** Several zeros are no placeholder if the name has another digit.

**Test.** `UnnamedImportsTest.zerosBesideANumberArePartOfAName`. **Cost.** `depot-3/000` was a name, until [the rule was narrowed](zeros-beside-a-depot-swallow-delivery.md).
