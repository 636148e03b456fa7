package muster.client.unit;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import muster.client.outbox.KeptRecords;
import muster.io.disk.Disk;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;

/** The names of the imported log entries among some records, in 8 bytes each. */
public final class RowNames {
  private final long[] marks;

  /** Gives some records. */
  public interface Source {
    void giveTo(Consumer<FieldRecord> take) throws IOException;
  }

  private RowNames(long[] marks) {
    this.marks = marks;
  }

  public static RowNames in(Disk outbox, long from, long to) throws IOException {
    return of(take -> KeptRecords.visit(outbox, from, to, (record, _) -> take.accept(record)));
  }

  public static RowNames of(Source records) throws IOException {
    LongStream.Builder found = LongStream.builder();
    records.giveTo(record -> {
      if (record.op() == Op.LOG && record.details().row() != null) {
        found.add(markOf(record.kind(), record.key(), record.details().name()));
      }
    });
    return new RowNames(found.build().sorted().toArray());
  }

  public boolean has(String kind, String key, String name) {
    return Arrays.binarySearch(marks, markOf(kind, key, name)) >= 0;
  }

  private static long markOf(String kind, String key, String name) {
    return Hash.of(new Encoder().text(kind).text(key).text(name)).w0();
  }
}
