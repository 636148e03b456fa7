package muster.proof.log;

import java.util.List;
import java.util.function.Function;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.tree.Peaks;
import muster.proof.tree.Subtrees;
import org.jspecify.annotations.Nullable;

/**
 * The records {@code [start, seal.size)} of one log, which may be none, with what ties them to a
 * signed head.
 *
 * @param before the peaks at {@code start}; left out when the receiver should have them
 */
public record Run(long start, @Nullable Peaks before, List<FieldRecord> records, Seal seal) {
  public static final int MAX_RECORDS = 1 << 20;

  /** A head with its numbers at their usual lengths, and the run's own few bytes. */
  private static final int FIXED_BYTES = 120;

  /** What a decoded record takes on the heap besides its bytes. */
  public static final int RECORD_OVERHEAD_BYTES = 150;

  public Run {
    records = RecordRange.of(start, records);
    MalformedException.require(
        start >= 0 && start == seal.size() - records.size(), "a run does not end at its seal");
    MalformedException.require(
        before == null || before.size() == start, "a run does not start at its peaks");
  }

  public static Run read(Decoder in) {
    return read(in, FieldRecord::readWithKey);
  }

  /** See {@link FieldRecord#readInPlace}. */
  public static Run readInPlace(Decoder in) {
    return read(in, from -> FieldRecord.readInPlace(from).withKeyFrom(from));
  }

  private static Run read(Decoder in, Function<Decoder, FieldRecord> record) {
    Seal seal = Seal.read(in);
    Peaks before = in.optional(Peaks::read);
    List<FieldRecord> records = in.list(MAX_RECORDS, record);
    return new Run(seal.size() - records.size(), before, records, seal);
  }

  public void write(Encoder out) {
    seal.write(out);
    out.optional(before, Peaks::write).list(records, FieldRecord::writeWithKey);
  }

  public long unit() {
    return seal.head().unit();
  }

  public long end() {
    return seal.size();
  }

  public Head head() {
    return seal.head();
  }

  /** The same run, taking no more than its {@link #heapBytes}. */
  public Run detached() {
    List<FieldRecord> own = records.stream().map(FieldRecord::detached).toList();
    return new Run(start, before, own, seal);
  }

  /** The same run of the same records, which may have other keys beside them. */
  public Run withRecords(List<FieldRecord> same) {
    return new Run(start, before, same, seal);
  }

  public Run withBefore(@Nullable Peaks peaks) {
    return new Run(start, peaks, records, seal);
  }

  /** Hashes the records. The result is kept, so one thread may do that for another. */
  public Subtrees subtrees() {
    return RecordRange.of(start, records).subtrees();
  }

  /** The seal alone. */
  public Run withoutRecords() {
    return new Run(end(), null, List.of(), seal);
  }

  /** The peaks at {@link #end}, or null if the records on top of these peaks are not the head's. */
  public @Nullable Peaks sealedAfter(Peaks atStart) {
    if (atStart.size() != start) {
      return null;
    }
    Peaks after = subtrees().after(atStart);
    return seal.seals(after) ? after : null;
  }

  /** About what it takes on the heap, which for small records is many times its size. */
  public int heapBytes() {
    return byteSize() + RECORD_OVERHEAD_BYTES * records.size();
  }

  /** The encoded size, to within a few bytes for each record. For budgets and queue bounds. */
  public int byteSize() {
    int hashes = seal.tail().size() + (before == null ? 0 : Long.bitCount(start));
    int recordBytes = RecordRange.of(start, records).recordBytes() + 3 * records.size();
    return FIXED_BYTES + hashes * Hash.BYTES + recordBytes;
  }
}
