package muster.hub.store;

import java.util.ArrayList;
import java.util.List;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.KeySlot;
import muster.proof.log.Seal;
import org.jspecify.annotations.Nullable;

/** One entry of a batch's table: all that a write says, but for the bytes of its records. */
sealed interface Write {
  int MAX_NOTE_BYTES = 4 << 20;
  int MAX_NOTE_NAME_BYTES = 1024;

  /** A note with this name is one of the {@link Extents}. */
  String EXTENT_NAME = "";

  int APPEND = 1;
  int RESTORE = 2;
  int FORGET = 3;
  int NOTE = 4;
  int CLEAR_DOUBT = 5;
  int REWIND = 6;

  /** Ends a table. Not zero, so that a batch's last sector never looks unwritten. */
  int END = 0xff;

  void write(Encoder out);

  /** How much of its batch's data belongs to it. */
  default long dataBytes() {
    return 0;
  }

  default boolean isExtent() {
    return this instanceof Note note && note.name().equals(EXTENT_NAME);
  }

  static List<Write> readTable(Decoder in) {
    List<Write> writes = new ArrayList<>();
    for (int tag = in.u8(); tag != END; tag = in.u8()) {
      writes.add(
          switch (tag) {
            case APPEND -> Append.read(in);
            case RESTORE -> new Restore();
            case FORGET -> new Forget(in.i64(), in.count(Integer.MAX_VALUE), in.varint());
            case NOTE -> Note.read(in);
            case CLEAR_DOUBT -> new ClearDoubt(in.i64());
            case REWIND -> new Rewind(Seal.read(in));
            default -> throw new MalformedException("unknown kind of write " + tag);
          });
    }
    in.end();
    return writes;
  }

  /** What the table keeps of a record, so that its hash outlives damage to its bytes. */
  record Leaf(Hash hash, int recordBytes) {
    static Leaf read(Decoder in) {
      return new Leaf(Hash.read(in), in.count(FieldRecord.MAX_BYTES + KeySlot.BYTES));
    }

    void write(Encoder out) {
      out.hash(hash).varint(recordBytes);
    }
  }

  /**
   * Records for {@code branch}, after the first {@code start} of {@code base} (or -1).
   *
   * @param rootWord the first word of the root after them. If an earlier batch is lost, it tells
   *     which later runs still fit.
   */
  record Append(
      long unit,
      int branch,
      int base,
      long start,
      long rootWord,
      PackedSeal seal,
      List<Leaf> leaves)
      implements Write {
    static Append read(Decoder in) {
      return new Append(
          in.i64(),
          in.count(Integer.MAX_VALUE),
          in.count(Integer.MAX_VALUE) - 1,
          in.varint(),
          in.i64(),
          PackedSeal.read(in),
          in.list(in.remaining() / Hash.BYTES, Leaf::read));
    }

    @Override
    public void write(Encoder out) {
      out.u8(APPEND).i64(unit).varint(branch).varint(base + 1L).varint(start).i64(rootWord);
      seal.write(out);
      out.list(leaves, Leaf::write);
    }

    @Override
    public long dataBytes() {
      long bytes = 0;
      for (Leaf leaf : leaves) {
        bytes += leaf.recordBytes() + Checksum.BYTES;
      }
      return bytes;
    }
  }

  /** Only takes a mark: good copies go back where the records were, so nothing else changes. */
  record Restore() implements Write {
    @Override
    public void write(Encoder out) {
      out.u8(RESTORE);
    }
  }

  /** Gives up the records from one that {@code branch} owns onward. */
  record Forget(long unit, int branch, long from) implements Write {
    @Override
    public void write(Encoder out) {
      out.u8(FORGET).i64(unit).varint(branch).varint(from);
    }
  }

  /** Cuts a log that has one branch back to an earlier seal. */
  record Rewind(Seal seal) implements Write {
    @Override
    public void write(Encoder out) {
      seal.write(out.u8(REWIND));
    }
  }

  /** Sets a note, or removes it. */
  record Note(String name, @Nullable Bytes value) implements Write {
    static Note read(Decoder in) {
      return new Note(
          in.text(MAX_NOTE_NAME_BYTES), in.bool() ? Bytes.read(in, MAX_NOTE_BYTES) : null);
    }

    @Override
    public void write(Encoder out) {
      out.u8(NOTE).text(name).bool(value != null);
      if (value != null) {
        value.write(out);
      }
    }
  }

  /** The hub has dealt with exactly this {@link Contents#doubt}. */
  record ClearDoubt(long doubt) implements Write {
    @Override
    public void write(Encoder out) {
      out.u8(CLEAR_DOUBT).i64(doubt);
    }
  }
}
