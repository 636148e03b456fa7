package muster.client.unit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.IntStream;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.tree.Peaks;

/** Records that differ by their tag and number. */
final class Records {
  private Records() {}

  static List<FieldRecord> of(String tag, int count, int blobBytes) {
    byte[] value = "1".getBytes(UTF_8);
    return IntStream.range(0, count)
        .mapToObj(
            i -> FieldRecord.of("k", tag + i, Op.ADD, 0, "", List.of(), value, new byte[blobBytes]))
        .toList();
  }

  static Peaks peaks(List<FieldRecord> records) {
    return Peaks.EMPTY.appendAll(FieldRecord.leafHashes(records));
  }
}
