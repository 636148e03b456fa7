package muster.proof.file;

import java.util.BitSet;
import java.util.List;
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
 * @param varying the places in the frontier at which some witness may have another entry
 */
public record ProofContents(
    Hash cluster,
    List<List<FieldRecord>> rosterBranches,
    Frontier frontier,
    List<Log> logs,
    BitSet varying,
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
   * @param cuts the prefixes that the proof shows between the empty one and the entry, shortest
   *     first
   */
  public record Log(Entry entry, @Nullable Head head, List<Entry> cuts) {
    /** The entry's prefix of that size, if the proof shows it. */
    public @Nullable Entry prefix(long size) {
      if (size == entry.size() || size == 0) {
        return size == entry.size() ? entry : Entry.empty(entry.unit());
      }
      for (int low = 0, high = cuts.size(); low < high; ) {
        int middle = (low + high) >>> 1;
        Entry cut = cuts.get(middle);
        if (cut.size() == size) {
          return cut;
        } else if (cut.size() < size) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return null;
    }

    public boolean shows(Entry prefix) {
      return prefix.equals(prefix(prefix.size()));
    }
  }

  /**
   * One witness.
   *
   * @param beyond its entries that the proof does not show to be prefixes of the frontier's
   * @param atVarying its entry at each varying place; null unless it has the frontier's unit at
   *     every place
   */
  public record Testimony(Witness witness, List<Entry> beyond, @Nullable List<Entry> atVarying) {}
}
