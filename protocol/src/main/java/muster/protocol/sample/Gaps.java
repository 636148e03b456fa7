package muster.protocol.sample;

import java.util.ArrayList;
import java.util.List;
import muster.protocol.replica.Damage;
import muster.protocol.view.ReceivedInventory;

/** Finds the records that this hub should be able to read, and cannot. */
final class Gaps {
  /** Records that peers have listed for less than this are probably on their way. */
  private static final long GRACE_MILLIS = 1_500;

  private Gaps() {}

  /** Damaged ranges, then the first missing record of each log. */
  static List<Target> find(SampleContext sampleContext, Host host, List<CodedLog> logs) {
    List<Target> gaps = new ArrayList<>();
    for (Damage range : host.damage()) {
      gaps.add(new Target(range.unit(), range.from(), range.to(), true, true, range.branch()));
    }
    long[] held = sampleContext.held().sizes();
    int[] listers = new int[held.length];
    long[] least = new long[held.length];
    for (int hub : sampleContext.neighbours()) {
      ReceivedInventory old = sampleContext.inventory(hub, GRACE_MILLIS);
      long[] listed = old != null ? old.sizes() : new long[0];
      for (int ordinal = 0; ordinal < listed.length; ordinal++) {
        if (listed[ordinal] > held[ordinal]) {
          boolean first = listers[ordinal]++ == 0;
          least[ordinal] = first ? listed[ordinal] : Math.min(least[ordinal], listed[ordinal]);
        }
      }
    }
    int signers = sampleContext.layout().signers();
    for (int ordinal = 0; ordinal < held.length; ordinal++) {
      CodedLog log = logs.get(ordinal);
      boolean coded = log.certifiedTo() > held[ordinal];
      if (coded || listers[ordinal] > 0) {
        boolean certain = coded || listers[ordinal] >= signers;
        gaps.add(new Target(log.unit, held[ordinal], least[ordinal], true, certain));
      }
    }
    return gaps;
  }
}
