package muster.hub.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.hub.index.IndexTest.catchUp;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import muster.hub.index.RandomLogs.Cut;
import muster.hub.index.RandomLogs.Log;
import muster.hub.index.kv.MemoryHome;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.SheetSample;
import org.junit.jupiter.api.Test;

/** The index must flag each sum that has alike sheets, in whatever order their rows reach it. */
class AlikeSheetsTest {
  private static final Query DOUBTS =
      new Query.Doubts(Keys.all("supply"), Page.FIRST, DoubtRules.THIRD);

  @Test
  void theIndexFindsWhatTheMergeFinds() {
    int doubted = 0;
    for (int seed = 0; seed < 100; seed++) {
      RandomLogs logs = new RandomLogs(seed);
      Cut all = logs.of(Stream.generate(() -> sheets(logs.random)).limit(3).toList());
      Index index = logs.index(new MemoryHome());
      catchUp(index, logs.holdings(logs.below(all)));
      catchUp(index, logs.holdings(all));

      IndexTest.assertPagesMatch(index, DOUBTS, all, "seed " + seed);
      doubted += all.merge(DOUBTS).results().isEmpty() ? 0 : 1;
    }
    assertThat(doubted).isBetween(20, 90);
  }

  @Test
  void twoBranchesOfOneUnitAreInDoubtAsTwoUnitsAre() {
    int doubted = 0;
    for (int seed = 0; seed < 100; seed++) {
      RandomLogs logs = new RandomLogs(seed);
      List<FieldRecord> trunk = sheets(logs.random);
      List<List<FieldRecord>> tips = List.of(sheets(logs.random), sheets(logs.random));
      Cut whole =
          logs.of(
              tips.stream()
                  .map(tip -> Stream.concat(trunk.stream(), tip.stream()).toList())
                  .toList());
      long unit = whole.logs().getFirst().unit();
      Cut forked =
          RandomLogs.cut(
              whole.logs().stream().map(log -> new Log(unit, log.records(), log.roots())).toList(),
              whole.roster());
      Index index = logs.index(new MemoryHome());
      catchUp(index, logs.holdings(logs.below(forked)));
      catchUp(index, logs.holdings(forked));

      IndexTest.assertPagesMatch(index, DOUBTS, forked, "seed " + seed);
      int doubts = logs.of(tips).merge(DOUBTS).results().size();
      assertThat(forked.merge(DOUBTS).results()).as("seed " + seed).hasSize(doubts);
      doubted += doubts == 0 ? 0 : 1;
    }
    assertThat(doubted).isBetween(10, 90);
  }

  private static List<FieldRecord> sheets(Random random) {
    List<FieldRecord> rows = new ArrayList<>();
    for (int sheet = 0; sheet < 2; sheet++) {
      String id = "import:%016x:".formatted(random.nextLong());
      byte[] blob =
          new SheetSample(Set.of(random.nextInt(12), 12 + random.nextInt(12)), false).encode();
      for (int row = 0; row < 3; row++) {
        String key = "item-" + random.nextInt(10);
        rows.add(
            FieldRecord.of(
                "supply", key, Op.ADD, 0, id + row, List.of(), "1".getBytes(UTF_8), blob));
      }
    }
    return rows;
  }
}
