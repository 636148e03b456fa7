package muster.client.decision;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import muster.client.read.Names;
import muster.client.read.Question;
import muster.client.unit.UnitFolder;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/** What a decision must ask a hub. Some questions follow from the answers to others. */
final class DecisionQuestions {
  /** Keeps a long {@code log} value from filling the decision's proof. */
  private static final int MAX_ROWS = 100;

  private final Terms terms;

  /** The ids of this unit and of those whose name it took, by the names that a hub knows. */
  private final Map<String, Long> holders = new LinkedHashMap<>();

  /** For an auditor, who asks nothing about refs. */
  DecisionQuestions(Terms terms) {
    this.terms = terms;
  }

  DecisionQuestions(Terms terms, UnitFolder folder) {
    this(terms);
    UnitInfo self = folder.self();
    Names names = new Names(folder.roster());
    holders.put(self.name(), self.id());
    names.roster().predecessors(self.id()).forEach(id -> holders.put(names.unit(id), id));
  }

  /** The id of a unit that one of these questions names. */
  long idOf(String holder) {
    return Objects.requireNonNull(holders.get(holder));
  }

  /** The canonical query for the first page of one of these questions. */
  Query queryOf(Question question, QueryVersion version) throws IOException {
    Page page = question.limit() == 0 ? Page.FIRST : Page.first(question.limit());
    return AskedQueries.queryOf(question.subject(), page.abridging().in(version), this::idOf);
  }

  /** Those on its keys that wait for no answer. */
  SequencedMap<Question, Item> first(long nowMillis) {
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

  /** What else must be asked of an item after this answer, given the {@link #first} questions. */
  List<Question> following(Question asked, Answer answer, Item item, Map<Question, Item> first) {
    Stream<Question> onItem = first.keySet().stream().filter(one -> item.equals(first.get(one)));
    return terms.judged().contains(item)
        ? following(asked.subject(), answer, onItem).toList()
        : List.of();
  }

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

  /** Those that show whether the unit's later records are new to each sum that they change. */
  List<Question> histories(Grounds read, @Nullable LaterRecords later) {
    List<Question> all = new ArrayList<>();
    for (Item item : terms.judged()) {
      Keys keys = item.keys();
      if (later != null && later.changesSum(keys)) {
        List<Question> questions = new ArrayList<>(List.of(counts(item)));
        if (later.needsHistory(keys)) {
          questions.add(Question.historyOf(keys.kind(), keys.text()).withLimit(Page.MAX_LIMIT));
        }
        all.addAll(questions);
        if (read.hasPending(item)) {
          questions.forEach(one -> all.add(one.withPending()));
        }
      }
    }
    return all;
  }

  static Question counts(Item item) {
    return Question.of(new Question.CountsOn(item.keys().kind(), item.keys().text()));
  }

  /**
   * Those that find a decision which took stock under the ref. A restored unit's outbox does not
   * know the refs that it skipped, nor a successor's those of its earlier keys.
   */
  List<Question> searchesOfDecisions() {
    return terms.takes().isEmpty()
        ? List.of()
        : searches(Decision.KIND, Take.everyIdOf(terms.ref())).toList();
  }

  /**
   * For a token that may not read decisions, and may still read what they took, from any of its
   * kinds. A hub's own token lists none, so the list may be that hub's word, and it must not be
   * able to leave out the kinds at hand.
   */
  List<Question> searchesOfTakes(List<String> readableKinds) {
    Set<String> kinds = new TreeSet<>(readableKinds);
    terms.items().forEach(item -> kinds.add(item.keys().kind()));
    return kinds.stream().flatMap(kind -> searches(kind, Take.everyStartOf(terms.ref()))).toList();
  }

  /** Those that find a cancellation of the ref, as it is spelt or otherwise. */
  List<Question> cancellations() {
    return terms.takes().isEmpty()
        ? List.of()
        : List.of(
            Question.historyOf(Cancellation.KIND, terms.ref()),
            Question.of(new Question.DoubtsOn(Cancellation.KIND, terms.ref())));
  }

  private Stream<Question> searches(String kind, List<String> requestIds) {
    return requestIds.stream()
        .flatMap(id ->
            holders.keySet().stream()
                .map(holder -> Question.of(new Question.RequestedOn(kind, null, holder, id))));
  }

  /**
   * How far this unit's clock is behind the witnesses', if that made the questions take reports of
   * the true present for those of a wrong clock. Otherwise 0.
   */
  long slownessIn(Grounds read, long nowMillis) {
    long witnessMillis = read.verdict().currency().latestMillis();
    return !terms.dated().isEmpty() && witnessMillis > nowMillis + ReportAge.MAX_AHEAD.toMillis()
        ? witnessMillis - nowMillis
        : 0;
  }
}
