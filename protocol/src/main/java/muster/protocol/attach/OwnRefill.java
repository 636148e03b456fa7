package muster.protocol.attach;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import muster.proof.roster.Quorum;

/**
 * Finds out when a hub that lost its disk has its shares back. It cannot know what it had, so it
 * goes by its peers' {@link RefillWatch}es.
 */
final class OwnRefill {
  private final ShareContext context;

  /** The peers that miss no share here, and whether each has been emptied itself. */
  private final Map<Integer, Boolean> clearedBy = new HashMap<>();

  private int seenLosses;
  private int mendedLosses;

  OwnRefill(ShareContext context, int mendedLosses) {
    this.context = context;
    this.mendedLosses = mendedLosses;
  }

  boolean isPending() {
    return context.host.diskLosses() != mendedLosses;
  }

  int mendedLosses() {
    return mendedLosses;
  }

  void clearedBy(HandOverReport.Claim peer) {
    clearedBy.put(peer.hub(), peer.emptied());
  }

  /**
   * Says whether the refill has just ended. Hubs of that epoch and all later ones may have files.
   */
  boolean pollEnded(int firstEpoch) {
    int losses = context.host.diskLosses();
    if (losses != seenLosses) {
      seenLosses = losses;
      clearedBy.clear();
    }
    boolean ended =
        losses != mendedLosses
            && IntStream.rangeClosed(firstEpoch, context.roster.quorum().epoch())
                .mapToObj(context.roster::quorum)
                .allMatch(this::isClearedIn);
    mendedLosses = ended ? losses : mendedLosses;
    return ended;
  }

  private boolean isClearedIn(Quorum quorum) {
    List<Integer> others = quorum.hubs().stream().filter(hub -> hub != context.self).toList();
    return !quorum.contains(context.self)
        || clearedBy.keySet().containsAll(others)
        || others.stream().filter(hub -> !clearedBy.getOrDefault(hub, true)).count()
            >= quorum.witnesses();
  }
}
