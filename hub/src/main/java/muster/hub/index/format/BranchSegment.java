package muster.hub.index.format;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;

/**
 * The indexed records {@code [start, end)} of one branch, which it shares with no earlier segment.
 * Every indexed record is in exactly one segment, and a log that has not forked has only one.
 *
 * <p>The index gives out segment ids itself, from 0, and knows them by their roots, since the
 * replica's branch ids may change.
 *
 * @param parent a segment whose branch has the same records below {@code start}, or {@link #NONE}
 * @param root the branch's root at {@code end}
 * @param bytes what a quota counts of its records
 */
public record BranchSegment(
    long unit, int id, int parent, long start, long end, Hash root, long bytes) {
  public static final int NONE = -1;

  BranchSegment withId(int newId) {
    return new BranchSegment(unit, newId, parent, start, end, root, bytes);
  }

  public BranchSegment grownTo(long newEnd, Hash newRoot, long moreBytes) {
    return new BranchSegment(unit, id, parent, start, newEnd, newRoot, bytes + moreBytes);
  }

  public void write(Encoder out) {
    out.i64(unit).varint(id).varint(parent + 1L).varint(start).varint(end).hash(root).varint(bytes);
  }

  public static BranchSegment read(Decoder in) {
    return new BranchSegment(
        in.i64(),
        in.count(Integer.MAX_VALUE),
        in.count(Integer.MAX_VALUE) - 1,
        in.varint(),
        in.varint(),
        Hash.read(in),
        in.varint());
  }
}
