package muster.protocol.attach;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import muster.protocol.attach.ShareCensus.Holders;
import muster.protocol.share.ShareName;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which peers could not stand in for this hub, since they may lack shares. Any peer may
 * have been emptied while it had no link. It is cleared by one whole lap of this hub's shares, in
 * which every file is saved or has a share at that peer.
 */
final class RefillWatch {
  /** Between pages, for each hub that is asked. */
  private static final long REST_MILLIS = 10;

  /** Between laps, and for uploads that were under way to end. */
  private static final long PAUSE_MILLIS = 1_000;

  private final ShareContext context;
  private final OwnShares own;
  private final ShareHandOver handOver;
  private final Set<Integer> doubtedInLap = new HashSet<>();

  /** They are judged last, or a steady flow of uploads would spoil every lap. */
  private final List<ShareName> spreading = new ArrayList<>();

  private Set<Integer> doubted = Set.of();
  private int epoch = -1;
  private boolean lapIsDue;

  /** Null between laps. */
  private @Nullable ShareName after;

  private boolean counting;
  private long nextAtMillis = Long.MIN_VALUE;

  RefillWatch(ShareContext context, OwnShares own, ShareHandOver handOver) {
    this.context = context;
    this.own = own;
    this.handOver = handOver;
  }

  Set<Integer> doubted() {
    followRoster();
    return doubted;
  }

  void doubt(List<Integer> hubs) {
    doubtedInLap.addAll(hubs);
    Set<Integer> all = new HashSet<>(doubted);
    all.addAll(hubs);
    doubted = Set.copyOf(all);
    lapIsDue = true;
  }

  void tick() {
    followRoster();
    // Hubs take a retired one that compares shares to have some left to hand over.
    if (!context.serves(context.self) || counting || context.millis < nextAtMillis) {
      return;
    }
    if (after == null && (lapIsDue || doubted.stream().anyMatch(context.host::reaches))) {
      lapIsDue = false;
      doubtedInLap.clear();
      after = ShareName.LEAST;
    }
    if (after != null) {
      advance(context.disk.shares(after, ShareCensus.PAGE));
    }
  }

  private void followRoster() {
    if (epoch != context.roster.quorum().epoch()) {
      epoch = context.roster.quorum().epoch();
      doubt(context.roster.quorum().hubs());
    }
  }

  private void advance(ShareDisk.Listing page) {
    if (!page.whole()) {
      doubtedInLap.addAll(doubted);
    }
    if (!page.names().isEmpty()) {
      after = page.names().getLast();
      count(page.names(), true);
    } else if (!spreading.isEmpty()) {
      count(List.of(spreading.removeFirst()), false);
    } else {
      after = null;
      doubted = Set.copyOf(doubtedInLap);
      nextAtMillis =
          context.millis
              + (lapIsDue || doubted.isEmpty() ? 0 : PAUSE_MILLIS)
              + context.fullLinkRestMillis();
    }
  }

  private void count(List<ShareName> names, boolean mayPutOff) {
    counting = true;
    ShareCensus.take(
        context,
        own,
        names,
        census -> {
          counting = false;
          nextAtMillis = context.millis + REST_MILLIS * context.hubsInReach().size();
          for (ShareName name : names) {
            List<Integer> lacking = lacking(name, census.of(name.hash()));
            if (!lacking.isEmpty() && mayPutOff && own.isSpreading(name)) {
              spreading.add(name);
              nextAtMillis = context.millis + PAUSE_MILLIS;
            } else {
              doubtedInLap.addAll(lacking);
            }
          }
        });
  }

  /** Nobody needs the few shares of an upload that broke off. A silent hub may have one more. */
  private List<Integer> lacking(ShareName name, Holders holders) {
    if (name.hash().equals(ShareCensus.EMPTY_FILE) || holders.savedEpoch(name, context) >= 0) {
      return List.of();
    }
    Set<Integer> have = holders.of(name);
    OwnShares.Header header = own.header(name);
    boolean needless =
        header == null
            ? !own.isUnreadable(name)
            : have.size() + handOver.silentHolders(holders.certain()) < header.coding().needed();
    return context.roster.quorum().hubs().stream()
        .filter(hub -> !needless && !have.contains(hub))
        .toList();
  }
}
