package muster.protocol.save;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import muster.protocol.link.Peer;
import muster.protocol.wire.Leeway;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.transport.flow.Batching;
import muster.transport.flow.HubLoad;
import muster.transport.flow.LinkState;

/**
 * Gives {@link Leeway} to the hubs whose receipts would come too late to matter. They then take
 * several bundles together, and check only each unit's newest head. Each period ends with a bundle
 * that gives none, so that all of them catch up at the same sizes, which keeps proofs small.
 */
public final class LeewayPlan {
  /** Below this, few units write twice in a period, and hubs have processor time to spare. */
  private static final double LEAST_RECORDS_PER_SECOND = 8_000;

  /** With two round trips more, it is still short of when a hub would pull the records. */
  private static final long LEAST_PERIOD_MILLIS = 40;

  private static final long MAX_PERIOD_MILLIS = 200;

  /** Hubs that are no further than this behind the last one needed count as equally quick. */
  private static final long TIE_MILLIS = 10;

  /** A third more hubs than a save needs are prompt, and at least this many more. */
  private static final int LEAST_SPARE_RECEIPTS = 3;

  /**
   * What the plan goes by.
   *
   * @param receipts how many it takes to save a record
   */
  public record Conditions(List<Peer> peers, LinkState links, Batching batching, int receipts) {}

  private record Signer(int hub, long delayMillis) {}

  private BitSet unneeded = new BitSet();
  private long periodEndMillis = Long.MIN_VALUE / 2;

  /** This hub's next bundle, as it is to be sent. */
  public Bundle grant(Bundle bundle, Conditions conditions, long nowMillis) {
    Batching batching = conditions.batching();
    long leftMillis = periodEndMillis - nowMillis;
    long halfBundleMillis = batching.bundleMillis() / 2;
    if (leftMillis <= halfBundleMillis) {
      long periodMillis = LEAST_PERIOD_MILLIS + 2 * batching.roundTripMillis();
      periodEndMillis = nowMillis + Math.min(MAX_PERIOD_MILLIS, periodMillis);
      boolean busy = batching.recordsPerSecond() >= LEAST_RECORDS_PER_SECOND;
      unneeded = busy ? unneeded(bundle.origin(), conditions) : new BitSet();
      return bundle;
    }
    // A unit asks when the receipts that it was to have are late, so then every hub is needed.
    return unneeded.isEmpty() || !bundle.asks().isEmpty()
        ? bundle
        : bundle.with(
            Leeway.of(unneeded, (int) Math.min(Leeway.MAX_MILLIS, leftMillis + halfBundleMillis)));
  }

  /** Each origin prefers the ids after its own, so equal hubs share the prompt work equally. */
  private static BitSet unneeded(int origin, Conditions conditions) {
    int receipts = conditions.receipts();
    int promptPeers = receipts - 1 + Math.max(LEAST_SPARE_RECEIPTS, receipts / 3);
    List<Signer> signers = signers(conditions);
    BitSet unneeded = new BitSet();
    if (signers.size() >= promptPeers) {
      signers.sort(Comparator.comparingLong(Signer::delayMillis));
      long tieMillis = signers.get(receipts - 1).delayMillis() + TIE_MILLIS;
      signers.sort(
          Comparator.<Signer>comparingLong(signer -> Math.max(tieMillis, signer.delayMillis()))
              .thenComparingLong(signer -> Integer.toUnsignedLong(signer.hub() - origin)));
      conditions.peers().forEach(peer -> unneeded.set(peer.hub()));
      signers.subList(0, promptPeers).forEach(signer -> unneeded.clear(signer.hub()));
    }
    return unneeded;
  }

  /** The peers that can be expected to sign for a bundle. */
  private static List<Signer> signers(Conditions conditions) {
    LinkState links = conditions.links();
    List<Signer> signers = new ArrayList<>();
    for (Peer peer : conditions.peers()) {
      HubLoad load = links.peers().get(peer.hub());
      if (peer.partner() && peer.roundTripMillis() >= 0 && load != null && load.takesPushes()) {
        LinkState theirs = new LinkState(links.uplinkBytesPerSecond(), load, links.peers());
        if (!ReceiptSigner.isOutdone(theirs, conditions.receipts())) {
          signers.add(new Signer(peer.hub(), peer.roundTripMillis() + load.intakeMillis()));
        }
      }
    }
    return signers;
  }
}
