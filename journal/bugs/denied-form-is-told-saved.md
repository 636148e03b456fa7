# A denied form is told "Saved"

Status: fixed

**Found by** the script `phones/denied-form-is-told-saved`, on release 0.4.0.

**How it showed.** A closure waited at a unit whose grant was then narrowed. The phone's retry got 201, and the closure never counted.

**Cause.** A retry asked only whether its positions were saved.

**Fix.** First tries and retries get the unit's one verdict, on every record that the version rests on.

**Test.** `PhonesTest.aPhoneIsToldThatHubsDenyItsForm`.
