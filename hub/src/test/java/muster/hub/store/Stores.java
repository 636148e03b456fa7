package muster.hub.store;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import muster.io.disk.Disk;
import muster.proof.log.FieldRecord;
import muster.testkit.MemoryDisk;

/** Steps that many of the store's tests take. */
final class Stores {
  private Stores() {}

  static Store open(Disk disk) throws IOException {
    return Store.open(disk, StoreLimits.SMALL);
  }

  static void commitAll(Store store) {
    boolean more = true;
    while (more) {
      more = store.commit();
    }
  }

  /** Ends the pass under way, then makes a whole one. */
  static void scrubAll(Store store) {
    store.scrub(Long.MAX_VALUE);
    store.scrub(Long.MAX_VALUE);
  }

  static List<String> segments(Disk disk) throws IOException {
    return disk.list().stream().filter(name -> name.endsWith(".seg")).toList();
  }

  /** Flips a bit in the stored copy of a record. */
  static void rot(MemoryDisk disk, FieldRecord record) throws IOException {
    byte[] wanted = record.toArray();
    for (String name : segments(disk)) {
      byte[] bytes = disk.readAll(name);
      for (int at = 0; at + wanted.length <= bytes.length; at++) {
        if (Arrays.equals(bytes, at, at + wanted.length, wanted, 0, wanted.length)) {
          disk.rot(name, at + wanted.length / 2);
          return;
        }
      }
    }
    throw new AssertionError(record + " is in no segment");
  }
}
