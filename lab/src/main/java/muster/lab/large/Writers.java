package muster.lab.large;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import muster.client.read.Ingested;
import muster.io.folder.ClusterPlan;
import muster.lab.scenario.Skew;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;

/** The units. They sign their records, and give them to the hub through its API. */
final class Writers {
  static final int UNITS = 900;

  /** One more unit is on the roster, and writes only decisions. */
  static final int DISPATCHER = UNITS;

  static final Skew WEIGHTS = new Skew(UNITS, 0.8);

  /** With these, records come as at a hub of {@code peak.json}: 20,000 a second, 1.7 to a head. */
  private static final Duration TICK = Duration.ofMillis(20);

  private static final int RECORDS_PER_TICK = 400;

  /** A hub has memory for only a few large requests of one token at a time. */
  private static final int LANES = 4;

  // A fill goes in rounds, which give the least busy unit about thirty records under one head.
  private static final int ROUND_RECORDS = 100_000;
  private static final int MAX_RUN_RECORDS = 500;
  private static final int REQUEST_RECORDS = 1_500;
  private static final long MAX_UNINDEXED_RECORDS = 300_000;

  /** Gives the record at a position of a unit's log. Several threads call it. */
  interface Author {
    FieldRecord at(int unit, long position);
  }

  private final SoleHub hub;
  private final Author usual;
  private final Roster roster;
  private final List<SigningKey> keys;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Peaks[] logs = new Peaks[UNITS];

  Writers(ClusterPlan plan, SoleHub hub, Author usual) {
    this.hub = hub;
    this.usual = usual;
    this.roster = Roster.of(plan.signedRoster().records());
    this.keys = IntStream.range(0, UNITS).mapToObj(unit -> plan.keyOf("u" + unit)).toList();
    Arrays.fill(logs, Peaks.EMPTY);
  }

  long records() {
    return Arrays.stream(logs).mapToLong(Peaks::size).sum();
  }

  /** Goes on from what an earlier run left at the hub. */
  void resumeAt(Frontier held, LargeWorkload written) throws IOException {
    for (int unit = 0; unit < UNITS; unit++) {
      Entry entry = held.entriesOf(idOf(unit)).getFirst();
      logs[unit] = peaksOf(entry, entry.size());
    }
    IntStream.range(0, UNITS)
        .parallel()
        .forEach(
            unit -> LongStream.range(0, logs[unit].size()).forEach(at -> written.recall(unit, at)));
  }

  /** All that the hub has said it has on disk, of the roster and these units. */
  Frontier written() {
    List<Entry> entries = new ArrayList<>(List.of(roster.entry()));
    IntStream.range(0, UNITS).forEach(unit -> entries.add(entryOf(unit)));
    return Frontier.of(entries);
  }

  /** The frontier at which each log had this share of its records. */
  Frontier earlier(double share) throws IOException {
    List<Entry> entries = new ArrayList<>(List.of(roster.entry(), Entry.empty(idOf(DISPATCHER))));
    for (int unit = 0; unit < UNITS; unit++) {
      Peaks then = peaksOf(entryOf(unit), (long) (share * (double) logs[unit].size()));
      entries.add(new Entry(idOf(unit), then.size(), then.root()));
    }
    return Frontier.of(entries);
  }

  /** Writes as fast as the store and the index take records, until there are at least so many. */
  void fillTo(long records) throws IOException, InterruptedException {
    fillTo(records, usual);
  }

  /** The same with another author's records. */
  void fillTo(long records, Author author) throws IOException, InterruptedException {
    while (records() < records) {
      int[] counts = deal((int) Math.min(ROUND_RECORDS, records - records()));
      IntStream.range(0, LANES).parallel().forEach(lane -> write(counts, lane, LANES, author));
      hub.awaitIndex(MAX_UNINDEXED_RECORDS);
    }
    hub.awaitIndex(0);
  }

  /** Writes at the peak rate. Returns how long the hub took to sync each tick. */
  Timings writeAtPeak(BooleanSupplier goOn) {
    Timings timings = new Timings();
    for (long dueNanos = System.nanoTime(); goOn.getAsBoolean(); dueNanos += TICK.toNanos()) {
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      timings.add(write(deal(RECORDS_PER_TICK), 0, 1, usual));
    }
    return timings;
  }

  private int[] deal(int records) {
    int[] counts = new int[UNITS];
    for (int i = 0; i < records; i++) {
      counts[WEIGHTS.itemAt(random.nextDouble())]++;
    }
    return counts;
  }

  /** Returns the nanoseconds that the hub took. */
  private long write(int[] counts, int lane, int lanes, Author author) {
    List<Run> runs = new ArrayList<>();
    long nanos = 0;
    int records = 0;
    for (int unit = lane; unit < UNITS; unit += lanes) {
      for (int left = counts[unit]; left > 0; left -= MAX_RUN_RECORDS) {
        if (records >= REQUEST_RECORDS) {
          nanos += send(runs);
          runs.clear();
          records = 0;
        }
        runs.add(grow(unit, Math.min(left, MAX_RUN_RECORDS), author));
        records += runs.getLast().records().size();
      }
    }
    return nanos + send(runs);
  }

  private long send(List<Run> runs) {
    try {
      long startNanos = System.nanoTime();
      Ingested outcome = hub.client().ingest(runs);
      if (!outcome.refused().isEmpty()) {
        throw new IOException("The hub refused records: " + outcome.refused().getFirst().reason());
      }
      return System.nanoTime() - startNanos;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Run grow(int unit, int count, Author author) {
    long from = logs[unit].size();
    List<FieldRecord> records = new ArrayList<>(count);
    for (long position = from; position < from + count; position++) {
      records.add(author.at(unit, position));
    }
    logs[unit] = logs[unit].appendAll(FieldRecord.leafHashes(records));
    Head head =
        Head.sign(roster.cluster(), keys.get(unit), entryOf(unit), System.currentTimeMillis());
    return new Run(from, null, records, Seal.of(head));
  }

  private Peaks peaksOf(Entry entry, long size) throws IOException {
    try (var audit = hub.client().auditSource()) {
      return size == 0 ? Peaks.EMPTY : Objects.requireNonNull(audit.peaks(entry, size));
    }
  }

  private Entry entryOf(int unit) {
    return new Entry(idOf(unit), logs[unit].size(), logs[unit].root());
  }

  private long idOf(int unit) {
    return roster.units().get(unit).id();
  }
}
