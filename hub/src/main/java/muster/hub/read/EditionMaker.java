package muster.hub.read;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.IntConsumer;
import muster.api.mirror.BytePatch;
import muster.api.mirror.MirrorRequest;
import muster.api.mirror.MirrorScope;
import muster.client.read.ApiException;
import muster.client.read.ShortReply.Outcome;
import muster.client.read.ShortReply.Proved;
import muster.client.read.ShortReply.Unproved;
import muster.client.read.ShortRequest;
import muster.hub.index.Caller;
import muster.hub.index.IndexBehindException;
import muster.hub.index.QueryIndex;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.file.ShortReads;
import muster.proof.log.Frontier;
import muster.proof.merge.Query;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.protocol.prove.Prover;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import muster.protocol.wire.ConfirmMessage;
import org.jspecify.annotations.Nullable;

/**
 * Makes the editions of units' mirrors. It works out the new one and the unit's old one whole, and
 * compares their bytes, so it keeps nothing and need not know which records can change a key.
 */
final class EditionMaker {
  /** For a fresh proof, and again for any sign that the other signers are at work. */
  static final Duration WAIT = Duration.ofSeconds(10);

  /** A unit waits no longer. */
  private static final Duration LONGEST = Duration.ofMinutes(10);

  /** The others wait in line, and hold no answers meanwhile. */
  private static final int MAX_AT_ONCE = 4;

  private final Semaphore places = new Semaphore(MAX_AT_ONCE, true);
  private final QueryIndex index;
  private final ShortProver prover;

  EditionMaker(QueryIndex index, ShortProver prover) {
    this.index = index;
    this.prover = prover;
  }

  /** From the unit's edition to that of a proof, which was complete at that age. */
  byte[] patch(MirrorRequest request, SharedProof proof, long ageMillis, HubView view)
      throws ApiException, InterruptedException {
    try (var _ = ReadLimiter.lend()) {
      Caller.await(() -> {
        places.acquire();
        return places;
      });
    }
    try {
      return switch (prove(request, proof, ageMillis, view)) {
        case Proved proved -> BytePatch.between(base(request, view.holdings()), proved.toBytes());
        case Unproved none -> throw new ApiException(503, none.reason());
      };
    } finally {
      places.release();
    }
  }

  private Outcome prove(MirrorRequest request, SharedProof proof, long ageMillis, HubView view)
      throws ApiException, InterruptedException {
    Roster roster = proof.roster();
    if (!roster.allows(ReleaseLevel.V0_5)) {
      throw new ApiException(409, "A mirror needs the roster at level 0.5.");
    }
    ShortReads reads;
    try {
      reads =
          answersAt(
              request,
              proof.frontier(),
              roster,
              bytes -> ReadRoom.hold(bytes, Confirming.MOST_HELD_BYTES));
    } catch (MirrorScope.TooLargeException e) {
      throw ApiException.badRequest(String.valueOf(e.getMessage()));
    }
    Branch rosterLog = view.holdings().branchWith(roster.entry());
    if (reads == null || rosterLog == null) {
      return ShortProver.UNREAD;
    }
    List<Long> logs = List.of(request.unit());
    Outcome outcome =
        prover.sign(
            proof,
            new ShortRequest(reads.queries(), null, logs, true, false),
            reads.answers(),
            new ConfirmMessage.FactsWanted(ageMillis, logs),
            WAIT,
            LONGEST,
            view);
    return outcome instanceof Proved proved
        ? new Proved(
            proved.proof(), ShortProver.recordsPast(request.roster(), roster, rosterLog), null)
        : outcome;
  }

  /** Empty unless this hub can work out the very answers that the unit holds. */
  private byte[] base(MirrorRequest request, Holdings holdings) {
    MirrorRequest.Held held = request.held();
    try {
      Frontier frontier =
          held == null
              ? null
              : holdings.frontierOf(held.frontier(), held.roster(), held.stateRoot());
      ShortReads reads =
          frontier == null
              ? null
              : answersAt(request, frontier, Prover.rosterAt(holdings, frontier), _ -> {});
      byte[] base = reads == null ? new byte[0] : reads.toBytes();
      return held != null && Hash.of(base).equals(held.answers()) ? base : new byte[0];
    } catch (IllegalArgumentException _) {
      return new byte[0];
    }
  }

  private @Nullable ShortReads answersAt(
      MirrorRequest request, Frontier frontier, Roster roster, IntConsumer made) {
    Runnable giveWay = ReadLimiter.inSlices();
    try {
      return request
          .scope()
          .answeredBy(
              request.version(),
              query -> {
                giveWay.run();
                Query asked = Query.decode(query.toArray());
                byte[] page = index.answer(asked, frontier, roster, Duration.ZERO).encode();
                made.accept(query.length() + page.length);
                return Bytes.of(page);
              });
    } catch (IndexBehindException | DamagedException _) {
      return null;
    }
  }
}
