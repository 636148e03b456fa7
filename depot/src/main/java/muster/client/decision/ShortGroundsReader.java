package muster.client.decision;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import muster.api.TokenGrant;
import muster.client.outbox.IdInUseException;
import muster.client.read.ApiException;
import muster.client.read.HubReads;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.read.ShortReply;
import muster.client.read.ShortRequest;
import muster.proof.check.CheckedProof;
import muster.proof.check.ShortVerdict;
import muster.proof.codec.Bytes;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.ShortProof;
import muster.proof.merge.Answer;
import muster.proof.merge.QueryVersion;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Asks all that a decision needs in one request, and checks the short proof. If an answer calls for
 * a further question, it asks them all again, so that they share a frontier.
 */
final class ShortGroundsReader {
  /** What came of asking. */
  sealed interface Outcome {}

  /**
   * Answers that enough hubs have signed, and that have all that the unit has seen saved.
   *
   * @param later see {@link OwnKnowledge#requireSaved}
   * @param newest see {@link ShortReply.Proved#newest}
   */
  record Confirmed(
      GroundsReader.Read read, @Nullable LaterRecords later, @Nullable List<Bytes> newest)
      implements Outcome {}

  /**
   * There is no short proof that will do.
   *
   * @param complete whether the hub says that its own copy is
   * @param late see {@link ShortReply.Unproved#late}
   */
  record Lacking(boolean complete, boolean late) implements Outcome {}

  private final HubReads hub;
  private final Terms terms;
  private final OwnKnowledge known;
  private final Consumer<Grounds> shown;
  private final DecisionQuestions questions;
  private final Map<Question, Bytes> asked = new LinkedHashMap<>();
  private Map<Question, Item> first;
  private QueryVersion rules;
  private long askedMillis;
  private boolean knowsSlowness;

  /** For the refs under which stock was taken. */
  private List<Question> searches;

  private boolean searchesTakes;

  /** {@code shown} is told of all checked answers, even if no ruling may rest on them. */
  ShortGroundsReader(HubReads hub, Terms terms, OwnKnowledge known, Consumer<Grounds> shown)
      throws IOException {
    this.shown = shown;
    this.hub = hub;
    this.terms = terms;
    this.known = known;
    questions = new DecisionQuestions(terms, known.folder());
    rules = QueryVersion.latestAt(known.folder().roster());
    askedMillis = known.now().timeMillis();
    first = questions.first(askedMillis);
    searches = questions.searchesOfDecisions();
    TokenGrant grant = hub.grant();
    if (!searches.isEmpty() && grant != null && !grant.reads(Decision.KIND)) {
      searchTakes();
    }
    add(first.keySet());
    add(searches);
    add(questions.cancellations());
    if (known.awaitsQueued()) {
      add(terms.judged().stream().map(DecisionQuestions::counts).toList());
    }
  }

  /**
   * Its witnesses follow a nonce made here, so that a go depends on no clock.
   *
   * @param wait for other hubs' signatures
   * @throws IdInUseException if the terms take stock, and the hub shows that their ref already has
   */
  Outcome read(ReadOptions options, Duration wait) throws IOException {
    Roster own = known.folder().roster();
    List<Long> self = List.of(known.folder().self().id());
    while (true) {
      Hash nonce = Hash.random(new SecureRandom());
      var request = new ShortRequest(List.copyOf(asked.values()), own.entry(), self, true, true);
      ShortReply reply = hub.proveShort(request, options.withChallenge(nonce), wait);
      if (reply == null) {
        return new Lacking(false, false);
      }
      if (!(reply.outcome() instanceof ShortReply.Proved proved)) {
        return new Lacking(
            reply.label().complete(),
            reply.outcome() instanceof ShortReply.Unproved none && none.late());
      }
      // A client that has moved knows of records that this hub has yet to hear of.
      if (!reply.label().complete()) {
        throw new OwnKnowledge.QueuedRecordsMissing(String.join(" ", reply.label().reasons()));
      }
      CheckedProof verdict =
          ShortVerdict.under(List.of(proved.rosterAfter(own)), proved.proof(), nonce);
      if (verdict == null) {
        // Only a full proof shows the branch that the unit is on.
        return new Lacking(true, false);
      }
      MalformedException.require(proved.proof().frontier() != null, "it could not be audited");
      Confirmed confirmed = confirmed(reply.label(), proved, verdict);
      if (confirmed != null) {
        return confirmed;
      }
    }
  }

  /** Null if the answers call for more questions, which have then been added. */
  private @Nullable Confirmed confirmed(
      Reading label, ShortReply.Proved proved, CheckedProof verdict) throws IOException {
    if (!rules.isAtLeast(QueryVersion.latestAt(verdict.roster()))) {
      rules = QueryVersion.latestAt(verdict.roster());
      add(List.copyOf(asked.keySet()));
      return null;
    }
    ShortProof proof = proved.proof();
    Map<Bytes, Bytes> given = byQuery(proof.queries(), proof.answers());
    if (!searchesTakes && isWithheld(searches, Decision.KIND, given)) {
      searchTakes();
    }
    Set<Question> needed = onKeys(given);
    needed.addAll(searches);
    if (add(needed)) {
      return null;
    }
    Grounds grounds = new Grounds(only(needed, proof, given), verdict);
    if (grounds.showsUsedId() || isRefCancelled(given)) {
      throw new IdInUseException(terms.ref());
    }
    known.noteShown(terms.judged().stream().flatMap(grounds::answersOn));
    if (!knowsSlowness && questions.slownessIn(grounds, askedMillis) > 0) {
      knowsSlowness = true;
      askedMillis += questions.slownessIn(grounds, askedMillis);
      first = questions.first(askedMillis);
      add(first.keySet());
      return null;
    }
    shown.accept(grounds);
    if (verdict.confirmedBy().isEmpty()) {
      // With no other hub to wait for, the frontier has all that this one holds.
      known.require(verdict);
    }
    LaterRecords later = known.requireSaved(verdict);
    needed.addAll(questions.histories(grounds, later));
    if (add(needed)) {
      return null;
    }
    ShortProof kept = only(needed, proof, given);
    return new Confirmed(
        new GroundsReader.Read(label, new Grounds(kept, verdict), ""),
        later,
        newestOf(kept, proved));
  }

  /** The questions on the decision's keys, as far as these answers lead. */
  private Set<Question> onKeys(Map<Bytes, Bytes> given) throws IOException {
    Set<Question> needed = new LinkedHashSet<>();
    SequencedMap<Question, Item> left = new LinkedHashMap<>(first);
    while (!left.isEmpty()) {
      Map.Entry<Question, Item> next = left.pollFirstEntry();
      Item item = next.getValue();
      needed.add(next.getKey());
      Bytes answer = given.get(asked.get(next.getKey()));
      if (answer != null) {
        questions
            .following(next.getKey(), Answer.decode(answer.toArray()), item, first)
            .forEach(more -> left.put(more, item));
      } else if (asked.containsKey(next.getKey())) {
        throw terms.judged().contains(item)
            ? forbidden(item.keys().kind())
            : new GroundsReader.ForbiddenRead(item);
      }
    }
    return needed;
  }

  private boolean isRefCancelled(Map<Bytes, Bytes> given) throws IOException {
    List<Question> notices = questions.cancellations();
    return !isWithheld(notices, Cancellation.KIND, given)
        && notices.stream()
            .map(notice -> Objects.requireNonNull(given.get(asked.get(notice))))
            .anyMatch(answer -> Cancellation.isAmong(terms.ref(), Answer.decode(answer.toArray())));
  }

  /** Whether the hub left out any. It throws if the authority has granted that kind. */
  private boolean isWithheld(List<Question> some, String kind, Map<Bytes, Bytes> given)
      throws ApiException {
    boolean withheld = !some.stream().map(asked::get).allMatch(given::containsKey);
    TokenGrant grant = hub.grant();
    if (withheld && grant != null && grant.reads(kind)) {
      throw forbidden(kind);
    }
    return withheld;
  }

  private void searchTakes() throws IOException {
    searchesTakes = true;
    searches = questions.searchesOfTakes(GroundsReader.readableKinds(hub, ReadOptions.RECENT));
  }

  /** Says whether any is new. */
  private boolean add(Collection<Question> more) throws IOException {
    int before = asked.size();
    for (Question question : more) {
      asked.put(question, Bytes.of(questions.queryOf(question, rules).encode()));
    }
    return asked.size() > before;
  }

  /** The decision stores no other answer, so that none can stand in for one that it needs. */
  private ShortProof only(Set<Question> needed, ShortProof proof, Map<Bytes, Bytes> given) {
    Set<Bytes> queries = needed.stream().map(asked::get).collect(Collectors.toSet());
    MalformedException.require(given.keySet().containsAll(queries), "it leaves out an answer");
    return proof.only(queries::contains);
  }

  private static @Nullable List<Bytes> newestOf(ShortProof kept, ShortReply.Proved proved) {
    List<Bytes> queries = proved.proof().queries();
    List<Bytes> newest = proved.newest();
    return newest == null
        ? null
        : newest.size() == queries.size()
            ? kept.queries().stream().map(byQuery(queries, newest)::get).toList()
            : List.of();
  }

  private static Map<Bytes, Bytes> byQuery(List<Bytes> queries, List<Bytes> answers) {
    Map<Bytes, Bytes> all = new HashMap<>();
    for (int i = 0; i < queries.size(); i++) {
      all.putIfAbsent(queries.get(i), answers.get(i));
    }
    return all;
  }

  private static ApiException forbidden(String kind) {
    return new ApiException(
        HttpURLConnection.HTTP_FORBIDDEN,
        "The hub says that this token may not read the kind " + kind + ".");
  }
}
