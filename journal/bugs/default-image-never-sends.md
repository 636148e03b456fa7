# A form with a default picture is never sent

Status: fixed

**Found by** the script `phones/default-image-never-sends`, on release 0.4.0.

**How it showed.** A picture question that was left at `jr://images/body.png` got 422 at every try.

**Cause.** Every answer to such a question was taken for the name of a file on the phone.

**Fix.** An answer that starts with `jr://` names the form's own media, and no file is awaited.

**Test.** `FormRulesTest.aDefaultPictureIsNoFileOfThePhone`.
