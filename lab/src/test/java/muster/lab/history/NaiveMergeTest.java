package muster.lab.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import muster.lab.history.HistoryBuilder.Log;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Restatement;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checker's merge and the product's were written apart, and must agree. */
class NaiveMergeTest {
  private static final int UNITS = 3;
  private static final int TRUNK = 12;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void agreesWithTheProductOnForksRepeatsAndSupersededRecords(boolean restates) {
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      List<List<FieldRecord>> records =
          IntStream.range(0, UNITS).<List<FieldRecord>>mapToObj(_ -> new ArrayList<>()).toList();
      ListedRecords source = new ListedRecords(records);
      HistoryBuilder story = new HistoryBuilder(4, UNITS, source);
      List<RecordId> ids = new ArrayList<>();
      List<Log> tips = new ArrayList<>();
      for (int unit = 0; unit < UNITS; unit++) {
        int forkAt = random.nextInt(TRUNK - 2);
        Log trunk = grow(story, Log.of(unit), TRUNK, records.get(unit), ids, random, restates);
        Log fork = grow(story, trunk.first(forkAt), 6, records.get(unit), ids, random, restates);
        story.wrote(0, trunk, 0);
        story.opened(1, trunk.first(forkAt), true);
        story.wrote(1, fork, forkAt);
        tips.add(trunk.first(random.nextInt(forkAt + 1, TRUNK + 1)));
        tips.add(fork.first(random.nextInt(forkAt + 1, forkAt + 7)));
      }
      HistoryBuilder.View view = story.proved(tips.toArray(Log[]::new));
      for (Read.Subject subject :
          List.of(
              new Read.Key("k", "a"),
              new Read.Key("k", "b"),
              new Read.Key("k", "none"),
              new Read.Log(1, 3))) {
        story.read(2, Read.Purpose.QUERY, 0, subject, Read.Label.HISTORICAL, view);
      }

      story.end(3, 0, view);
      Judgement judgement = HistoryChecker.check(List.of(story.history()), source, story.healthy());

      assertThat(judgement.tally().answers()).isEqualTo(4);
      assertThat(judgement.violations())
          .as("seed %d", seed)
          .extracting(Violation::kind)
          .containsOnly(Violation.Kind.NOT_SAVED, Violation.Kind.NOT_PROVED);
    }
  }

  private static Log grow(
      HistoryBuilder story,
      Log from,
      int count,
      List<FieldRecord> own,
      List<RecordId> ids,
      Random random,
      boolean restates) {
    List<Integer> serials = new ArrayList<>(from.serials());
    for (int i = 0; i < count; i++) {
      boolean supersedes = !ids.isEmpty() && random.nextInt(3) == 0;
      serials.add(own.size());
      own.add(
          FieldRecord.of(
              "k",
              random.nextBoolean() ? "a" : "b",
              Op.fromCode(random.nextInt(3)),
              random.nextInt(4),
              restates && !ids.isEmpty() && random.nextBoolean()
                  ? Restatement.requestId(
                      "0".repeat(16),
                      ids.get(random.nextInt(Math.max(0, ids.size() - 6), ids.size())))
                  : random.nextInt(3) == 0 ? "r" + random.nextInt(3) : "",
              supersedes ? List.of(ids.get(random.nextInt(ids.size()))) : List.of(),
              ("" + (own.size() - 5)).getBytes(UTF_8),
              new byte[random.nextInt(2)]));
      Entry entry = story.entry(new Log(from.unit(), serials));
      ids.add(new RecordId(entry.unit(), entry.size() - 1, entry.root()));
    }
    return new Log(from.unit(), serials);
  }
}
