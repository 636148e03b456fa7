package muster.hub.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import muster.proof.codec.Bytes;
import muster.protocol.node.Event;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;

/** Failed calls, power cuts and full disks lose nothing that was reported as synced. */
class StoreFaultTest {
  private final MemoryDisk disk = new MemoryDisk(2);
  private final StoreWorkload workload = new StoreWorkload(2);
  private final List<Event> events = new ArrayList<>();

  @Test
  void thePowerMayGoAtAnyCall() throws IOException {
    atEachCall(MemoryDisk::dieAtCall);
  }

  @Test
  void anyOneCallMayFail() throws IOException {
    atEachCall(MemoryDisk::failCall);
  }

  private static void atEachCall(ObjLongConsumer<MemoryDisk> fault) throws IOException {
    MemoryDisk sound = new MemoryDisk(0);
    twoRuns(sound, new StoreWorkload(7));
    assertThat(Stores.segments(sound)).hasSizeGreaterThan(2);
    for (long call = 0; call < sound.calls(); call++) {
      MemoryDisk faulty = new MemoryDisk(call);
      StoreWorkload writes = new StoreWorkload(7);
      fault.accept(faulty, call);
      try {
        long synced = twoRuns(faulty, writes);
        writes.resume(Stores.open(faulty.afterPowerCut()), synced);
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("call " + call, failure);
      }
    }
  }

  /** Runs a store, kills the process, and runs it again. Returns the last mark called synced. */
  private static long twoRuns(MemoryDisk disk, StoreWorkload writes) {
    long synced = 0;
    for (int run = 0; run < 2; run++) {
      Store store;
      try {
        store = Stores.open(disk);
      } catch (IOException refused) {
        return synced;
      }
      writes.resumeUnchecked(store, synced);
      for (int step = 1; step <= 18 && store.status().writable(); step++) {
        writes.write(store);
        writes.write(store);
        Stores.commitAll(store);
        Stores.commitAll(store);
        if (step % 5 == 0) {
          store.maintain();
        }
      }
      synced = store.status().syncedMark();
      if (!store.status().writable()) {
        return synced;
      }
    }
    return synced;
  }

  @Test
  void aFailedSyncIsNotReportedAndItsBytesAreWrittenAgain() throws IOException {
    Store store = listening();
    workload.grow(store, 1, 2);
    store.commit();
    workload.grow(store, 1, 20);
    disk.setSyncsFail(true);

    assertThat(store.commit()).isFalse();
    assertThat(events).containsExactly(new Event.Synced(1), new Event.DiskState(false));
    assertThat(store.status().troubles()).singleElement().asString().contains("Input/output");
    workload.twin().assertHeldBy(store);

    disk.setSyncsFail(false);
    assertThat(store.commit()).isTrue();
    assertThat(events).endsWith(new Event.Synced(2), new Event.DiskState(true));
    for (int cut = 0; cut < 10; cut++) {
      workload.resume(Stores.open(disk.afterPowerCut()), 2);
    }
  }

  @Test
  void theSyncedEndStillAdvancesAfterAnyTwoFailedCalls() throws IOException {
    for (int first = 0; first < 2; first++) {
      for (int second = first + 1; second < 12; second++) {
        MemoryDisk failing = new MemoryDisk(second);
        try (SyncedEnd end = new SyncedEnd(failing)) {
          end.create();
          failing.failCalls(failing.calls() + first, failing.calls() + second);
          var _ = catchThrowable(() -> end.advanceTo(100));
          failing.failCalls();
          end.advanceTo(200);
        }
        MemoryDisk after = failing.afterPowerCut();
        try (SyncedEnd end = new SyncedEnd(after)) {
          assertThat(end.load(new BadSectors(after)).address())
              .as("calls %d and %d", first, second)
              .isEqualTo(200);
        }
      }
    }
  }

  @Test
  void aRestartAfterAFailedSyncDoesNotTrustThePageCache() throws IOException {
    for (int seed = 0; seed < 10; seed++) {
      MemoryDisk failing = new MemoryDisk(seed);
      StoreWorkload writes = new StoreWorkload(seed);
      Store store = Stores.open(failing);
      writes.grow(store, 1, 2);
      store.commit();
      writes.grow(store, 1, 20);
      failing.setSyncsFail(true);
      store.commit();
      failing.setSyncsFail(false);

      assertThat(Stores.open(failing).mark()).isEqualTo(2);
      writes.resume(Stores.open(failing.afterPowerCut()), 2);
    }
  }

  @Test
  void aFullDiskStillTakesWritesInFlightAndResumesByItself() throws IOException {
    Store store = listening();
    store.maintain();
    disk.setFull(true);

    workload.grow(store, 1, 5);
    store.commit();
    assertThat(events).containsExactly(new Event.DiskState(false), new Event.Synced(1));
    assertThat(store.status().troubles()).singleElement().asString().contains("disk is full");

    workload.grow(store, 1, 300);
    assertThat(store.commit()).isFalse();
    store.maintain();
    assertThat(store.status().syncedMark()).isEqualTo(1);
    workload.twin().assertHeldBy(store);

    disk.setFull(false);
    store.commit();
    store.maintain();
    assertThat(events).endsWith(new Event.Synced(2), new Event.DiskState(true));
    workload.resume(Stores.open(disk.afterPowerCut()), 2);
  }

  @Test
  void aHubCanRestartAgainAndAgainOnAFullDiskAndStillWriteNotes() throws IOException {
    Store store = Stores.open(disk);
    store.maintain();
    workload.grow(store, 1, 100);
    store.commit();
    MemoryDisk full = disk;
    for (int boot = 0; boot < 2; boot++) {
      full = full.afterPowerCut();
      full.setFull(true);
      long synced = store.mark();
      store = Stores.open(full);
      workload.resume(store, synced);
      store.maintain();
      assertThat(store.status().writable()).isFalse();
      workload.note(store, "boot", Bytes.utf8("number " + boot));
      assertThat(store.commit()).isTrue();
    }
  }

  @Test
  void writesAreTurnedAwayBeforeTheDiskIsQuiteFull() throws IOException {
    Store store = listening();
    store.maintain();

    disk.setFreeBytes(1000);
    store.maintain();

    assertThat(events).containsExactly(new Event.DiskState(false));
  }

  private Store listening() throws IOException {
    Store store = Stores.open(disk);
    store.listen(events::add);
    return store;
  }
}
