package muster.protocol.prove;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.proof.log.Entry;
import muster.proof.log.Sizes;
import muster.protocol.Moment;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.SyncStatus;
import muster.protocol.view.WitnessLog;

/**
 * How far each log has spread to other hubs, by their inventories. A proof that is to be confirmed
 * goes no further than that and its witnesses, since the rest may be behind a backlog. This only
 * chooses among sound proofs, so a wrong guess or a lie costs time.
 */
final class Spread {
  /** Records that other hubs do not list so long after one did are a backlog. */
  private static final long BACKLOG_MILLIS = 400;

  /** After this long, the other hubs have turned out not to be enough. */
  private static final long PATIENCE_MILLIS = 3_000;

  private final HubView view;
  private final List<WitnessLog> reached;

  Spread(HubView view) {
    this.view = view;
    this.reached =
        view.sync().peers().stream()
            .filter(peer -> peer.reach() != SyncStatus.Reach.NONE && peer.counts())
            .map(peer -> view.witnesses().get(peer.hub()))
            .toList();
  }

  /** By ordinal, how many records so many peers had listed by then that {@code b} are honest. */
  Sizes sizesBy(long millis) {
    List<ReceivedInventory> listing =
        reached.stream().map(log -> log.arrivedBy(millis)).filter(Objects::nonNull).toList();
    Sizes held = view.holdings().sizes();
    if (listing.isEmpty()) {
      return Sizes.of(new long[held.count()]);
    }
    BitSet varying = new BitSet();
    listing.forEach(inventory -> varying.or(inventory.sizes().differences(held)));
    long[] listed = new long[listing.size()];
    return held.with(
        varying.get(0, held.count()),
        ordinal -> {
          Arrays.setAll(listed, i -> listing.get(i).sizeAt(ordinal));
          return highest(listed, enoughOf(listed.length));
        });
  }

  /**
   * Whether as many peers list the whole of this branch of a forked log, which sizes cannot tell.
   */
  boolean lists(int ordinal, Entry entry) {
    Holdings held = view.holdings();
    long listing =
        reached.stream()
            .map(WitnessLog::newest)
            .filter(Objects::nonNull)
            .flatMap(newest ->
                newest.spelled().getOrDefault(ordinal, List.of()).stream()
                    .filter(tip -> tip.size() >= entry.size())
                    .map(held::branchWith)
                    .filter(branch -> branch != null && branch.holds(entry.size(), entry.root()))
                    .limit(1))
            .count();
    return listing >= Math.max(1, enoughOf(reached.size()));
  }

  Stream<WitnessLog> ownAndReached() {
    return Stream.concat(reached.stream(), Stream.of(view.witnesses().get(view.hub())));
  }

  private int enoughOf(int peers) {
    return Math.min(peers, Math.max(1, 2 * view.roster().quorum().liars()));
  }

  /** Admits no inventory of a hub that lists a backlog, if the others are enough for a proof. */
  Predicate<ReceivedInventory> withoutBacklogs(Moment asked, Moment now) {
    if (now.millis() - asked.millis() > PATIENCE_MILLIS) {
      return _ -> true;
    }
    Sizes spread = sizesBy(now.millis());
    Set<Integer> ahead = new HashSet<>();
    for (WitnessLog log : ownAndReached().toList()) {
      ReceivedInventory earlier = log.arrivedBy(now.millis() - BACKLOG_MILLIS);
      if (earlier != null
          && earlier.sizes().above(spread).previousSetBit(spread.count() - 1) >= 0) {
        ahead.add(earlier.hub());
      }
    }
    boolean enough = reached.size() + 1 - ahead.size() >= view.roster().quorum().witnesses();
    return received -> !enough || !ahead.contains(received.hub());
  }

  /** The {@code rank}th highest, for a small rank. It reorders the values. */
  private static long highest(long[] values, int rank) {
    for (int place = 0; place < rank; place++) {
      for (int i = place + 1; i < values.length; i++) {
        if (values[i] > values[place]) {
          long higher = values[i];
          values[i] = values[place];
          values[place] = higher;
        }
      }
    }
    return values[rank - 1];
  }
}
