# A changed test of the console

`sampling shows its verdict and each stripe` timed out in three of five runs on a machine with a load of 150 to 250, and passes alone. It sampled once, just after other tests had saved
12,000 records, and then waited for `Available`. Peers get 4 s to answer a sample, on a thread of least priority, so the test had a wall-clock threshold in it.

It now asks up to five times while the page says to try again, and then makes the same assertions. It prints each such verdict. The old test never showed what the page said, so the cause is inferred.
