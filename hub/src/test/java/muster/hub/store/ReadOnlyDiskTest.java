package muster.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Set;
import muster.io.disk.Disk;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;

class ReadOnlyDiskTest {
  private final MemoryDisk memory = new MemoryDisk(1);
  private boolean readOnly;

  @Test
  void aStoreWhoseFileSystemTurnsReadOnlyStillReadsSegmentsThatItHadClosed() throws IOException {
    Disk disk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) -> call(method, arguments));
    Store store = Stores.open(disk);
    StoreWorkload workload = new StoreWorkload(1);
    while (Stores.segments(disk).size() < 2 * StoreLimits.SMALL.openSegments() + 2) {
      workload.grow(store, 1, 20);
      Stores.commitAll(store);
    }

    readOnly = true;

    Stores.scrubAll(store);
    assertThat(store.status().writable()).as("no outage of reads is reported").isTrue();
    workload.twin().assertHeldBy(store);
    assertThat(store.damage()).isEmpty();
  }

  private Object call(Method method, Object[] arguments) throws Throwable {
    if (readOnly && Set.of("open", "openExisting").contains(method.getName())) {
      throw new IOException("Read-only file system");
    }
    try {
      return method.invoke(memory, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
