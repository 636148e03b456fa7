package muster.hub.index.judge;

import muster.hub.index.format.Posting;
import muster.hub.index.format.Subtotal;
import muster.hub.index.format.Trait;

/** The selections that go by a record's status alone. */
public enum ByStatus implements Selection {
  /** Those that are no repeats. */
  STANDING,
  /** Those that stand, and are no spare copies. */
  STANDING_ONCE,
  COUNTED,
  COUNTED_AND_NOT_SUPERSEDED;

  @Override
  public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
    boolean mustCount = this == COUNTED || this == COUNTED_AND_NOT_SUPERSEDED;
    return all.group().has(Trait.REPEAT) || (mustCount && verdicts.isLeftOut(series, all.group()))
        ? Rule.NEVER
        : Rule.UNLESS_FLAGGED;
  }

  @Override
  public boolean includes(Posting record, Verdicts verdicts) {
    return switch (this) {
      case STANDING -> verdicts.stands(record);
      case STANDING_ONCE -> verdicts.stands(record) && !verdicts.isSpareCopy(record);
      case COUNTED -> verdicts.counts(record);
      case COUNTED_AND_NOT_SUPERSEDED -> verdicts.counts(record) && !verdicts.isSuperseded(record);
    };
  }
}
