package muster.proof.log;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Sha256;
import muster.proof.tree.NmtNode;

/**
 * The tree under a state root, kept so that a frontier with a few other entries costs only their
 * paths. It hashes as {@link NmtNode} does, but in place. For one thread.
 */
public final class StateTree {
  private final Entry[] entries;
  private final long[] units;

  /** The leaves first. A last node with no sibling moves up as it is, which is RFC 6962's shape. */
  private final byte[][] digests;

  private BitSet changed = new BitSet();

  /** The frontier must have an entry. */
  public StateTree(Frontier frontier) {
    entries = frontier.entries().toArray(Entry[]::new);
    units = Arrays.stream(entries).mapToLong(Entry::unit).toArray();
    digests = new byte[Integer.SIZE + 1 - Integer.numberOfLeadingZeros(entries.length - 1)][];
    Arrays.setAll(
        digests, level -> new byte[Math.ceilDiv(entries.length, 1 << level) * Hash.BYTES]);
    changed.set(0, entries.length);
  }

  public Entry get(int place) {
    return entries[place];
  }

  /** Where the unit's entries begin, or would. Until a log forks, that is at its ordinal. */
  public int placeOf(long unit) {
    int guess = UnitId.ordinal(unit);
    return guess > 0 && guess < units.length && units[guess] == unit && units[guess - 1] != unit
        ? guess
        : -Arrays.binarySearch(entries, new Entry(unit, -1, Hash.ZERO)) - 1;
  }

  /** Replaces an entry by another of its unit. The entries must end up in order. */
  public void set(int place, Entry entry) {
    if (entry.unit() != units[place]) {
      throw new IllegalArgumentException(entry + " cannot replace " + entries[place]);
    }
    entries[place] = entry;
    changed.set(place);
  }

  /** Takes a frontier's entries. False, with the tree spoilt, unless it has the same units. */
  boolean moveTo(Frontier frontier) {
    List<Entry> wanted = frontier.entries();
    if (wanted.size() != entries.length) {
      return false;
    }
    for (int place = 0; place < entries.length; place++) {
      Entry entry = wanted.get(place);
      if (entry.unit() != units[place]) {
        return false;
      }
      if (!entry.equals(entries[place])) {
        set(place, entry);
      }
    }
    return true;
  }

  /** As {@link Frontier#root}. */
  public Hash root() {
    Sha256 sha = Sha256.begin();
    changed.stream().forEach(place -> hashLeaf(sha, entries[place], digests[0], place));
    for (int level = 1; level < digests.length; level++) {
      byte[] below = digests[level - 1];
      BitSet parents = new BitSet(changed.length() / 2 + 1);
      for (int at = changed.nextSetBit(0); at >= 0; at = changed.nextSetBit((at | 1) + 1)) {
        int index = at / 2;
        if (hasTwoChildren(level, index)) {
          parent(sha, level, index, below, 2 * index, below, 2 * index + 1)
              .finishInto(digests[level], index * Hash.BYTES);
        } else {
          System.arraycopy(
              below, 2 * index * Hash.BYTES, digests[level], index * Hash.BYTES, Hash.BYTES);
        }
        parents.set(index);
      }
      changed = parents;
    }
    changed.clear();
    return stateRoot(digests[height()], 0);
  }

  /** Its entries as they are now, with their root. */
  public Frontier frontier() {
    return Frontier.withRoot(Collections.unmodifiableList(Arrays.asList(entries.clone())), root());
  }

  int height() {
    return digests.length - 1;
  }

  /** It is up to date after {@link #root}. */
  byte[] digest(int level, int index) {
    return Arrays.copyOfRange(digests[level], index * Hash.BYTES, (index + 1) * Hash.BYTES);
  }

  /** The node over just those leaves. It is up to date after {@link #root}. */
  NmtNode node(int from, int to) {
    int level = Integer.SIZE - Integer.numberOfLeadingZeros(to - from - 1);
    Hash digest = Hash.fromBytes(digests[level], (from >> level) * Hash.BYTES);
    return new NmtNode(units[from], units[to - 1], digest);
  }

  boolean hasTwoChildren(int level, int index) {
    return (2 * index + 1) << (level - 1) < units.length;
  }

  /** Here and below, a slot is the place of a digest in an array of them. */
  static void hashLeaf(Sha256 sha, Entry entry, byte[] target, int slot) {
    sha.u8(0)
        .i64(entry.unit())
        .i64(entry.size())
        .add(entry.root())
        .finishInto(target, slot * Hash.BYTES);
  }

  /** What the node there hashes, if its children have these digests. */
  Sha256 parent(
      Sha256 sha, int level, int index, byte[] left, int leftSlot, byte[] right, int rightSlot) {
    int middle = (2 * index + 1) << (level - 1);
    int end = Math.min(units.length, (index + 1) << level);
    sha.u8(1)
        .i64(units[index << level])
        .i64(units[middle - 1])
        .add(left, leftSlot * Hash.BYTES, Hash.BYTES);
    return sha.i64(units[middle])
        .i64(units[end - 1])
        .add(right, rightSlot * Hash.BYTES, Hash.BYTES);
  }

  Hash stateRoot(byte[] top, int slot) {
    Hash digest = Hash.fromBytes(top, slot * Hash.BYTES);
    return Frontier.stateRoot(units.length, new NmtNode(units[0], units[units.length - 1], digest));
  }
}
