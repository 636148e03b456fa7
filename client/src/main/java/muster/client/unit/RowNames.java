package muster.client.unit;

import java.io.IOException;
import java.util.Arrays;
import java.util.stream.LongStream;
import muster.client.outbox.KeptRecords;
import muster.io.disk.Disk;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Op;

/** The names of the imported log entries in a stretch of an outbox, in 8 bytes each. */
public final class RowNames {
  private final long[] marks;

  public RowNames(Disk outbox, long from, long to) throws IOException {
    LongStream.Builder found = LongStream.builder();
    KeptRecords.visit(
        outbox,
        from,
        to,
        (record, _) -> {
          if (record.op() == Op.LOG && record.details().row() != null) {
            found.add(markOf(record.kind(), record.key(), record.details().name()));
          }
        });
    marks = found.build().toArray();
    Arrays.sort(marks);
  }

  public boolean has(String kind, String key, String name) {
    return Arrays.binarySearch(marks, markOf(kind, key, name)) >= 0;
  }

  private static long markOf(String kind, String key, String name) {
    return Hash.of(new Encoder().text(kind).text(key).text(name)).w0();
  }
}
