package muster.hub.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import muster.hub.index.RandomLogs.Cut;
import muster.hub.index.answer.Lookup;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.kv.MemoryHome;
import muster.hub.index.store.HeavySeries;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.Answer;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Series;
import org.junit.jupiter.api.Test;

class LongReadsTest {
  private static final int NAMES = 12_000;
  private static final Query WATER = new Query.Values(Keys.one("stock", "water"), Page.FIRST);

  private final RandomLogs logs = new RandomLogs(0);
  private final Cut twice = logs.of(List.of(deliveries(), deliveries()));
  private final AtomicInteger lent = new AtomicInteger();
  private final AtomicInteger returned = new AtomicInteger();
  private final LongReads reads =
      new LongReads(() -> {
        lent.incrementAndGet();
        return returned::incrementAndGet;
      });

  @Test
  void aLongReadLendsItsTurnAndGoesOnInSlicesAndTheNextNeedsNeither() {
    Index index = new Index(new MemoryHome());
    IndexTest.catchUp(index, logs.holdings(twice));
    AtomicInteger slices = new AtomicInteger();
    LongFunction<Answer> read =
        work -> {
          slices.incrementAndGet();
          return index.read(
              twice.frontier(),
              twice.roster(),
              source -> new Lookup(WATER, source.limitedTo(work)).answer());
        };

    assertThat(reads.run(read)).isEqualTo(twice.merge(WATER));
    assertThat(slices.getAndSet(0)).isBetween(2, 4);
    assertThat(reads.run(read)).isEqualTo(twice.merge(WATER));
    assertThat(List.of(slices.get(), lent.get(), returned.get())).containsOnly(1);
  }

  @Test
  void aReadOfWhichNothingIsKeptStillEnds() {
    String answer =
        reads.run(work -> {
          if (work < 100 * LongReads.FIRST_SLICE_WORK) {
            throw new QuerySource.SliceEnded();
          }
          return "done";
        });

    assertThat(answer).isEqualTo("done");
  }

  @Test
  void aKeyWithManyFlagsIsReadAheadAlsoAfterARestart() {
    MemoryHome home = new MemoryHome();
    try (Index index = new Index(home)) {
      IndexTest.catchUp(index, logs.holdings(twice));
    }
    Index index = new Index(home);
    IndexTest.catchUp(index, logs.holdings(twice));
    Series heavy = index.heavyAfter(null);
    assertThat(index.heavyAfter(heavy)).isNull();

    HeavySeries.queriesOn(heavy)
        .forEach(query -> index.answer(query, twice.frontier(), twice.roster()));

    Query doubts = new Query.Doubts(WATER.keys(), Page.FIRST, DoubtRules.THIRD);
    for (Query query : List.of(WATER, doubts)) {
      Answer withNothingToJudge =
          index.read(
              twice.frontier(),
              twice.roster(),
              source -> new Lookup(query, source.limitedTo(0)).answer());
      assertThat(withNothingToJudge).isEqualTo(twice.merge(query));
    }
  }

  private static List<FieldRecord> deliveries() {
    FieldRecord one =
        FieldRecord.of("stock", "water", Op.ADD, 0, "", List.of(), new byte[] {'1'}, new byte[0]);
    return IntStream.range(0, NAMES)
        .mapToObj(i -> one.with(Details.NONE.withName("WB-" + i)))
        .toList();
  }
}
