package muster.hub.index;

import java.util.List;
import muster.proof.log.RecordId;

/** The counts that are counted and not superseded, but for some and all that those cover. */
record CountsBeyond(List<Spot> taken) implements Selection {
  private static final Selection ALL = ByStatus.COUNTED_AND_NOT_SUPERSEDED.with(Trait.COUNT);

  @Override
  public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
    Rule rule = ALL.ruleFor(series, all, verdicts);
    for (Spot count : taken) {
      if (rule == Rule.NEVER) {
        break;
      }
      long covered = new ListedLogs(count, false).heldEnd(all.strand(), verdicts);
      boolean among =
          count.strand() == all.strand()
              && all.first() <= count.position()
              && count.position() <= all.last();
      rule =
          rule.and(ListedLogs.Extent.of(all, covered).beyond())
              .and(among ? Rule.MIXED : Rule.UNLESS_MARKED);
    }
    return rule;
  }

  @Override
  public boolean includes(Posting record, Verdicts verdicts) {
    RecordId origin = verdicts.originOf(record);
    return !taken.contains(record.spot())
        && taken.stream()
            .noneMatch(
                count -> new ListedLogs(count, false).surelyHas(record.spot(), origin, verdicts))
        && ALL.includes(record, verdicts);
  }
}
