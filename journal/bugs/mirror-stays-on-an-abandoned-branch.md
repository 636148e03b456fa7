# A mirror was thought not to be renewed after a fork was settled on a shorter branch

Status: not a bug

**Suspected by** [the independent check of the field features](../independent-check-of-the-field-features.md), from reading `Edition.lackOf`. A mirror that had stopped short of the abandoned branch's tip seemed unable to tell that its roster was given up.

**Why it is none.** `ForkResolution.choice` names every earlier end of an abandoned branch, and not only its tip. So the mirror's own roster is always named. If the authority has not seen that far, the hubs stay forked and make no edition.

**A wrong turn.** We first mended it with a rule about the lengths and times of choices, in `e3a771bf`. Its test then passed with that rule spoilt, and so did the same steps on real processes of `69fe53b3`. The rule is removed, and the test stays.

**Test.** `MirrorKeyChangeTest.itLeavesALongerBranchThatTheAuthorityGivesUp`, without the tip.
