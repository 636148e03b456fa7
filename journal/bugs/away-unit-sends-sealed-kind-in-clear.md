# A unit that was away sends a sealed kind in the clear

**Found by** a review of the manual's limits.

**How it showed.** A unit queued a record before it had heard that its kind was sealed. It heard so from the next hub, and sent the plain record all the same.
So did a program that called `submit` before any hub had answered.

**Cause.** A record was encrypted only when it was appended.

**Fix.** Every batch passes `LateProtection` on its way out. It holds back one that shows more than the roster allows, and has the outbox replace the unsent records with encrypted copies.
[Protecting late](../protecting-late.md) has the design.

**Tests.** `AwayUnitTest`, and `UnsentRewriteTest` for a power cut or an error at each call. The first takes the place of `SealedKindsTest.whatAUnitQueuedWhileItWasAwayIsSealedBeforeItIsSent`.
`SealedKindsTest.aUnitThatWritesInTheClearRaisesAnAlertThatOutlastsARestart` relied on the leak, and now brings its plain record by `export` and `ingest`, with the same assertions.

**Cost.** The backlog is written once more, during which the unit takes no append. The copies [state hashes that confirm a guess](late-copies-confirm-a-guess.md).
