# Tests changed with a hub's CPU in a crowd

| Test | Old | New | Why |
|---|---|---|---|
| `SizesTest.everyOperationAgreesWithPlainArrays` | 1, 5, 64, 65 and 300 logs | 1, 5, 64, 255, 256 and 600, and growth of up to 15 bits too | The edges are now those of a block, and of its low bits |
| `SignerChoiceTest` | A signer is credited by a counter | It is given a receipt | The manifest is now compared |
| The timed simulator's end | Once no request is under way | Not between two probes of a catch-up either | In seed 2 of `CatchUpTest`'s satellite case, the run ended in that pause, and reported no catch-up. No limit or seed changed |
