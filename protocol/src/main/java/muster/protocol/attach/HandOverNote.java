package muster.protocol.attach;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.roster.Roster;
import muster.protocol.share.ShareName;
import org.jspecify.annotations.Nullable;

/**
 * What a hub keeps on disk about the hand-over of shares, since the hubs that it learned it from
 * may be gone by its next start.
 *
 * @param doneEpoch all that was saved before this epoch has been seen saved in it, but for files
 *     that a declared loss left too short to rebuild
 * @param sweptEpoch this hub has no share of such a file from before this epoch
 * @param allSweptEpoch nor has any hub of this epoch
 * @param excusedEpoch retired hubs of earlier epochs are not waited for unless they are seen to run
 * @param mendedLosses how many losses of its disk this hub had had when it last got its shares back
 * @param owing the hubs whose last word was that they have more to hand over
 */
record HandOverNote(
    int doneEpoch,
    int sweptEpoch,
    int allSweptEpoch,
    int excusedEpoch,
    int mendedLosses,
    List<Integer> owing) {
  /** It matches no count of losses, since shares may have gone with the note. */
  static final int UNMENDED = Integer.MAX_VALUE;

  private static final HandOverNote LOST = new HandOverNote(0, 0, 0, 0, UNMENDED, List.of());

  /**
   * As much of the note as holds on this branch of the roster, or null if it cannot be read now.
   */
  static @Nullable HandOverNote load(ShareContext context) {
    try {
      byte[] bytes = context.disk.readNote();
      // Every start leaves a note, but 0.4.0 kept none, and its retired hubs may be long gone.
      return bytes == null
          ? new HandOverNote(0, 0, 0, context.host.epochAtStart(), 0, List.of())
          : Decoder.whole(bytes, in -> read(in, context.roster));
    } catch (MalformedException _) {
      return LOST;
    } catch (IOException _) {
      return null;
    }
  }

  byte[] toBytes(Roster roster) {
    List<Long> lineages =
        IntStream.rangeClosed(0, roster.quorum().epoch())
            .mapToObj(epoch -> ShareName.lineageOf(roster, epoch))
            .toList();
    Encoder out = new Encoder().u8(1).list(lineages, (lineage, to) -> to.i64(lineage));
    out.varint(doneEpoch)
        .varint(excusedEpoch)
        .varint(mendedLosses)
        .list(owing, (hub, to) -> to.varint(hub))
        .varint(sweptEpoch)
        .varint(allSweptEpoch);
    return new Encoder().hash(Hash.of(out)).raw(out.toByteArray()).toByteArray();
  }

  private static HandOverNote read(Decoder whole, Roster roster) {
    Hash hash = Hash.read(whole);
    byte[] bytes = whole.raw(whole.remaining());
    MalformedException.require(hash.equals(Hash.of(bytes)), "a damaged note");
    Decoder in = new Decoder(bytes);
    in.version(1, "the note on hand-overs");
    List<Long> lineages = in.list(bytes.length, Decoder::i64);
    int shared = Math.min(lineages.size() - 1, roster.quorum().epoch());
    while (shared > 0 && lineages.get(shared) != ShareName.lineageOf(roster, shared)) {
      shared--;
    }
    int done = Math.min(shared, in.count(Integer.MAX_VALUE));
    int excused = Math.min(shared, in.count(Integer.MAX_VALUE));
    int mended = in.count(Integer.MAX_VALUE);
    List<Integer> owing = in.list(Roster.MAX_HUBS, from -> from.count(Roster.MAX_HUBS));
    // A note of 0.4.1 ends here.
    int swept = in.remaining() == 0 ? done : Math.min(shared, in.count(Integer.MAX_VALUE));
    int allSwept = in.remaining() == 0 ? 0 : Math.min(shared, in.count(Integer.MAX_VALUE));
    return new HandOverNote(
        done,
        swept,
        allSwept,
        excused,
        mended,
        shared < roster.lastForcedEpoch() ? List.of() : owing);
  }
}
