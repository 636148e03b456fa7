package muster.hub.index.answer;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import muster.hub.index.format.Fold;
import muster.hub.index.format.Postings;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Slot;
import muster.hub.index.format.Subtotal;
import muster.hub.index.format.Trait;
import muster.hub.index.judge.FirstSlots;
import muster.hub.index.judge.OpenSeries;
import muster.hub.index.judge.QuerySource;
import muster.proof.merge.Filter;
import org.jspecify.annotations.Nullable;

/**
 * The records of one series that may be within a filter's times. The postings of sums and {@code
 * set} values have those times, so no other record need be read.
 */
final class DatedRecords {
  /** The posting of a repeat has no time, and that of a phone's report has the phone's. */
  private static final int UNDATED_TRAITS = Trait.REPEAT.bit() | Trait.OF_DEVICE.bit();

  private static final int MAX_RECORDS = 1 << 16;

  private final List<RecordAddress> found = new ArrayList<>();
  private final QuerySource source;
  private final long afterMillis;
  private final long beforeMillis;

  private DatedRecords(QuerySource source, Filter filter) {
    this.source = source;
    afterMillis = Objects.requireNonNullElse(filter.afterMillis(), Long.MIN_VALUE);
    beforeMillis = Objects.requireNonNullElse(filter.beforeMillis(), Long.MAX_VALUE);
  }

  /** Null if the postings cannot narrow them down to a few. */
  static @Nullable DatedRecords of(OpenSeries series, Filter filter) {
    if (!Fold.serves(series.series().op())
        || (filter.afterMillis() == null && filter.beforeMillis() == null)) {
      return null;
    }
    DatedRecords records = new DatedRecords(series.source(), filter);
    series
        .reader()
        .tree(series.source().store().tuning())
        .visitWhere(records::mayHave, records::take);
    return records.isOverfull() ? null : records;
  }

  boolean isEmpty() {
    return found.isEmpty();
  }

  void offerTo(FirstSlots first) {
    for (RecordAddress address : found) {
      Slot slot = source.slotOf(address);
      if (first.mayTake(slot.unit(), slot.position(), slot.position())) {
        first.add(slot, address.segment());
      }
    }
  }

  private boolean mayHave(Subtotal some) {
    return !isOverfull()
        && ((some.group().traits() & UNDATED_TRAITS) != 0
            || overlaps(some.oldestMillis(), some.newestMillis()));
  }

  private void take(Postings posting) {
    if (!isOverfull()
        && posting.position() < source.scope().end(posting.segment())
        && ((posting.traits() & UNDATED_TRAITS) != 0 || includes(posting.body().i64()))) {
      found.add(new RecordAddress(posting.segment(), posting.position()));
    }
  }

  private boolean includes(long millis) {
    return overlaps(millis, millis);
  }

  private boolean overlaps(long oldestMillis, long newestMillis) {
    return newestMillis >= afterMillis && oldestMillis <= beforeMillis;
  }

  private boolean isOverfull() {
    return found.size() > MAX_RECORDS;
  }
}
