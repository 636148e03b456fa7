package muster.hub.index.judge;

import muster.hub.index.format.Posting;
import muster.hub.index.format.Subtotal;
import muster.hub.index.format.Trait;

/**
 * Some of the records of a series, which are not excluded unless it says so. Equal selections share
 * their {@link VerdictCache}, so one is a small value, and learns of the frontier only from the
 * verdicts given.
 */
public interface Selection {
  /** What a selection makes of all the records of a subtotal. */
  enum Rule {
    NEVER,
    /** It has none of them but for flagged ones, which are judged. */
    ONLY_IF_FLAGGED,
    /** It has them all but for flagged ones, which are judged. */
    UNLESS_FLAGGED,
    /** It takes a look at fewer at a time. A single record is judged. */
    MIXED;

    /** The rule for the records that both have. */
    public Rule and(Rule other) {
      if (this == NEVER || other == NEVER) {
        return NEVER;
      }
      if (this == ONLY_IF_FLAGGED || other == ONLY_IF_FLAGGED) {
        return ONLY_IF_FLAGGED;
      }
      return this == MIXED || other == MIXED ? MIXED : UNLESS_FLAGGED;
    }
  }

  Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts);

  /** Asked only of a record of which the rule was not {@code NEVER}. */
  boolean includes(Posting record, Verdicts verdicts);

  /** The series whose flags its rules go by. */
  default byte[] flagsOf(byte[] series) {
    return series;
  }

  /** Those of its records that have a trait. */
  default Selection with(Trait trait) {
    return new ByTrait(this, trait, true);
  }

  default Selection without(Trait trait) {
    return new ByTrait(this, trait, false);
  }

  /** See {@link #with}. */
  record ByTrait(Selection base, Trait trait, boolean wanted) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return all.group().has(trait) == wanted ? base.ruleFor(series, all, verdicts) : Rule.NEVER;
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      return base.includes(record, verdicts);
    }
  }
}
