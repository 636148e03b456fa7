package muster.protocol.attach;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import muster.proof.roster.Quorum;
import muster.protocol.wire.AttachmentMessage.DoubtShares;
import org.jspecify.annotations.Nullable;

/**
 * Finds out when a hub that lost its disk has its shares back. It cannot know what it had, so it
 * goes by its peers' {@link RefillWatch}es.
 */
final class OwnRefill {
  /**
   * What peers have said since one loss.
   *
   * @param told those that have agreed to compare their shares again
   * @param clearedBy those that then miss none here, and whether each has been emptied itself
   */
  private record Refill(int losses, Set<Integer> told, Map<Integer, Boolean> clearedBy) {
    Refill(int losses) {
      this(losses, new HashSet<>(), new HashMap<>());
    }
  }

  private final ShareContext context;
  private Refill refill = new Refill(0);

  /** Null until the hub's note has been read, or something newer is known. */
  private @Nullable Integer mendedLosses;

  OwnRefill(ShareContext context) {
    this.context = context;
  }

  void recall(HandOverNote note) {
    mendedLosses = Objects.requireNonNullElse(mendedLosses, note.mendedLosses());
  }

  boolean isPending() {
    return context.host.diskLosses() != mendedLosses();
  }

  int mendedLosses() {
    return Objects.requireNonNullElse(mendedLosses, HandOverNote.UNMENDED);
  }

  /**
   * Call it as a peer is asked, and give it the answer, with whether that misses no share here. A
   * peer's word counts only if it had been told of the last loss when it was asked.
   */
  BiConsumer<HandOverNotice.Claim, Boolean> listenTo(int hub) {
    Refill asked = refill;
    boolean wasTold = asked.told.contains(hub);
    return (claim, missesNoShare) -> {
      if (wasTold && missesNoShare) {
        asked.clearedBy.put(hub, claim.emptied());
      } else if (isPending() && !asked.told.contains(hub)) {
        context.ask(
            hub,
            DoubtShares::new,
            ShareContext.PROMPT_MILLIS,
            _ -> true,
            agreed -> {
              if (agreed != null) {
                asked.told.add(hub);
              }
            });
      }
    };
  }

  /** Begins again if this hub has lost shares since the last call. */
  void noticeLosses() {
    boolean vanished = context.disk.pollVanished();
    if (vanished || context.host.diskLosses() != refill.losses) {
      refill = new Refill(context.host.diskLosses());
    }
    if (vanished) {
      mendedLosses = HandOverNote.UNMENDED;
    }
  }

  /**
   * Says whether the refill has just ended. Hubs of that epoch and all later ones may have files.
   */
  boolean pollEnded(int firstEpoch) {
    noticeLosses();
    int losses = refill.losses;
    boolean ended =
        losses != mendedLosses()
            && IntStream.rangeClosed(firstEpoch, context.roster.quorum().epoch())
                .mapToObj(context.roster::quorum)
                .allMatch(this::isClearedIn);
    if (ended) {
      mendedLosses = losses;
    }
    return ended;
  }

  private boolean isClearedIn(Quorum quorum) {
    List<Integer> others = quorum.hubs().stream().filter(hub -> hub != context.self).toList();
    return !quorum.contains(context.self)
        || refill.clearedBy.keySet().containsAll(others)
        || others.stream().filter(hub -> !refill.clearedBy.getOrDefault(hub, true)).count()
            >= quorum.witnesses();
  }
}
