package muster.protocol.share;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.Attachment;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Roster;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;

/** An attachment, with the place and the kind of a record that names it. */
public record Attached(long unit, long position, String kind, Attachment file) {
  public static Attached read(Decoder in) {
    return new Attached(
        in.i64(), in.varint(), in.text(FieldRecord.MAX_KIND_BYTES), Attachment.read(in));
  }

  public void write(Encoder out) {
    file.write(out.i64(unit).varint(position).text(kind));
  }

  /**
   * Whether it is of a unit's records {@code [from, to)}. One that it adopted counts as before all.
   */
  public boolean isOf(long own, long from, long to) {
    return unit == own ? position >= from && position < to : from == 0;
  }

  public boolean isIn(FieldRecord record) {
    return record.details().attachments().contains(file) && record.kind().equals(kind);
  }

  /** It may wait for the disk. */
  public boolean isIn(Holdings held) {
    try {
      return held.branches(unit).stream()
          .anyMatch(branch ->
              position < branch.size() && isIn(branch.read(position, position + 1, 1).getFirst()));
    } catch (DamagedException _) {
      return false;
    }
  }

  /** The name of its shares, if it is coded for today's hubs. */
  public ShareName name(Roster roster) {
    int epoch = roster.quorum().epoch();
    return name(epoch, ShareName.lineageOf(roster, epoch));
  }

  public ShareName name(int epoch, long lineage) {
    return new ShareName(file.hash(), ShareName.tagOf(kind), epoch, lineage);
  }

  /** Whether that names a coding of its file for its kind. */
  public boolean isCodedAs(ShareName name) {
    return name.hasFileOf(name(0, 0));
  }

  /** Whether the shares of one serve for the other. */
  public boolean sharesWith(Attached other) {
    return file.hash().equals(other.file.hash()) && kind.equals(other.kind);
  }
}
