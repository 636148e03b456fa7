package muster.protocol.prove;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import muster.proof.log.Entry;
import muster.protocol.Moment;
import muster.protocol.prove.Reasons.Range;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.WitnessLog;

/**
 * Finds the records that a frontier leaves out, though the hub has known of them for a while: by a
 * head that their unit signed, or by any hub's inventories. A frontier may be complete without
 * them, so they are named beside it.
 */
final class KnownRecords {
  /** Records in flight arrive within this time. */
  private static final long IN_FLIGHT_MILLIS = 5_000;

  private final Holdings held;
  private final ProvedLogs proved;

  /** By ordinal, the most that is known of, and how many hubs say that there is more. */
  private final long[] sizes;

  private final int[] sources;

  private KnownRecords(Holdings held, ProvedLogs proved) {
    this.held = held;
    this.proved = proved;
    this.sizes = new long[held.count()];
    this.sources = new int[held.count()];
  }

  /** Those that only liars may have listed come last, so that they crowd out no others. */
  static List<Range> beyond(ProvedLogs proved, HubView view, Moment now) {
    Holdings held = view.holdings();
    KnownRecords known = new KnownRecords(held, proved);
    int enough = held.roster().quorum().liars() + 1;
    // No inventory is kept for much longer than the maximum age.
    long byMillis = now.millis() - Math.min(IN_FLIGHT_MILLIS, held.roster().maxAgeMillis());
    view.witnesses().forEach(log -> known.addListed(log, byMillis));
    view.heard()
        .forEach((ordinal, heard) -> {
          Entry signed = heard.head().entry();
          if (now.millisSince(heard.at()) > IN_FLIGHT_MILLIS
              && held.ordinalOf(signed.unit()) >= 0
              && signed.size() > proved.floor().get(ordinal)
              && !proved.has(signed)) {
            known.add(ordinal, signed.size(), enough);
          }
        });
    return IntStream.range(0, held.count())
        .filter(ordinal -> known.sizes[ordinal] > 0)
        .boxed()
        .sorted(Comparator.comparing(ordinal -> known.sources[ordinal] < enough))
        .map(at -> Range.toward(held.unitAt(at), proved.sizeAt(at), known.sizes[at]))
        .toList();
  }

  private void addListed(WitnessLog log, long byMillis) {
    ReceivedInventory old = log.arrivedBy(byMillis);
    ReceivedInventory newest = log.newest();
    if (old == null || newest == null || old.refuted() || newest.refuted()) {
      return;
    }
    BitSet ordinals = old.sizes().above(proved.floor());
    old.spelled().keySet().forEach(ordinals::set);
    // On another branch of the roster, only the roster's own ordinal is known.
    ordinals.clear(old.comparable(held) ? held.count() : 1, Integer.MAX_VALUE);
    for (int at = ordinals.nextSetBit(0); at >= 0; at = ordinals.nextSetBit(at + 1)) {
      // A hub takes back what it listed under a bad head, or has lost.
      if (leftOut(old, at) > 0) {
        add(at, leftOut(newest, at), 1);
      }
    }
  }

  /** The size of the longest branch that it lists and the frontier lacks, or 0. */
  private long leftOut(ReceivedInventory listing, int ordinal) {
    List<Entry> spelled = listing.spelled().isEmpty() ? null : listing.spelled().get(ordinal);
    if (spelled == null) {
      long size = listing.sizeAt(ordinal);
      return size > proved.sizeAt(ordinal) ? size : 0;
    }
    return spelled.stream()
        .filter(entry -> !proved.has(entry))
        .mapToLong(Entry::size)
        .max()
        .orElse(0);
  }

  private void add(int ordinal, long size, int weight) {
    sizes[ordinal] = Math.max(sizes[ordinal], size);
    sources[ordinal] += size > 0 ? weight : 0;
  }
}
