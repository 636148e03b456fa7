package muster.protocol.attach;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import muster.proof.cache.BoundedCache;
import muster.proof.roster.Quorum;
import muster.protocol.share.Coding;
import muster.protocol.share.ShareName;
import muster.protocol.stripe.Grid;
import muster.protocol.stripe.ReedSolomon;
import muster.protocol.wire.AttachmentMessage.SendColumn;
import org.jspecify.annotations.Nullable;

/**
 * Gives any stripe of a file: from a whole copy that is being spread, or else from hubs' columns.
 */
final class StripeSupply {
  private static final long CACHED_BYTES = 24 << 20;
  private static final int MAX_REBUILDS = 8;
  private static final int MAX_WAITING = 1_024;

  /** After this long with no column, more hubs are asked. */
  private static final long HEDGE_MILLIS = 1_500;

  private record Key(ShareName name, int stripe) {}

  private interface Waiter {
    void accept(@Nullable Grid grid, boolean lost);
  }

  private final ShareContext context;
  private final BoundedCache<Key, Grid> recent =
      new BoundedCache<>(
          CACHED_BYTES, grid -> (long) grid.stripe().needed() * grid.stripe().columnBytes());

  /** The first few run, and the others wait. */
  private final Map<Key, Gathering> gatherings = new LinkedHashMap<>();

  /** Hubs that owe a column, or failed to give the last. They are asked last. */
  private final Set<Integer> doubtful = new HashSet<>();

  private int waiting;

  StripeSupply(ShareContext context) {
    this.context = context;
  }

  /** Reads a draft that has the whole file. */
  static @Nullable Grid read(ShareDisk disk, String draft, Coding coding, int stripe) {
    byte[] content = disk.read(draft, coding.offset(stripe), coding.stripe(stripe).bytes());
    return content == null ? null : Grid.of(coding.stripe(stripe), content);
  }

  /** The same, of a draft whose hash has been checked. */
  @Nullable Grid readChecked(String draft, Coding coding, int stripe) {
    Key key = new Key(coding.name(), stripe);
    Grid grid = recent.get(key);
    grid = grid != null ? grid : read(context.disk, draft, coding, stripe);
    if (grid != null) {
      recent.put(key, grid);
    }
    return grid;
  }

  /** Asks a hub for one column, and gives its number and its bytes if they fit the coding. */
  void fetch(
      int hub,
      Coding coding,
      int stripe,
      int column,
      Consumer<Map.@Nullable Entry<Integer, byte[]>> then) {
    context.ask(
        hub,
        id -> new SendColumn(id, stripe, column, coding.name()),
        ShareContext.BULK_MILLIS,
        in -> Map.entry(in.count(ReedSolomon.MAX_SHARDS), in.bytes(Coding.MAX_COLUMN_BYTES)),
        got ->
            then.accept(
                got != null
                        && (column == SendColumn.OWN || column == got.getKey())
                        && coding.hasColumn(stripe, got.getKey(), got.getValue())
                    ? got
                    : null));
  }

  /** Rebuilds a stripe of a certified coding, or gives null. */
  void rebuild(Coding coding, int stripe, Consumer<@Nullable Grid> then) {
    gather(coding, stripe, (grid, _) -> then.accept(grid));
  }

  /** Says whether a rebuild fails although enough hubs are in reach, and all of them answer. */
  void isLost(Coding coding, int stripe, Consumer<? super Boolean> then) {
    gather(coding, stripe, (_, lost) -> then.accept(lost));
  }

  private void gather(Coding coding, int stripe, Waiter then) {
    Key key = new Key(coding.name(), stripe);
    Grid known = recent.get(key);
    if (known != null || waiting >= MAX_WAITING) {
      context.later(() -> then.accept(known, false));
    } else {
      waiting++;
      gatherings.computeIfAbsent(key, _ -> new Gathering(key, coding)).waiters.add(then);
      tick();
    }
  }

  void tick() {
    gatherings.values().stream().limit(MAX_REBUILDS).forEach(Gathering::hedge);
  }

  private final class Gathering {
    final Key key;
    final Coding coding;
    final List<Waiter> waiters = new ArrayList<>();
    final Map<Integer, byte[]> columns = new TreeMap<>();
    final Set<Integer> asked = new HashSet<>();
    final long lapsesBefore = context.lapses();
    int answers;
    long hedgeAtMillis = Long.MIN_VALUE;

    Gathering(Key key, Coding coding) {
      this.key = key;
      this.coding = coding;
    }

    void hedge() {
      if (context.millis >= hedgeAtMillis) {
        hedgeAtMillis = context.millis + HEDGE_MILLIS;
        ask(coding.needed() - columns.size());
      }
    }

    void ask(int count) {
      List<Integer> hubs = new ArrayList<>(context.hubsInReach());
      hubs.removeAll(asked);
      Collections.shuffle(hubs, context.random);
      hubs.sort(
          Comparator.comparing((Integer hub) -> hub != context.self)
              .thenComparing(doubtful::contains));
      for (int hub : hubs.subList(0, Math.min(count, hubs.size()))) {
        asked.add(hub);
        doubtful.add(hub);
        fetch(hub, coding, key.stripe, SendColumn.OWN, column -> heard(hub, column));
      }
    }

    void heard(int hub, Map.@Nullable Entry<Integer, byte[]> column) {
      answers++;
      if (column != null) {
        doubtful.remove(hub);
      }
      if (waiters.isEmpty()) {
        return;
      }
      if (column != null && columns.put(column.getKey(), column.getValue()) == null) {
        hedgeAtMillis = context.millis + HEDGE_MILLIS;
      } else {
        ask(1);
      }
      if (columns.size() == coding.needed()) {
        Grid grid = Grid.ofColumns(coding.stripe(key.stripe), columns);
        recent.put(key, grid);
        end(grid);
      } else if (answers == asked.size()) {
        context.host.callRetiredHubs();
        end(null);
      }
    }

    void end(@Nullable Grid grid) {
      gatherings.remove(key);
      waiting -= waiters.size();
      Quorum quorum = context.roster.quorum();
      boolean lost =
          grid == null
              && context.lapses() == lapsesBefore
              && asked.stream().filter(quorum::contains).count() >= quorum.witnesses();
      waiters.forEach(waiter -> context.later(() -> waiter.accept(grid, lost)));
      waiters.clear();
      columns.clear();
      tick();
    }
  }
}
