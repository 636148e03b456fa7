package muster.protocol.share;

import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.log.Attachment;
import muster.proof.roster.Roster;
import muster.protocol.stripe.Certificate.Endorsement;
import muster.protocol.stripe.Column;
import muster.protocol.stripe.ReedSolomon;
import muster.protocol.stripe.Stripe;

/**
 * The commitment to an attachment's columns, and the hubs that have each computed it from the file.
 *
 * @param roots for each stripe, the root of each column
 */
public record Coding(
    Attached attached,
    int epoch,
    long lineage,
    int needed,
    List<List<Hash>> roots,
    List<Endorsement> endorsements) {
  /** A column fits in one message. */
  public static final int MAX_COLUMN_BYTES = 128 << 10;

  public Coding {
    roots = List.copyOf(roots);
    endorsements = List.copyOf(endorsements);
    MalformedException.require(needed > 0, "a coding that needs no columns");
  }

  /** For today's hubs, with no stripe coded yet. */
  public static Coding begin(Attached attached, Roster roster) {
    int epoch = roster.quorum().epoch();
    return new Coding(
        attached,
        epoch,
        ShareName.lineageOf(roster, epoch),
        Keepers.of(roster, epoch).needed(),
        List.of(),
        List.of());
  }

  public static Coding read(Decoder in) {
    return new Coding(
        Attached.read(in),
        in.count(Integer.MAX_VALUE),
        in.i64(),
        in.count(ReedSolomon.MAX_SHARDS),
        in.list(
            Attachment.MAX_BYTES / MAX_COLUMN_BYTES,
            from -> from.list(ReedSolomon.MAX_SHARDS, Hash::read)),
        in.list(Roster.MAX_HUBS, Endorsement::read));
  }

  public void write(Encoder out) {
    writeSigned(out).list(endorsements, Endorsement::write);
  }

  public ShareName name() {
    return attached.name(epoch, lineage);
  }

  public Attachment file() {
    return attached.file();
  }

  public int stripes() {
    return (int) Math.ceilDiv(file().size(), offset(1));
  }

  /** Where a stripe starts in the file. */
  public long offset(int stripe) {
    return (long) stripe * Math.min(Stripe.FULL_BYTES, needed * MAX_COLUMN_BYTES);
  }

  /** Where a stripe's column starts among the columns of a share. */
  public long shareOffset(int stripe) {
    return stripes() == 0 ? 0 : (long) stripe * stripe(0).columnBytes();
  }

  /** The length of all the columns of a share. */
  public long shareBytes() {
    int last = stripes() - 1;
    return last < 0 ? 0 : shareOffset(last) + stripe(last).columnBytes();
  }

  public Stripe stripe(int index) {
    int bytes = (int) (Math.min(file().size(), offset(index + 1)) - offset(index));
    return new Stripe(attached.unit(), index, index + 1L, file().hash(), bytes, needed);
  }

  /** Whether these are the very bytes of that column. */
  public boolean hasColumn(int stripe, int column, byte[] bytes) {
    return column < roots.get(stripe).size()
        && bytes.length == stripe(stripe).columnBytes()
        && Column.of(stripe(stripe), bytes).root().equals(roots.get(stripe).get(column));
  }

  public Coding with(List<List<Hash>> otherRoots, List<Endorsement> signatures) {
    return new Coding(attached, epoch, lineage, needed, otherRoots, signatures);
  }

  /** Whether it has the shape that the roster gives to such a file in its epoch. */
  public boolean fits(Roster roster) {
    if (!name().isOn(roster)) {
      return false;
    }
    Keepers keepers = Keepers.of(roster, epoch);
    return needed == keepers.needed()
        && roots.size() == stripes()
        && roots.stream().allMatch(columns -> columns.size() == keepers.slots().size());
  }

  /**
   * Whether more hubs have signed than may lie, so that any {@code needed} columns give the file.
   */
  public boolean isCertified(Roster roster) {
    return fits(roster)
        && Endorsement.signers(endorsements, message(roster.cluster()), roster, epoch).size()
            > roster.quorum(epoch).liars();
  }

  /** What an endorsement signs. */
  public byte[] message(Hash cluster) {
    return Domain.CODING.begin(cluster).hash(Hash.of(writeSigned(new Encoder()))).toByteArray();
  }

  private Encoder writeSigned(Encoder out) {
    attached.write(out);
    return out.varint(epoch)
        .i64(lineage)
        .varint(needed)
        .list(roots, (columns, to) -> to.list(columns, Hash::write));
  }
}
