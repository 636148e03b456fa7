package muster.lab.large;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import muster.api.Words;
import muster.client.read.HubClient;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.proof.field.Circle;
import muster.proof.field.ValueFields;
import muster.proof.log.Op;
import muster.proof.merge.Comparison;
import muster.proof.merge.Filter;
import muster.proof.merge.Grouping;
import muster.proof.merge.Page;
import org.jspecify.annotations.Nullable;

/** Times questions about the survey's rows, and checks their answers against SQLite's. */
final class QuestionTrials {
  private static final int REPEATS = 7;
  private static final String BY_TWO_SQL =
      "select v->>'district', v->>'severity', count(*) from casualty group by 1, 2";
  private static final Question CASUALTIES = Question.ofPrefix("casualty", "");
  static final Question BY_TWO =
      CASUALTIES.counted(new Grouping(List.of("district", "severity"), null));

  /**
   * {@code sql} gives the keys of a list or the rows of a count, and is null if SQLite lacks those
   * records.
   */
  private record Trial(String name, Question question, @Nullable String sql) {}

  private final SoleHub hub;
  private final SurveyRows survey;
  private final BiConsumer<String, String> figures;

  QuestionTrials(SoleHub hub, SurveyRows survey, BiConsumer<String, String> figures) {
    this.hub = hub;
    this.survey = survey;
    this.figures = figures;
  }

  /** Ends with a kill of the hub, and a count straight after its start. */
  void run() throws IOException, InterruptedException {
    survey.load();
    hub.client().prove(CheckingReader.FRESH);
    figures.accept("Questions, ms", "results, first, median, worst of the rest; SQLite's best");
    for (Trial trial : trials()) {
      time(trial);
    }
    for (int first = 4; first < 8; first++) {
      hub.dropCachedFiles();
      time(
          new Trial(
              "A page of reports, from disk",
              Question.ofPrefix(Draw.series(Op.LOG, 0).kind(), "" + first),
              null));
    }
    figures.accept(
        "Most resident memory with questions",
        Words.megabytes(hub.client().status().counters().peakRssBytes()));
    hub.kill();
    hub.start();
    hub.awaitIndex(0);
    time(new Trial("Count by two, just restarted", BY_TWO, BY_TWO_SQL));
  }

  private List<Trial> trials() throws IOException, InterruptedException {
    long lately = survey.timeOfLatest(450);
    String near =
        "2 * 6371.0088 * asin(sqrt(pow(sin(radians((v->>'lat') - 27.6) / 2), 2) + cos(radians(27.6))"
            + " * cos(radians(v->>'lat')) * pow(sin(radians((v->>'lon') - 83.2) / 2), 2))) <= 25";
    Filter nearby = Filter.NONE.within(Circle.parse("27.6,83.2,25"));
    Grouping total = new Grouping(List.of(), ValueFields.WHOLE);
    return List.of(
        new Trial("Count by two fields", BY_TWO, BY_TWO_SQL),
        new Trial(
            "The latest 450",
            CASUALTIES.where(Filter.NONE.between(lately, null)),
            "select key from casualty where time >= " + lately),
        new Trial(
            "Closed roads nearby",
            Question.ofPrefix("road", "")
                .where(nearby.and("state", Comparison.Operator.EQUAL, "closed")),
            "select distinct key from road where v->>'state' = 'closed' and " + near),
        new Trial(
            "Old casualties nearby",
            CASUALTIES.where(nearby.and("age", Comparison.Operator.GREATER, "87")),
            "select key from casualty where v->>'age' > 87 and " + near),
        new Trial(
            "One phone number",
            CASUALTIES.where(Filter.NONE.and("phone", Comparison.Operator.EQUAL, "+977-1234567")),
            "select key from casualty where v->>'phone' = '+977-1234567'"),
        new Trial(
            "Sum of distinct amounts",
            CASUALTIES.counted(new Grouping(List.of("district"), "grant")),
            "select v->>'district', count(*), sum(cast(round(100 * (v->>'grant')) as int)) from casualty group by 1"),
        new Trial(
            "A page of many matches",
            CASUALTIES.where(Filter.NONE.and("severity", Comparison.Operator.UNEQUAL, "minor")),
            null),
        new Trial("A page of reports", Question.ofPrefix(Draw.series(Op.LOG, 0).kind(), "3"), null),
        new Trial(
            "Total of 1,111 sums",
            Question.ofPrefix(Draw.series(Op.ADD, 0).kind(), "23").counted(total),
            null),
        new Trial(
            "Contested roads",
            Question.of(new Question.ContestedKeys("road", "").whole()).withLimit(Page.MAX_LIMIT),
            null),
        new Trial(
            "Contested keys of 900 units",
            Question.of(new Question.ContestedKeys(Draw.series(Op.SET, 0).kind(), ""))
                .withLimit(Page.MAX_LIMIT),
            null));
  }

  /** The hub and SQLite take turns. */
  private void time(Trial trial) throws IOException, InterruptedException {
    List<Double> millis = new ArrayList<>();
    double sqliteMillis = Double.POSITIVE_INFINITY;
    List<JsonNode> results = List.of();
    for (int i = 0; i <= REPEATS; i++) {
      long startNanos = System.nanoTime();
      results = ask(trial.question, i, hub.client());
      millis.add(millisSince(startNanos));
      if (trial.sql != null && i < 3) {
        startNanos = System.nanoTime();
        List<String> expected = survey.sql(trial.sql);
        sqliteMillis = Math.min(sqliteMillis, millisSince(startNanos));
        if (!results.stream()
            .map(QuestionTrials::line)
            .sorted()
            .toList()
            .equals(expected.stream().sorted().toList())) {
          throw new IllegalStateException(trial.name + ": the hub and SQLite differ");
        }
      }
    }
    List<Double> rest = millis.stream().skip(1).sorted().toList();
    figures.accept(
        trial.name,
        String.format(
            Locale.ROOT,
            "%,6d %9.1f %7.1f %7.1f" + (trial.sql == null ? "" : " %7.1f"),
            results.size(),
            millis.getFirst(),
            rest.get(REPEATS / 2),
            rest.getLast(),
            sqliteMillis));
  }

  /**
   * Each turn has another limit, so that the hub cannot give an answer that it has kept. A question
   * with the highest gets all its pages.
   */
  static List<JsonNode> ask(Question question, int turn, HubClient hub) throws IOException {
    Question own = question.withLimit(Math.max(question.limit(), Page.FIRST.limit()) - turn % 100);
    Reading page = hub.query(own, ReadOptions.RECENT);
    List<JsonNode> results = new ArrayList<>(page.results());
    while (page.cursor() != null && question.limit() == Page.MAX_LIMIT) {
      page = hub.query(own.withCursor(page.cursor()), ReadOptions.RECENT);
      results.addAll(page.results());
    }
    return results;
  }

  /** As SQLite prints it, with sums in hundredths. */
  private static String line(JsonNode result) {
    if (!result.has("by")) {
      return result.path("key").asText();
    }
    return result
            .path("by")
            .valueStream()
            .map(label -> label.asText("") + "|")
            .collect(Collectors.joining())
        + result.path("count")
        + (result.has("sum") ? "|" + result.path("sum").decimalValue().movePointRight(2) : "");
  }

  static double millisSince(long startNanos) {
    return (double) (System.nanoTime() - startNanos) / 1e6;
  }
}
