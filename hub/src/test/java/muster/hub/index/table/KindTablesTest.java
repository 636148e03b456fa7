package muster.hub.index.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.api.print.QuestionText;
import muster.hub.index.Caller;
import muster.hub.index.Index;
import muster.hub.index.IndexBehindException;
import muster.hub.index.IndexTest;
import muster.hub.index.OpenIndex;
import muster.hub.index.QueryIndex;
import muster.hub.index.QuestionThreads;
import muster.hub.index.RandomLogs;
import muster.hub.index.answer.FieldScan;
import muster.hub.index.answer.Lookup;
import muster.hub.index.format.IndexedLog;
import muster.hub.index.format.Tuning;
import muster.hub.index.kv.MemoryHome;
import muster.hub.index.kv.OrderedStore;
import muster.hub.index.kv.RocksHome;
import muster.hub.index.kv.StoreHome;
import muster.hub.index.write.IndexHelpers;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.Answer;
import muster.proof.merge.Filter;
import muster.proof.merge.Grouping;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.protocol.replica.DamagedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a table spares a question, and that the answer is the same when it cannot help. */
public class KindTablesTest {
  private static final int ROWS = 9_000;
  private static final Keys KIND = Keys.all("casualty");
  private static final Grouping BY_WARD = new Grouping(List.of("ward"), "age");

  private final RandomLogs logs = new RandomLogs(0);

  @ParameterizedTest
  @EnumSource(names = {"SET", "LOG"})
  void aQuestionReadsOnlyTheRecordsThatItListsAndThoseThatAreNew(Op op) {
    RandomLogs.Cut before = rows(ROWS - 10, op, _ -> "");
    RandomLogs.Cut all = rows(ROWS, op, _ -> "");
    try (Index index = new Index(new MemoryHome())) {
      IndexTest.catchUp(index, logs.holdings(before));
      assertThat(recordsRead(index, Filter.NONE, BY_WARD, before))
          .isGreaterThanOrEqualTo(ROWS - 10);
      IndexTest.catchUp(index, logs.holdings(all));

      assertThat(recordsRead(index, Filter.NONE, BY_WARD, all)).isEqualTo(10);
      assertThat(recordsRead(index, Filter.NONE, BY_WARD, before)).isZero();
      assertThat(recordsRead(index, Filter.NONE.between(ROWS - 20L, null), null, all))
          .isLessThanOrEqualTo(20);
      assertThat(recordsRead(index, where("age=4711"), null, all)).isLessThanOrEqualTo(1);
    }
  }

  @Test
  void aQuestionJustAfterAStartLeavesNoUnitOutOfLaterCounts() {
    List<FieldRecord> many = rows(ROWS, Op.LOG, _ -> "").logs().getFirst().records();
    RandomLogs.Cut all = logs.of(List.of(many, many.subList(0, 600)));
    RandomLogs.Cut first = new RandomLogs.Cut(all.logs().subList(0, 1), all.roster());
    MemoryHome home = new MemoryHome();
    try (Index index = new Index(home)) {
      IndexTest.catchUp(index, logs.holdings(all));
    }
    try (Index index = new Index(home)) {
      IndexTest.catchUp(index, logs.holdings(all));
      // As it is before the index's first visit to the second log.
      Map<Long, IndexedLog> matched = index.ifOpen(OpenIndex::logs);
      IndexedLog second = matched.remove(all.logs().get(1).unit());
      recordsRead(index, Filter.NONE, BY_WARD, first);
      matched.put(second.unit(), second);

      assertThat(recordsRead(index, Filter.NONE, BY_WARD, all)).isGreaterThanOrEqualTo(600);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"SET", "LOG"})
  void aSavedTableSparesTheNextStartItsRecordsUnlessItHasRotted(Op op, @TempDir Path folder)
      throws IOException {
    RandomLogs.Cut all = rows(ROWS, op, _ -> "");
    try (Index index = new Index(new RocksHome(folder))) {
      for (int rows : List.of(ROWS - 30, ROWS - 20)) {
        IndexTest.catchUp(index, logs.holdings(rows(rows, op, _ -> "")));
        save(index, KIND.kind());
      }
      IndexTest.catchUp(index, logs.holdings(rows(ROWS - 10, op, _ -> "")));
    }
    for (int unsaved : List.of(20, ROWS)) {
      try (Index index = new Index(new RocksHome(folder))) {
        IndexTest.catchUp(index, logs.holdings(all));
        logs.recordsRead.set(0);
        save(index, KIND.kind());
        assertThat(logs.recordsRead).hasValueBetween(unsaved - unsaved / 100, unsaved);
        assertThat(recordsRead(index, Filter.NONE, BY_WARD, all)).isZero();
      }
      Path file = folder.toFile().listFiles((_, name) -> name.endsWith(".table"))[0].toPath();
      byte[] bytes = Files.readAllBytes(file);
      bytes[20] ^= 1;
      Files.write(file, bytes);
    }
  }

  @Test
  void theSidesOfContestedKeysFollowTheirFrontiers() {
    Query contested = new Query.Contested(KIND, Page.FIRST);
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      List<List<FieldRecord>> written =
          Stream.<List<FieldRecord>>generate(ArrayList::new).limit(4).toList();
      List<RandomLogs.Cut> cuts = new ArrayList<>();
      try (Index index = logs.index(new MemoryHome())) {
        for (int now = 0; now < 90; now++) {
          int unit = now < written.size() ? now : random.nextInt(written.size());
          long millis = now + seed % 3 * 9L * unit - (random.nextInt(80) == 0 ? 30 : 0);
          written
              .get(unit)
              .add(
                  record(
                      KIND.kind(),
                      "c" + random.nextInt(2),
                      Op.SET,
                      millis,
                      "" + random.nextInt(2 + seed % 2)));
          if (now > written.size() && random.nextBoolean()) {
            cuts.add(logs.of(written.stream().map(List::copyOf).toList()));
            IndexTest.catchUp(index, logs.holdings(cuts.getLast()));
            if (now > seed) {
              save(index, KIND.kind());
            }
            IndexTest.assertPagesMatch(
                index,
                contested,
                cuts.get(Math.max(0, cuts.size() - 1 - random.nextInt(3))),
                "seed " + seed);
          }
        }
      }
    }
  }

  /** Makes the kind's table first, if there is none. */
  public static void save(Index index, String kind) {
    try (LiveTable table = index.ifOpen(open -> open.tables().ask(kind, open.logs()))) {
      table.caughtUp(() -> {});
      assertThat(table.save()).isTrue();
    }
  }

  @Test
  void longValuesAndFieldsWithNoColumnAreReadFromTheirRecords() {
    String note = "long".repeat(30);
    RandomLogs.Cut all =
        rows(600, Op.LOG, i -> ",'note':'%s%d','f%d':1,'half':'\\ud800'".formatted(note, i % 3, i));
    try (Index index = new Index(new MemoryHome())) {
      IndexTest.catchUp(index, logs.holdings(all));

      for (String comparison : List.of("note=" + note + 1, "f0=1", "f599=1", "half=?")) {
        assertThat(
                recordsRead(index, where(comparison), new Grouping(List.of("note"), "f598"), all))
            .isPositive();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aDiskWithNoRoomForTheTableCostsOnlyTime(int slabs) {
    AtomicInteger left = new AtomicInteger(slabs);
    StoreHome home =
        homeWith((bytes, arena) -> {
          if (left.decrementAndGet() < 0) {
            throw new UncheckedIOException(new IOException("full"));
          }
          return arena.allocate(bytes);
        });
    RandomLogs.Cut all = rows(ROWS, Op.LOG, i -> ",'f%d':1".formatted(i % 30));
    try (Index index = new Index(home)) {
      IndexTest.catchUp(index, logs.holdings(all));

      assertThat(recordsRead(index, Filter.NONE, BY_WARD, all)).isGreaterThanOrEqualTo(ROWS);
      assertThat(left).hasNegativeValue();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 2_001, 20_002})
  void aRottenColumnCostsOnlyTime(int offset) {
    List<MemorySegment> slabs = new ArrayList<>();
    RandomLogs.Cut all = rows(ROWS, Op.LOG, _ -> "");
    StoreHome home =
        homeWith((bytes, arena) -> {
          slabs.add(arena.allocate(bytes));
          return slabs.getLast();
        });
    try (Index index = new Index(home)) {
      IndexTest.catchUp(index, logs.holdings(all));
      assertThat(recordsRead(index, Filter.NONE, BY_WARD, all)).isGreaterThanOrEqualTo(ROWS);
      for (MemorySegment slab : slabs) {
        for (long at = offset; at < slab.byteSize(); at += 32 << 10) {
          slab.set(JAVA_BYTE, at, (byte) (slab.get(JAVA_BYTE, at) ^ 1));
        }
      }

      assertThat(recordsRead(index, Filter.NONE, BY_WARD, all)).isGreaterThanOrEqualTo(ROWS);
    }
  }

  @Test
  void aDamagedRecordIsNeverLeftOutAndCountsOnceItIsRepaired() {
    RandomLogs.Cut all = rows(600, Op.LOG, _ -> "");
    try (Index index = new Index(new MemoryHome())) {
      IndexTest.catchUp(index, logs.holdings(all));
      logs.damaged.add(all.logs().getFirst().records().get(599));
      assertThatThrownBy(() -> recordsRead(index, Filter.NONE, BY_WARD, all))
          .isInstanceOf(DamagedException.class);
      logs.damaged.clear();

      assertThat(recordsRead(index, Filter.NONE, BY_WARD, all)).isEqualTo(1);
    }
  }

  @Test
  void readersCountTheirOwnFrontiersWhileRecordsArrive(@TempDir Path folder) throws Exception {
    RandomLogs.Cut all = rows(2 * ROWS, Op.LOG, _ -> "");
    Query count =
        new Query.Select(KIND, false, Filter.NONE, new Grouping(List.of(), "age"), Page.FIRST);
    Map<Integer, Future<Answer>> answers = new HashMap<>();
    try (QueryIndex index = QueryIndex.start(new RocksHome(folder));
        ExecutorService readers = Executors.newFixedThreadPool(4)) {
      for (int size = 200; size <= 2 * ROWS; size += 200) {
        RandomLogs.Cut at =
            new RandomLogs.Cut(List.of(all.logs().getFirst().first(size)), all.roster());
        index.follow(logs.holdings(at));
        answers.put(
            size,
            readers.submit(
                () -> index.answer(count, at.frontier(), at.roster(), Duration.ofMinutes(1))));
        assertThat(index.reaches(at.frontier(), at.roster(), Duration.ofMinutes(1))).isTrue();
      }
      for (int size : answers.keySet()) {
        assertThat(answers.get(size).get().summary().groups().getFirst().sum())
            .isEqualTo(BigDecimal.valueOf(size * (size - 1L) / 2));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "sums, value, true",
    "sums, ward, false",
    "bare, value, true",
    "overtaken, old, true",
    "overtaken, ward, false",
    "alike, ward, false"
  })
  void aKindHasTheSameFieldsOnceItHasATable(String shape, String field, boolean has) {
    IntFunction<FieldRecord> row =
        i ->
            switch (shape) {
              case "sums" -> record(KIND.kind(), "c" + i, Op.ADD, i, "500");
              case "bare" -> record(KIND.kind(), "c" + i, Op.SET, i, "'open'");
              case "overtaken" ->
                  record(KIND.kind(), "c", Op.SET, i, i == 100 ? "{'old':1}" : "{'age':1}");
              default ->
                  i == 0
                      ? record("Casualty", "c", Op.LOG, i, "{'ward':1}")
                      : record(KIND.kind(), "c" + i, Op.LOG, i, "{'age':1}");
            };
    RandomLogs.Cut at = logs.of(List.of(IntStream.range(0, ROWS).mapToObj(row).toList()));
    Query count = new Query.Select(KIND, true, Filter.NONE, Grouping.COUNT, Page.FIRST);
    try (QueryIndex index = QueryIndex.start(new MemoryHome())) {
      index.follow(logs.holdings(at));
      assertThat(index.reaches(at.frontier(), at.roster(), Duration.ofMinutes(1))).isTrue();

      for (String when : List.of("before the table", "with the table")) {
        Set<String> found = index.fieldsOf(KIND.kind(), Set.of(field), at.frontier(), at.roster());
        assertThat(found.contains(field)).as(when).isEqualTo(has);
        index.answer(count, at.frontier(), at.roster(), Duration.ofMinutes(1));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"SET, SET, 1", "ADD, ADD, 1", "LOG, LOG, 0", "SET, LOG, 0"})
  void aFilterShowsAKeyWhoseLookAlikeMatches(Op own, Op alike, int rows) {
    List<FieldRecord> records = new ArrayList<>();
    IntStream.range(0, 600).forEach(i -> records.add(record(KIND.kind(), "c" + i, own, i, "500")));
    records.add(record("Casualty", "c1", alike, 0, "5"));
    records.add(record("Casualty", "c2", alike, 0, "400"));
    records.add(record("Casualty", "absent", alike, 0, "5"));
    RandomLogs.Cut at = logs.of(List.of(records));
    try (Index index = new Index(new MemoryHome())) {
      IndexTest.catchUp(index, logs.holdings(at));

      for (Keys keys :
          List.of(Keys.one(KIND.kind(), "c1"), KIND, Keys.one(KIND.kind(), "absent"))) {
        Query query = new Query.Select(keys, false, where("value<100"), null, Page.FIRST);
        boolean absent = keys.text().equals("absent");
        assertThat(at.merge(query).summary().doubted()).containsExactly(absent ? "absent" : "c1");
        assertThat(at.merge(query).results()).hasSize(absent ? 0 : rows);
        IndexTest.assertPagesMatch(index, query, at, "");
      }
    }
  }

  @Test
  void aLaterPageOfContestedKeysLooksOnlyAtItsOwn() {
    int keys = 200;
    // Every third key has reports that agree.
    IntFunction<List<FieldRecord>> log =
        unit ->
            IntStream.range(0, 10 * keys)
                .mapToObj(
                    i -> record(KIND.kind(), "c" + i % keys, Op.SET, i, i % keys % 3 * unit + ""))
                .toList();
    RandomLogs.Cut all = logs.of(IntStream.range(0, 4).mapToObj(log).toList());
    Function<Page, Query> contested =
        page -> new Query.Select(KIND, false, Filter.NONE.onlyContested(), null, page);
    try (Index index = new Index(new MemoryHome())) {
      IndexTest.catchUp(index, logs.holdings(all));
      IndexTest.assertPagesMatch(index, contested.apply(Page.first(8)), all, "");
      Query second =
          contested.apply(new Page(8, false, all.merge(contested.apply(Page.first(8))).next()));

      AtomicInteger steps = new AtomicInteger();
      Answer answer =
          index.read(
              all.frontier(),
              all.roster(),
              source ->
                  new Lookup(second, source.answering(second).pacedBy(steps::incrementAndGet))
                      .answer());

      assertThat(answer).isEqualTo(all.merge(second));
      assertThat(steps).hasValueBetween(1, keys / 4);
    }
  }

  @ParameterizedTest
  @CsvSource({"age>=0, false", "age>=8990, true"})
  void aLaterPageWithinALongSeriesNeedsTheTableOnlyIfMatchesAreRare(String test, boolean needsIt) {
    RandomLogs.Cut all =
        logs.of(
            List.of(
                IntStream.range(0, ROWS)
                    .mapToObj(i -> record(KIND.kind(), "ward", Op.LOG, i, "{\"age\":" + i + "}"))
                    .toList()));
    Query first = new Query.Select(KIND, false, where("age>=0"), null, Page.first(8));
    Query second =
        new Query.Select(
            KIND, false, where(test), null, new Page(8, false, all.merge(first).next()));
    try (Index index =
        new Index(new MemoryHome(), new Tuning(4096, 64, 256, 8), IndexHelpers.NONE)) {
      IndexTest.catchUp(index, logs.holdings(all));

      assertThat(index.answer(second, all.frontier(), all.roster())).isEqualTo(all.merge(second));
      assertThat(index.<Boolean>ifOpen(open -> open.tables().has(KIND.kind()))).isEqualTo(needsIt);
    }
  }

  @Test
  void aKindWithNoSetsHasNoContestedKeysWhateverItsTableLacks() {
    RandomLogs.Cut all = rows(ROWS, Op.LOG, _ -> "");
    Query whole = new Query.Select(KIND, false, Filter.NONE.onlyContested(), null, Page.FIRST);
    try (Index index = new Index(new MemoryHome())) {
      IndexTest.catchUp(index, logs.holdings(all));
      OpenIndex open = index.ifOpen(same -> same);
      open.tables().begin(KIND.kind(), open.logs());

      for (Query query : List.of(whole, new Query.Contested(KIND, Page.FIRST))) {
        assertThat(index.answer(query, all.frontier(), all.roster())).isEqualTo(all.merge(query));
      }
      index.read(all.frontier(), all.roster(), at -> FieldScan.of(KIND.kind(), Set.of(), at));

      try (LiveTable table = open.tables().ask(KIND.kind(), open.logs())) {
        assertThat(table.isCaughtUp()).isFalse();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"k123, false", "k1, true"})
  void aPrefixNeedsNoTableIfItIsASmallPartOfTheStore(String prefix, boolean needsIt) {
    RandomLogs.Cut all =
        logs.of(
            List.of(
                IntStream.range(0, ROWS)
                    .mapToObj(i -> record(KIND.kind(), "k" + i, Op.SET, i, "1"))
                    .toList()));
    Keys keys = new Keys(KIND.kind(), prefix, false);
    Query count = new Query.Select(keys, false, Filter.NONE, Grouping.COUNT, Page.FIRST);
    try (Index index =
        new Index(new MemoryHome(), new Tuning(1 << 20, 64, 256, 8), IndexHelpers.NONE)) {
      IndexTest.catchUp(index, logs.holdings(all));

      assertThat(index.answer(count, all.frontier(), all.roster())).isEqualTo(all.merge(count));
      assertThat(index.<Boolean>ifOpen(open -> open.tables().has(KIND.kind()))).isEqualTo(needsIt);
    }
  }

  @Test
  void aQuestionEndsWhenItsReaderLeavesAndHoldsUpNoOtherMeanwhile() throws Exception {
    Caller reader = new Caller();
    CountDownLatch begun = new CountDownLatch(1);
    CountDownLatch ended = new CountDownLatch(1);
    Function<Runnable, String> endless =
        pace -> {
          try {
            for (begun.countDown(); ; ) {
              pace.run();
            }
          } finally {
            ended.countDown();
          }
        };
    try (QuestionThreads threads = new QuestionThreads(() -> () -> {})) {
      Future<?> asked = CompletableFuture.runAsync(() -> reader.serve(() -> threads.run(endless)));
      begun.await();
      assertThat(threads.<String>run(_ -> "answered")).isEqualTo("answered");

      reader.hangUp();

      ended.await();
      assertThatThrownBy(asked::get).hasCauseInstanceOf(IndexBehindException.class);
    }
  }

  /** It checks the answer too. */
  private long recordsRead(Index index, Filter filter, Grouping grouping, RandomLogs.Cut at) {
    logs.recordsRead.set(0);
    IndexTest.assertPagesMatch(
        index, new Query.Select(KIND, false, filter, grouping, Page.FIRST), at, "");
    return logs.recordsRead.get();
  }

  private RandomLogs.Cut rows(int count, Op op, IntFunction<String> moreFields) {
    IntFunction<FieldRecord> row =
        i ->
            record(
                KIND.kind(),
                "c" + i,
                op,
                i,
                "{'age':%d,'ward':%d%s}".formatted(i, i % 7, moreFields.apply(i)));
    return logs.of(List.of(IntStream.range(0, count).mapToObj(row).toList()));
  }

  private static FieldRecord record(String kind, String key, Op op, long millis, String value) {
    byte[] json = value.replace('\'', '"').getBytes(UTF_8);
    return FieldRecord.of(kind, key, op, millis, "", List.of(), json, new byte[0]);
  }

  private static Filter where(String comparison) {
    return new QuestionText(List.of(comparison), null, null, null).filter(0);
  }

  private static StoreHome homeWith(BiFunction<Long, Arena, MemorySegment> scratch) {
    MemoryHome memory = new MemoryHome();
    return new StoreHome() {
      @Override
      public OrderedStore open() {
        return memory.open();
      }

      @Override
      public void erase() {}

      @Override
      public boolean hasRoom() {
        return true;
      }

      @Override
      public MemorySegment scratch(long bytes, Arena arena) {
        return scratch.apply(bytes, arena);
      }
    };
  }
}
