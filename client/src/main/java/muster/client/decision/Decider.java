package muster.client.decision;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.client.outbox.IdInUseException;
import muster.client.read.ApiException;
import muster.client.read.Evidence;
import muster.client.read.HubClient;
import muster.client.read.Names;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.proof.check.Checker;
import muster.proof.check.Verdict;
import muster.proof.crypto.Hash;
import muster.proof.file.Label;
import muster.proof.file.ProofFile;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import org.jspecify.annotations.Nullable;

/** Reads all that a decision needs at one frontier, and checks the hub's proof before using it. */
final class Decider {
  /** Keeps a long {@code log} value from filling the decision's proof. */
  private static final int MAX_ROWS = 100;

  private static final int MAX_SILENT = 1_000;
  private static final int MAX_UNOFFERED = 100;

  private final Terms terms;
  private final OwnKnowledge known;
  private final Checker checker;

  /** The token may not read a key that blocks nothing. */
  private static final class ForbiddenRead extends IOException {
    private static final long serialVersionUID = 1;

    final transient Item item;

    ForbiddenRead(Item item) {
      this.item = item;
    }
  }

  Decider(Terms terms, OwnKnowledge known, Checker checker) {
    this.terms = terms;
    this.known = known;
    this.checker = checker;
  }

  /**
   * Waits up to {@code fresh} for a proof whose witnesses follow a nonce made here, so that a go
   * depends on no clock. Whatever the hub does, there is a ruling, so an override can be recorded.
   *
   * @throws IdInUseException if the terms take stock, and their ref already has
   */
  Ruling decide(Dispatcher.HubOpener opener, Duration fresh) throws IOException {
    if (!terms.takes().isEmpty() && known.hasUsed(Take.idOf(terms.ref()))) {
      throw new IdInUseException(terms.ref());
    }
    HubClient hub;
    try {
      hub = opener.open();
    } catch (IOException e) {
      return unread(String.valueOf(e.getMessage()));
    }
    try {
      return known.read(fresh, options -> judge(hub, options, 0));
    } catch (IdInUseException e) {
      throw e;
    } catch (ForbiddenRead e) {
      return new Decider(terms.withoutRead(e.item), known, checker).decide(opener, fresh);
    } catch (IOException e) {
      return unread(String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      return unread(
          "The hub's proof is not valid: " + e.getMessage() + ". Ask another hub of this cluster.");
    }
  }

  /**
   * @param slowMillis how far this unit's clock is known to be behind the hubs'
   */
  private Ruling judge(HubClient hub, ReadOptions options, long slowMillis) throws IOException {
    Hash nonce = Hash.random(new SecureRandom());
    long nowMillis = System.currentTimeMillis() + slowMillis;
    List<Reading> readings = read(hub, questions(nowMillis), options.withChallenge(nonce));
    String advice =
        readings.stream()
            .flatMap(reading -> reading.reasons().stream())
            .distinct()
            .collect(Collectors.joining(" "));
    if (readings.getLast().evidence() == null) {
      return unread(advice);
    }
    if (hasTakenAt(hub, Hash.fromHex(readings.getLast().evidence().proofHash()))) {
      throw new IdInUseException(terms.ref());
    }
    ProofFile file = Evidence.toFile(readings.stream().map(Reading::evidence).toList());
    boolean complete =
        file.reads().stream().allMatch(r -> r.attestation().label() == Label.COMPLETE);
    Verdict.Valid valid = checker.check(file, complete ? nonce : null).orThrow();
    Grounds grounds = new Grounds(file, valid);
    known.noteShown(terms.judged().stream().flatMap(grounds::answersOn));
    if (complete) {
      known.require(valid);
    }
    long witnessMillis = grounds.newestWitnessMillis();
    if (slowMillis == 0
        && !terms.dated().isEmpty()
        && witnessMillis > nowMillis + ReportAge.MAX_AHEAD.toMillis()) {
      // The question took reports of the true present for those of a wrong clock.
      return judge(hub, options, witnessMillis - nowMillis);
    }
    return Ruling.of(terms, Occasion.now(), grounds, advice, unheard(readings.getFirst(), grounds));
  }

  /** A restored unit's outbox does not know the refs that it skipped. */
  private boolean hasTakenAt(HubClient hub, Hash proof) throws IOException {
    if (terms.takes().isEmpty()) {
      return false;
    }
    try {
      return isUsed(hub, proof, Decision.KIND, terms.ref(), Take.idOf(terms.ref()));
    } catch (ApiException e) {
      if (e.httpStatus() != HttpURLConnection.HTTP_FORBIDDEN) {
        throw e;
      }
    }
    // A token that may not read decisions may still read what they took, from any of its kinds.
    for (String kind : hub.allKinds(hub.kinds(null, ReadOptions.RECENT.citing(proof)))) {
      if (isUsed(hub, proof, kind, null, Take.subtractionsOf(terms.ref()))) {
        return true;
      }
    }
    return false;
  }

  private boolean isUsed(
      HubClient hub, Hash proof, String kind, @Nullable String key, String requestId)
      throws IOException {
    var subject = new Question.RequestedOn(kind, key, known.folder().self().name(), requestId);
    Reading found =
        hub.query(Question.of(subject).canonicalOnly(), ReadOptions.RECENT.citing(proof));
    Evidence evidence = found.evidence();
    if (evidence == null) {
      throw new IOException(String.join(" ", found.reasons()));
    }
    return !evidence.decoded().results().isEmpty();
  }

  private Ruling unread(String cause) {
    return Ruling.unread(terms, Occasion.now(), cause);
  }

  private Decision.Unheard unheard(Reading reading, Grounds grounds) {
    Set<String> authors =
        terms.items().stream()
            .flatMap(grounds::authors)
            .map(new Names(grounds.verdict().roster())::unit)
            .collect(Collectors.toSet());
    return new Decision.Unheard(
        reading.silent().size(),
        reading.silent().stream()
            .sorted(Comparator.comparing(unit -> !authors.contains(unit)))
            .limit(MAX_SILENT)
            .toList(),
        Stream.concat(known.beyond(grounds.verdict().frontier()), reading.unoffered().stream())
            .distinct()
            .limit(MAX_UNOFFERED)
            .map(Reading.Range::text)
            .toList());
  }

  private SequencedMap<Question, Item> questions(long nowMillis) {
    SequencedMap<Question, Item> questions = new LinkedHashMap<>();
    for (Item item : terms.items()) {
      Keys keys = item.keys();
      questions.put(Question.ofKey(keys.kind(), keys.text()).withLimit(MAX_ROWS), item);
      questions.put(Question.of(new Question.OverruledOn(keys.kind(), keys.text())), item);
    }
    for (Item item : terms.judged()) {
      Keys keys = item.keys();
      questions.put(
          Question.of(new Question.DoubtsOn(keys.kind(), keys.text())).withLimit(Page.MAX_LIMIT),
          item);
    }
    long untilMillis = nowMillis + ReportAge.MAX_AHEAD.toMillis();
    for (Item item : terms.dated()) {
      Keys keys = item.keys();
      questions.put(
          Question.of(new Question.NewestOn(keys.kind(), keys.text(), untilMillis, false)), item);
    }
    return questions;
  }

  /**
   * Stops at a reading with no evidence. The proof comes last, so a slow link cannot outlast it.
   */
  private List<Reading> read(
      HubClient hub, SequencedMap<Question, Item> questions, ReadOptions first) throws IOException {
    if (questions.isEmpty()) {
      return List.of(hub.prove(first));
    }
    List<Reading> readings = new ArrayList<>();
    ReadOptions options = first;
    while (!questions.isEmpty()) {
      Map.Entry<Question, Item> asked = questions.pollFirstEntry();
      boolean last = questions.isEmpty();
      Reading reading;
      try {
        reading = hub.query(asked.getKey().canonicalOnly(), last ? options.withProof() : options);
      } catch (ApiException e) {
        boolean forbidden = e.httpStatus() == HttpURLConnection.HTTP_FORBIDDEN;
        throw forbidden && !terms.judged().contains(asked.getValue())
            ? new ForbiddenRead(asked.getValue())
            : e;
      }
      readings.add(reading);
      if (reading.evidence() == null) {
        break;
      }
      options = ReadOptions.RECENT.citing(Hash.fromHex(reading.evidence().proofHash()));
      Item item = asked.getValue();
      if (asked.getKey().subject() instanceof Question.Keyed(String kind, String key, _, _)
          && terms.judged().contains(item)
          && Grounds.needsLastChange(reading.evidence().decoded())) {
        questions.put(Question.of(new Question.NewestOn(kind, key, Long.MAX_VALUE, true)), item);
      }
    }
    return readings;
  }
}
