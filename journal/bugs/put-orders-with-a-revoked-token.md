# `put` asks for a mirror with a token that it knows is revoked

Status: fixed

**Found by** a trial by the manual, in [mirrors and pouches](../trial-of-mirrors-and-pouches.md).

**How it showed.** `put` exited with 0, and every later `deliver` of that stick with 3.

**Cause.** Only reading looked at the token.

**Fix.** `put` does too. It says why no mirror will come, and wipes its earlier request.

**Test.** `PouchCommandsTest.aMirrorComesOnlyWhileItsTokenIsGood`.
