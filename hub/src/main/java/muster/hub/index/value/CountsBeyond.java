package muster.hub.index.value;

import java.util.List;
import muster.hub.index.format.Posting;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Subtotal;
import muster.hub.index.format.Trait;
import muster.hub.index.judge.ByStatus;
import muster.hub.index.judge.ListedLogs;
import muster.hub.index.judge.Selection;
import muster.hub.index.judge.Verdicts;
import muster.proof.log.RecordId;

/** The counts that are counted and not superseded, but for some and all that those cover. */
record CountsBeyond(List<RecordAddress> taken) implements Selection {
  private static final Selection ALL = ByStatus.COUNTED_AND_NOT_SUPERSEDED.with(Trait.COUNT);

  @Override
  public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
    Rule rule = ALL.ruleFor(series, all, verdicts);
    for (RecordAddress count : taken) {
      if (rule == Rule.NEVER) {
        break;
      }
      long covered = new ListedLogs(count, false).heldEnd(all.segment(), verdicts);
      boolean among =
          count.segment() == all.segment()
              && all.first() <= count.position()
              && count.position() <= all.last();
      rule =
          rule.and(ListedLogs.Extent.of(all, covered).beyond())
              .and(among ? Rule.MIXED : Rule.UNLESS_FLAGGED);
    }
    return rule;
  }

  @Override
  public boolean includes(Posting record, Verdicts verdicts) {
    RecordId origin = verdicts.originOf(record);
    return !taken.contains(record.address())
        && taken.stream()
            .noneMatch(
                count -> new ListedLogs(count, false).surelyHas(record.address(), origin, verdicts))
        && ALL.includes(record, verdicts);
  }
}
