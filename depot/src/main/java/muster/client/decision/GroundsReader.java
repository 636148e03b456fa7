package muster.client.decision;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import muster.api.TokenGrant;
import muster.client.outbox.IdInUseException;
import muster.client.read.ApiException;
import muster.client.read.Evidence;
import muster.client.read.HubReads;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.proof.check.Checker;
import muster.proof.crypto.Hash;
import muster.proof.file.Attested;
import muster.proof.file.Label;
import muster.proof.file.ProofFile;
import org.jspecify.annotations.Nullable;

/** Reads all that a decision needs, a question at a time, and checks the full proof. */
final class GroundsReader {
  /** A read whose proof has passed the checker. */
  record Read(Reading withProof, Grounds grounds, String advice) {
    boolean isComplete() {
      return grounds.verdict().label() == Label.COMPLETE;
    }
  }

  /** The token may not read a key that blocks nothing. */
  static final class ForbiddenRead extends IOException {
    final transient Item item;

    ForbiddenRead(Item item) {
      this.item = item;
    }
  }

  private final HubReads hub;
  private final Terms terms;
  private final OwnKnowledge known;
  private final Checker checker;
  private final DecisionQuestions questions;

  GroundsReader(HubReads hub, Terms terms, OwnKnowledge known, Checker checker) {
    this.hub = hub;
    this.terms = terms;
    this.known = known;
    this.checker = checker;
    this.questions = new DecisionQuestions(terms, known.folder());
  }

  /**
   * Its witnesses follow a nonce made here, so that a go depends on no clock.
   *
   * @throws IdInUseException if the terms take stock, and the hub shows that their ref already has
   */
  Read readChecked(ReadOptions options) throws IOException {
    return readChecked(options, 0);
  }

  /**
   * @param slowMillis how far this unit's clock is known to be behind the hubs'
   */
  private Read readChecked(ReadOptions options, long slowMillis) throws IOException {
    Hash nonce = Hash.random(new SecureRandom());
    long nowMillis = known.now().timeMillis() + slowMillis;
    List<Reading> readings = read(questions.first(nowMillis), options.withChallenge(nonce));
    String advice =
        readings.stream()
            .flatMap(reading -> reading.reasons().stream())
            .distinct()
            .collect(Collectors.joining(" "));
    Evidence last = readings.getLast().evidence();
    if (last == null) {
      throw new IOException(advice);
    }
    List<Evidence> evidence = new ArrayList<>(readings.stream().map(Reading::evidence).toList());
    evidence.addAll(searchesForRef(Hash.fromHex(last.proofHash())));
    ProofFile file = Evidence.toFile(evidence);
    boolean complete =
        file.reads().stream().allMatch(r -> r.attestation().label() == Label.COMPLETE);
    Grounds grounds = new Grounds(file, checker.check(file, complete ? nonce : null).orThrow());
    if (grounds.showsUsedId() || isRefCancelled(file.proof().hash())) {
      throw new IdInUseException(terms.ref());
    }
    known.noteShown(terms.judged().stream().flatMap(grounds::answersOn));
    if (slowMillis == 0 && questions.slownessIn(grounds, nowMillis) > 0) {
      return readChecked(options, questions.slownessIn(grounds, nowMillis));
    }
    Reading withProof = readings.getLast();
    List<Reading.Range> unoffered =
        readings.stream()
            .flatMap(reading -> reading.gaps().unoffered().stream())
            .distinct()
            .toList();
    return new Read(
        withProof.relabelled(withProof.status(), withProof.reasons(), unoffered), grounds, advice);
  }

  /** The file, with what shows whether those records are new to each sum that they change. */
  ProofFile withHistories(Grounds read, @Nullable LaterRecords later) throws IOException {
    ProofFile file = (ProofFile) read.file();
    List<Attested> reads = new ArrayList<>(file.reads());
    signed(questions.histories(read, later), file.proof().hash())
        .forEach(one -> reads.add(one.attested()));
    return new ProofFile(file.proof(), reads);
  }

  private List<Evidence> searchesForRef(Hash proof) throws IOException {
    try {
      return signed(questions.searchesOfDecisions(), proof);
    } catch (ApiException e) {
      requireForbidden(e, Decision.KIND);
    }
    return signed(
        questions.searchesOfTakes(readableKinds(hub, ReadOptions.RECENT.citing(proof))), proof);
  }

  /** By the authority's word if the token has it, and otherwise by the hub's. */
  static List<String> readableKinds(HubReads hub, ReadOptions options) throws IOException {
    TokenGrant grant = hub.grant();
    List<String> granted = grant != null ? grant.kinds() : null;
    return granted != null ? granted : hub.allKinds(options);
  }

  /**
   * Not confirmed, since a hub could as well refuse the token. A take that passes all the same is
   * subtracted, and is in doubt beside a cancelled one.
   */
  private boolean isRefCancelled(Hash proof) throws IOException {
    try {
      return signed(questions.cancellations(), proof).stream()
          .map(Evidence::decoded)
          .anyMatch(listed -> Cancellation.isAmong(terms.ref(), listed));
    } catch (ApiException e) {
      requireForbidden(e, Cancellation.KIND);
      return false;
    }
  }

  /** Throws any other refusal, and one of a kind that the authority has granted. */
  private void requireForbidden(ApiException refusal, String kind) throws ApiException {
    TokenGrant grant = hub.grant();
    if (refusal.httpStatus() != HttpURLConnection.HTTP_FORBIDDEN
        || (grant != null && grant.reads(kind))) {
      throw refusal;
    }
  }

  private List<Evidence> signed(List<Question> asked, Hash proof) throws IOException {
    List<Evidence> all = new ArrayList<>();
    for (Question question : asked) {
      Reading reading = ask(question, ReadOptions.RECENT.citing(proof));
      if (reading.evidence() == null) {
        throw new IOException(String.join(" ", reading.reasons()));
      }
      all.add(reading.evidence());
    }
    return all;
  }

  /**
   * Stops at a reading with no evidence. The proof comes last, so a slow link cannot outlast it.
   */
  private List<Reading> read(Map<Question, Item> firsts, ReadOptions first) throws IOException {
    if (firsts.isEmpty()) {
      return List.of(hub.prove(first));
    }
    List<Reading> readings = new ArrayList<>();
    SequencedMap<Question, Item> left = new LinkedHashMap<>(firsts);
    ReadOptions options = first;
    while (!left.isEmpty()) {
      Map.Entry<Question, Item> asked = left.pollFirstEntry();
      Item item = asked.getValue();
      Reading reading;
      try {
        reading = ask(asked.getKey(), left.isEmpty() ? options.withProof() : options);
      } catch (ApiException e) {
        boolean forbidden = e.httpStatus() == HttpURLConnection.HTTP_FORBIDDEN;
        throw forbidden && !terms.judged().contains(item) ? new ForbiddenRead(item) : e;
      }
      readings.add(reading);
      if (reading.evidence() == null) {
        break;
      }
      options = ReadOptions.RECENT.citing(Hash.fromHex(reading.evidence().proofHash()));
      questions
          .following(asked.getKey(), reading.evidence().decoded(), item, firsts)
          .forEach(next -> left.put(next, item));
    }
    return readings;
  }

  private Reading ask(Question question, ReadOptions options) throws IOException {
    return new AskedQueries(hub, questions::idOf).ask(question, null, options);
  }
}
