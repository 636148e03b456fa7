package muster.hub.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sector that cannot be read is mended as rot is. A disk that gives no reads is waited for. */
class BadSectorTest {
  private static final int SECTOR_BYTES = 4096;

  private MemoryDisk disk;
  private StoreWorkload workload;
  private Store store;

  @BeforeEach
  void fill() throws IOException {
    disk = new MemoryDisk(5);
    workload = new StoreWorkload(5);
    store = Stores.open(disk);
    for (int round = 0; round < 21; round++) {
      workload.grow(store, 1, 10);
      workload.grow(store, 2, 10);
      Stores.commitAll(store);
    }
    store.checkpoint();
    store.maintain();
  }

  @Test
  void anyOneSectorOfAnyFileIsMendedWhileTheStoreRuns() throws IOException {
    MemoryDisk sound = disk;
    for (String name : sound.list()) {
      for (int offset = 0; offset < sound.readAll(name).length; offset += SECTOR_BYTES) {
        fill();
        disk.spoil(name, offset);
        Stores.scrubAll(store);
        store.damage().forEach(damage -> workload.restore(store, damage));
        workload.grow(store, 1, 40);
        store.commit();
        Stores.commitAll(store);
        store.checkpoint();

        assertThat(store.status().troubles()).as("%s at %d", name, offset).isEmpty();
        workload.resume(Stores.open(disk.afterPowerCut()), store.mark());
      }
    }
  }

  @Test
  void writesGoOnInANewFileIfTheLastEndsInABadSector() throws IOException {
    String last = Stores.segments(disk).getLast();
    disk.spoil(last, disk.readAll(last).length - 1);
    workload.grow(store, 1, 1);

    assertThat(store.commit()).isFalse();
    assertThat(store.commit()).isTrue();
    assertThat(store.status().writable()).isTrue();
  }

  @Test
  void aReplayReadsTheTableOfABatchWithABadSectorInItsRecords() throws IOException {
    workload.grow(store, 1, 300);
    Stores.commitAll(store);
    String last = Stores.segments(disk).getLast();
    disk.spoil(last, disk.readAll(last).length - 20_000);

    Store restarted = Stores.open(disk.afterPowerCut());

    workload.twin().assertHashesHeldBy(restarted);
    assertThat(restarted.damage()).hasSize(1);
  }

  @Test
  void aSpellOfFailedReadsCostsARunningStoreNothing() throws IOException {
    Branch branch = store.branches(1).getFirst();
    branch.read(0, 1, 1);
    disk.setReadsFail(true);
    assertThatThrownBy(() -> branch.read(0, 1, 1)).isInstanceOf(DamagedException.class);
    assertThatThrownBy(() -> branch.node(0, 100)).isInstanceOf(DamagedException.class);
    Stores.scrubAll(store);
    assertThat(store.status().writable()).isFalse();

    disk.setReadsFail(false);
    Stores.scrubAll(store);
    store.maintain();

    assertThat(store.status().troubles()).isEmpty();
    workload.twin().assertHeldBy(store);
  }

  @Test
  void aStartDuringASpellOfFailedReadsIsRefusedAndChangesNothing() throws IOException {
    store.close();
    disk.setReadsFail(true);
    assertThatIOException().isThrownBy(() -> Stores.open(disk)).withMessageContaining("reads");

    disk.setReadsFail(false);
    assertThat(disk.list()).contains("checkpoint");
    workload.resume(Stores.open(disk), store.mark());
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.2, 0.5, 0.7, 0.85, 0.95})
  void aSpellInWhichOnlySomeReadsFailLeavesNoDoubt(double chance) throws IOException {
    workload.grow(store, 1, 100);
    Stores.commitAll(store);
    disk.setReadFailures(chance);

    for (int start = 0; start < 100; start++) {
      try (Store restarted = Stores.open(disk)) {
        assertThat(restarted.unsure()).isFalse();
        Stores.scrubAll(restarted);
      } catch (IOException | DamagedException stopped) {
        assertThat(stopped).hasMessageContaining("reads");
      }
    }

    disk.setReadFailures(0);
    assertThat(disk.list()).contains("checkpoint");
    workload.resume(Stores.open(disk), store.mark());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aNewStoreWhoseEverySectorIsBadStillOpens(int records) throws IOException {
    MemoryDisk small = new MemoryDisk(1);
    Store first = Stores.open(small);
    if (records > 0) {
      new StoreWorkload(1).grow(first, 1, records);
      first.commit();
      small.spoil(Stores.segments(small).getFirst(), 0);
    }
    small.spoil("synced", 0);

    assertThat(Stores.open(small).unsure()).isEqualTo(records > 0);
  }

  @Test
  void aStoreOpensOnADiskThatFailsWritesAndResumesByItself() throws IOException {
    store.close();
    disk.setSyncsFail(true);
    Store restarted = Stores.open(disk);
    workload.resume(restarted, store.mark());
    assertThat(restarted.status().writable()).isFalse();

    disk.setSyncsFail(false);
    workload.grow(restarted, 1, 1);
    assertThat(restarted.commit()).isTrue();
    workload.resume(Stores.open(disk.afterPowerCut()), restarted.mark());
  }
}
