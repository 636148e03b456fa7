package muster.hub.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import muster.io.disk.DiskFile;
import muster.proof.codec.Bytes;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Whatever a segment holds, the store opens, agrees with itself and takes writes. To fuzz it, set
 * {@code JAZZER_FUZZ=1}.
 */
class SegmentFuzzTest {
  private static final String FIRST_SEGMENT = "0000000000000000.seg";
  private static final int COPY_BYTES = 40;
  private static final int HEADER_BYTES = 2 * COPY_BYTES;

  static List<byte[]> segments() throws IOException {
    List<byte[]> segments = new ArrayList<>();
    for (int seed = 0; seed < 12; seed++) {
      MemoryDisk disk = new MemoryDisk(seed);
      Store store = Store.open(disk, StoreLimits.DEFAULT);
      StoreWorkload workload = new StoreWorkload(seed);
      for (int write = 0; write <= seed; write++) {
        workload.write(store);
        workload.write(store);
        store.commit();
      }
      segments.add(disk.readAll(FIRST_SEGMENT));
    }
    return segments;
  }

  @Test
  void segmentsWithRandomBytesChangedOpen() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    for (byte[] seed : segments()) {
      for (int trial = 0; trial < 40; trial++) {
        byte[] changed = seed.clone();
        changed[changed.length - 1 - random.nextInt(Math.min(changed.length, 500))] ^= 1;
        anySegmentOpens(changed);
      }
    }
  }

  // Off by default, since Jazzer's agent would slow every later test in the same JVM.
  @EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
  @MethodSource("segments")
  @FuzzTest(maxDuration = "3m")
  void anySegmentOpens(byte[] input) throws IOException {
    byte[] segment = input == null ? new byte[0] : input;
    check(segment);
    check(withRightChecksums(segment, 2));
  }

  @Test
  void aHeaderWithTheLargestMarkCostsNoLaterWrite() throws IOException {
    byte[] segment = segments().getFirst();
    ByteBuffer.wrap(segment).putLong(12, Long.MAX_VALUE);

    check(withRightChecksums(segment, 2));
  }

  @Test
  void theChecksumsAreAsDocumented() throws IOException {
    byte[] segment = segments().getLast();

    assertThat(withRightChecksums(segment, 2)).isEqualTo(segment);
  }

  @Test
  void aSegmentOfAnotherVersionIsRefusedAndLeftAlone() throws IOException {
    byte[] segment = withRightChecksums(segments().getLast(), 4);
    MemoryDisk disk = diskWith(segment);

    assertThatIOException().isThrownBy(() -> Stores.open(disk)).withMessageContaining("version 4");
    assertThat(disk.readAll(FIRST_SEGMENT)).isEqualTo(segment);
  }

  private static void check(byte[] segment) throws IOException {
    MemoryDisk disk = diskWith(segment);
    Store store;
    try {
      store = Stores.open(disk);
    } catch (IOException refused) {
      assertThat(refused).hasMessageContaining("version");
      return;
    }
    List<Object> before = describe(store);
    store.putNote("after", Bytes.utf8("the fuzz"));
    store.close();

    Store reopened = Stores.open(disk);
    assertThat(reopened.notes()).containsKey("after");
    assertThat(describe(reopened)).isEqualTo(before);
  }

  private static List<Object> describe(Store store) {
    List<Object> facts = new ArrayList<>(List.of(store.unsure()));
    for (long unit : store.units()) {
      for (Branch branch : store.branches(unit)) {
        assertThat(branch.peaks().root()).isEqualTo(branch.root());
        facts.add(branch.entry());
        try {
          facts.add(branch.read(0, branch.size(), Integer.MAX_VALUE).size());
        } catch (DamagedException damaged) {
          assertThat(store.damage()).isNotEmpty();
        }
      }
    }
    return facts;
  }

  private static MemoryDisk diskWith(byte[] segment) throws IOException {
    MemoryDisk disk = new MemoryDisk(0);
    Stores.open(disk).close();
    try (DiskFile file = disk.open(FIRST_SEGMENT)) {
      file.write(0, segment);
    }
    return disk;
  }

  /** Makes each header valid again, so that the fuzzer reaches the tables behind them. */
  private static byte[] withRightChecksums(byte[] input, int version) {
    byte[] bytes = input.clone();
    ByteBuffer segment = ByteBuffer.wrap(bytes);
    for (int at = 0; at + HEADER_BYTES <= bytes.length; ) {
      int left = bytes.length - at - HEADER_BYTES;
      int dataBytes = Math.clamp(segment.getInt(at + 20), 0, left);
      int tableBytes = Math.clamp(segment.getInt(at + 24), 0, left - dataBytes);
      segment.position(at).put(new byte[] {'M', 'S', 'B', (byte) version}).putLong(at);
      segment.position(at + 20).putInt(dataBytes).putInt(tableBytes);
      segment.putInt(crc(bytes, at + HEADER_BYTES, dataBytes));
      segment.putInt(crc(bytes, at + HEADER_BYTES + dataBytes, tableBytes));
      segment.putInt(crc(bytes, at, COPY_BYTES - Integer.BYTES) ^ at).put(bytes, at, COPY_BYTES);
      at += HEADER_BYTES + dataBytes + tableBytes;
    }
    return bytes;
  }

  private static int crc(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }
}
