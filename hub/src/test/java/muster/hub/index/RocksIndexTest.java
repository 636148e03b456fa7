package muster.hub.index;

import static muster.hub.index.IndexTest.assertPagesMatch;
import static muster.hub.index.IndexTest.catchUp;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.hub.index.RandomLogs.Cut;
import muster.hub.index.answer.Lookup;
import muster.hub.index.format.Tuning;
import muster.hub.index.kv.RocksHome;
import muster.hub.index.write.IndexHelpers;
import muster.proof.merge.Answer;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.protocol.view.Holdings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The index on real RocksDB files, and on its own thread. */
class RocksIndexTest {
  /** Its cursors see the store as it was when they were opened, while look-ups see it as it is. */
  @Test
  void whatIsIndexedInTheMidstOfAReadChangesNoAnswer(@TempDir Path folders) {
    Keys key = Keys.one(RandomDetails.KIND, "a");
    for (int seed = 0; seed < 30; seed++) {
      RandomLogs logs = RandomLogs.withDetails(seed);
      try (Index index = logs.index(new RocksHome(folders.resolve("index" + seed)))) {
        List<RandomLogs.Cut> held = logs.deliveries(8);
        IndexTest.catchUp(index, logs.holdings(held.getFirst()));
        for (int i = 1; i < held.size(); i++) {
          RandomLogs.Cut at = held.get(i - 1);
          Holdings later = logs.holdings(held.get(i));
          Query query =
              i % 2 == 0
                  ? new Query.History(key, Page.FIRST)
                  : new Query.Doubts(key, Page.FIRST, DoubtRules.THIRD);
          Answer answer =
              index.read(
                  at.frontier(),
                  at.roster(),
                  source -> {
                    IntStream.rangeClosed('a', 'z')
                        .forEach(tag -> source.relations().hasKeys(new byte[] {(byte) tag}));
                    IndexTest.catchUp(index, later);
                    return new Lookup(query, source).answer();
                  });
          assertThat(answer).as("seed %d, step %d", seed, i).isEqualTo(at.merge(query));
        }
      }
    }
  }

  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Query EVERYTHING = new Query.History(Keys.all("road"), Page.FIRST);

  @TempDir Path folder;

  @Test
  void answersAsTheMergeDoesAcrossRestarts() {
    RandomLogs logs = new RandomLogs(3);
    for (Cut held : logs.deliveries(6)) {
      try (Index index = logs.index(new RocksHome(folder))) {
        catchUp(index, logs.holdings(held));
        for (int i = 0; i < 30; i++) {
          assertPagesMatch(index, logs.query(), logs.below(held), "RocksDB");
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    ".sst, rot", ".sst, cut", ".sst, delete",
    "MANIFEST, rot", "MANIFEST, cut", "MANIFEST, delete",
    "CURRENT, rot", "CURRENT, cut", "CURRENT, delete",
    "MANIFEST, unreadable", "CURRENT, unreadable", ".sst, unreadable"
  })
  void survivesHarmToItsFiles(String name, String harm) throws IOException {
    RandomLogs logs = new RandomLogs(4);
    Cut all = logs.all();
    try (Index index = logs.index(new RocksHome(folder))) {
      catchUp(index, logs.holdings(all));
    }
    Path victim;
    try (Stream<Path> files = Files.list(folder)) {
      victim = files.filter(file -> file.getFileName().toString().contains(name)).findAny().get();
    }
    byte[] bytes = Files.readAllBytes(victim);
    bytes[bytes.length / 4] ^= (byte) (harm.equals("rot") ? 1 : 0);
    switch (harm) {
      case "delete" -> Files.delete(victim);
      case "unreadable" -> {
        // A folder opens as a file does, and fails every read.
        Files.delete(victim);
        Files.createDirectory(victim);
      }
      case "cut" -> Files.write(victim, Arrays.copyOf(bytes, bytes.length / 2));
      default -> Files.write(victim, bytes);
    }

    try (QueryIndex index = QueryIndex.start(new RocksHome(folder))) {
      index.follow(logs.holdings(all));
      assertThat(index.answer(EVERYTHING, all.frontier(), all.roster(), PATIENCE))
          .isEqualTo(all.merge(EVERYTHING));
    }
  }

  @Test
  void readersWaitForTheirFrontiersWhileRecordsArrive() throws Exception {
    RandomLogs logs = new RandomLogs(5);
    List<Answer> expected = new ArrayList<>();
    List<Future<Answer>> answers = new ArrayList<>();
    try (QueryIndex index = QueryIndex.start(new RocksHome(folder));
        ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Cut held : logs.deliveries(30)) {
        for (int i = 0; i < 10; i++) {
          Query query = logs.query();
          Cut at = logs.below(held);
          answers.add(
              readers.submit(() -> index.answer(query, at.frontier(), at.roster(), PATIENCE)));
          expected.add(at.merge(query));
        }
        index.follow(logs.holdings(held));
      }
      for (int i = 0; i < answers.size(); i++) {
        assertThat(answers.get(i).get()).isEqualTo(expected.get(i));
      }
    }
  }

  @Test
  void answersStayRightWhileEpochsMoveFromMemoryToTheStore() throws Exception {
    RandomLogs logs = new RandomLogs(7);
    List<Cut> deliveries = logs.deliveries(60);
    try (ExecutorService threads = Executors.newCachedThreadPool();
        Index index =
            new Index(
                new RocksHome(folder),
                new Tuning(500, 12, 12, 4),
                IndexHelpers.writingOn(threads))) {
      for (int i = 1; i < deliveries.size(); i++) {
        catchUp(index, logs.holdings(deliveries.get(i - 1)));
        Holdings next = logs.holdings(deliveries.get(i));
        Cut at = logs.below(deliveries.get(i - 1));
        Query query = logs.query();
        Answer expected = at.merge(query);
        Future<?> indexing = threads.submit(() -> catchUp(index, next));
        do {
          assertThat(index.answer(query, at.frontier(), at.roster())).isEqualTo(expected);
        } while (!indexing.isDone());
        indexing.get();
      }
    }
  }

  @Test
  void anIndexThatGivesWayStillWorksForAQuery() {
    RandomLogs logs = new RandomLogs(6);
    Cut all = logs.all();
    try (QueryIndex index = QueryIndex.start(new RocksHome(folder))) {
      index.giveWay(true, Long.MAX_VALUE);
      index.follow(logs.holdings(all));
      assertThat(index.answer(EVERYTHING, all.frontier(), all.roster(), PATIENCE))
          .isEqualTo(all.merge(EVERYTHING));
    }
  }

  @Test
  void aHubThatLagsAndLacksNothingDoesNotPutOffARebuild() throws InterruptedException {
    RandomLogs logs = new RandomLogs(6);
    try (QueryIndex index = QueryIndex.start(new RocksHome(folder))) {
      index.giveWay(true, 0);
      index.follow(logs.holdings(logs.all()));
      long endNanos = System.nanoTime() + PATIENCE.toNanos();
      while (index.isOutOfReach()) {
        assertThat(System.nanoTime() - endNanos).isNegative();
        Thread.sleep(10);
      }
    }
  }

  @Test
  void aRebuildIsOutOfReachUntilItsLastRecord() {
    RandomLogs logs = new RandomLogs(6);
    Cut all = logs.all();
    try (QueryIndex index = QueryIndex.start(new RocksHome(folder))) {
      index.giveWay(true, Long.MAX_VALUE);
      index.follow(logs.holdings(all));
      assertThat(index.backlogRecords()).isBetween(1L, QueryIndex.MAX_AWAITED_RECORDS);
      assertThat(index.isOutOfReach()).isTrue();

      assertThat(index.reaches(all.frontier(), all.roster(), PATIENCE)).isTrue();
      assertThat(index.isOutOfReach()).isFalse();
    }
  }

  @Test
  void saysSoWhenItDoesNotReflectAFrontierInTime() {
    RandomLogs logs = new RandomLogs(6);
    Cut all = logs.all();
    try (QueryIndex index = QueryIndex.start(new RocksHome(folder))) {
      index.follow(logs.holdings(logs.deliveries(3).get(1)));
      assertThatThrownBy(
              () -> index.answer(EVERYTHING, all.frontier(), all.roster(), Duration.ofMillis(50)))
          .isInstanceOf(IndexBehindException.class)
          .hasMessageContaining("behind");
    }
  }
}
