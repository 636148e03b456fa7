package muster.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.junit.jupiter.api.Test;

class RecentBatchesTest {
  private static final int BLOCK_BYTES = record(0).encodedSize() + Checksum.BYTES;

  /** Three blocks and a part, so that records lie across the ring's end. */
  private final RecentBatches recent = new RecentBatches(3 * BLOCK_BYTES + 7);

  @Test
  void hasTheLastRecordsThatFitAndNoOthers() {
    for (int first = 0, count = 1; first < 200; first += count, count = count % 5 + 1) {
      add(first, count);
      int end = first + count;
      for (int i = Math.max(0, end - 6); i <= end; i++) {
        assertThat(find(i)).isEqualTo(i >= end - 3 && i < end ? record(i) : null);
      }
    }
  }

  @Test
  void recordsFillTheScratchBufferAndThenGetArraysOfTheirOwn() {
    add(0, 5);
    ByteBuffer scratch = ByteBuffer.allocate(2 * BLOCK_BYTES);

    assertThat(Stream.of(2, 3, 4).map(index -> find(index, scratch)))
        .containsExactly(record(2), record(3), record(4));
    assertThat(scratch.position()).isEqualTo(2 * record(2).encodedSize());
  }

  @Test
  void hasNothingFromBeforeItsFirstBatch() {
    add(2, 1);

    assertThat(find(1)).isNull();
    assertThat(find(2)).isEqualTo(record(2));
  }

  @Test
  void aReaderNeverGetsWhatHasBeenWrittenOver() {
    AtomicInteger last = new AtomicInteger();
    CompletableFuture<Void> adding =
        CompletableFuture.runAsync(() -> {
          while (last.get() < 200_000) {
            add(last.get(), 1);
            last.incrementAndGet();
          }
        });
    while (!adding.isDone()) {
      int oldest = Math.max(0, last.get() - 3);
      assertThat(find(oldest)).isIn(null, record(oldest));
    }
    adding.join();
  }

  private void add(int first, int count) {
    byte[] batch = new byte[count * BLOCK_BYTES];
    for (int i = 0; i < count; i++) {
      record(first + i).copyTo(batch, i * BLOCK_BYTES);
    }
    recent.add((long) first * BLOCK_BYTES, batch, batch.length);
  }

  private FieldRecord find(int number) {
    return find(number, RecordCache.NO_SCRATCH);
  }

  private FieldRecord find(int number, ByteBuffer scratch) {
    return recent.find(
        Location.of((long) number * BLOCK_BYTES, BLOCK_BYTES - Checksum.BYTES), scratch);
  }

  private static FieldRecord record(int number) {
    return FieldRecord.of("road", "R1", Op.LOG, number, "", List.of(), new byte[0], new byte[200]);
  }
}
