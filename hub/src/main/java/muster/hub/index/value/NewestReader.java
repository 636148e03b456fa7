package muster.hub.index.value;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import muster.hub.index.format.Group;
import muster.hub.index.format.ImportBatch;
import muster.hub.index.format.Posting;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Subtotal;
import muster.hub.index.format.Trait;
import muster.hub.index.judge.ByStatus;
import muster.hub.index.judge.ListedLogs;
import muster.hub.index.judge.OpenSeries;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.judge.Selection;
import muster.hub.index.judge.Verdicts;
import muster.proof.log.OldImport;
import muster.proof.merge.BatchName;
import muster.proof.merge.NewestReport;
import muster.proof.merge.Query;
import muster.proof.merge.Withdrawals;
import org.jspecify.annotations.Nullable;

/** Answers a {@link Query.Newest}: the highest record that qualifies, if few enough are higher. */
public final class NewestReader {
  private record Dated(long timeMillis, RecordAddress address) {}

  /**
   * The records that report how a sum stands.
   *
   * @param undoneAt where each unit's undo of each of its old imports starts
   */
  private record Reports(Map<OldImport, Long> undoneAt) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      Group group = all.group();
      ImportBatch.Old old =
          verdicts.source().batchOf(group) instanceof ImportBatch.Old batch ? batch : null;
      if (group.has(Trait.TAKE)
          || group.has(Trait.CANCEL)
          || (old != null && old.role() == BatchName.Role.UNDO)) {
        return Rule.NEVER;
      }
      long undone =
          old == null || old.role() == null
              ? -1
              : undoneAt.getOrDefault(atUnitOf(group, old, verdicts.source()), -1L);
      return ByStatus.COUNTED_AND_NOT_SUPERSEDED
          .ruleFor(series, all, verdicts)
          .and(ListedLogs.Extent.of(all, undone + 1).beyond())
          .and(mayOnlyHaveFiles(group) ? Rule.MIXED : Rule.UNLESS_FLAGGED);
    }

    private static boolean mayOnlyHaveFiles(Group group) {
      return group.has(Trait.ZERO) && group.has(Trait.HAS_ID) && group.has(Trait.NAMED);
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      QuerySource source = verdicts.source();
      return ByStatus.COUNTED_AND_NOT_SUPERSEDED.includes(record, verdicts)
          && !(record.has(Trait.ZERO)
              && Withdrawals.reportsNothing(source.read(record.address()), source.version()));
    }
  }

  /** Leaves out the records that are dated after some time, so that this is done only once. */
  private record Until(Selection base, long millis) implements Selection {
    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return all.oldestMillis() > millis
          ? Rule.NEVER
          : base.ruleFor(series, all, verdicts)
              .and(all.newestMillis() > millis ? Rule.MIXED : Rule.UNLESS_FLAGGED);
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      return base.includes(record, verdicts);
    }
  }

  /** Times that agree but for these bits, which come to 70 minutes, share one {@link Until}. */
  private static final long NEAR_MILLIS = (1L << 22) - 1;

  private final OpenSeries sum;
  private final QuerySource source;
  private final long untilMillis;
  private final Comparator<Dated> rank;
  private @Nullable Dated best;
  private long higher;

  private NewestReader(OpenSeries sum, long untilMillis) {
    this.sum = sum;
    this.source = sum.source();
    this.untilMillis = untilMillis;
    this.rank =
        Comparator.comparingLong(Dated::timeMillis).thenComparing(Dated::address, source.idOrder());
  }

  public static @Nullable RecordAddress find(OpenSeries sum, Query.Newest query) {
    NewestReader reader = new NewestReader(sum, query.untilMillis());
    Selection wanted =
        query.anyChange() ? ByStatus.COUNTED_AND_NOT_SUPERSEDED : new Reports(reader.undoneAt());
    sum.selector().walk(reader.withoutFarFuture(wanted), reader::offer);
    Dated found = reader.best;
    if (found == null) {
      return null;
    }
    sum.selector()
        .walk(reader.withoutFarFuture(ByStatus.STANDING), some -> reader.countHigher(some, found));
    return reader.higher < NewestReport.MAX_RECORDS ? found.address() : null;
  }

  private static OldImport atUnitOf(Group group, ImportBatch.Old batch, QuerySource source) {
    return new OldImport(source.scope().unitOf(group.segment()), batch.of().name());
  }

  private Selection withoutFarFuture(Selection selection) {
    long far = untilMillis | NEAR_MILLIS;
    return sum.selector().newestMillis() > far ? new Until(selection, far) : selection;
  }

  private Map<OldImport, Long> undoneAt() {
    Map<OldImport, Long> starts = new HashMap<>();
    sum.selector()
        .groups()
        .forEach((group, first) -> {
          if (source.batchOf(group) instanceof ImportBatch.Old old
              && old.role() == BatchName.Role.UNDO) {
            starts.merge(atUnitOf(group, old, source), first, Math::min);
          }
        });
    return starts;
  }

  /** Returns whether some of these records are too late, and others are not. */
  private boolean offer(Subtotal some) {
    if (some.newestMillis() > untilMillis) {
      return some.oldestMillis() <= untilMillis;
    }
    Dated newest = newestOf(some);
    best = best == null || rank.compare(newest, best) > 0 ? newest : best;
    return false;
  }

  /** Returns whether only some of these records may be higher. */
  private boolean countHigher(Subtotal some, Dated found) {
    if (higher >= NewestReport.MAX_RECORDS
        || some.oldestMillis() > untilMillis
        || rank.compare(newestOf(some), found) <= 0) {
      return false;
    }
    boolean all =
        some.count() == 1
            || (some.oldestMillis() > found.timeMillis() && some.newestMillis() <= untilMillis);
    higher += all ? some.count() : 0;
    return !all;
  }

  private static Dated newestOf(Subtotal some) {
    return new Dated(some.newestMillis(), new RecordAddress(some.segment(), some.newest()));
  }
}
