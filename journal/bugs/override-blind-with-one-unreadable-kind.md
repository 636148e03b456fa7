# One unreadable kind let an override pass a known closure

**Found by** a tester with the manual, on real processes.

**How it showed.** A dispatcher's token could read roads and stock, and one `--require` named another kind. At a sound hub, `--override` went ahead past a saved closure and a short stock, with no `--despite`.

**Cause.** A decision is read whole or not at all. The one refusal left it with no answers, so no report was known to speak against it.

**Fix.** If the hub refuses the read of an override, for any reason, each key is read by itself. What those reads show to be false stops the override. The decision still has no proof.

| Other option | Why not |
|---|---|
| Store the answers that were given | An auditor could not tell a refused key from one that the dispatcher left out |
| Refuse such an override | A misissued token would then stop every truck, where no hub at all stops none |

**Test.** `OverrideTest.aKindThatMayNotBeReadHidesNoClosure`.
