package muster.client.decision;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

/** Reads all that a decision needs at one frontier, and checks the hub's proof before using it. */
final class Decider {
  /** Keeps a long {@code log} value from filling the decision's proof. */
  private static final int MAX_ROWS = 100;

  private static final int MAX_SILENT = 1_000;
  private static final int MAX_UNOFFERED = 100;

  private final Terms terms;
  private final OwnKnowledge known;
  private final Checker checker;

  Decider(Terms terms, OwnKnowledge known, Checker checker) {
    this.terms = terms;
    this.known = known;
    this.checker = checker;
  }

  /**
   * Waits up to {@code fresh} for a proof whose witnesses follow a nonce made here, so that a go
   * depends on no clock. Whatever the hub does, there is a ruling, so an override can be recorded.
   */
  Ruling decide(HubClient hub, Duration fresh) {
    Hash nonce = Hash.random(new SecureRandom());
    try {
      return judge(
          read(hub, known.narrow(ReadOptions.RECENT.withFresh(fresh).withChallenge(nonce))), nonce);
    } catch (IOException e) {
      return unread(String.valueOf(e.getMessage()));
    } catch (RuntimeException e) {
      return unread(
          "The hub's proof is not valid: " + e.getMessage() + ". Ask another hub of this cluster.");
    }
  }

  private Ruling judge(List<Reading> readings, Hash nonce) {
    String advice =
        readings.stream()
            .flatMap(reading -> reading.reasons().stream())
            .distinct()
            .collect(Collectors.joining(" "));
    if (readings.getLast().evidence() == null) {
      return unread(advice);
    }
    ProofFile file = Evidence.toFile(readings.stream().map(Reading::evidence).toList());
    boolean complete =
        file.reads().stream().allMatch(r -> r.attestation().label() == Label.COMPLETE);
    Verdict.Valid valid = checker.check(file, complete ? nonce : null).orThrow();
    String lack = complete ? known.objection(valid) : null;
    if (lack != null) {
      return unread(
          "This unit knows more than the hub's proof: " + lack + ". Ask a hub that is in service.");
    }
    Grounds grounds = new Grounds(file, valid);
    return Ruling.of(terms, Occasion.now(), grounds, advice, unheard(readings.getFirst(), grounds));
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

  private List<Question> questions() {
    List<Question> questions = new ArrayList<>();
    for (Item item : terms.items()) {
      Keys keys = item.keys();
      questions.add(Question.ofKey(keys.kind(), keys.text()).withLimit(MAX_ROWS));
      questions.add(Question.of(new Question.OverruledOn(keys.kind(), keys.text())));
    }
    for (Item item : terms.judged()) {
      Keys keys = item.keys();
      questions.add(
          Question.of(new Question.DoubtsOn(keys.kind(), keys.text())).withLimit(Page.MAX_LIMIT));
    }
    return questions;
  }

  /**
   * Stops at a reading with no evidence. The proof comes last, so a slow link cannot outlast it.
   */
  private List<Reading> read(HubClient hub, ReadOptions first) throws IOException {
    List<Question> questions = questions();
    if (questions.isEmpty()) {
      return List.of(hub.prove(first));
    }
    List<Reading> readings = new ArrayList<>();
    ReadOptions options = first;
    for (Question question : questions) {
      boolean last = readings.size() == questions.size() - 1;
      Reading reading = hub.query(question.canonicalOnly(), last ? options.withProof() : options);
      readings.add(reading);
      if (reading.evidence() == null) {
        break;
      }
      options = ReadOptions.RECENT.citing(Hash.fromHex(reading.evidence().proofHash()));
    }
    return readings;
  }
}
