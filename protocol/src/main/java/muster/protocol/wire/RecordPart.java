package muster.protocol.wire;

import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import muster.proof.log.Seal;

/**
 * Some bytes of a record that is too large for one answer to a pull, or none.
 *
 * @param seal ends with that record
 * @param recordBytes its whole size, with its key
 */
public record RecordPart(Seal seal, int recordBytes, int offset, Bytes bytes) {
  /** The largest record, with room for its key. */
  public static final int MAX_RECORD_BYTES = FieldRecord.MAX_BYTES + 1024;

  /** The asker has so many of the first bytes of the record at that position. */
  public record Start(long position, int offset) {
    void write(Encoder out) {
      out.varint(position).varint(offset);
    }

    static Start read(Decoder in) {
      return new Start(in.varint(), in.count(MAX_RECORD_BYTES));
    }
  }

  public long unit() {
    return seal.head().unit();
  }

  public long position() {
    return seal.size() - 1;
  }

  void write(Encoder out) {
    seal.write(out);
    bytes.write(out.varint(recordBytes).varint(offset));
  }

  static RecordPart read(Decoder in) {
    Seal seal = Seal.read(in);
    MalformedException.require(seal.size() > 0, "a part of no record");
    int recordBytes = in.count(MAX_RECORD_BYTES);
    int offset = in.count(recordBytes);
    return new RecordPart(seal, recordBytes, offset, Bytes.read(in, recordBytes - offset));
  }
}
