package muster.proof.log;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.tree.Nmt;
import muster.proof.tree.NmtNode;
import org.jspecify.annotations.Nullable;

/** An entry for each branch of each log, sorted by unit and then root. Immutable. */
public final class Frontier {
  public static final int MAX_ENTRIES = 1 << 18;

  private static final int COMPARED_ENTRIES = 4;

  private final List<Entry> entries;
  private volatile @Nullable Hash root;

  private Frontier(List<Entry> entries) {
    this.entries = entries;
  }

  /** The frontier of these distinct entries, in any order. */
  public static Frontier of(List<Entry> entries) {
    Entry[] sorted = entries.toArray(new Entry[0]);
    if (!ascend(sorted)) {
      Arrays.sort(sorted);
      requireInOrder(sorted);
    }
    return new Frontier(List.of(sorted));
  }

  /** Takes over entries that are in order, and have that state root. */
  static Frontier withRoot(List<Entry> entries, Hash root) {
    Frontier frontier = new Frontier(entries);
    frontier.root = root;
    return frontier;
  }

  void noteRoot(Hash found) {
    root = found;
  }

  /** Whether {@code part} has the units that this frontier has at those places, in that order. */
  public boolean hasUnitsOf(List<Entry> part, int[] places) {
    boolean same = part.size() == places.length;
    for (int i = 0; same && i < places.length; i++) {
      same = part.get(i).unit() == entries.get(places[i]).unit();
    }
    return same;
  }

  /** This frontier, with other entries for those at some rising places. */
  public Frontier replacing(int[] places, List<Entry> part) {
    List<Entry> all = new ArrayList<>(part);
    for (int place = 0, next = 0; place < entries.size(); place++) {
      if (next < places.length && places[next] == place) {
        next++;
      } else {
        all.add(entries.get(place));
      }
    }
    return of(all);
  }

  /**
   * The same with nothing copied, for entries in order that it {@link #hasUnitsOf}.
   *
   * @param places with all of a unit's places or none
   */
  public Frontier overlaid(int[] places, List<Entry> part) {
    return new Frontier(
        new AbstractList<>() {
          @Override
          public Entry get(int place) {
            int found = Arrays.binarySearch(places, place);
            return found < 0 ? entries.get(place) : part.get(found);
          }

          @Override
          public int size() {
            return entries.size();
          }
        });
  }

  public static Frontier read(Decoder in) {
    List<Entry> entries = in.list(MAX_ENTRIES, Entry::read);
    requireInOrder(entries.toArray(new Entry[0]));
    return new Frontier(entries);
  }

  public void write(Encoder out) {
    out.list(entries, Entry::write);
  }

  public List<Entry> entries() {
    return entries;
  }

  /** Each unit once, in order. */
  public long[] units() {
    long[] units = new long[entries.size()];
    int count = 0;
    for (Entry entry : entries) {
      if (count == 0 || units[count - 1] != entry.unit()) {
        units[count++] = entry.unit();
      }
    }
    return Arrays.copyOf(units, count);
  }

  /** The unit's branches; none if the frontier does not know the unit. */
  public List<Entry> entriesOf(long unit) {
    int from = placeOf(unit);
    int to = from;
    while (to < entries.size() && entries.get(to).unit() == unit) {
      to++;
    }
    return entries.subList(from, to);
  }

  /** The size of the unit's longest branch, or 0. */
  public long sizeOf(long unit) {
    long longest = 0;
    for (int at = placeOf(unit); at < entries.size() && entries.get(at).unit() == unit; at++) {
      longest = Math.max(longest, entries.get(at).size());
    }
    return longest;
  }

  /** Where the unit's entries begin, or would. Until a log forks, that is at its ordinal. */
  private int placeOf(long unit) {
    int guess = UnitId.ordinal(unit);
    return guess > 0
            && guess < entries.size()
            && entries.get(guess).unit() == unit
            && entries.get(guess - 1).unit() != unit
        ? guess
        : -Collections.binarySearch(entries, new Entry(unit, -1, Hash.ZERO)) - 1;
  }

  /**
   * The shortest few of a unit's entries, by size and then root. A proof shows that none of these
   * is a prefix of another. To show that of all would take room in the square of their number.
   */
  public List<Entry> shortestOf(long unit) {
    return entriesOf(unit).stream()
        .sorted(Comparator.comparingLong(Entry::size))
        .limit(COMPARED_ENTRIES)
        .toList();
  }

  /** The state root. */
  public Hash root() {
    Hash known = root;
    if (known == null) {
      known = stateRoot(entries.size(), Nmt.root(leaves(entries)));
      root = known;
    }
    return known;
  }

  static List<NmtNode> leaves(List<Entry> entries) {
    List<NmtNode> leaves = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      leaves.add(leaf(entry));
    }
    return leaves;
  }

  private static void requireInOrder(Entry[] entries) {
    MalformedException.require(
        ascend(entries), "a frontier's entries are repeated or out of order");
  }

  private static boolean ascend(Entry[] entries) {
    for (int i = 1; i < entries.length; i++) {
      if (entries[i - 1].compareTo(entries[i]) >= 0) {
        return false;
      }
    }
    return true;
  }

  static NmtNode leaf(Entry entry) {
    return NmtNode.leaf(entry.unit(), leafData(entry));
  }

  static byte[] leafData(Entry entry) {
    return new Encoder(Long.BYTES + Hash.BYTES).i64(entry.size()).hash(entry.root()).toByteArray();
  }

  static Hash stateRoot(int entryCount, NmtNode treeRoot) {
    Encoder out = Domain.STATE.begin().varint(entryCount);
    treeRoot.write(out);
    return Hash.of(out);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Frontier that && entries.equals(that.entries);
  }

  @Override
  public int hashCode() {
    return entries.hashCode();
  }

  @Override
  public String toString() {
    return "Frontier[" + entries.size() + " entries, root=" + root() + "]";
  }
}
