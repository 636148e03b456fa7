# A recovery took the seal off a kind

Status: fixed

**Found by** a script of this name, on the programs of 0.5.0.

**How it showed.** The owner sealed a kind after a thief's first change, and recovered with `--keep`. The next name was saved in the clear, for good.

**Cause.** The protections of a branch that a recovery set aside were all taken for the thief's, and left out.

**Fix.** A recovery [copies whatever protects](../what-a-recovery-keeps.md) from every branch, and puts it before the rotation.

**Cost.** A kind that the thief sealed or made erasable stays so.

**Test.** `RecoveryModelTest`.
