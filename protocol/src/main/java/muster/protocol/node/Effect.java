package muster.protocol.node;

import java.util.List;
import java.util.stream.IntStream;
import muster.proof.log.Head;
import muster.proof.roster.Roster;
import muster.protocol.prove.Recheck;
import muster.protocol.view.HubView;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;
import muster.transport.mesh.Mesh;
import org.jspecify.annotations.Nullable;

/** Something for a hub's sockets and threads to do. */
public sealed interface Effect {
  /**
   * Whether every save waits for a message like this, so that it should leave at once: a bundle,
   * the receipts of a commit, or a unit's receipts.
   */
  default boolean isUrgentAfter(Event cause) {
    return this instanceof Broadcast
        || this instanceof Forward
        || (this instanceof ToPeer && cause instanceof Event.Synced)
        || (this instanceof ToUnit send && send.message() instanceof HubMessage.Receipts);
  }

  /** Sends a message to a hub. With no connection it is dropped. */
  record ToPeer(int hub, Message message) implements Effect {}

  /**
   * Gets this hub's own bundle to these hubs, by any ways.
   *
   * @param signers how many of the first hubs are to sign for it
   */
  record Broadcast(List<Integer> hubs, int signers, PeerMessage.Bundle bundle) implements Effect {
    public Broadcast(List<Integer> hubs, PeerMessage.Bundle bundle) {
      this(hubs, hubs.size(), bundle);
    }
  }

  /** Passes another hub's records on to hubs that have no link with it, each by its own link. */
  record Forward(List<Integer> hubs, PeerMessage.Bundle bundle) implements Effect {}

  /** Has {@code Donor} answer off this thread, and sends that in the class that the pull names. */
  record Serve(int hub, PeerMessage.Pull pull) implements Effect {}

  /** Has {@code Donor} answer the hub's own pull off this thread. {@link Event.Fetched} follows. */
  record Fetch(PeerMessage.Pull pull) implements Effect {}

  /**
   * Verifies these heads off this thread, and {@link Event.Checked} follows. That decides nothing:
   * a signature remembers that it passed, so the node finds the work done when it checks.
   */
  record Check(Roster roster, List<Head> heads) implements Effect {
    /** About a millisecond of work, which is worth waking another thread for. */
    private static final int LEAST_HEADS_FOR_A_THREAD = 128;

    /** The work in parts, for at most so many threads. */
    public List<Runnable> split(int threads) {
      int parts = Math.clamp(heads.size() / LEAST_HEADS_FOR_A_THREAD, 1, threads);
      return IntStream.range(0, parts)
          .mapToObj(i -> heads.subList(heads.size() * i / parts, heads.size() * (i + 1) / parts))
          .<Runnable>map(part -> () -> part.forEach(roster::signed))
          .toList();
    }
  }

  /** Sends a message to a unit. After a {@link HubMessage.Refused}, closes the connection. */
  record ToUnit(long session, Message message) implements Effect {}

  /** What the transport is to go by, and to tell other hubs, from now on. */
  record Advise(Mesh.Advice advice) implements Effect {}

  /** Whom to admit and dial from now on. {@code peers} includes hubs that are handing over. */
  record Enrolled(Roster roster, List<Integer> peers) implements Effect {}

  /** The state that reads use from now on. */
  record Publish(HubView view) implements Effect {}

  /** Asks for a {@link Event.Tick}, in place of any that was asked for earlier. */
  record WakeAt(long monotonicNanos) implements Effect {}

  /**
   * The run of that ticket is durable, or was refused for the given reason.
   *
   * @param fresh how many of its records the hub lacked, or held only as damaged copies
   */
  record Ingested(long ticket, long fresh, @Nullable String refusal) implements Effect {}

  /** Takes a few steps of the work off this thread. {@link Event.Rechecked} follows. */
  record Confirm(AskerLane lane, Recheck work) implements Effect {}

  /** Ends the {@link Event.ConfirmationsWanted} of that ticket. */
  record ConfirmationsGathered(long ticket, Gathered gathered) implements Effect {}

  /** Something that an operator should be able to read. */
  record Log(boolean warning, String text) implements Effect {}
}
