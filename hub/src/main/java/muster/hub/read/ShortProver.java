package muster.hub.read;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.api.print.ResultJson;
import muster.client.read.ApiException;
import muster.client.read.Names;
import muster.client.read.Reading;
import muster.client.read.ShortReply.Outcome;
import muster.client.read.ShortReply.Proved;
import muster.client.read.ShortReply.Unproved;
import muster.client.read.ShortRequest;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.file.Answers;
import muster.proof.file.Confirmation;
import muster.proof.file.HubRoster;
import muster.proof.file.ShortProof;
import muster.proof.file.ShortReads;
import muster.proof.log.Entry;
import muster.proof.log.Run;
import muster.proof.log.StateTrees;
import muster.proof.merge.Answer;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.protocol.node.Gathered;
import muster.protocol.node.Wanted;
import muster.protocol.prove.Reasons;
import muster.protocol.prove.ShortDraft;
import muster.protocol.replica.Branch;
import muster.protocol.view.HubView;
import muster.protocol.wire.ConfirmMessage;
import org.jspecify.annotations.Nullable;

/** Makes short proofs. Other hubs check the proof's currency too, and this one signs with them. */
final class ShortProver {
  static final Unproved INCOMPLETE =
      new Unproved(
          "Only a complete read at a hub in service has a short proof. Read again, or ask another hub.",
          false);

  static final Unproved UNREAD =
      new Unproved(
          "The answer is over 16 MiB, or cannot be read here now. Narrow the query, or ask another hub.",
          false);

  /** With the queries and the units, they must fit one message to a peer. */
  private static final int MAX_CURRENCY_BYTES = 768 << 10;

  private final SigningKey key;
  private final Confirming confirming;
  private final StateTrees trees = new StateTrees();

  ShortProver(SigningKey key, Confirming confirming) {
    this.key = key;
    this.confirming = confirming;
  }

  /** One of version 2, for a proof that is complete at that age. */
  Outcome prove(
      SharedProof proof, ShortRequest request, long ageMillis, Duration wait, HubView view)
      throws ApiException, InterruptedException {
    if (!proof.roster().allows(ReleaseLevel.V0_5)) {
      return new Unproved("Such a short proof needs the roster at level 0.5.", false);
    }
    List<Bytes> pages = answersAt(proof, request.queries());
    return pages == null
        ? UNREAD
        : sign(
            proof,
            request,
            pages,
            new ConfirmMessage.FactsWanted(ageMillis, request.logs()),
            wait,
            wait,
            view);
  }

  /** The hashes are only the reader's word, so the answers are worked out again. */
  ShortProof proveFirstVersion(SharedProof proof, Answers answers, Duration wait, HubView view)
      throws ApiException, InterruptedException {
    List<Bytes> pages = answersAt(proof, answers.queries());
    if (pages != null && !Answers.hashing(answers.queries(), pages).equals(answers)) {
      throw ApiException.badRequest("Those are not this hub's answers at that proof.");
    }
    var request = new ShortRequest(answers.queries(), null, List.of(), false, false);
    return switch (pages == null ? UNREAD : sign(proof, request, pages, null, wait, wait, view)) {
      case Proved proved -> proved.proof();
      case Unproved none ->
          throw new ApiException(none.equals(INCOMPLETE) ? 409 : 503, none.reason());
    };
  }

  /** The label with only the first few units that are not heard, starting with the authors. */
  static Reading brief(Reading label, Outcome outcome, SharedProof proof) {
    Set<Long> authors =
        (outcome instanceof Proved proved ? proved.proof().answers() : List.<Bytes>of())
            .stream()
                .flatMap(page -> Answer.decode(page.toArray()).results().stream())
                .mapMultiToLong(Answered::addAuthors)
                .boxed()
                .collect(Collectors.toSet());
    List<Long> silent =
        proof.claim().reasons().silent().stream().map(Reasons.Silence::unit).toList();
    return label.withUnheard(
        Stream.concat(silent.stream().filter(authors::contains), silent.stream())
            .distinct()
            .limit(SilentUnits.SHORT_LIST)
            .map(new Names(proof.roster())::unit)
            .toList(),
        label.gaps().unoffered().stream().limit(SilentUnits.SHORT_LIST).toList());
  }

  private @Nullable List<Bytes> answersAt(SharedProof proof, List<Bytes> queries) {
    List<byte[]> pages = confirming.answersAt(queries, proof.frontier(), proof.roster());
    return pages.size() < queries.size() ? null : pages.stream().map(Bytes::of).toList();
  }

  /** {@code pages} are the answers to the request's queries. {@link Wanted} explains the waits. */
  Outcome sign(
      SharedProof proof,
      ShortRequest request,
      List<Bytes> pages,
      ConfirmMessage.@Nullable FactsWanted facts,
      Duration wait,
      Duration longest,
      HubView view)
      throws ApiException, InterruptedException {
    Roster roster = proof.roster();
    Branch rosterLog = view.holdings().branchWith(roster.entry());
    if (proof.claim().asOf() == null
        || rosterLog == null
        || !roster.quorum().contains(view.hub())) {
      return INCOMPLETE;
    }
    Entry known = request.roster();
    HubRoster hubs = known == null ? HubRoster.of(roster, rosterLog.seal(), rosterLog) : null;
    var shortening =
        new ConfirmMessage.Shortening(
            Objects.requireNonNull(proof.claim().proof().layout()).currency(),
            hubs == null ? List.of() : unitsIn(pages, hubs.fold(roster.cluster())),
            facts);
    if (shortening.currency().length() > MAX_CURRENCY_BYTES) {
      return new Unproved(
          "This proof's witnesses are too far apart for a short proof. Read again.", true);
    }
    ShortDraft draft =
        ShortDraft.of(view.hub(), view.holdings(), proof.frontier(), shortening, trees);
    Answers answers = Answers.hashing(request.queries(), pages);
    Hash digest = draft.digest(answers);
    int needed = roster.quorum().liars();
    CompletableFuture<Gathered> asked =
        needed == 0
            ? CompletableFuture.completedFuture(new Gathered(List.of(), List.of(), List.of()))
            : confirming.ask(
                new Wanted(
                    roster,
                    proof.frontier(),
                    answers,
                    needed,
                    wait.toMillis(),
                    longest.toMillis(),
                    shortening,
                    digest));
    List<byte[]> newest =
        request.withNewest() ? confirming.newest(answers, proof, view.holdings()) : null;
    Gathered got = Confirming.await(asked);
    if (got.confirmations().size() < needed) {
      return new Unproved(
          Confirming.reason(got, needed, new Names(roster)), got.differing().size() <= needed);
    }
    List<Confirmation> signatures = new ArrayList<>(got.confirmations());
    signatures.add(Confirmation.sign(roster.cluster(), key, view.hub(), digest));
    signatures.sort(Comparator.comparingInt(Confirmation::hub));
    return new Proved(
        new ShortProof(
            hubs,
            draft.witnesses(),
            draft.claim(),
            request.withSizes() ? draft.frontier() : null,
            ShortReads.of(request.queries(), pages),
            signatures),
        known == null ? null : recordsPast(known, roster, rosterLog),
        newest == null ? null : newest.stream().map(Bytes::of).toList());
  }

  static @Nullable Run recordsPast(Entry known, Roster roster, Branch log) {
    return known.size() < roster.size() && roster.hasPrefix(known)
        ? new Run(
            known.size(),
            null,
            roster.records().subList((int) known.size(), (int) roster.size()),
            log.seal().at(log, roster.size()))
        : null;
  }

  /** The units that a reader is shown by name. */
  private static List<Long> unitsIn(List<Bytes> pages, Roster withoutUnits) {
    Map<Long, String> units = new TreeMap<>();
    ResultJson render =
        new ResultJson(new Names(withoutUnits, id -> units.computeIfAbsent(id, _ -> "")), false);
    pages.forEach(page -> Answer.decode(page.toArray()).results().forEach(render::utf8));
    return units.keySet().stream().limit(Roster.MAX_UNITS).toList();
  }
}
