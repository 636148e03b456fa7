package muster.hub.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import muster.hub.index.kv.MemoryHome;
import muster.hub.index.table.KindTablesTest;
import muster.proof.merge.Answer;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Result;
import muster.proof.merge.RowSummary;
import muster.proof.roster.Roster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Holds the index to the merge, and the merge to a naive script, on filters and counts. The logs
 * have forks, revocations, grants, sheets, names, counts and copies.
 */
class QuestionsTwinTest {
  private static final int FIRST_SEED = Integer.getInteger("muster.firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("muster.seeds", 150);

  @Test
  void theIndexAnswersAsTheMergeDoesAtNewAndOldFrontiers() {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      RandomLogs logs = RandomLogs.withPhones(seed);
      RandomQuestions questions = new RandomQuestions(logs.random);
      RandomQuestions more = new RandomQuestions(new Random(seed));
      Roster roster = logs.revocations(Math.max(0, seed % 4 - 1)).getLast();
      Roster limited = logs.withGrants(roster);
      try (Index index = logs.index(new MemoryHome())) {
        for (RandomLogs.Cut held : logs.deliveries(8)) {
          IndexTest.catchUp(index, logs.holdings(held));
          RandomLogs.Cut newest = new RandomLogs.Cut(held.logs(), roster);
          for (RandomLogs.Cut at : List.of(newest, newest, logs.below(held))) {
            IndexTest.assertPagesMatch(index, questions.question(), at, "seed " + seed);
            IndexTest.assertPagesMatch(
                index,
                new Query.Contested(Keys.all(RandomDetails.KIND), Page.FIRST),
                at,
                "seed " + seed);
          }
          RandomLogs.Cut granted = new RandomLogs.Cut(held.logs(), limited);
          for (Query query :
              List.of(
                  more.question(), new Query.Contested(Keys.all(RandomDetails.KIND), Page.FIRST))) {
            IndexTest.assertPagesMatch(index, query, granted, "seed " + seed);
          }
        }
      }
    }
  }

  @Test
  void savedTablesAnswerAsTheMergeDoesThroughRestartsAndPowerCuts(@TempDir Path folder) {
    Query contested = new Query.Contested(Keys.all(RandomDetails.KIND), Page.FIRST);
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      RandomLogs logs = RandomLogs.withPhones(seed);
      RandomQuestions questions = new RandomQuestions(logs.random);
      FlakyHome home = new FlakyHome();
      home.folder = folder;
      for (RandomLogs.Cut held : logs.deliveries(8)) {
        try (Index index = logs.index(home)) {
          IndexTest.catchUp(index, logs.holdings(held));
          for (Query query : List.of(contested, questions.question(), questions.question())) {
            IndexTest.assertPagesMatch(index, query, held, "seed " + seed);
          }
          if (logs.random.nextInt(3) > 0) {
            KindTablesTest.save(index, RandomDetails.KIND);
          }
        }
        if (logs.random.nextInt(5) == 0) {
          home.losePower(logs.random);
        }
      }
    }
  }

  @Test
  void theMergeAnswersAsAScriptDoesThatReadsEverything() {
    List<RowSummary> seen = new ArrayList<>();
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      RandomLogs logs = RandomLogs.withPhones(seed);
      RandomQuestions questions = new RandomQuestions(logs.random);
      for (int i = 0; i < 6; i++) {
        RandomLogs.Cut at = logs.below(logs.all());
        Query.Select query = questions.question().with(Page.first(25));
        NaiveSelection naive = new NaiveSelection(query, at);
        seen.add(naive.summary());

        assertThat(Query.decode(query.encode())).isEqualTo(query);
        assertThat(at.merge(query).summary())
            .as("seed %d, %s", seed, query)
            .isEqualTo(seen.getLast());
        assertThat(allRows(query, at))
            .as("seed %d, %s", seed, query)
            .isEqualTo(query.grouping() == null ? naive.listed() : List.of());
      }
    }
    assertThat(seen).anyMatch(one -> one.lacking().stream().anyMatch(rows -> rows > 0));
    assertThat(seen.stream().flatMap(one -> one.groups().stream()))
        .anyMatch(group -> group.contested() > 0)
        .anyMatch(group -> group.inDoubt() > 0 && group.inDoubt() < group.count())
        .anyMatch(group -> group.alsoReported() > 0)
        .anyMatch(group -> group.sum().scale() > 0 && group.summed() < group.count());
  }

  private static List<Result> allRows(Query.Select first, RandomLogs.Cut at) {
    List<Result> rows = new ArrayList<>();
    for (Answer page = at.merge(first);
        ;
        page = at.merge(first.with(first.page().startingAfter(page.next())))) {
      page.results()
          .forEach(
              row -> rows.addAll(row instanceof Result.Log log ? log.reports() : List.of(row)));
      if (page.next() == null) {
        return rows;
      }
    }
  }
}
