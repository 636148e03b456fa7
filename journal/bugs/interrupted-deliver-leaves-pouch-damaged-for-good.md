# An interrupted delivery leaves a parcel that is damaged for good

Status: fixed

**Found by** a tester, with the script `interrupted-deliver-leaves-pouch-damaged-for-good`.

**How it showed.** After Ctrl-C between the overwriting of a saved parcel and its deletion, every later `deliver` exited with 1.

**Cause.** A file of zeros looked like damage.

**Fix.** The overwriting starts with a mark, and the next delivery finishes such a wipe. Renaming the parcel first would have needed a free name, which a full folder lacks.

**Cost.** None.

**Test.** `PouchModelTest.aDeliveryThatIsCutShortAnywhereLeavesNoDamage`.
