package muster.lab.large;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import muster.client.read.HubStatus;
import muster.client.read.ReadOptions;
import muster.hub.store.Store;
import muster.hub.store.StoreLimits;
import muster.io.disk.FolderDisk;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.merge.Series;
import muster.testkit.DiskCopies;

/** The measurements that are taken at each size. */
final class Measurements {
  private static final int MAX_REQUESTS = 500;

  private static final double EARLY_RECORDS = 10_000;

  private interface Request {
    long tookNanos() throws IOException;
  }

  private interface Requests {
    void make() throws IOException;
  }

  private final SoleHub hub;
  private final Writers writers;
  private final CheckingReader reader;
  private final Duration period;
  private final BiConsumer<String, String> figures;
  private final SplittableRandom random = new SplittableRandom();

  /** {@code period} is the longest that one kind of request is repeated for. */
  Measurements(
      SoleHub hub,
      Writers writers,
      CheckingReader reader,
      Duration period,
      BiConsumer<String, String> figures) {
    this.hub = hub;
    this.writers = writers;
    this.reader = reader;
    this.period = period;
    this.figures = figures;
  }

  void fill(long records) throws IOException, InterruptedException {
    long before = writers.records();
    if (before < records) {
      long cpuMillis = counters().cpuMillis();
      long startNanos = System.nanoTime();
      writers.fillTo(records);
      double added = (double) (writers.records() - before);
      note("Filling, with the index, records/s", "%,.0f", added / secondsSince(startNanos));
      note("Filling, hub CPU, µs a record", "%.1f", microsSince(cpuMillis) / added);
    }
    double held = (double) writers.records();
    long index = SoleHub.bytesIn(hub.folder().index());
    long columns = SoleHub.bytesIn(hub.folder().columns());
    long store = SoleHub.bytesIn(hub.folder().data()) - index - columns;
    note("Records", "%,.0f", held);
    note("Store + index, GB", "%.2f", (double) (store + index) / 1e9);
    note("Store + index, bytes a record", "%.0f + %.0f", store / held, index / held);
    note("Columns, GB", "%.2f", (double) columns / 1e9);
  }

  void writeAtPeak(int payloadBytes) throws IOException {
    writeFor(period);
    long records = writers.records();
    HubStatus before = hub.client().status();
    Timings synced = writeFor(period.multipliedBy(4));
    double added = (double) (writers.records() - records);
    long diskBytes = hub.client().status().disk().usedBytes() - before.disk().usedBytes();
    double micros = microsSince(before.counters().cpuMillis());
    note("At peak, hub CPU, µs a record", "%.1f", micros / added);
    note("At peak, store, bytes a record", "%.0f", (double) diskBytes / added);
    if (payloadBytes > 0) {
      double indexBytes = SoleHub.bytesIn(hub.folder().index()) / (double) writers.records();
      double ratio = ((double) diskBytes / added + indexBytes) / payloadBytes;
      note("At peak, disk for each payload byte", "%.2f", ratio);
    }
    note("At peak, until synced, p50/p99 ms", "%s", synced.summary());
  }

  /** Reads while records come at the peak rate, and then kills the hub. */
  void readAndCrash() throws IOException, InterruptedException {
    ReadOptions half = ReadOptions.RECENT.at(writers.earlier(0.5));
    ReadOptions early =
        ReadOptions.RECENT.at(writers.earlier(Math.min(1, EARLY_RECORDS / writers.records())));
    hub.dropCachedFiles();
    whileWriting(() -> read(half, early));
    note("Most resident memory, MB", "%d", counters().peakRssBytes() >> 20);
    hub.kill();
    hub.dropCachedFiles();
    long startNanos = System.nanoTime();
    hub.start();
    note("Start after SIGKILL until it serves, s", "%.1f", secondsSince(startNanos));
    reader.prove();
    reader.value(Draw.series(Op.ADD, 0), ReadOptions.RECENT);
    note("The same until a complete answer, s", "%.1f", secondsSince(startNanos));
    if (!Set.copyOf(reader.proved().entries()).containsAll(writers.written().entries())) {
      throw new IllegalStateException("The hub has lost records that it had synced.");
    }
  }

  /**
   * What a dashboard and a dispatcher ask: catching up on a quiet hub, and the rest at the peak
   * rate.
   */
  void serveDesk(DashboardReads desk) throws IOException, InterruptedException {
    reader.prove();
    Frontier recent = lacking(2_000);
    Frontier older = lacking(300_000);
    hub.dropCachedFiles();
    time("The last 2,000 changes", () -> desk.catchUp(recent, Draw.series(Op.LOG, 0).kind(), ""));
    Series some = prefix(Op.LOG);
    time("One prefix of 300,000 changes", () -> desk.catchUp(older, some.kind(), some.key()));
    note("Every contested key, at first, s", "%.1f", (double) desk.firstContested() / 1e9);
    time("Every contested key", desk::contested);
    whileWriting(() -> {
      time("Half a second's changes of a kind", desk::poll);
      time("The list of kinds", desk::kinds);
      time(
          "A warm key, token for two kinds",
          () -> reader.valueThrough(desk.narrowClient(), anyValue()));
      time("decide on the hottest keys", desk::decide);
    });
  }

  private Frontier lacking(long records) throws IOException {
    return writers.earlier(Math.max(0, 1 - (double) records / (double) writers.records()));
  }

  private void whileWriting(Requests requests) throws IOException {
    AtomicBoolean writing = new AtomicBoolean(true);
    var load = CompletableFuture.runAsync(() -> writers.writeAtPeak(writing::get));
    try {
      requests.make();
    } finally {
      writing.set(false);
      load.join();
    }
  }

  /** With the hub stopped, since a running one paces its scrubber. */
  void scrub() throws IOException, InterruptedException {
    hub.kill();
    hub.dropCachedFiles();
    try (Store store = Store.open(FolderDisk.at(hub.folder().data()), StoreLimits.DEFAULT)) {
      store.scrub(Long.MAX_VALUE);
      long startNanos = System.nanoTime();
      store.scrub(Long.MAX_VALUE);
      double megabytes = (double) store.status().diskBytes() / 1e6;
      note("Scrubbing with no pauses, MB/s", "%.0f", megabytes / secondsSince(startNanos));
    }
    hub.start();
  }

  void rebuildIndex() throws IOException, InterruptedException {
    hub.kill();
    DiskCopies.delete(hub.folder().index());
    hub.dropCachedFiles();
    long startNanos = System.nanoTime();
    hub.start();
    hub.awaitIndex(0);
    note("Index rebuild, s", "%.0f", secondsSince(startNanos));
    note("Index rebuild, most resident memory, MB", "%d", counters().peakRssBytes() >> 20);
    ReadOptions half = ReadOptions.RECENT.at(writers.earlier(0.5));
    time("Then a warm key at half size", () -> reader.value(anyValue(), half));
    time("Then the hottest sum at half size", () -> reader.value(Draw.series(Op.ADD, 0), half));
  }

  private void read(ReadOptions half, ReadOptions early) throws IOException {
    ReadOptions now = ReadOptions.RECENT;
    Series hottest = Draw.series(Op.ADD, 0);
    time("A fresh proof", reader::prove);
    time("A fresh query", () -> reader.value(anyValue(), CheckingReader.FRESH));
    timeTwice("A cold key", () -> any(Op.LOG, Draw.REPORT_KEYS));
    timeTwice("A warm key", this::anyValue);
    time("The hottest sum", () -> reader.value(hottest, now));
    time("The hottest set", () -> reader.value(Draw.series(Op.SET, 0), now));
    time("A warm key at half size", () -> reader.value(anyValue(), half));
    time("The hottest sum at half size", () -> reader.value(hottest, half));
    time("A page of sums by prefix", () -> reader.prefix(prefix(Op.ADD), now));
    time("A page of reports by prefix", () -> reader.prefix(prefix(Op.LOG), now));
    time("The same at 10,000 records", () -> reader.prefix(prefix(Op.LOG), early));
    time("A page of the hottest history", () -> reader.history(hottest, now));
    time("100 old records of a unit", () -> oldRecords(now));
  }

  private long oldRecords(ReadOptions at) throws IOException {
    int unit = random.nextInt(Writers.UNITS);
    long size = reader.proved().entries().get(1 + unit).size();
    return reader.unit(unit, random.nextLong(size / Draw.SURVEY_EVERY + 1) * Draw.SURVEY_EVERY, at);
  }

  private Series anyValue() {
    return random.nextBoolean() ? any(Op.ADD, Draw.SUPPLY_KEYS) : any(Op.SET, Draw.ROAD_KEYS);
  }

  private Series any(Op op, int keys) {
    return Draw.series(op, ExpectedAnswers.EVERY * random.nextInt(1, keys / ExpectedAnswers.EVERY));
  }

  private static Series prefix(Op op) {
    return Draw.series(op, ExpectedAnswers.PREFIX);
  }

  /** Asks for some keys, and then for the same ones again, when they need no disk. */
  private void timeTwice(String name, Supplier<Series> keys) throws IOException {
    List<Series> asked = new ArrayList<>();
    time(
        name,
        () -> {
          asked.add(keys.get());
          return reader.value(asked.getLast(), ReadOptions.RECENT);
        });
    time(
        name + " again",
        () -> {
          Collections.rotate(asked, -1);
          return reader.value(asked.getLast(), ReadOptions.RECENT);
        });
  }

  private void time(String name, Request request) throws IOException {
    Timings timings = new Timings();
    long rowsBefore = reader.rowsChecked();
    long endNanos = System.nanoTime() + period.toNanos();
    for (int i = 0; i == 0 || (i < MAX_REQUESTS && System.nanoTime() - endNanos < 0); i++) {
      timings.add(request.tookNanos());
    }
    long rows = (reader.rowsChecked() - rowsBefore) / timings.count();
    note(name + ", p50/p99 ms", "%s (%,d rows)", timings.summary(), rows);
  }

  private Timings writeFor(Duration length) {
    long endNanos = System.nanoTime() + length.toNanos();
    return writers.writeAtPeak(() -> System.nanoTime() - endNanos < 0);
  }

  private HubStatus.Counters counters() throws IOException {
    return hub.client().status().counters();
  }

  private double microsSince(long cpuMillis) throws IOException {
    return 1e3 * (double) (counters().cpuMillis() - cpuMillis);
  }

  private static double secondsSince(long nanos) {
    return (double) (System.nanoTime() - nanos) / 1e9;
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency of its own.
  private void note(String name, String format, Object... values) {
    figures.accept(name, String.format(Locale.ROOT, format, values));
  }
}
