package muster.client.unit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.client.outbox.Outbox;
import muster.client.outbox.OutboxInspector;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.io.disk.FolderDisk;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.tree.Peaks;
import muster.protocol.unit.UnitLog.Stretch;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutboxTest {
  private static final long UNIT = 7;
  private static final long KEEP_ALL = Long.MAX_VALUE;

  /** Small appends, one of several frames, and one that spans three segments. */
  private static final List<List<FieldRecord>> APPENDS =
      List.of(
          Records.of("a", 1, 10),
          Records.of("b", 3, 700),
          Records.of("c", 5, 20_000),
          Records.of("d", 5, 1_000_000),
          Records.of("e", 2, 10));

  private final MemoryDisk disk = new MemoryDisk(1);

  @Test
  void anOutboxThatHasLostItsLockOverwritesNothing() throws IOException {
    MemoryDisk shared = new MemoryDisk(1);
    List<FieldRecord> confirmed = Records.of("second", 2, 100);
    try (Outbox first = Outbox.open(shared, 7, Long.MAX_VALUE)) {
      try (Outbox second = Outbox.open(shared, 7, Long.MAX_VALUE)) {
        second.append(confirmed.iterator(), null);
      }
      assertThatThrownBy(() -> first.append(Records.of("first", 3, 100).iterator(), null))
          .hasMessageContaining("Another program");
    }

    try (Outbox again = Outbox.open(shared, 7, Long.MAX_VALUE)) {
      assertThat(again.queued()).isEqualTo(Records.peaks(confirmed));
    }
  }

  @Test
  void nothingIsReadableBeforeItsSync() throws IOException {
    Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL);
    List<FieldRecord> records = Records.of("a", 2, 0);
    List<RecordId> ids = new ArrayList<>();
    outbox.append(records.iterator(), ids::add);

    assertThat(ids.getLast()).isEqualTo(new RecordId(UNIT, 1, Records.peaks(records).root()));
    assertThat(outbox.queued().size()).isZero();
    assertThat(outbox.read(0, 2, 1000)).isNull();
    assertThat(outbox.peaksAt(1)).isNull();

    outbox.sync();
    assertThat(readFrom(outbox, 0)).isEqualTo(records);
  }

  @Test
  void anOutboxWhoseEndIsWipedSaysSoToAnAppThatRemembersIt() throws IOException {
    Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL);
    String segment = disk.list().getFirst();
    byte[] beforeTheAppend = disk.readAll(segment);
    outbox.append(APPENDS.getFirst().iterator(), null);
    outbox.close();
    Entry remembered = Entry.of(UNIT, outbox.queued());
    assertThat(Outbox.open(disk, UNIT, KEEP_ALL).place(remembered).isLost()).isFalse();
    disk.replace(segment, beforeTheAppend);

    Outbox shortened = Outbox.open(disk, UNIT, KEEP_ALL);
    assertThat(shortened.place(remembered).isLost()).isTrue();
    append(shortened, APPENDS.get(1));
    assertThat(shortened.place(remembered).isLost()).isTrue();
  }

  @Test
  void oneThatIsCutOrZeroedAnywhereInItsLastAppendSaysSo() throws IOException {
    Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL);
    String segment = disk.list().getFirst();
    append(outbox, APPENDS.get(0));
    int before = disk.readAll(segment).length;
    outbox.append(APPENDS.get(4).iterator(), null);
    int after = disk.readAll(segment).length;
    outbox.sync();
    outbox.abort();
    byte[] whole = disk.readAll(segment);

    for (int kept = before + 1; kept < after - 10; kept++) {
      byte[] cut = Arrays.copyOf(whole, kept);
      for (byte[] left : List.of(cut, Arrays.copyOf(cut, whole.length))) {
        disk.replace(segment, left);
        assertThatThrownBy(() -> Outbox.open(disk, UNIT, KEEP_ALL)).hasMessageContaining("damaged");
      }
    }
    // A backup that took the file's size, and then waited while the unit wrote on.
    disk.replace(segment, Arrays.copyOf(whole, before));
    assertThat(readFrom(Outbox.open(disk, UNIT, KEEP_ALL), 0)).isEqualTo(APPENDS.get(0));
  }

  @Test
  void aSizeThatABackupMayHaveTakenIsDamageOnlyInTheFileThatWasWritten(@TempDir Path root)
      throws IOException {
    Disk own = FolderDisk.at(root.resolve("own"));
    Outbox outbox = Outbox.open(own, UNIT, KEEP_ALL);
    String segment = own.list().getFirst();
    append(outbox, APPENDS.get(0));
    int betweenWrites = own.readAll(segment).length;
    append(outbox, Records.of("photo", 1, 20_000));
    outbox.abort();
    byte[] whole = own.readAll(segment);
    long created = own.createdNanos(segment);
    Files.setLastModifiedTime(
        root.resolve("own").resolve(segment), FileTime.from(Instant.now().plusSeconds(60)));
    assumeThat(own.createdNanos(segment)).as("the file system keeps the time").isEqualTo(created);

    for (int size : new int[] {16_384, 4096, betweenWrites}) {
      Disk backup = FolderDisk.at(root.resolve("backup" + size));
      do {
        backup.replace(segment, Arrays.copyOf(whole, size));
        // A file system's clock moves in steps.
      } while (backup.createdNanos(segment) == created);
      try (Outbox restored = Outbox.open(backup, UNIT, KEEP_ALL)) {
        assertThat(readFrom(restored, 0)).isEqualTo(APPENDS.get(0));
      }

      try (DiskFile file = own.open(segment)) {
        file.truncate(size);
      }
      assertThatThrownBy(() -> Outbox.open(own, UNIT, KEEP_ALL)).hasMessageContaining("damaged");
    }
  }

  @Test
  void aPowerCutAtAnyStepKeepsEveryQueuedAppendAndNoPartOfAnother() throws IOException {
    for (long call = 0, calls = callsOfAWholeRun(); call <= calls; call++) {
      for (long keptBytes : new long[] {0, KEEP_ALL}) {
        MemoryDisk dying = new MemoryDisk(call + keptBytes);
        dying.dieAtCall(call);
        long queued = runUntilFailure(dying, keptBytes);
        requireResumes(dying.afterPowerCut(), queued, "power cut at call " + call);
      }
    }
  }

  @Test
  void whatIsQueuedAfterAFailedCallSurvivesALaterPowerCut() throws IOException {
    for (long call = 0, calls = callsOfAWholeRun(); call <= calls; call++) {
      MemoryDisk flaky = new MemoryDisk(call);
      flaky.failCall(call);
      long queued = runUntilFailure(flaky, KEEP_ALL);
      flaky.failCall(-1);
      long reopened = Outbox.open(flaky, UNIT, KEEP_ALL).queued().size();

      assertThat(reopened).isGreaterThanOrEqualTo(queued);
      requireResumes(flaky.afterPowerCut(), reopened, "failure of call " + call);
    }
  }

  @Test
  void aFullDiskRefusesAnAppendWholeAndResumesByItself() throws IOException {
    Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL);
    disk.setFreeBytes(3_000_000);
    assertThatThrownBy(() -> append(outbox, APPENDS.get(3))).isInstanceOf(IOException.class);
    assertThat(outbox.appended().size()).isZero();

    append(outbox, APPENDS.get(1));
    assertThat(readFrom(Outbox.open(disk.afterPowerCut(), UNIT, 0), 0)).isEqualTo(APPENDS.get(1));
  }

  @Test
  void aSourceThatFailsLateLeavesNothing() throws IOException {
    Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL);
    List<FieldRecord> many = Records.of("a", 25, 1_000_000);
    Stream<FieldRecord> failing = Stream.iterate(0, i -> i + 1).map(many::get);
    assertThatThrownBy(() -> outbox.append(failing.iterator(), null))
        .isInstanceOf(IndexOutOfBoundsException.class);

    append(outbox, APPENDS.get(0));
    outbox.close();
    assertThat(disk.list()).containsExactly("outbox-" + "0".repeat(18), "spare-room");
    assertThat(disk.openFiles()).isZero();
    assertThat(readFrom(Outbox.open(disk, UNIT, 0), 0)).isEqualTo(APPENDS.get(0));
  }

  @Test
  void readsAgreeWithAListAtAnyPosition() throws IOException {
    Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL);
    Random random = new Random(5);
    List<FieldRecord> all = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      List<FieldRecord> records =
          Records.of("s" + step, 1 + random.nextInt(9), random.nextInt(9000));
      append(outbox, records);
      all.addAll(records);
      outbox.markSaved(random.nextInt(all.size()));
      int from = random.nextInt(all.size());
      Stretch stretch =
          outbox.read(from, from + 1L + random.nextInt(40), 1 + random.nextInt(90_000));
      int to = from + stretch.records().size();

      assertThat(stretch.records()).isEqualTo(all.subList(from, to));
      assertThat(stretch.before()).isEqualTo(Records.peaks(all.subList(0, from)));
      assertThat(stretch.after()).isEqualTo(Records.peaks(all.subList(0, to)));
      assertThat(outbox.peaksAt(to)).isEqualTo(stretch.after());
    }
  }

  @Test
  void savedRecordsAreKeptOnlyWhileThereIsRoom() throws IOException {
    Outbox outbox = Outbox.open(disk, UNIT, 5_000_000);
    List<FieldRecord> records = Records.of("a", 30, 500_000);
    append(outbox, records);
    outbox.sync();
    assertThat(outbox.keptFrom()).isZero();

    outbox.markSaved(28);
    outbox.sync();
    assertThat(outbox.keptFrom()).isEqualTo(20);
    assertThat(readFrom(outbox, 20)).isEqualTo(records.subList(20, 30));

    disk.setFreeBytes(1_000_000);
    append(outbox, APPENDS.get(0));
    assertThat(outbox.keptFrom()).isEqualTo(25);
  }

  @Test
  void aUnitThatKeepsNothingNeverReadsASavedRecord() throws IOException {
    Outbox outbox = Outbox.open(disk, UNIT, 0);
    append(outbox, APPENDS.get(1));
    outbox.markSaved(2);

    assertThat(outbox.read(1, 3, 1000)).isNull();
    assertThat(readFrom(outbox, 2)).containsExactly(APPENDS.get(1).getLast());
  }

  @Test
  void damageToAnUnsavedRecordIsReportedAndNothingIsCut() throws IOException {
    try (Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL)) {
      append(outbox, APPENDS.get(1));
    }
    String name = disk.list().getFirst();
    disk.rot(name, 900);
    byte[] damaged = disk.readAll(name);

    assertThatThrownBy(() -> Outbox.open(disk, UNIT, KEEP_ALL))
        .hasMessageContaining("damaged near record 0, and 3 records are not known to be saved");
    assertThat(disk.readAll(name)).isEqualTo(damaged);
  }

  @Test
  void damageDeepInABacklogStopsTheOutboxBeforeAnythingWrongIsSigned() throws IOException {
    try (Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL)) {
      append(outbox, APPENDS.get(3));
    }
    disk.rot(disk.list().getFirst(), 1_500_000);

    Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL);
    assertThat(outbox.read(1, 5, 1)).isNull();
    assertThat(outbox.failure()).hasMessageContaining("damaged near record 1");
  }

  @Test
  void damageToSavedRecordsAloneLeavesAUnitThatIsMerelyBehind() throws IOException {
    try (Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL)) {
      append(outbox, APPENDS.get(0));
      append(outbox, APPENDS.get(1));
      outbox.markSaved(4);
    }
    disk.rot(disk.list().getFirst(), 900);

    Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL);
    assertThat(outbox.queued()).isEqualTo(Records.peaks(APPENDS.get(0)));
    assertThat(outbox.saved()).isEqualTo(1);
  }

  @Test
  void movingUpIsRefusedOnceSomethingNewIsWritten() throws IOException {
    Peaks tip = Records.peaks(Records.of("old", 9, 0));
    Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL);
    outbox.append(APPENDS.get(0).iterator(), null);

    assertThat(outbox.moveUp(0, tip)).isFalse();
  }

  @Test
  void anotherUnitsOutboxIsRefused() throws IOException {
    Outbox.open(disk, UNIT, 0).close();
    assertThatThrownBy(() -> Outbox.open(disk, UNIT + 1, 0))
        .hasMessageContaining("not this unit's");
  }

  @Test
  void rotInAnyByteOfAnOpenOutboxLosesNoQueuedRecordInSilence() throws IOException {
    Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL);
    for (int i = 0; i < 4; i++) {
      append(outbox, Records.of("a" + i, 1, 0));
    }
    Peaks queued = outbox.queued();
    outbox.abort();
    String name = disk.list().getFirst();
    byte[] sound = disk.readAll(name);

    for (int bit = 0; bit < 8 * sound.length; bit++) {
      MemoryDisk rotten = new MemoryDisk(0);
      byte[] bytes = sound.clone();
      bytes[bit / 8] ^= (byte) (1 << bit % 8);
      rotten.replace(name, bytes);
      try (Outbox opened = Outbox.open(rotten, UNIT, KEEP_ALL)) {
        assertThat(opened.queued()).as("bit %d", bit).isEqualTo(queued);
      } catch (IOException named) {
        assertThat(named).hasMessageContaining("damaged near record");
        assertThat(rotten.readAll(name)).isEqualTo(bytes);
      }
    }
  }

  @Test
  void anEmptyFileAmongTheSegmentsCutsNothingOff() throws IOException {
    Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL);
    disk.open("outbox-000000000000000001").close();
    append(outbox, APPENDS.get(3));

    assertThat(readFrom(Outbox.open(disk.afterPowerCut(), UNIT, 0), 0)).isEqualTo(APPENDS.get(3));
  }

  @Test
  void aLookAtAnOutboxDoesNotBringBackAFileThatHasJustGone(@TempDir Path folder) throws Exception {
    Disk real = FolderDisk.at(folder);
    Outbox.open(real, UNIT, 0).close();
    List<String> before = real.list();
    InvocationHandler stale =
        (_, method, arguments) -> {
          try {
            return method.getName().equals("list")
                ? List.of(before.getFirst(), "outbox-000000000000000009")
                : method.invoke(real, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    Disk listedEarlier =
        (Disk)
            Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Disk.class}, stale);

    assertThat(OutboxInspector.peek(listedEarlier, UNIT).queued()).isZero();
    assertThat(real.list()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void aSegmentOfAnotherCopyIsNamedAndSavesNothing(int savedThere) throws IOException {
    MemoryDisk other = new MemoryDisk(2);
    try (Outbox outbox = Outbox.open(other, UNIT, KEEP_ALL)) {
      for (FieldRecord record : APPENDS.get(3)) {
        append(outbox, List.of(record));
        outbox.markSaved(Math.min(savedThere, outbox.queued().size()));
      }
    }
    try (Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL)) {
      append(outbox, APPENDS.get(0));
    }
    String stray =
        other.list().stream().filter(name -> name.startsWith("outbox-")).toList().getLast();
    disk.replace(stray, other.readAll(stray));

    assertThatThrownBy(() -> Outbox.open(disk, UNIT, KEEP_ALL)).hasMessageContaining(stray);
    disk.delete(stray);
    assertThat(readFrom(Outbox.open(disk, UNIT, KEEP_ALL), 0)).isEqualTo(APPENDS.get(0));
  }

  @Test
  void anErrorFromTheSourceLeavesNothingForTheNextAppendToEnd() throws IOException {
    Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL);
    Stream<FieldRecord> failing =
        IntStream.range(0, 9)
            .mapToObj(i -> {
              if (i == 5) {
                throw new StackOverflowError();
              }
              return APPENDS.get(2).get(i);
            });
    assertThatThrownBy(() -> outbox.append(failing.iterator(), null))
        .isInstanceOf(StackOverflowError.class);

    append(outbox, APPENDS.get(0));
    assertThat(readFrom(outbox, 0)).isEqualTo(APPENDS.get(0));
  }

  @Test
  void savedRecordsGiveWayToTheFirstAppendOnAFullDisk() throws IOException {
    Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL);
    append(outbox, APPENDS.get(3));
    outbox.markSaved(5);
    outbox.sync();
    disk.setFreeBytes(0);

    append(outbox, APPENDS.get(0));
    assertThat(outbox.queued().size()).isEqualTo(6);
  }

  @Test
  void andSoDoThoseThatAreSavedOnceItIsFull() throws IOException {
    Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL);
    append(outbox, APPENDS.get(3));
    disk.setFreeBytes(0);
    outbox.markSaved(5);
    outbox.sync();

    append(outbox, APPENDS.get(0));
    assertThat(outbox.queued().size()).isEqualTo(6);
  }

  @Test
  void onASmallDiskTheNewestSavedRecordsKeepUpToHalfOfTheRoom() throws IOException {
    disk.setFreeBytes(40_000_000);
    Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL);
    for (int i = 0; i < 10; i++) {
      append(outbox, Records.of("photo" + i, 5, 1_000_000));
      outbox.markSaved(outbox.queued().size());
      outbox.sync();
    }

    assertThat(outbox.saved() - outbox.keptFrom()).isBetween(10L, 20L);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 12_000_000})
  void noneGivesWayUntilMoreIsAppendedOrSaved(long freeBytes) throws IOException {
    try (Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL)) {
      append(outbox, Records.of("photo", 20, 1_000_000));
      outbox.markSaved(20);
    }
    disk.setFreeBytes(freeBytes);

    for (int opened = 0; opened < 2; opened++) {
      try (Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL)) {
        outbox.markSaved(20);
        outbox.sync();
        assertThat(outbox.keptFrom()).isZero();
      }
    }
  }

  private static long callsOfAWholeRun() {
    MemoryDisk sound = new MemoryDisk(0);
    assertThat(runUntilFailure(sound, 0)).isEqualTo(16);
    return sound.calls() + 10;
  }

  /** Appends, syncs and saves in turn, and returns how many records were reported queued. */
  private static long runUntilFailure(MemoryDisk disk, long keptBytes) {
    long queued = 0;
    try (Outbox outbox = Outbox.open(disk, UNIT, keptBytes)) {
      for (List<FieldRecord> records : APPENDS) {
        append(outbox, records);
        queued = outbox.queued().size();
        outbox.markSaved(queued - 1);
      }
    } catch (IOException injected) {
      assertThat(injected).hasMessageContaining("Input/output error");
    }
    return queued;
  }

  private static void requireResumes(MemoryDisk disk, long queued, String when) throws IOException {
    Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL);
    List<FieldRecord> expected = new ArrayList<>();
    for (int i = 0; expected.size() < outbox.queued().size(); i++) {
      expected.addAll(APPENDS.get(i));
    }
    assertThat(outbox.queued()).as(when).isEqualTo(Records.peaks(expected));
    assertThat(outbox.queued().size()).as(when).isGreaterThanOrEqualTo(queued);
    assertThat(outbox.saved()).as(when).isLessThanOrEqualTo(Math.max(0, expected.size() - 1));

    append(outbox, Records.of("later", 1, 0));
    expected.addAll(Records.of("later", 1, 0));
    Outbox again = Outbox.open(disk.afterPowerCut(), UNIT, KEEP_ALL);
    assertThat(readFrom(again, again.saved()))
        .as(when)
        .isEqualTo(expected.subList((int) again.saved(), expected.size()));
  }

  private static void append(Outbox outbox, List<FieldRecord> records) throws IOException {
    outbox.append(records.iterator(), null);
    outbox.sync();
  }

  private static List<FieldRecord> readFrom(Outbox outbox, long from) {
    List<FieldRecord> records = new ArrayList<>();
    while (from + records.size() < outbox.queued().size()) {
      records.addAll(outbox.read(from + records.size(), Long.MAX_VALUE, 1 << 20).records());
    }
    return records;
  }
}
