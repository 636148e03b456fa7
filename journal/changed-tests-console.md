# A changed test of the console, and its return

`sampling shows its verdict and each stripe` timed out in three of five runs on a machine with a load of 150 to 250. The guess was that peers had answered too late, so the test was made to ask up to five times while the page said "At risk".

Nothing supported that guess. Peers get 30 s, not the 4 s that it assumed, and no run had shown what the page said. Sampling a log in a loop while it grew gave no `at_risk` in over 800 tries. Nearly all of them
gave a count such as "1 of 15 stripes", on which the test also waits for ever. That was [a fault of the sampler](bugs/sample-draws-an-outgrown-tail.md). It is fixed, and the test is again as it first was. A later run of the weakened test, before the fix, failed too,
and did show the page: "Available", with "1 of 2 stripes sampled".

"a reused id, a hidden report and a doubled import are each named" had a restored unit append a used id while hubs were in reach, which a unit now refuses. It queues that record while the hubs are paused. Its assertions are unchanged.
