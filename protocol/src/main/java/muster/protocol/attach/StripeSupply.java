package muster.protocol.attach;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import muster.proof.cache.BoundedCache;
import muster.proof.roster.Quorum;
import muster.protocol.share.Coding;
import muster.protocol.share.ShareName;
import muster.protocol.stripe.Grid;
import muster.protocol.wire.AttachmentMessage.SendColumn;
import org.jspecify.annotations.Nullable;

/**
 * Gives any stripe of a file: from a whole copy that is being spread, or else from hubs' columns.
 */
final class StripeSupply {
  private static final long CACHED_BYTES = 24 << 20;
  private static final int MAX_REBUILDS = 8;
  private static final int MAX_WAITING = 1_024;

  /**
   * After this long with no column a rival hub is asked, and each further one waits twice as long.
   */
  private static final long FIRST_HEDGE_MILLIS = 1_500;

  private record Key(ShareName name, int stripe) {}

  private interface Waiter {
    void accept(@Nullable Grid grid, boolean lost);
  }

  private final ShareContext context;
  private final ColumnFetcher fetcher;
  private final BoundedCache<Key, Grid> recent =
      new BoundedCache<>(
          CACHED_BYTES, grid -> (long) grid.stripe().needed() * grid.stripe().columnBytes());

  /** The first few run, and the others wait. */
  private final Map<Key, Gathering> gatherings = new LinkedHashMap<>();

  /** Those that failed when links broke, with all that they had, for the next try. */
  private final BoundedCache<Key, Gathering> brokenOff = new BoundedCache<>(4);

  /** Hubs that owe a column, or failed to give the last. They are asked last. */
  private final Set<Integer> doubtful = new HashSet<>();

  private int waiting;

  StripeSupply(ShareContext context, ColumnFetcher fetcher) {
    this.fetcher = fetcher;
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
      gatherings
          .computeIfAbsent(key, _ -> new Gathering(key, coding, brokenOff.get(key)))
          .waiters
          .add(then);
      tick();
    }
  }

  void tick() {
    gatherings.values().stream().limit(MAX_REBUILDS).toList().forEach(Gathering::advance);
  }

  /**
   * Reads as many hubs' columns as it needs. If that is slow it tries a rival, which goes on only
   * if it will end sooner. On a thin link of its own no rival does, and each costs one small piece.
   */
  private final class Gathering {
    final Key key;
    final Coding coding;
    final List<Waiter> waiters = new ArrayList<>();
    final Map<Integer, byte[]> columns = new TreeMap<>();

    /** By hub, the columns that are not whole. */
    final Map<Integer, ColumnFetcher.Fetch> fetches = new HashMap<>();

    final Map<Integer, LinkTurns.Turn> reading = new TreeMap<>();
    final Set<Integer> givers = new HashSet<>();
    final Set<Integer> failed = new HashSet<>();
    final long lapsesBefore = context.lapses();
    boolean brokeOff;
    long hedgeMillis = FIRST_HEDGE_MILLIS;
    long hedgeAtMillis = context.millis + hedgeMillis;

    Gathering(Key key, Coding coding, @Nullable Gathering earlier) {
      this.key = key;
      this.coding = coding;
      if (earlier != null) {
        columns.putAll(earlier.columns);
        fetches.putAll(earlier.fetches);
        givers.addAll(earlier.givers);
      }
    }

    int lacked() {
      return coding.needed() - columns.size();
    }

    void advance() {
      for (int hub : List.copyOf(reading.keySet())) {
        // A reader waits through a short break, but not for a hub that has gone.
        if (!context.reaches(hub) && !fetcher.hasJustGiven(hub)) {
          stop(hub);
          brokeOff = true;
        }
      }
      int unasked = lacked() - (int) reading.keySet().stream().filter(context::reaches).count();
      if (unasked > 0) {
        ask(unasked);
      } else if (context.millis >= hedgeAtMillis) {
        hedgeMillis *= 2;
        // Each column that has come meanwhile shows room on this hub's link.
        ask(Math.clamp(columns.size() - 1, 1, lacked()));
      }
      if (reading.isEmpty()) {
        context.host.callRetiredHubs();
        end(null);
      }
    }

    void ask(int count) {
      List<Integer> hubs = new ArrayList<>(context.hubsInReach());
      hubs.removeIf(
          hub -> reading.containsKey(hub) || givers.contains(hub) || failed.contains(hub));
      Collections.shuffle(hubs, context.random);
      // A rival should be a hub that has not been beaten before.
      int order = reading.size() < lacked() ? -1 : 1;
      hubs.sort(
          Comparator.comparing((Integer hub) -> hub != context.self)
              .thenComparingInt(hub -> fetches.containsKey(hub) ? order * fetchFrom(hub).have() : 0)
              .thenComparing(doubtful::contains));
      for (int hub : hubs.subList(0, Math.min(count, hubs.size()))) {
        LinkTurns.Turn turn = context.downlink.force(hub, coding.stripe(key.stripe).columnBytes());
        reading.put(hub, turn);
        doubtful.add(hub);
        hedgeAtMillis = context.millis + hedgeMillis;
        fetchFrom(hub)
            .from(hub, have -> moved(hub, turn, have), column -> heard(hub, turn, column));
      }
    }

    ColumnFetcher.Fetch fetchFrom(int hub) {
      return fetches.computeIfAbsent(hub, _ -> fetcher.of(coding, key.stripe, SendColumn.OWN));
    }

    void moved(int hub, LinkTurns.Turn turn, int have) {
      turn.reach(have);
      if (reading.values().stream().filter(turn::isBeatenBy).count() >= lacked()) {
        stop(hub);
      }
    }

    void stop(int hub) {
      fetchFrom(hub).stop();
      Objects.requireNonNull(reading.remove(hub)).end(false);
    }

    void heard(int hub, LinkTurns.Turn turn, ColumnFetcher.@Nullable Part column) {
      reading.remove(hub);
      turn.end(column != null);
      if (column != null && columns.putIfAbsent(column.column(), column.bytes()) == null) {
        doubtful.remove(hub);
        givers.add(hub);
        hedgeMillis = FIRST_HEDGE_MILLIS;
        hedgeAtMillis = context.millis + hedgeMillis;
      } else {
        failed.add(hub);
        ask(1);
      }
      if (lacked() == 0) {
        Grid grid = Grid.ofColumns(coding.stripe(key.stripe), columns);
        recent.put(key, grid);
        end(grid);
      } else {
        advance();
      }
    }

    void end(@Nullable Grid grid) {
      List.copyOf(reading.keySet()).forEach(this::stop);
      gatherings.remove(key);
      waiting -= waiters.size();
      boolean allAnswered = !brokeOff && context.lapses() == lapsesBefore;
      if (grid == null && !allAnswered) {
        brokenOff.put(key, this);
      }
      Quorum quorum = context.roster.quorum();
      boolean lost =
          grid == null
              && allAnswered
              && Stream.concat(givers.stream(), failed.stream()).filter(quorum::contains).count()
                  >= quorum.witnesses();
      waiters.forEach(waiter -> context.later(() -> waiter.accept(grid, lost)));
      context.later(StripeSupply.this::tick);
    }
  }
}
