# A typed 2.000 adds 2

Status: fixed

**Found by** the script `phones/typed-thousands-count-as-units`, on release 0.4.0.

**How it showed.** An amount was typed as `2.000` in a text question. The phone was told "Saved", and 2 was added.

**Cause.** The text was read as a JSON number.

**Fix.** A text amount with three digits after a point is refused, as `2,000` already was.

**Test.** `FormRulesTest.aTypedAmountWithTwoReadingsIsRefused`.
