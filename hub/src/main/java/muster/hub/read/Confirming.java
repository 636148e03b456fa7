package muster.hub.read;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import muster.api.Words;
import muster.api.print.ResultJson;
import muster.client.read.ApiException;
import muster.client.read.ConfirmationReply;
import muster.client.read.Names;
import muster.hub.index.Caller;
import muster.hub.index.IndexBehindException;
import muster.hub.index.QueryIndex;
import muster.proof.codec.Bytes;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.file.Answers;
import muster.proof.file.Confirmation;
import muster.proof.file.HubRoster;
import muster.proof.file.Proof;
import muster.proof.file.ShortClaim;
import muster.proof.file.ShortProof;
import muster.proof.log.Frontier;
import muster.proof.log.StateTrees;
import muster.proof.merge.Answer;
import muster.proof.merge.Query;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.protocol.node.Gathered;
import muster.protocol.node.Wanted;
import muster.protocol.prove.ShortClaims;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import muster.protocol.wire.ConfirmMessage;
import org.jspecify.annotations.Nullable;

/** Gets a reader other hubs' signatures on this hub's answers. */
final class Confirming {
  /** Each keeps its queries at this hub and at a few others. */
  private static final int MAX_AT_ONCE = 256;

  private static final int MAX_ANSWER_BYTES = 16 << 20;

  /** With the queries and the units, they must fit one message to a peer. */
  private static final int MAX_CURRENCY_BYTES = 768 << 10;

  private static final Duration INDEX_WAIT = Duration.ofSeconds(2);

  private final QueryIndex index;
  private final Function<Wanted, CompletableFuture<Gathered>> protocol;
  private final StateTrees trees = new StateTrees();
  private final Semaphore places = new Semaphore(MAX_AT_ONCE);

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

  /** Has other hubs check the proof's currency too, and signs with them. */
  ShortProof shorten(
      SharedProof proof, Answers answers, Duration wait, HubView view, SigningKey key)
      throws ApiException, InterruptedException {
    Roster roster = proof.claim().roster();
    Branch rosterLog = view.holdings().branchWith(roster.entry());
    if (proof.claim().asOf() == null
        || rosterLog == null
        || !roster.quorum().contains(view.hub())) {
      throw new ApiException(
          409,
          "Only a complete read at a hub in service has a short proof. Read again, or ask another hub.");
    }
    HubRoster hubs = HubRoster.of(roster, rosterLog.seal(), rosterLog);
    Roster hubsAlone = hubs.fold(roster.cluster());
    List<Bytes> pages = answerAgain(answers, proof);
    Proof full = proof.claim().proof();
    var shortening =
        new ConfirmMessage.Shortening(
            Objects.requireNonNull(full.layout()).currency(), unitsIn(pages, hubsAlone));
    if (shortening.currency().length() > MAX_CURRENCY_BYTES) {
      throw new ApiException(
          503, "This proof's witnesses are too far apart for a short proof. Read again.");
    }
    ShortClaim claim = ShortClaims.of(view.holdings(), proof.frontier(), shortening, trees);
    Hash digest = claim.digest(hubsAlone.entry().root(), answers);
    List<Confirmation> signatures =
        new ArrayList<>(List.of(Confirmation.sign(roster.cluster(), key, view.hub(), digest)));
    int needed = roster.quorum().liars();
    if (needed > 0) {
      Gathered got =
          await(
              ask(
                  new Wanted(
                      roster,
                      proof.frontier(),
                      answers,
                      needed,
                      wait.toMillis(),
                      shortening,
                      digest)));
      if (got.confirmations().isEmpty()) {
        throw new ApiException(503, reason(got, needed, new Names(roster)));
      }
      signatures.addAll(got.confirmations());
    }
    signatures.sort(Comparator.comparingInt(Confirmation::hub));
    List<ShortProof.Bare> witnesses =
        full.parse().testimonies().stream()
            .map(one -> new ShortProof.Bare(one.witness().inventory(), one.witness().standing()))
            .filter(witness -> witness.inventory().timeMillis() >= claim.asOfMillis())
            .toList();
    return new ShortProof(hubs, witnesses, claim, answers.queries(), pages, signatures);
  }

  /** The hashes are only the reader's word, and this hub is about to sign for them. */
  private List<Bytes> answerAgain(Answers answers, SharedProof proof) throws ApiException {
    List<byte[]> pages = answersAt(answers, proof.frontier(), proof.claim().roster());
    if (pages.size() < answers.queries().size()) {
      throw new ApiException(
          503,
          "The answer is over 16 MiB, or cannot be read here now. Narrow the query, or ask another hub.");
    }
    if (!pages.stream().map(Hash::of).toList().equals(answers.hashes())) {
      throw ApiException.badRequest("Those are not this hub's answers at that proof.");
    }
    return pages.stream().map(Bytes::of).toList();
  }

  /** The units that a reader is shown by name. */
  private static List<Long> unitsIn(List<Bytes> pages, Roster withoutUnits) {
    Map<Long, String> units = new TreeMap<>();
    ResultJson render =
        new ResultJson(new Names(withoutUnits, id -> units.computeIfAbsent(id, _ -> "")), false);
    pages.forEach(page -> Answer.decode(page.toArray()).results().forEach(render::utf8));
    return units.keySet().stream().limit(Roster.MAX_UNITS).toList();
  }

  private CompletableFuture<Gathered> ask(Wanted wanted) throws ApiException {
    if (!places.tryAcquire()) {
      throw new ApiException(
          503, "This hub is waiting for too many confirmations. Try again, or ask another hub.");
    }
    CompletableFuture<Gathered> asked = protocol.apply(wanted);
    var _ = asked.whenComplete((_, _) -> places.release());
    return asked;
  }

  /** Null if all are the same, and empty if they cannot be given. */
  private @Nullable List<byte[]> newest(Answers answers, SharedProof proof, Holdings held) {
    if (held.frontier().equals(proof.frontier())) {
      return null;
    }
    List<byte[]> newest = answersAt(answers, held.frontier(), held.roster());
    return newest.stream().map(Hash::of).toList().equals(answers.hashes()) ? null : newest;
  }

  /** Empty if they cannot be given. */
  private List<byte[]> answersAt(Answers answers, Frontier frontier, Roster roster) {
    try (var _ = ReadLimiter.lend()) {
      if (!index.reaches(frontier, roster, INDEX_WAIT)) {
        return List.of();
      }
    }
    List<byte[]> pages = new ArrayList<>();
    long bytes = 0;
    try {
      for (Bytes query : answers.queries()) {
        Query asked = Query.decode(query.toArray());
        pages.add(index.answer(asked, frontier, roster, Duration.ZERO).encode());
        bytes += pages.getLast().length;
        if (bytes > MAX_ANSWER_BYTES) {
          return List.of();
        }
      }
    } catch (IndexBehindException | DamagedException _) {
      return List.of();
    }
    return pages;
  }

  private static Gathered await(CompletableFuture<Gathered> asked)
      throws ApiException, InterruptedException {
    try (var _ = ReadLimiter.lend()) {
      return Caller.await(asked::get);
    } catch (ExecutionException _) {
      throw new ApiException(503, "The hub is stopping. Ask another hub.");
    }
  }

  private static String reason(Gathered got, int needed, Names names) {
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
