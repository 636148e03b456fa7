package muster.hub.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import muster.proof.codec.Bytes;
import muster.proof.log.FieldRecord;
import muster.proof.log.Seal;
import muster.protocol.replica.Branch;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;

/** The store on a sound disk, against the obvious version of itself. */
class StoreTwinTest {
  private final MemoryDisk disk = new MemoryDisk(1);
  private final StoreWorkload workload = new StoreWorkload(1);

  @Test
  void anyMixOfWritesStepsAndPowerCutsMatchesTheTwin() throws IOException {
    for (int seed = 0; seed < Integer.getInteger("muster.seeds", 20); seed++) {
      try {
        mix(seed);
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed " + seed, failure);
      }
    }
  }

  private static void mix(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(~seed);
    StoreWorkload writes = new StoreWorkload(seed);
    MemoryDisk current = new MemoryDisk(seed);
    Store store = Stores.open(current);
    for (int step = 0; step < 400; step++) {
      switch (random.nextInt(40)) {
        case 0, 1, 2, 3, 4, 5, 6, 7, 8, 9 -> store.commit();
        case 10, 11 -> store.maintain();
        case 12 -> store.checkpoint();
        case 13 -> store.scrub(4096);
        case 14 -> writes.twin().assertHeldBy(store);
        case 15 -> {
          current.dieAtCall(current.calls() + random.nextInt(8));
          Stores.commitAll(store);
          store.checkpoint();
          long synced = store.status().syncedMark();
          current = current.afterPowerCut();
          store = Stores.open(current);
          writes.resume(store, synced);
        }
        default -> writes.write(store);
      }
    }
    store.close();
    current.delete("checkpoint");
    writes.resume(Stores.open(current), store.mark());
  }

  @Test
  void aLogOfFourTiersOfPagesForksAndSurvivesARestart() throws IOException {
    Store store = Stores.open(disk);
    for (int count : List.of(31, 1, 991, 1, 1, 31_742, 1, 40)) {
      workload.grow(store, 5, count);
    }
    for (int start : List.of(32, 1023, 1024)) {
      workload.append(store, 5, store.branches(5).getFirst(), start, 3);
    }
    store.close();

    workload.resume(Stores.open(disk), store.mark());
  }

  @Test
  void aSnapshotDoesNotChangeWhileItsBranchGrows() throws IOException {
    Store store = Stores.open(disk);
    Branch snapshot = workload.grow(store, 1, 45);
    List<FieldRecord> records = workload.twin().log(1).getFirst();

    workload.grow(store, 1, 2000);
    Stores.commitAll(store);

    assertThat(snapshot.peaks().root()).isEqualTo(Twin.root(records));
    assertThat(snapshot.read(0, 45, Integer.MAX_VALUE)).isEqualTo(records);
  }

  @Test
  void aSnapshotSealsItsRecentPrefixesByTheirOwnHeadsAndNoneBeyondItself() throws IOException {
    Store store = Stores.open(disk);
    List<Branch> snapshots = new ArrayList<>();
    for (int run = 0; run < 40; run++) {
      snapshots.add(workload.grow(store, 1, 1 + run % 3));
      store.keepHead(snapshots.getLast());
      Branch asked = snapshots.get(Math.max(0, run - 2));
      for (Branch earlier : snapshots.subList(0, Math.max(0, run - 1))) {
        Seal found = asked.sealFrom(earlier.size());
        assertThat(found.size()).isBetween(earlier.size(), asked.size());
        assertThat(snapshots).extracting(Branch::seal).contains(found);
        if (snapshots.indexOf(earlier) > run - 8 && earlier.seal().tail().isEmpty()) {
          assertThat(found).isEqualTo(earlier.seal());
        }
      }
    }
  }

  @Test
  void aReadStopsOnceItsBytesArePassedButGivesAtLeastOneRecord() throws IOException {
    Branch branch = workload.grow(Stores.open(disk), 1, 10);
    List<FieldRecord> records = workload.twin().log(1).getFirst();

    assertThat(branch.read(2, 9, 0)).isEqualTo(records.subList(2, 3));
    assertThat(branch.read(2, 9, records.get(2).encodedSize() + 1))
        .isEqualTo(records.subList(2, 4));
    assertThat(branch.read(4, 4, 100)).isEmpty();
  }

  @Test
  void writesRecentRootsAndRecentRecordsNeverTouchTheDisk() throws IOException {
    Store store = Store.open(disk, StoreLimits.DEFAULT);
    workload.grow(store, 1, 1100);
    Stores.commitAll(store);
    store.checkpoint();
    long calls = disk.calls();

    Branch branch = workload.grow(store, 1, 70);
    workload.note(store, "name", Bytes.utf8("value"));
    workload.twin().assertHeldBy(store);
    assertThat(branch.read(7, 8, 1).getFirst()).isEqualTo(workload.twin().log(1).getFirst().get(7));

    assertThat(disk.calls()).isEqualTo(calls);
  }

  @Test
  void aForkStoresOnlyItsOwnRecords() throws IOException {
    Store store = Stores.open(disk);
    Branch trunk = workload.grow(store, 1, 500);
    Stores.commitAll(store);

    workload.append(store, 1, trunk, 499, 1);

    assertThat(store.unsyncedBytes()).isLessThan(1000);
  }

  @Test
  void openFilesAreBoundedAndAllAreClosed() throws IOException {
    Store store = Stores.open(disk);
    for (int unit = 0; unit < 100; unit++) {
      workload.grow(store, unit, 20);
      store.commit();
    }
    workload.twin().assertHeldBy(store);

    assertThat(Stores.segments(disk)).hasSizeGreaterThan(10);
    assertThat(disk.openFiles()).isLessThanOrEqualTo(StoreLimits.SMALL.openSegments() + 2);
    store.close();
    assertThat(disk.openFiles()).isZero();
  }

  @Test
  void aWriteThatBreaksTheContractIsRefusedAndChangesNothing() throws IOException {
    Store store = Stores.open(disk);
    Branch stale = workload.grow(store, 1, 3);
    workload.grow(store, 1, 3);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> workload.append(store, 1, stale, 3, 1))
        .withMessageContaining("not a current snapshot");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> store.putNote("large", Bytes.of(new byte[(4 << 20) + 1])))
        .withMessageContaining("4 MiB");
    assertThat(store.mark()).isEqualTo(2);
    workload.twin().assertHeldBy(store);
  }
}
