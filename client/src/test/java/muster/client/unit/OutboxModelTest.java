package muster.client.unit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import muster.client.outbox.CarriedLog;
import muster.client.outbox.DiskRefusedException;
import muster.client.outbox.IdInUseException;
import muster.client.outbox.Lineage;
import muster.client.outbox.LogMovedException;
import muster.client.outbox.Outbox;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.tree.HashTree;
import muster.protocol.unit.UnitLog.Stretch;
import muster.protocol.wire.OwnLogMessage;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded lives of one outbox, each checked against a plain list of what was confirmed. */
class OutboxModelTest {
  private static final long UNIT = 7;
  private static final int STEPS = 60;
  private static final Deadline SOON = Deadline.after(Duration.ZERO);

  private SplittableRandom random;
  private long keptBytes;
  private MemoryDisk disk;
  private Outbox outbox;
  private MemoryDisk backup;

  /** Every record whose append was confirmed, or was found whole after a kill. */
  private final List<FieldRecord> log = new ArrayList<>();

  /** The positions that restores skipped, now and as of the backup. */
  private BitSet skipped = new BitSet();

  private BitSet skippedInBackup;

  /** Each end of the log of which an app was told, whether or not a restore has lost it since. */
  private final List<Entry> told = new ArrayList<>();

  /** The positions whose request ids the outbox has not been given, now and as of the backup. */
  private BitSet unknownIds = new BitSet();

  private BitSet unknownIdsInBackup;

  /** The hubs have this many first records. */
  private int saved;

  /** Whether an app retries records that only another copy of the unit wrote. */
  private boolean retriesSkipped;

  /** Whether restores lose queued records, and the unit reads its log at a hub. */
  private boolean restoresLose;

  private int serial;

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingConfirmedIsLostAndNothingCountsTwice(long seed) throws IOException {
    live(seed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatARestoreLosesNeverPassesForSaved(long seed) throws IOException {
    restoresLose = true;
    live(seed);
  }

  private void live(long seed) throws IOException {
    random = new SplittableRandom(seed);
    keptBytes = random.nextBoolean() ? Long.MAX_VALUE : 3_000_000;
    retriesSkipped = seed % 2 == 0;
    open(new MemoryDisk(seed));
    backUp();
    for (int step = 0; step < STEPS; step++) {
      switch (random.nextInt(restoresLose ? 14 : 12)) {
        case 0, 1, 2 -> append(batch());
        case 3 -> retry();
        case 4 -> refuse();
        case 5 -> fillDisk();
        case 6 -> kill();
        case 7 -> rotACopy();
        case 8 -> save(random.nextInt(saved, log.size() + 1));
        case 9 -> backUp();
        case 10 -> restore();
        case 13 -> placeWhatWasTold();
        case 12 -> readTheWholeLog();
        default -> carry();
      }
      assertThat(outbox.queued()).as("step %d", step).isEqualTo(Records.peaks(log));
      assertThat(outbox.saved()).isLessThanOrEqualTo(saved);
      assertThat(unsavedIn(outbox)).isEqualTo(log.subList((int) outbox.saved(), log.size()));
    }
  }

  static LongStream seeds() {
    // With 147, a kill, a trim and then a power cut test the table of ids.
    return LongStream.concat(LongStream.of(147), LongStream.range(0, Long.getLong("seeds", 40)));
  }

  private void open(MemoryDisk found) throws IOException {
    disk = found;
    outbox = Outbox.open(disk, UNIT, keptBytes);
  }

  private List<FieldRecord> batch() {
    int blobBytes = random.nextInt(5) == 0 ? 600_000 : random.nextInt(20_000);
    return Stream.generate(() -> record("id" + serial++, blobBytes))
        .limit(random.nextInt(1, 6))
        .toList();
  }

  private static FieldRecord record(String id, int blobBytes) {
    return FieldRecord.of(
        "k", "k", Op.ADD, 0, id, List.of(), new byte[] {'1'}, new byte[blobBytes]);
  }

  private void append(List<FieldRecord> records) throws IOException {
    outbox.append(Entry.of(UNIT, Records.peaks(log)), records.iterator(), null);
    outbox.sync();
    log.addAll(records);
    told.add(Entry.of(UNIT, outbox.queued()));
  }

  /** A record at none of those positions, or null. */
  private FieldRecord earlier(BitSet but) {
    int position = random.nextInt(log.size() + 1);
    return position == log.size() || but.get(position) ? null : log.get(position);
  }

  private void retry() throws IOException {
    FieldRecord record = earlier(retriesSkipped ? new BitSet() : skipped);
    if (record != null) {
      append(List.of(record));
    }
  }

  private void refuse() {
    Iterator<FieldRecord> failing =
        Stream.concat(
                batch().stream(),
                Stream.<FieldRecord>generate(() -> {
                  throw new StackOverflowError();
                }))
            .iterator();
    assertThatThrownBy(() -> outbox.append(failing, null)).isInstanceOf(StackOverflowError.class);

    Entry elsewhere = new Entry(UNIT, log.size(), Hash.of(new byte[1]));
    assertThatThrownBy(() -> outbox.append(elsewhere, batch().iterator(), null))
        .isInstanceOf(LogMovedException.class);

    FieldRecord used = earlier(unknownIds);
    if (used != null) {
      var clashing = Stream.concat(batch().stream(), Stream.of(record(used.requestId(), 30_000)));
      assertThatThrownBy(() -> outbox.append(clashing.iterator(), null))
          .isInstanceOf(IdInUseException.class);
    }
  }

  private void fillDisk() throws IOException {
    disk.setFreeBytes(random.nextInt(100_000));
    try {
      append(batch());
    } catch (DiskRefusedException refused) {
      assertThat(refused).hasMessageContaining("None of these records is queued");
    }
    disk.setFreeBytes(1L << 40);
  }

  private void kill() throws IOException {
    List<FieldRecord> records = batch();
    disk.dieAtCall(disk.calls() + random.nextInt(40));
    boolean confirmed = true;
    try {
      append(records);
    } catch (IOException killed) {
      confirmed = false;
    }
    disk.dieAtCall(Long.MAX_VALUE);
    outbox.abort();
    open(random.nextBoolean() ? disk.afterPowerCut() : disk);
    if (!confirmed && outbox.queued().size() > log.size()) {
      log.addAll(records);
    }
  }

  /** Either every unsaved record is still there, or the outbox stops and says so. */
  private void rotACopy() throws IOException {
    MemoryDisk rotten = copy();
    List<String> segments =
        rotten.list().stream().filter(name -> name.startsWith("outbox")).toList();
    String name =
        random.nextBoolean() ? segments.getLast() : segments.get(random.nextInt(segments.size()));
    int size = rotten.readAll(name).length;
    int near = random.nextInt(Math.min(size, 200));
    rotten.rot(name, List.of(near, size - 1 - near, random.nextInt(size)).get(random.nextInt(3)));
    try (Outbox found = Outbox.open(rotten, UNIT, keptBytes)) {
      List<FieldRecord> unsaved = unsavedIn(found);
      assertThat(found.saved()).isLessThanOrEqualTo(saved);
      assertThat(found.queued())
          .isEqualTo(Records.peaks(log.subList(0, (int) found.queued().size())));
      assertThat(unsaved).containsAll(log.subList(saved, log.size()));
    } catch (IOException stopped) {
      assertThat(stopped).hasMessageContaining("damaged");
    }
  }

  private void save(int size) throws IOException {
    saved = size;
    outbox.markSaved(size);
    if (random.nextBoolean()) {
      outbox.sync();
    }
  }

  private void backUp() throws IOException {
    backup = copy();
    skippedInBackup = (BitSet) skipped.clone();
    unknownIdsInBackup = (BitSet) unknownIds.clone();
  }

  /** It loses what was queued after the backup, unless the hubs have saved it. */
  private void restore() throws IOException {
    open(backup);
    backup = copy();
    skipped = (BitSet) skippedInBackup.clone();
    int from = (int) outbox.queued().size();
    if (restoresLose) {
      log.subList(random.nextInt(Math.max(from, saved), log.size() + 1), log.size()).clear();
    }
    saved = log.size();
    skipped.set(from, log.size());
    unknownIds = (BitSet) unknownIdsInBackup.clone();
    unknownIds.set(from, log.size());
    assertThat(outbox.moveUp(from, Records.peaks(log))).isEqualTo(from < log.size());
    outbox.sync();
  }

  /** With no hub, a record that another copy may have replaced never passes for saved. */
  private void placeWhatWasTold() throws IOException {
    for (Entry entry : told) {
      int size = (int) entry.size();
      boolean lost =
          size > log.size() || !Records.peaks(log.subList(0, size)).root().equals(entry.root());
      assertThat(reader(true).place(entry, SOON).isLost()).as("%s is lost", entry).isEqualTo(lost);
      if (skipped.get(size - 1) && outbox.peaksAt(size) == null) {
        assertThatThrownBy(() -> reader(false).place(entry, SOON))
            .isInstanceOf(LogUnreadException.class);
      } else if (!lost) {
        assertThat(reader(false).place(entry, SOON).isLost()).isFalse();
      }
      assertThat(outbox.hasMissed(size - 1)).isEqualTo(skipped.get(size - 1));
    }
  }

  private void readTheWholeLog() throws IOException {
    List<FieldRecord> read = new ArrayList<>();
    reader(true)
        .read(
            0,
            log.size(),
            SOON,
            (record, id) -> {
              read.add(record);
              assertThat(id.root()).isEqualTo(Records.peaks(read).root());
            });
    assertThat(read).isEqualTo(log);
    reader(true).learnMissedIds(SOON);
    unknownIds.clear();
  }

  private LogReader reader(boolean linked) {
    return new LogReader(
        UNIT,
        SigningKey.fromSeed(new byte[32]),
        outbox,
        new LogReader.Hubs() {
          @Override
          public Entry saved() {
            return Entry.of(UNIT, Records.peaks(log.subList(0, (int) outbox.saved())));
          }

          @Override
          public OwnLogMessage.TellRecords ask(
              OwnLogMessage.AskRecords question, Deadline deadline) {
            int from = (int) question.from();
            var answer =
                question.answerWith(
                    log.subList(from, (int) Math.min(question.to(), from + 3L)),
                    HashTree.of(FieldRecord.leafHashes(log)));
            assertThat(answer.isProved()).isTrue();
            assertThat(
                    question
                        .answerWith(
                            List.of(record("forged", 0)), HashTree.of(FieldRecord.leafHashes(log)))
                        .isProved())
                .isFalse();
            return linked ? answer : null;
          }
        });
  }

  /** Each id then counts once, or else its record was saved and is named as no longer kept. */
  private void carry() throws IOException {
    int cut = random.nextInt(saved + 1);
    List<FieldRecord> carried = new ArrayList<>();
    List<String> notes = new ArrayList<>();
    Entry cutOff = Entry.of(UNIT, Records.peaks(log.subList(0, cut)));
    assertThat(outbox.place(cutOff)).isIn(Lineage.ON_LOG, Lineage.NOT_KEPT);
    new CarriedLog(disk, outbox, UNIT, cut, notes::add)
        .withoutRetries(log.subList(0, cut)::forEach)
        .forEach(original -> carried.add(original.record()));

    Set<String> counted = new HashSet<>();
    log.subList(0, cut).forEach(record -> counted.add(record.requestId()));
    List<FieldRecord> expected = new ArrayList<>();
    boolean lacksSome = false;
    for (int position = cut; position < log.size(); position++) {
      if (skipped.get(position) || position < outbox.keptFrom()) {
        lacksSome = true;
      } else if (counted.add(log.get(position).requestId())) {
        expected.add(log.get(position));
      }
    }
    assertThat(carried).isEqualTo(expected);
    assertThat(notes.stream().anyMatch(note -> note.contains("no longer in"))).isEqualTo(lacksSome);
  }

  /** The files as a program sees them now. */
  private MemoryDisk copy() throws IOException {
    MemoryDisk copy = new MemoryDisk(random.nextLong());
    for (String name : disk.list()) {
      copy.replace(name, disk.readAll(name));
    }
    return copy;
  }

  private static List<FieldRecord> unsavedIn(Outbox outbox) throws IOException {
    List<FieldRecord> records = new ArrayList<>();
    while (outbox.saved() + records.size() < outbox.queued().size()) {
      Stretch stretch = outbox.read(outbox.saved() + records.size(), Long.MAX_VALUE, 1 << 20);
      if (stretch == null) {
        throw outbox.failure();
      }
      records.addAll(stretch.records());
    }
    return records;
  }
}
