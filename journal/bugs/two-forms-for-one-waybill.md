# Two forms for one waybill both count

Status: fixed

**Found by** reading the delivery form's rules, before any release had the gateway.

**How it showed.** The driver and the storekeeper each filled in a form for one delivery, and the depot's stock rose twice, with no doubt.

**Cause.** A record's name was its submission's id, which differs for each form.

**Fix.** A rule for an `add` may give a `name`, and the delivery form gives the waybill. The merge then counts it once, or raises `name_conflict` or `entered_twice`.
Lines of one item are added up first. Numbered, a form with one line of 40 and another with two would have counted 80, with no doubt.

**Left.** The waybill is optional, since forcing an answer would give many deliveries one made-up name. Two forms with none, or with different depots, both count.
An edit of the waybill leaves a 0 under the old name. That puts a copy at a second unit in doubt, but also a true delivery with that number.

**Tests.** `PhonesTest.twoFormsForOneWaybillCountOnceOrAreInDoubt`.
