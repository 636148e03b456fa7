# A proof file of a query has no doubts

Status: fixed

A lead from the independent test of readers at f41f734.

**How it showed.** `query -o` printed a doubled sum as IN DOUBT, but `verify` showed the file's sum with no
warning, also after a full audit.

**Cause.** Doubts travel beside the signed answer, and the file holds only what is signed.

**Fix.** If the answer has doubts, `query -o` asks for the signed doubts of each such key at the same
proof, and adds them to the file. (One question for the whole prefix [failed at old hubs](new-readers-fail-at-old-hubs.md).)
`verify` words the doubts from the signed rows, as the hub does, and a full audit recomputes them.

**Why not always.** A file that always had the doubts would let `verify` notice their absence. But 0.2's `verify`
cannot read a query of type `06`, and would then refuse every new file. It now refuses only those whose doubts it
would hide. So a file's maker can leave the doubts out, which the manual says.

**Test.** `ProofFileDoubtsTest`.
