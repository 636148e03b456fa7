package muster.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import muster.hub.pace.LastingLag;
import muster.io.disk.FolderDisk;
import muster.proof.log.FieldRecord;
import muster.protocol.node.Event;
import muster.protocol.replica.Branch;
import muster.testkit.PowerCutDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store as a hub runs it: real files and real threads. */
class StoreThreadsTest {
  private final StoreWorkload workload = new StoreWorkload(5);
  private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
  private final List<RuntimeException> failures = new CopyOnWriteArrayList<>();

  @TempDir Path folder;

  @Test
  void aReaderSeesEverySnapshotWholeWhileWritesAreCommitted() throws Exception {
    Store store = Stores.open(new PowerCutDisk(FolderDisk.at(folder)));
    try (var _ = StoreThreads.start(store, new LastingLag(), events::add, failures::add)) {
      workload.grow(store, 1, 1);
      CompletableFuture<Void> reader = CompletableFuture.runAsync(() -> readUntil(store, 1501));
      for (int run = 0; run < 300; run++) {
        workload.grow(store, 1, 5);
      }
      reader.get(60, TimeUnit.SECONDS);
      await(new Event.Synced(301));
    }

    assertThat(failures).isEmpty();
    assertHeldInFolder(301);
  }

  @Test
  void aHubResumesByItselfOnceItsDiskHasSpace() throws Exception {
    PowerCutDisk disk = new PowerCutDisk(FolderDisk.at(folder));
    Store store = Stores.open(disk);
    disk.setFull(true);
    try (var _ = StoreThreads.start(store, new LastingLag(), events::add, failures::add)) {
      workload.grow(store, 1, 50);
      await(new Event.DiskState(false));
      disk.setFull(false);
      await(new Event.DiskState(true));
    }

    assertThat(failures).isEmpty();
    assertHeldInFolder(1);
  }

  private static void readUntil(Store store, long size) {
    Branch branch;
    do {
      branch = store.branches(1).getFirst();
      List<FieldRecord> records = branch.read(0, branch.size(), Integer.MAX_VALUE);
      assertThat(Twin.root(records)).isEqualTo(branch.root()).isEqualTo(branch.peaks().root());
    } while (branch.size() < size);
  }

  private void await(Event wanted) throws InterruptedException {
    Event event;
    do {
      event = events.poll(60, TimeUnit.SECONDS);
      assertThat(event).as("an event, while waiting for %s", wanted).isNotNull();
    } while (!event.equals(wanted));
  }

  private void assertHeldInFolder(long mark) throws IOException {
    try (Store reopened = Stores.open(FolderDisk.at(folder))) {
      workload.resume(reopened, mark);
    }
  }
}
