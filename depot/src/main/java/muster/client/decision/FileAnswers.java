package muster.client.decision;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import muster.api.SelectParameters;
import muster.client.read.KeyDoubt;
import muster.client.read.Names;
import muster.client.read.RowTotals;
import muster.proof.codec.Bytes;
import muster.proof.file.ProvedAnswers;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Place;
import muster.proof.merge.Query;
import muster.proof.merge.Result;
import org.jspecify.annotations.Nullable;

/** The questions that a proof file answers, the results on its pages, and their doubts. */
public final class FileAnswers {
  private final List<Query> questions = new ArrayList<>();
  private final List<Result> results = new ArrayList<>();
  private final Set<KeyDoubt> doubts = new LinkedHashSet<>();
  private final List<JsonNode> groups = new ArrayList<>();
  private final List<RowTotals> summaries = new ArrayList<>();
  private boolean whole = true;

  public FileAnswers(ProvedAnswers file, Names names) {
    List<Bytes> queries = file.queries();
    List<Bytes> answers = file.answers();
    @Nullable Place expected = null;
    Set<Keys> doubted = new LinkedHashSet<>();
    Set<Keys> examined = new HashSet<>();
    for (int page = 0; page < queries.size(); page++) {
      Query query = Query.decode(queries.get(page).toArray());
      Answer answer = Answer.decode(answers.get(page).toArray());
      if (query instanceof Query.Doubts(Keys keys, _, _)) {
        doubts.addAll(KeyDoubt.firstIn(answer, keys, names));
        examined.add(keys);
        continue;
      }
      if (query instanceof Query.Overruled(Keys key, _) && page > 0) {
        if (answer.summary() != null) {
          doubts.add(KeyDoubt.deniedRecords(key));
        }
        continue;
      }
      if (query instanceof Query.Values values) {
        doubts.addAll(KeyDoubt.among(answer));
        if (answer.summary() != null) {
          doubted.add(values.keys());
        }
      }
      groups.addAll(RowTotals.groupsOf(query, answer));
      Stream.ofNullable(RowTotals.of(query, answer)).forEach(summaries::add);
      if (query instanceof Query.Select select && answer.summary() != null) {
        answer.summary().doubted().forEach(key -> doubted.add(Keys.one(select.keys().kind(), key)));
      }
      Query question = query.with(Page.FIRST);
      if (expected == null || !question.equals(questions.getLast())) {
        whole &= expected == null;
        expected = null;
        questions.add(question);
      }
      whole &= Objects.equals(query.page().after(), expected);
      expected = answer.next();
      // What only would be must not pass for what is.
      results.addAll(query instanceof Query.WithPending ? List.of() : answer.results());
    }
    whole &= expected == null;
    doubted.stream()
        .filter(key -> !examined.contains(key))
        .map(KeyDoubt::more)
        .forEach(doubts::add);
    for (Query question : questions) {
      // A hub signs doubts key by key, so no file shows that a prefix has no others.
      if (!doubts.isEmpty()
          && question instanceof Query.Values(Keys keys, _)
          && !keys.exact()
          && !examined.contains(keys)) {
        doubts.add(KeyDoubt.more(keys));
      }
    }
  }

  /** Each page is signed alone, so a valid file may still lack some. */
  public boolean whole() {
    return whole;
  }

  public List<Result> results() {
    return results;
  }

  /** Those of its counts. */
  public List<JsonNode> groups() {
    return groups;
  }

  public List<RowTotals> summaries() {
    return summaries;
  }

  public List<KeyDoubt> doubts() {
    return List.copyOf(doubts);
  }

  public List<String> questions(Names names) {
    return questions.stream().map(question -> describe(question, names)).toList();
  }

  public boolean asksForContested() {
    return questions.stream().anyMatch(Query.Contested.class::isInstance);
  }

  /** Whether it asks about the kind {@code decision}. */
  public boolean asksForDecisions() {
    return questions.stream()
        .anyMatch(question ->
            (question instanceof Query.Values values && values.keys().kind().equals(Decision.KIND))
                || (question instanceof Query.History history
                    && history.keys().kind().equals(Decision.KIND)));
  }

  private static String describe(Query query, Names names) {
    return switch (query) {
      case Query.Values values -> describe(values.keys());
      case Query.History history -> describe(history.keys()) + " --history";
      case Query.Select select ->
          describe(select.keys())
              + (select.history() ? " --history" : "")
              + SelectParameters.options(select);
      case Query.Overruled overruled -> describe(overruled.keys()) + ", overruled reports";
      case Query.WithPending(Query asked) ->
          describe(asked, names) + ", if pending records counted";
      case Query.Doubts doubts -> describe(doubts.keys()) + ", doubts";
      case Query.Newest newest -> describe(newest.keys()) + ", newest report";
      case Query.Named named -> describe(named.keys()) + ", amounts named " + named.name();
      case Query.Counts counts -> describe(counts.keys()) + ", counts";
      case Query.Sheets sheets -> describe(sheets.keys()) + ", sheets";
      case Query.Requested one -> describe(one.keys()) + ", a request of " + names.unit(one.unit());
      case Query.Contested contested -> describe(contested.keys()) + " --contested";
      case Query.Unit unit -> "--unit " + names.unit(unit.unit()) + " --from " + unit.from();
    };
  }

  private static String describe(Keys keys) {
    String narrowing = keys.text().isEmpty() ? "" : " --prefix " + keys.text();
    return "--kind " + keys.kind() + (keys.exact() ? " --key " + keys.text() : narrowing);
  }
}
