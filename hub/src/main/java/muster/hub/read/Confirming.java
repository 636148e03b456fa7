package muster.hub.read;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import muster.api.Words;
import muster.client.read.ApiException;
import muster.client.read.ConfirmationReply;
import muster.client.read.Names;
import muster.hub.index.Caller;
import muster.hub.index.IndexBehindException;
import muster.hub.index.QueryIndex;
import muster.proof.codec.Bytes;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.file.Answers;
import muster.proof.file.Confirmation;
import muster.proof.log.Frontier;
import muster.proof.merge.Query;
import muster.proof.merge.RowCounter;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.protocol.node.AskerLane;
import muster.protocol.node.Gathered;
import muster.protocol.node.Wanted;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/** Gets a reader other hubs' signatures on this hub's answers. */
final class Confirming {
  /** Of each sort. Each keeps its queries at this hub and at a few others. */
  private static final int MAX_AT_ONCE = 256;

  private static final int MAX_ANSWER_BYTES = 16 << 20;

  /** The answers of one short proof or mirror, with the rest of its reply. */
  static final int MOST_HELD_BYTES = MAX_ANSWER_BYTES + (4 << 20);

  private static final Duration INDEX_WAIT = Duration.ofSeconds(2);

  private final QueryIndex index;
  private final Function<Wanted, CompletableFuture<Gathered>> protocol;
  private final Semaphore keyPlaces = new Semaphore(MAX_AT_ONCE);
  private final Semaphore scanPlaces = new Semaphore(MAX_AT_ONCE);

  Confirming(QueryIndex index, Function<Wanted, CompletableFuture<Gathered>> protocol) {
    this.index = index;
    this.protocol = protocol;
  }

  ConfirmationReply confirm(
      SharedProof proof, Answers answers, Duration wait, boolean withNewest, HubView view)
      throws ApiException, InterruptedException {
    Roster roster = proof.claim().roster();
    HubInfo self = view.roster().hub(view.hub());
    int needed = self == null ? 1 : Confirmation.needed(roster, self);
    if (needed == 0) {
      return new ConfirmationReply(List.of(), null, false, false, null);
    }
    CompletableFuture<Gathered> asked =
        ask(new Wanted(roster, proof.frontier(), answers, needed, wait.toMillis()));
    List<byte[]> newest = withNewest ? newest(answers, proof, view.holdings()) : null;
    Gathered got = await(asked);
    return new ConfirmationReply(
        got.confirmations().stream().map(Confirming::encoded).toList(),
        got.confirmations().isEmpty() ? reason(got, needed, new Names(roster)) : null,
        true,
        got.differing().size() > roster.quorum().liars(),
        newest);
  }

  CompletableFuture<Gathered> ask(Wanted wanted) throws ApiException {
    Semaphore places = AskerLane.anyScans(wanted.answers().queries()) ? scanPlaces : keyPlaces;
    if (!places.tryAcquire()) {
      throw new ApiException(
          503, "This hub is waiting for too many confirmations. Try again, or ask another hub.");
    }
    CompletableFuture<Gathered> asked = protocol.apply(wanted);
    var _ = asked.whenComplete((_, _) -> places.release());
    return asked;
  }

  /** Null if all are the same, and empty if they cannot be given. */
  @Nullable List<byte[]> newest(Answers answers, SharedProof proof, Holdings held) {
    if (held.frontier().equals(proof.frontier())) {
      return null;
    }
    List<byte[]> newest = answersAt(answers.queries(), held.frontier(), held.roster());
    return newest.stream().map(Hash::of).toList().equals(answers.hashes()) ? null : newest;
  }

  /** Empty if they cannot be given. */
  List<byte[]> answersAt(List<Bytes> queries, Frontier frontier, Roster roster) {
    try (var _ = ReadLimiter.lend()) {
      if (!index.reaches(frontier, roster, INDEX_WAIT)) {
        return List.of();
      }
    }
    List<byte[]> pages = new ArrayList<>();
    long bytes = 0;
    try {
      for (Bytes query : queries) {
        Query asked = Query.decode(query.toArray());
        pages.add(index.answer(asked, frontier, roster, Duration.ZERO).encode());
        bytes += pages.getLast().length;
        ReadRoom.hold(pages.getLast().length, MOST_HELD_BYTES);
        if (bytes > MAX_ANSWER_BYTES) {
          return List.of();
        }
      }
    } catch (IndexBehindException | DamagedException | RowCounter.TooManyGroupsException _) {
      return List.of();
    }
    return pages;
  }

  static Gathered await(CompletableFuture<Gathered> asked)
      throws ApiException, InterruptedException {
    try (var _ = ReadLimiter.lend()) {
      return Caller.await(asked::get);
    } catch (ExecutionException _) {
      throw new ApiException(503, "The hub is stopping. Ask another hub.");
    } finally {
      // If the reader has hung up, the other hubs are to stop too.
      asked.cancel(false);
    }
  }

  static String reason(Gathered got, int needed, Names names) {
    if (!got.differing().isEmpty()) {
      return "%s signed OTHER ANSWERS at the same frontier, so a hub is faulty or lying. Ask another hub."
          .formatted(Words.some(got.differing().stream().map(names::hub).toList()));
    }
    String why =
        got.silent().isEmpty()
            ? "too few that can are in reach"
            : Words.some(got.silent().stream().map(names::hub).toList()) + " did not in time";
    return "%s must sign the same answers, and %s. Try again, or ask another hub."
        .formatted(Words.count(needed, "more hub"), why);
  }

  private static byte[] encoded(Confirmation confirmation) {
    Encoder out = new Encoder();
    confirmation.write(out);
    return out.toByteArray();
  }
}
