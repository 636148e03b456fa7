package muster.proof.file;

import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Head;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * A parsed proof. Its roots have been folded from its tiles; no signature has been checked.
 *
 * @param rosterBranches the records of each entry of log 0, up to the entry or up to its head
 * @param logs one for each entry, in the frontier's order
 */
public record ProofContents(
    Hash cluster,
    List<List<FieldRecord>> rosterBranches,
    Frontier frontier,
    List<Log> logs,
    List<Testimony> testimonies,
    @Nullable Anchor anchor) {
  /**
   * A proof's {@link ProofLayout#currency} alone, as read by a hub that holds its frontier. The
   * result has no heads, and no records of the roster.
   *
   * @param rootAt the root of an entry's prefix of some size
   */
  public static ProofContents over(
      Bytes currency, Roster roster, Frontier frontier, BiFunction<Entry, Long, Hash> rootAt) {
    return Decoder.whole(
        currency.toArray(), in -> ProofReader.readOver(in, roster, frontier, rootAt));
  }

  /**
   * One entry of the frontier.
   *
   * @param head the head of which the entry is a prefix; null if the entry is empty
   * @param prefixes by size, the prefixes of the entry that the proof shows, with the entry itself
   */
  public record Log(Entry entry, @Nullable Head head, Map<Long, Entry> prefixes) {
    public boolean shows(Entry prefix) {
      return prefix.equals(prefixes.get(prefix.size()));
    }
  }

  /**
   * One witness.
   *
   * @param beyond its entries that the proof does not show to be prefixes of the frontier's
   */
  public record Testimony(Witness witness, List<Entry> beyond) {}
}
