package muster.protocol.sample;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import muster.proof.log.Seal;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.protocol.stripe.Cell;
import muster.protocol.stripe.Column;
import muster.protocol.stripe.Custody;
import muster.protocol.stripe.Grid;
import muster.protocol.stripe.Stripe;
import muster.protocol.wire.SampleMessage;
import muster.protocol.wire.SampleMessage.Ask;
import org.jspecify.annotations.Nullable;

/** Answers for any column: from the column store if it is there, and otherwise from the replica. */
final class Columns {
  private static final int MAX_CACHED_BYTES = 12 << 20;
  private static final int MAX_CACHED_COLUMNS = 256;

  /** Long enough for the stages of one sampling, and short enough to hide no loss. */
  private static final long CACHE_MILLIS = 3_000;

  private record Key(Stripe stripe, int column) {}

  /** A column that was computed from the replica, and the seal of its stripe. */
  record Sealed(Column column, Seal seal) {}

  private final SampleContext sampleContext;
  private final ColumnStore columnStore;
  private final SequencedMap<Key, Sealed> cache = new LinkedHashMap<>();
  private long cachedBytes;
  private long clearedAtMillis;

  Columns(SampleContext sampleContext, ColumnStore columnStore) {
    this.sampleContext = sampleContext;
    this.columnStore = columnStore;
    this.clearedAtMillis = sampleContext.millis();
  }

  SampleMessage.Reply answer(Ask ask) {
    Sealed recent = ask.storedOnly() ? null : cache.get(new Key(ask.stripe(), ask.column()));
    Sealed found = recent != null ? recent : stored(ask);
    if (found == null && !ask.storedOnly()) {
      found = computed(ask.stripe(), ask.column());
    }
    if (found == null
        || !found.column().root().equals(ask.root())
        || ask.cells().stream().anyMatch(index -> index >= ask.stripe().cells())) {
      return new SampleMessage.Declined(ask.id());
    }
    List<Cell> cells = ask.cells().stream().map(found.column()::cell).toList();
    return new SampleMessage.Cells(ask.id(), cells, ask.cells().contains(0) ? found.seal() : null);
  }

  /** Null if the replica lacks that very stripe, or cannot read it. */
  @Nullable Sealed computed(Stripe stripe, int index) {
    Key key = new Key(stripe, index);
    Sealed cached = cache.get(key);
    Branch branch = sampleContext.held().branchWith(stripe.entry());
    Column column = cached == null && branch != null ? column(branch, stripe, index) : null;
    if (branch == null || column == null) {
      return cached;
    }
    Sealed made = new Sealed(column, branch.seal().at(branch, stripe.to()));
    cache.put(key, made);
    cachedBytes += made.column().byteSize();
    while (cachedBytes > MAX_CACHED_BYTES || cache.size() > MAX_CACHED_COLUMNS) {
      cachedBytes -= cache.pollFirstEntry().getValue().column().byteSize();
    }
    return made;
  }

  /** Null if the replica lacks that very stripe, or cannot read it. */
  @Nullable Grid grid(Stripe stripe) {
    Branch branch = sampleContext.held().branchWith(stripe.entry());
    Grid grid = branch == null ? null : cut(branch, stripe.from(), stripe.to(), stripe.needed());
    return grid != null && grid.stripe().equals(stripe) ? grid : null;
  }

  /** As {@link Grid#cut}, but null on damage, which the store has then noted. */
  @Nullable Grid cut(Branch branch, long from, long limit, int needed) {
    try {
      return Grid.cut(branch, from, limit, needed);
    } catch (DamagedException _) {
      return null;
    }
  }

  void tick() {
    if (sampleContext.millis() - clearedAtMillis >= CACHE_MILLIS) {
      clearedAtMillis = sampleContext.millis();
      cache.clear();
      cachedBytes = 0;
    }
  }

  private static @Nullable Column column(Branch branch, Stripe stripe, int index) {
    try {
      return Column.of(branch, stripe, index);
    } catch (DamagedException _) {
      return null;
    }
  }

  private @Nullable Sealed stored(Ask ask) {
    Custody custody = columnStore.read(ask.stripe());
    return custody != null && custody.column().root().equals(ask.root())
        ? new Sealed(custody.column(), custody.seal())
        : null;
  }
}
