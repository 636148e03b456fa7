package muster.protocol.share;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Attachment;
import muster.proof.log.FieldRecord;
import muster.proof.roster.ErasedKey;
import muster.proof.roster.Erasures;
import muster.proof.roster.Roster;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/**
 * An attachment, with the place and the kind of a record that names it.
 *
 * @param erasable null if that record is plain, or the file is empty and so has nothing to erase
 */
public record Attached(
    long unit, long position, String kind, Attachment file, @Nullable Erasable erasable) {
  /** What an order knows a protected record by. */
  public record Erasable(ErasedKey key, long timeMillis) {
    static @Nullable Erasable of(FieldRecord record) {
      return record.isProtected()
          ? new Erasable(ErasedKey.of(record.kind(), record.key()), record.timeMillis())
          : null;
    }

    static Erasable read(Decoder in) {
      return new Erasable(ErasedKey.read(in), in.i64());
    }

    void write(Encoder out) {
      key.write(out);
      out.i64(timeMillis);
    }
  }

  /** Of a plain record. */
  public Attached(long unit, long position, String kind, Attachment file) {
    this(unit, position, kind, file, null);
  }

  public static Attached of(long unit, long position, FieldRecord record, Attachment file) {
    return new Attached(
        unit, position, record.kind(), file, file.size() == 0 ? null : Erasable.of(record));
  }

  public static List<Attached> allOf(long unit, long position, FieldRecord record) {
    return record.details().attachments().stream()
        .map(file -> of(unit, position, record, file))
        .toList();
  }

  public static Attached read(Decoder in) {
    return new Attached(
        in.i64(),
        in.varint(),
        in.text(FieldRecord.MAX_KIND_BYTES),
        Attachment.read(in),
        in.optional(Erasable::read));
  }

  public void write(Encoder out) {
    file.write(out.i64(unit).varint(position).text(kind));
    out.optional(erasable, Erasable::write);
  }

  public boolean isErasedBy(Erasures orders) {
    return erasable != null
        && (orders.keys().contains(erasable.key) || orders.hasExpired(kind, erasable.timeMillis));
  }

  /** A unit of 0.4.0 calls an empty file erasable too. */
  public boolean isIn(FieldRecord record) {
    return record.details().attachments().contains(file)
        && kind.equals(record.kind())
        && (Objects.equals(erasable, Erasable.of(record))
            || (erasable == null && file.size() == 0));
  }

  /** It may wait for the disk. */
  public boolean isIn(Holdings held) {
    return recordIn(held).isPresent();
  }

  /** The same, with the record that names it. */
  public Optional<FieldRecord> recordIn(Holdings held) {
    try {
      return held.branches(unit).stream()
          .filter(branch -> position < branch.size())
          .map(branch -> branch.read(position, position + 1, 1).getFirst())
          .filter(this::isIn)
          .findFirst();
    } catch (DamagedException _) {
      return Optional.empty();
    }
  }

  /** The name of its shares, if it is coded for today's hubs. */
  public ShareName name(Roster roster) {
    int epoch = roster.quorum().epoch();
    return name(epoch, ShareName.lineageOf(roster, epoch));
  }

  public ShareName name(int epoch, long lineage) {
    return new ShareName(file.hash(), tag(), epoch, lineage);
  }

  /** Shares that one order deletes must serve for no record that it leaves. */
  private long tag() {
    if (erasable == null) {
      return ShareName.tagOf(kind);
    }
    // No kind begins with this byte, which is not UTF-8.
    Encoder out = new Encoder().u8(0xff);
    erasable.write(out);
    return Hash.of(out).w0();
  }

  /** Whether that names a coding of its file for its kind. */
  public boolean isCodedAs(ShareName name) {
    return name.hasFileOf(name(0, 0));
  }

  /** Whether the shares of one serve for the other. */
  public boolean sharesWith(Attached other) {
    return file.hash().equals(other.file.hash())
        && kind.equals(other.kind)
        && Objects.equals(erasable, other.erasable);
  }
}
