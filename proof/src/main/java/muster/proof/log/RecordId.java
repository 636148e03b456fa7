package muster.proof.log;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;

/** Names one record, even in a forked log: {@code root} is the log's root just after it. */
public record RecordId(long unit, long position, Hash root) implements Comparable<RecordId> {
  private static final Pattern TEXT =
      Pattern.compile("([0-9a-f]{1,16})-([0-9]{1,18})-([0-9a-f]{64})");

  /** "carried!" in ASCII. */
  private static final long TAG_MAGIC = 0x6361727269656421L;

  /**
   * Three numbers in the shape of an id, for a record to list. It names no record, so to a release
   * that knows no tags it supersedes nothing.
   */
  public static RecordId tag(long first, long second, long third) {
    return new RecordId(UnitId.ROSTER, 0, new Hash(TAG_MAGIC, first, second, third));
  }

  /** Reads the form that {@link #text} writes. */
  public static RecordId parse(String text) {
    Matcher parts = TEXT.matcher(text);
    MalformedException.require(
        parts.matches(), "a record id must be UNIT-POSITION-ROOT, as a query prints it");
    return new RecordId(
        Long.parseUnsignedLong(parts.group(1), 16),
        Long.parseLong(parts.group(2)),
        Hash.fromHex(parts.group(3)));
  }

  public static RecordId read(Decoder in) {
    return new RecordId(in.i64(), in.varint(), Hash.read(in));
  }

  public boolean isTag() {
    return unit == UnitId.ROSTER && position == 0 && root.w0() == TAG_MAGIC;
  }

  /** Whether it is a {@link MaskedOrigin}, which is no record's own id. */
  public boolean isMasked() {
    return root.w0() == MaskedOrigin.MAGIC;
  }

  /** Those of the ids that are no tags. */
  public static List<RecordId> withoutTags(List<RecordId> ids) {
    return ids.isEmpty() ? ids : ids.stream().filter(id -> !id.isTag()).toList();
  }

  public void write(Encoder out) {
    out.i64(unit).varint(position).hash(root);
  }

  /** The unit in hexadecimal, the position in decimal and the root, joined by hyphens. */
  public String text() {
    return Long.toHexString(unit) + "-" + position + "-" + root.hex();
  }

  @Override
  public int compareTo(RecordId other) {
    if (unit != other.unit) {
      return Long.compareUnsigned(unit, other.unit);
    }
    return position != other.position
        ? Long.compare(position, other.position)
        : root.compareTo(other.root);
  }

  @Override
  public String toString() {
    return text();
  }
}
