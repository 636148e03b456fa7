# Limits of privacy that stay

Each was weighed by reading the code. None of these changes was built.

| Proposal | Why not |
|---|---|
| A default expiry for cluster tokens | A hub that is cut off would still take a revoked token until then. A month bounds little, and a day stops every dashboard whose authority is out of reach |
| Encrypt the index that a query of an export leaves in `TMPDIR` | It has only ciphertexts of protected kinds, and no record key. Its plain values are in the export too, and only its owner can read its folder |
| Refuse a bare `add` on an erased key | An amount is never hidden or erased. Refusing it would refuse each later version of a ledger that has that row |
| Drop the keyed hashes that a writer's own key can test | [Sealed kinds](sealing.md#telling-equal-values-apart-and-what-that-leaks) shows that changed reports would then be lost in silence |
