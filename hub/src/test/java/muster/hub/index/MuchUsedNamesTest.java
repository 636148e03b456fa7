package muster.hub.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import muster.hub.index.RandomLogs.Cut;
import muster.hub.index.answer.Lookup;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What one read keeps alive must not follow the number of a sum's names, or of a name's adds. It is
 * measured in a process of its own, as the growth of the heap after full collections.
 */
class MuchUsedNamesTest {
  private static final Keys WATER = Keys.one("stock", "water");
  private static final Query DOUBTS = new Query.Doubts(WATER, Page.first(10), DoubtRules.THIRD);
  private static final int ADDS = 240_000;
  private static final int MOVES_TO_FIRST_LOOK = 1 << 17;

  @ParameterizedTest
  @CsvSource({"named, 4", "renamed, 8", "waybills, 36"})
  void aReadKeepsLittle(String story, long maxMegabytes) throws IOException, InterruptedException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    Process read =
        new ProcessBuilder(
                java, "-Xmx2g", "-XX:+UseSerialGC", "-cp", classes, OneRead.class.getName(), story)
            .redirectErrorStream(true)
            .start();
    String said = new String(read.getInputStream().readAllBytes(), UTF_8);
    assertThat(read.waitFor()).as(said).isZero();
    assertThat(Long.parseLong(said.lines().toList().getLast())).isLessThan(maxMegabytes);
  }

  /** Plays a story, and prints how many megabytes its read held at most. */
  static final class OneRead {
    private OneRead() {}

    public static void main(String[] arguments) {
      RandomLogs logs = new RandomLogs(0);
      Cut cut = story(arguments[0], logs);
      Query query =
          arguments[0].equals("named") ? new Query.Named(WATER, "bottle", Page.first(1)) : DOUBTS;
      FlakyHome home = new FlakyHome();
      try (Index first = new Index(home)) {
        IndexTest.catchUp(first, logs.holdings(cut));
      }
      Index index = new Index(home);
      IndexTest.catchUp(index, logs.holdings(cut));

      long before = liveBytes();
      AtomicLong most = new AtomicLong(before);
      AtomicLong moves = new AtomicLong();
      home.beforeMove =
          () -> {
            if (Long.bitCount(moves.incrementAndGet()) == 1 && moves.get() >= MOVES_TO_FIRST_LOOK) {
              most.accumulateAndGet(liveBytes(), Math::max);
            }
          };
      Answer answer =
          index.read(
              cut.frontier(),
              cut.roster(),
              source -> {
                Answer found = new Lookup(query, source.answering(query)).answer();
                most.accumulateAndGet(liveBytes(), Math::max);
                return found;
              });
      assertThat(answer).isNotNull();
      System.out.println((most.get() - before) >> 20);
    }

    private static Cut story(String name, RandomLogs logs) {
      if (name.equals("waybills")) {
        List<FieldRecord> waybills = adds(ADDS / 2, i -> "WFP/" + (100_000 + i));
        return logs.of(List.of(waybills, waybills));
      }
      List<FieldRecord> bottles = adds(ADDS, _ -> "bottle");
      List<FieldRecord> corrections = new ArrayList<>();
      if (name.equals("renamed")) {
        RandomLogs.Log log = logs.of(List.of(bottles.subList(0, 1))).logs().getFirst();
        RecordId first = new RecordId(log.unit(), 0, log.roots().getFirst());
        corrections.add(adds(1, _ -> "WB-1").getFirst().listing(List.of(first)));
      }
      return logs.of(corrections.isEmpty() ? List.of(bottles) : List.of(bottles, corrections));
    }

    private static List<FieldRecord> adds(int count, IntFunction<String> name) {
      FieldRecord one =
          FieldRecord.of("stock", "water", Op.ADD, 0, "", List.of(), new byte[] {'1'}, new byte[0]);
      return IntStream.range(0, count)
          .mapToObj(i -> one.with(Details.NONE.withName(name.apply(i))))
          .toList();
    }

    private static long liveBytes() {
      System.gc();
      return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
  }
}
