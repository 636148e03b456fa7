package muster.client.decision;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.client.outbox.IdInUseException;
import muster.client.read.ApiException;
import muster.client.read.ConfirmationReply;
import muster.client.read.Evidence;
import muster.client.read.HubReads;
import muster.client.read.Names;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.proof.check.Checker;
import muster.proof.check.Verdict;
import muster.proof.codec.Bytes;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.Attested;
import muster.proof.file.Label;
import muster.proof.file.ProofFile;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/** Reads all that a decision needs at one frontier, and checks the hub's proof before using it. */
final class Decider {
  /** Keeps a long {@code log} value from filling the decision's proof. */
  private static final int MAX_ROWS = 100;

  private static final int MAX_SILENT = 1_000;
  private static final int MAX_UNOFFERED = 100;

  /** For a confirmation. A backlog that had only just begun may be in the first read's frontier. */
  private static final Duration FIRST_WAIT = Duration.ofSeconds(2);

  /** For one that a go does not need, since the cluster is still being upgraded. */
  private static final Duration OPTIONAL_WAIT = Duration.ofMillis(500);

  private static final String NONE_GIVEN = "The hub gave none.";
  private static final String UNSAVED =
      "It rests on records that are not saved, and that no other hub could confirm in time.";
  private static final String ONE_HUB_ADVICE = " --one-hub goes on this hub's word, on record.";

  /** A read whose proof has passed the checker. */
  private record Read(Reading first, Grounds grounds, String advice) {
    boolean isComplete() {
      return grounds.verdict().label() == Label.COMPLETE;
    }
  }

  /**
   * @param mayImprove whether only a confirmation is lacking, which another attempt may get
   */
  private record Attempt(Ruling ruling, boolean mayImprove) {}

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
    HubReads hub;
    try {
      hub = opener.open();
    } catch (IOException e) {
      return unread(String.valueOf(e.getMessage()));
    }
    try {
      return rule(hub, fresh);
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

  /** Reads again, and waits longer each time, for as long as only a confirmation is lacking. */
  private Ruling rule(HubReads hub, Duration fresh) throws IOException {
    if (terms.oneHub()) {
      return known.read(fresh, options -> ruleOnAll(hub, options, ""));
    }
    long endNanos = System.nanoTime() + fresh.toNanos();
    Duration left = fresh;
    Ruling unconfirmed = null;
    for (Duration wait = FIRST_WAIT;
        ;
        wait = Collections.min(List.of(wait.multipliedBy(2), left))) {
      Duration patience = wait;
      Attempt attempt = known.read(left, options -> ruleOnConfirmed(hub, options, patience));
      if (!attempt.mayImprove()) {
        // The time may have run out before this read was complete.
        boolean complete = attempt.ruling().decision().ageMillis() != null;
        return complete || unconfirmed == null ? attempt.ruling() : unconfirmed;
      }
      unconfirmed = attempt.ruling();
      LockSupport.parkNanos(OwnKnowledge.READ_AGAIN.toNanos());
      left = Duration.ofNanos(endNanos - System.nanoTime());
      if (left.compareTo(OwnKnowledge.READ_AGAIN) < 0) {
        return unconfirmed;
      }
    }
  }

  /** From all that the hub holds, and so from its word alone. */
  private Ruling ruleOnAll(HubReads hub, ReadOptions options, String unconfirmed)
      throws IOException {
    Read read = readChecked(hub, options, 0);
    if (!read.isComplete()) {
      return ruling(read, read.grounds(), read.advice());
    }
    known.require(read.grounds().verdict());
    return ruling(read, read.grounds(), unconfirmed);
  }

  /**
   * A go must follow twice: from the confirmed answers with this unit's later records, and from all
   * that the hub holds, which may have a closure that no other hub has yet.
   */
  private Attempt ruleOnConfirmed(HubReads hub, ReadOptions options, Duration wait)
      throws IOException {
    long startNanos = System.nanoTime();
    Read read = readChecked(hub, options.withConfirmable(true), 0);
    if (!read.isComplete()) {
      return new Attempt(ruling(read, read.grounds(), read.advice()), false);
    }
    Verdict.Valid proof = read.grounds().verdict();
    if (!proof.lacksConfirmation() || terms.items().isEmpty()) {
      known.require(proof);
      return new Attempt(ruling(read, read.grounds(), ""), false);
    }
    LaterRecords later = known.requireSaved(proof);
    boolean needed = terms.needsConfirmation(proof, known.now());
    // A link on which the read was slow will be as slow again.
    Duration patience = needed ? wait.plusNanos(System.nanoTime() - startNanos) : OPTIONAL_WAIT;
    ProofFile file = withHistories(hub, read.grounds().file(), later);
    ConfirmationReply reply =
        hub.confirm(file, Collections.min(List.of(patience, ReadOptions.MAX_FRESH)), true);
    if (reply.disputed() && !needed) {
      throw new IOException(reply.reason());
    }
    file = reply.addTo(file);
    Grounds signed = new Grounds(file, checker.check(file).orThrow());
    String why = Objects.requireNonNullElse(reply.reason(), NONE_GIVEN) + ONE_HUB_ADVICE;
    Ruling ruling =
        later != null && later.fit(terms.judged(), signed)
            ? ruling(read, signed.with(later), why)
            : null;
    boolean met = ruling != null && ruling.decision().meetsItsTerms();
    if (ruling == null || !newestAgrees(signed, reply.newest(), met)) {
      Ruling all = ruleOnAll(hub, options, met ? why : UNSAVED + ONE_HUB_ADVICE);
      ruling = ruling != null && met && all.decision().meetsItsTerms() ? ruling : all;
    }
    Decision made = ruling.decision();
    return new Attempt(
        ruling, made.meetsItsTerms() && !made.unmet().isEmpty() && !reply.disputed());
  }

  private ProofFile withHistories(HubReads hub, ProofFile file, @Nullable LaterRecords later)
      throws IOException {
    List<Attested> reads = new ArrayList<>(file.reads());
    for (Keys keys : later == null ? List.<Keys>of() : later.addedTo()) {
      var history = new Question.Keyed(keys.kind(), keys.text(), true, true);
      if (terms.judged().stream().anyMatch(item -> item.keys().equals(keys))) {
        reads.add(
            signed(hub, Question.of(history).withLimit(Page.MAX_LIMIT), file.proof().hash())
                .attested());
      }
    }
    return new ProofFile(file.proof(), reads);
  }

  /** Whether the hub's newest answers meet the terms if {@code met}, and otherwise do not. */
  private boolean newestAgrees(Grounds signed, @Nullable List<byte[]> newest, boolean met) {
    try {
      Grounds all =
          newest == null ? signed : signed.supposing(newest.stream().map(Bytes::of).toList());
      return !all.showsUsedId() && terms.decide(all, known.now(), "", null).meetsItsTerms() == met;
    } catch (MalformedException _) {
      // They could not be given, or call for a question that was not asked.
      return false;
    }
  }

  /**
   * @param slowMillis how far this unit's clock is known to be behind the hubs'
   */
  private Read readChecked(HubReads hub, ReadOptions options, long slowMillis) throws IOException {
    Hash nonce = Hash.random(new SecureRandom());
    long nowMillis = known.now().timeMillis() + slowMillis;
    List<Reading> readings = read(hub, questions(nowMillis), options.withChallenge(nonce));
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
    evidence.addAll(searchesForRef(hub, Hash.fromHex(last.proofHash())));
    ProofFile file = Evidence.toFile(evidence);
    boolean complete =
        file.reads().stream().allMatch(r -> r.attestation().label() == Label.COMPLETE);
    Grounds grounds = new Grounds(file, checker.check(file, complete ? nonce : null).orThrow());
    if (grounds.showsUsedId()) {
      throw new IdInUseException(terms.ref());
    }
    known.noteShown(terms.judged().stream().flatMap(grounds::answersOn));
    if (slowMillis == 0 && !terms.dated().isEmpty()) {
      long witnessMillis = grounds.newestWitnessMillis();
      if (witnessMillis > nowMillis + ReportAge.MAX_AHEAD.toMillis()) {
        // The question took reports of the true present for those of a wrong clock.
        return readChecked(hub, options, witnessMillis - nowMillis);
      }
    }
    return new Read(readings.getFirst(), grounds, advice);
  }

  private Ruling ruling(Read read, Grounds grounds, String advice) {
    return Ruling.of(terms, known.now(), grounds, advice, unheard(read.first(), grounds));
  }

  /** A restored unit's outbox does not know the refs that it skipped. */
  private List<Evidence> searchesForRef(HubReads hub, Hash proof) throws IOException {
    if (terms.takes().isEmpty()) {
      return List.of();
    }
    try {
      return List.of(
          search(hub, proof, Keys.one(Decision.KIND, terms.ref()), Take.idOf(terms.ref())));
    } catch (ApiException e) {
      if (e.httpStatus() != HttpURLConnection.HTTP_FORBIDDEN) {
        throw e;
      }
    }
    // A token that may not read decisions may still read what they took, from any of its kinds.
    List<Evidence> searches = new ArrayList<>();
    for (String kind : hub.allKinds(ReadOptions.RECENT.citing(proof))) {
      searches.add(search(hub, proof, Keys.all(kind), Take.subtractionsOf(terms.ref())));
    }
    return searches;
  }

  private Evidence search(HubReads hub, Hash proof, Keys keys, String requestId)
      throws IOException {
    UnitInfo self = known.folder().self();
    String key = keys.exact() ? keys.text() : null;
    Evidence found =
        signed(
            hub,
            Question.of(new Question.RequestedOn(keys.kind(), key, self.name(), requestId)),
            proof);
    MalformedException.require(
        Query.decode(found.attested().attestation().query().toArray())
            .equals(new Query.Requested(keys, self.id(), requestId, Page.FIRST)),
        "it answers another question");
    return found;
  }

  private static Evidence signed(HubReads hub, Question question, Hash proof) throws IOException {
    Reading reading = hub.query(question.canonicalOnly(), ReadOptions.RECENT.citing(proof));
    Evidence evidence = reading.evidence();
    if (evidence == null) {
      throw new IOException(String.join(" ", reading.reasons()));
    }
    return evidence;
  }

  private Ruling unread(String cause) {
    return Ruling.unread(terms, known.now(), cause);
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
            .toList(),
        reading.refusals());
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
      HubReads hub, SequencedMap<Question, Item> questions, ReadOptions first) throws IOException {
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
