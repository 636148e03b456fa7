package muster.client.outbox;

import java.util.List;
import muster.client.outbox.Segment.Place;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/** What a segment is made of: one header, and then bodies. */
sealed interface Frame {
  int VERSION = 4;

  /** Of 0.1 and 0.2, whose headers do not say what they follow. */
  int UNLINKED_VERSION = 1;

  Watermarks watermarks();

  void write(Encoder out);

  /** How many records were known to be synced, and saved, when a frame was written. */
  record Watermarks(long synced, long saved) {
    static final Watermarks NONE = new Watermarks(0, 0);

    Watermarks max(Watermarks other) {
      return new Watermarks(Math.max(synced, other.synced), Math.max(saved, other.saved));
    }

    void write(Encoder out) {
      out.varint(synced).varint(saved);
    }

    static Watermarks read(Decoder in) {
      return new Watermarks(in.varint(), in.varint());
    }
  }

  /**
   * Starts a segment with the log so far, so that earlier segments can be deleted.
   *
   * @param follows where the segment before it ends. If that log is shorter than {@code before}, a
   *     restore skipped the records between. It is null in a header of {@link #UNLINKED_VERSION}.
   */
  record Header(long unit, Watermarks watermarks, Peaks before, @Nullable Place follows)
      implements Frame {
    @Override
    public void write(Encoder out) {
      watermarks.write(out.u8(follows == null ? UNLINKED_VERSION : VERSION).i64(unit));
      before.write(out);
      if (follows != null) {
        follows.log().write(out.varint(follows.segment()).varint(follows.offset()));
      }
    }

    static Header read(Decoder in) {
      int version = in.u8();
      MalformedException.require(
          version == VERSION || version == UNLINKED_VERSION,
          "it is an outbox of version " + version);
      return new Header(
          in.i64(),
          Watermarks.read(in),
          Peaks.read(in),
          version == VERSION ? new Place(in.varint(), in.varint(), Peaks.read(in)) : null);
    }
  }

  /**
   * Records, or none if it only moves the watermarks.
   *
   * @param endsAppend whether it completes an append; records with no such frame after them are
   *     void
   */
  record Body(Watermarks watermarks, boolean endsAppend, List<FieldRecord> records)
      implements Frame {
    @Override
    public void write(Encoder out) {
      watermarks.write(out);
      out.bool(endsAppend).list(records, FieldRecord::writeWithKey);
    }

    static Body read(Decoder in) {
      return new Body(Watermarks.read(in), in.bool(), in.list(1 << 16, FieldRecord::readWithKey));
    }
  }
}
