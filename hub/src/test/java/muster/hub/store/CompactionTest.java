package muster.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import muster.proof.codec.Bytes;
import muster.protocol.replica.Branch;
import muster.protocol.replica.Damage;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs that a lost table strands give up their space to the copies that must replace them. */
class CompactionTest {
  private static final int FREE_BYTES = 20_000;

  private final MemoryDisk disk = new MemoryDisk(6);
  private final StoreWorkload workload = new StoreWorkload(6);

  /** The first batch has the start of log 1 alone. Every later one has log 1, log 2 and a note. */
  @BeforeEach
  void fillAndLoseTheFirstTable() throws IOException {
    Store store = Stores.open(disk);
    workload.grow(store, 1, 1);
    store.commit();
    String first = Stores.segments(disk).getFirst();
    int inTable = disk.readAll(first).length - 2;
    for (int round = 0; round < 30; round++) {
      workload.grow(store, 1, 16);
      workload.grow(store, 2, 2);
      workload.note(store, "round", Bytes.utf8("number " + round));
      Stores.commitAll(store);
    }
    disk.rot(first, inTable);
  }

  @Test
  void onATightDiskTheSpaceIsGivenBackAndAllElseIsKept() throws IOException {
    long before = segmentBytes(disk);
    disk.setFreeBytes(FREE_BYTES);

    Store store = Stores.open(disk);

    assertKept(store);
    assertThat(segmentBytes(disk)).isLessThan(before / 3);
    store.clearUnsure();
    store.commit();
    assertThat(Stores.open(disk.afterPowerCut()).unsure()).isFalse();
  }

  @Test
  void onARoomyDiskNothingIsThrownAway() throws IOException {
    long before = segmentBytes(disk);

    assertKept(Stores.open(disk));

    assertThat(segmentBytes(disk)).isEqualTo(before);
  }

  @Test
  void aRottenRecordThatIsMovedIsStillDamage() throws IOException {
    Damage rotten = new Damage(2, 0, 30, 31);
    Stores.rot(disk, workload.records(rotten).getFirst());
    disk.setFreeBytes(FREE_BYTES);

    assertThat(Stores.open(disk).damage()).containsExactly(rotten);
  }

  @Test
  void aFileThatWasNotCutBeforeThePowerWentIsCutByTheNextStart() throws IOException {
    MemoryDisk tight = new MemoryDisk(7);
    StoreWorkload writes = new StoreWorkload(7);
    Store store = Stores.open(tight);
    writes.grow(store, 2, 1);
    store.commit();
    writes.grow(store, 1, 1);
    store.commit();
    String first = Stores.segments(tight).getFirst();
    int inSecondTable = tight.readAll(first).length - 2;
    for (int round = 0; round < 10; round++) {
      writes.grow(store, 1, 16);
      Stores.commitAll(store);
    }
    tight.rot(first, inSecondTable);
    tight.setFreeBytes(FREE_BYTES / 4);

    afterAPowerCutAtEachCall(tight, reopened -> assertThat(reopened.units()).containsExactly(2L));
  }

  @Test
  void thePowerMayGoAtAnyCall() throws IOException {
    disk.setFreeBytes(FREE_BYTES);
    afterAPowerCutAtEachCall(disk, this::assertKept);
  }

  private static void afterAPowerCutAtEachCall(MemoryDisk disk, Consumer<Store> check)
      throws IOException {
    MemoryDisk counted = disk.afterPowerCut();
    Stores.open(counted);
    for (long call = 0; call < counted.calls(); call++) {
      MemoryDisk dying = disk.afterPowerCut();
      dying.dieAtCall(call);
      try {
        Stores.open(dying);
      } catch (IOException _) {
        // As is likely, with no power.
      }
      MemoryDisk after = dying.afterPowerCut();
      check.accept(Stores.open(after));
      assertNothingIsOutOfReach(after);
    }
  }

  private static void assertNothingIsOutOfReach(MemoryDisk disk) throws IOException {
    long end = 0;
    for (String name : Stores.segments(disk)) {
      long start = HexFormat.fromHexDigitsToLong(name, 0, 16);
      assertThat(start).isGreaterThanOrEqualTo(end);
      end = start + disk.readAll(name).length;
    }
    assertThat(disk.list()).doesNotContain("compaction.tmp");
  }

  private void assertKept(Store store) {
    assertThat(store.unsure()).isTrue();
    assertThat(store.mark()).isEqualTo(91);
    assertThat(store.notes()).isEqualTo(workload.twin().notes());
    assertThat(store.units()).isEqualTo(List.of(2L));
    Branch kept = store.branches(2).getFirst();
    assertThat(kept.read(0, kept.size(), Integer.MAX_VALUE))
        .isEqualTo(workload.twin().log(2).getFirst());
  }

  private static long segmentBytes(MemoryDisk disk) throws IOException {
    long bytes = 0;
    for (String name : Stores.segments(disk)) {
      bytes += disk.readAll(name).length;
    }
    return bytes;
  }
}
