package muster.client.decision;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.api.TokenGrant;
import muster.client.outbox.IdInUseException;
import muster.client.read.ApiException;
import muster.client.read.Evidence;
import muster.client.read.HubReads;
import muster.client.read.Names;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.proof.check.Checker;
import muster.proof.crypto.Hash;
import muster.proof.file.Attested;
import muster.proof.file.Label;
import muster.proof.file.ProofFile;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/** Reads all that a decision needs at one frontier of one hub, and checks the proof. */
final class GroundsReader {
  /** Keeps a long {@code log} value from filling the decision's proof. */
  private static final int MAX_ROWS = 100;

  /** A read whose proof has passed the checker. */
  record Read(Reading withProof, Grounds grounds, String advice) {
    boolean isComplete() {
      return grounds.verdict().label() == Label.COMPLETE;
    }
  }

  /** The token may not read a key that blocks nothing. */
  static final class ForbiddenRead extends IOException {
    private static final long serialVersionUID = 1;

    final transient Item item;

    ForbiddenRead(Item item) {
      this.item = item;
    }
  }

  private final HubReads hub;
  private final Terms terms;
  private final OwnKnowledge known;
  private final Checker checker;

  /** The ids of this unit and of those whose name it took, by the names that a hub knows. */
  private final Map<String, Long> holders = new LinkedHashMap<>();

  GroundsReader(HubReads hub, Terms terms, OwnKnowledge known, Checker checker) {
    this.hub = hub;
    this.terms = terms;
    this.known = known;
    this.checker = checker;
    UnitInfo self = known.folder().self();
    Names names = new Names(known.folder().roster());
    holders.put(self.name(), self.id());
    names.roster().predecessors(self.id()).forEach(id -> holders.put(names.unit(id), id));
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
    List<Reading> readings = read(questions(nowMillis), options.withChallenge(nonce));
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
    if (grounds.showsUsedId() || isRefCancelled(grounds)) {
      throw new IdInUseException(terms.ref());
    }
    known.noteShown(terms.judged().stream().flatMap(grounds::answersOn));
    if (slowMillis == 0 && !terms.dated().isEmpty()) {
      long witnessMillis = grounds.newestWitnessMillis();
      if (witnessMillis > nowMillis + ReportAge.MAX_AHEAD.toMillis()) {
        // The question took reports of the true present for those of a wrong clock.
        return readChecked(options, witnessMillis - nowMillis);
      }
    }
    Reading withProof = readings.getLast();
    List<Reading.Range> unoffered =
        readings.stream().flatMap(reading -> reading.unoffered().stream()).distinct().toList();
    return new Read(
        withProof.relabelled(withProof.status(), withProof.reasons(), unoffered), grounds, advice);
  }

  /** The file, with what shows whether those records are new to each sum that they change. */
  ProofFile withHistories(Grounds read, @Nullable LaterRecords later) throws IOException {
    ProofFile file = read.file();
    if (later == null) {
      return file;
    }
    List<Attested> reads = new ArrayList<>(file.reads());
    Hash proof = file.proof().hash();
    for (Item item : terms.judged().stream().filter(one -> later.changesSum(one.keys())).toList()) {
      Keys keys = item.keys();
      List<Question> questions = new ArrayList<>();
      questions.add(Question.of(new Question.CountsOn(keys.kind(), keys.text())));
      if (later.needsHistory(keys)) {
        questions.add(Question.historyOf(keys.kind(), keys.text()).withLimit(Page.MAX_LIMIT));
      }
      for (Question question : questions) {
        reads.add(signed(question, proof).attested());
        if (read.hasPending(item)) {
          reads.add(signed(question.withPending(), proof).attested());
        }
      }
    }
    return new ProofFile(file.proof(), reads);
  }

  /**
   * A restored unit's outbox does not know the refs that it skipped, nor a successor's those of its
   * earlier keys.
   */
  private List<Evidence> searchesForRef(Hash proof) throws IOException {
    if (terms.takes().isEmpty()) {
      return List.of();
    }
    List<Evidence> searches = new ArrayList<>();
    try {
      for (String id : Take.everyIdOf(terms.ref())) {
        searches.addAll(search(proof, Keys.all(Decision.KIND), id));
      }
      return searches;
    } catch (ApiException e) {
      requireForbidden(e, Decision.KIND);
    }
    // A token that may not read decisions may still read what they took, from any of its kinds.
    // A hub's own token lists none, so the list is that hub's word, and it must not be able to
    // leave out the kinds at hand.
    TokenGrant grant = hub.grant();
    List<String> granted = grant != null ? grant.kinds() : null;
    Set<String> kinds =
        new TreeSet<>(granted != null ? granted : hub.allKinds(ReadOptions.RECENT.citing(proof)));
    terms.items().forEach(item -> kinds.add(item.keys().kind()));
    for (String kind : kinds) {
      for (String start : Take.everyStartOf(terms.ref())) {
        searches.addAll(search(proof, Keys.all(kind), start));
      }
    }
    return searches;
  }

  /**
   * Not confirmed, since a hub could as well refuse the token. A take that passes all the same is
   * subtracted, and is in doubt beside a cancelled one.
   */
  private boolean isRefCancelled(Grounds read) throws IOException {
    if (terms.takes().isEmpty()) {
      return false;
    }
    try {
      Hash proof = read.file().proof().hash();
      Question notices = Question.historyOf(Cancellation.KIND, terms.ref());
      Question speltOtherwise = Question.of(new Question.DoubtsOn(Cancellation.KIND, terms.ref()));
      return Cancellation.isAmong(signed(notices, proof).decoded())
          || Cancellation.isAmong(signed(speltOtherwise, proof).decoded());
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

  private List<Evidence> search(Hash proof, Keys keys, String requestId) throws IOException {
    String key = keys.exact() ? keys.text() : null;
    List<Evidence> found = new ArrayList<>();
    for (String holder : holders.keySet()) {
      found.add(
          signed(
              Question.of(new Question.RequestedOn(keys.kind(), key, holder, requestId)), proof));
    }
    return found;
  }

  private Evidence signed(Question question, Hash proof) throws IOException {
    Reading reading = ask(question, ReadOptions.RECENT.citing(proof));
    Evidence evidence = reading.evidence();
    if (evidence == null) {
      throw new IOException(String.join(" ", reading.reasons()));
    }
    return evidence;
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
  private List<Reading> read(SequencedMap<Question, Item> questions, ReadOptions first)
      throws IOException {
    if (questions.isEmpty()) {
      return List.of(hub.prove(first));
    }
    List<Reading> readings = new ArrayList<>();
    Map<Question, Item> firsts = new LinkedHashMap<>(questions);
    ReadOptions options = first;
    while (!questions.isEmpty()) {
      Map.Entry<Question, Item> asked = questions.pollFirstEntry();
      boolean last = questions.isEmpty();
      Reading reading;
      try {
        reading = ask(asked.getKey(), last ? options.withProof() : options);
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
      if (terms.judged().contains(item)) {
        Stream<Question> onItem =
            firsts.keySet().stream().filter(one -> item.equals(firsts.get(one)));
        following(asked.getKey().subject(), reading.evidence().decoded(), onItem)
            .forEach(next -> questions.put(next, item));
      }
    }
    return readings;
  }

  /** What else must be asked of a key after this answer, given its first questions. */
  private static Stream<Question> following(
      Question.Subject asked, Answer answer, Stream<Question> firsts) {
    return switch (asked) {
      case Question.Keyed(String kind, String key, _, _) when Grounds.needsLastChange(answer) ->
          Stream.of(Question.of(new Question.NewestOn(kind, key, Long.MAX_VALUE, true)));
      case Question.OverruledOn _ when answer.summary() != null ->
          firsts.filter(one -> !one.subject().equals(asked)).map(Question::withPending);
      case Question.WithPending(Question.Subject inner) ->
          following(inner, answer, firsts).map(Question::withPending);
      default -> Stream.empty();
    };
  }

  private Reading ask(Question question, ReadOptions options) throws IOException {
    return new AskedQueries(hub, name -> Objects.requireNonNull(holders.get(name)))
        .ask(question, null, options);
  }
}
