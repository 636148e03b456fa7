# A proof file of a query has no doubts

Status: open

A lead from the independent test of readers at f41f734. `query -o` prints the doubts but does not put them in
the file, so `verify` shows a doubled sum with no warning. No fix was tried, for lack of time. The file would
need the signed answer to a query of doubts, which the API gives only for one key. Until then, `query --at FILE`
shows them. Likewise, `query` at a hub of 0.1 does not say that no doubts were looked for.
