package muster.proof.file;

import java.util.List;
import muster.proof.codec.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a proof as its writer made them: sections, most with a part for each entry. Proofs
 * from one writer share the parts that are the same. Immutable.
 */
public final class ProofLayout {
  private final List<byte[][]> sections;

  ProofLayout(byte[][] opening, byte[][] outlines, byte[][] currency, byte[][] tiles) {
    sections = List.of(opening, outlines, currency, tiles);
  }

  List<byte[][]> sections() {
    return sections;
  }

  /** The anchor, the standings and the witnesses. */
  public Bytes currency() {
    return Bytes.of(sections.get(2)[0]);
  }

  /** About how much memory it takes beside another that is kept anyway. */
  @SuppressWarnings("ReferenceEquality") // Only what is shared takes no more memory.
  public long bytesBeside(@Nullable ProofLayout other) {
    long bytes = 0;
    for (int section = 0; section < sections.size(); section++) {
      byte[][] own = sections.get(section);
      byte[][] shared = other == null ? new byte[0][] : other.sections.get(section);
      for (int i = 0; i < own.length; i++) {
        bytes += i < shared.length && own[i] == shared[i] ? 4 : 20 + own[i].length;
      }
    }
    return bytes;
  }
}
