package muster.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import muster.io.disk.DiskFile;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A store with a little over 256 pages in its tree, which is enough for parity. */
class PageParityTest {
  private final MemoryDisk disk = new MemoryDisk(1);
  private final StoreWorkload workload = new StoreWorkload(1);
  private Store store;
  private byte[] sound;

  @BeforeEach
  void fill() throws IOException {
    store = Stores.open(disk);
    for (int run = 0; run < 90; run++) {
      workload.grow(store, 1 + run % 2, 100);
      Stores.commitAll(store);
    }
    store.checkpoint();
    store.maintain();
    sound = disk.readAll("tree");
  }

  @Test
  void aBadSectorOfTheTreeIsMendedWithoutReadingTheSegments() throws IOException {
    disk.spoil("tree", 50_000);
    for (String segment : Stores.segments(disk)) {
      disk.spoil(segment, 0);
    }

    for (long unit = 1; unit <= 2; unit++) {
      for (int position = 0; position < 4_500; position++) {
        store.branches(unit).getFirst().node(0, position);
      }
    }

    store.checkpoint();
    assertThat(disk.readAll("tree")).isEqualTo(sound);
  }

  @Test
  void parityThatIsItselfDamagedLeavesItToTheReplay() throws IOException {
    try (DiskFile parity = disk.open("parity")) {
      parity.write(0, new byte[(int) parity.size()]);
    }
    disk.rot("tree", 50_000);

    Stores.scrubAll(store);

    store.checkpoint();
    assertThat(disk.readAll("tree")).isEqualTo(sound);
  }

  @Test
  void aTreeThatIsBuiltAgainDoesNotInheritTheOldParity() throws IOException {
    assertThat(disk.list()).contains("parity");
    store.close();
    disk.delete("checkpoint");

    Stores.open(disk);

    assertThat(disk.list()).doesNotContain("parity");
  }
}
