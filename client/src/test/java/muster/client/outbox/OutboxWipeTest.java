package muster.client.outbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.proof.log.FieldRecord;
import muster.proof.roster.ErasedKey;
import muster.proof.roster.Erasures;
import muster.testkit.KeyedRecords;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;

class OutboxWipeTest {
  private static final long UNIT = 1L << 32;
  private static final Erasures ORDERS =
      new Erasures(Set.of(ErasedKey.of("casualty", "p1")), Map.of());

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<FieldRecord> records = new ArrayList<>();
  private final MemoryDisk disk = new MemoryDisk(1);

  @Test
  void aPowerCutAtAnyCallLosesNoRecordAndTheNextOpeningFinishes() throws IOException {
    fill(300, 100);
    for (int call = 0; call < 300; call++) {
      MemoryDisk dying = disk.afterPowerCut();
      Outbox outbox = open(dying);
      dying.dieAtCall(dying.calls() + 2L * call);
      try {
        outbox.wipe(ORDERS);
      } catch (IOException e) {
        assertThat(call).as("the last wipe must end").isLessThan(299);
      }
      MemoryDisk after = dying.afterPowerCut();
      try (Outbox again = open(after)) {
        again.wipe(ORDERS);
        assertThat(again.read(0, 300, 1 << 20).records()).isEqualTo(records);
      }
      assertOnlyTheRightKeysAreOn(after);
    }
  }

  @Test
  void everyFileIsWipedAndOnlyTheLastIsReadAgainForTheSameOrders() throws IOException {
    fill(60, 100_000);
    try (Outbox outbox = open(disk)) {
      assertThat(outbox.wipeMore(ORDERS)).isTrue();
      outbox.wipe(ORDERS);
      outbox.append(more(6, 100).iterator(), null);
    }
    assertOnlyTheRightKeysAreOn(disk);
    try (Outbox outbox = open(disk)) {
      disk.spoil(Segment.name(0), 1 << 20);
      outbox.wipe(ORDERS);
      assertThat(outbox.wipeMore(ORDERS)).isFalse();
    }
  }

  @Test
  void keysAfterDamageToSavedRecordsAreWipedToo() throws IOException {
    fill(60, 50_000);
    try (Outbox outbox = open(disk)) {
      outbox.markSaved(60);
    }
    disk.rot(Segment.name(0), 1_000);
    try (Outbox outbox = open(disk)) {
      outbox.wipe(ORDERS);
    }
    assertOnlyTheRightKeysAreOn(disk);
  }

  @Test
  void aPowerCutAfterTheWipeBringsBackNoTrimmedFileWithItsKeys() throws IOException {
    try (Outbox outbox = Outbox.open(disk, UNIT, 0)) {
      outbox.append(more(3, 100).iterator(), null);
      for (int n = 0; n < 30; n++) {
        outbox.append(
            List.of(KeyedRecords.entry("casualty", "p0", n, 100_000, random)).iterator(), null);
      }
      outbox.sync();
      outbox.markSaved(33);
      outbox.sync();
      assertThat(disk.list()).doesNotContain(Segment.name(0));

      outbox.wipe(ORDERS);

      // Each cut keeps another choice of what was not synced.
      for (int cut = 0; cut < 10; cut++) {
        assertThat(KeyedRecords.withKeysOn(disk.afterPowerCut(), records))
            .noneMatch(ORDERS::covers);
      }
    }
  }

  @Test
  void aBadSectorStopsNoOtherKeyFromGoingAndIsReportedByEachPass() throws IOException {
    fill(60, 100_000);
    try (Outbox outbox = open(disk)) {
      disk.spoil(Segment.name(0), 350_000);
      for (int pass = 0; pass < 2; pass++) {
        assertThatIOException()
            .isThrownBy(() -> outbox.wipe(ORDERS))
            .withMessageContaining(Segment.name(0));
      }
      try (DiskFile file = disk.open(Segment.name(0))) {
        file.write(350_000 / 4096 * 4096, new byte[4096]);
        file.sync();
      }
      assertOnlyTheRightKeysAreOn(disk);
    }
  }

  @Test
  void aFullDiskIsWiped() throws IOException {
    fill(600, 8_000);
    try (Outbox outbox = open(disk)) {
      disk.setFull(true);
      outbox.wipe(ORDERS);
      assertOnlyTheRightKeysAreOn(disk);
    }
  }

  @Test
  void aFailedCallIsMadeGoodByTheNextPassAndCostsNoOtherKey() throws IOException {
    fill(90, 100);
    for (int call = 0; call < 90; call++) {
      MemoryDisk failing = disk.afterPowerCut();
      Outbox outbox = open(failing);
      failing.failCall(failing.calls() + call);
      try {
        outbox.wipe(ORDERS);
      } catch (IOException _) {
        outbox.wipe(ORDERS);
      }
      assertOnlyTheRightKeysAreOn(failing);
    }
  }

  private void fill(int count, int blobBytes) throws IOException {
    try (Outbox outbox = open(disk)) {
      outbox.append(more(count, blobBytes).iterator(), null);
    }
  }

  private List<FieldRecord> more(int count, int blobBytes) {
    List<FieldRecord> more =
        IntStream.range(0, count)
            .mapToObj(n -> KeyedRecords.entry("casualty", "p" + n % 3, n, blobBytes, random))
            .toList();
    records.addAll(more);
    return more;
  }

  private static Outbox open(Disk on) throws IOException {
    return Outbox.open(on, UNIT, Long.MAX_VALUE);
  }

  private void assertOnlyTheRightKeysAreOn(MemoryDisk on) throws IOException {
    assertThat(KeyedRecords.withKeysOn(on.afterPowerCut(), records))
        .isEqualTo(records.stream().filter(record -> !record.key().equals("p1")).toList());
  }
}
