# Deliveries whose waybill was typed as `n/a` counted once

**Found by** a tester's script, `placeholder-waybill-swallows-delivery`.

**How it showed.** Two phones each reported 100 of water with the waybill `n/a`. Both got 201, and the sum was 100, in no doubt. Release 0.4.0 does the same.

**Cause.** Only a blank answer meant no name, though `import` already knew what people write for none.

**Fix.** `FormRules` takes the same placeholders for blank. Refusing them, as `import` does, would keep a finished form on its phone.

**Test.** `SubmissionsTest.deliveriesWithAPlaceholderForAWaybillAllCount`.

**Cost.** A true waybill number of `0` counts once for each form.
