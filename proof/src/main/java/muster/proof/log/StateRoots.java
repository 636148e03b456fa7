package muster.proof.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Sha256;

/**
 * Works out the state roots of many frontiers at once. A proof's witnesses agree on most logs, so
 * most subtrees recur, and each distinct one is hashed only once.
 */
public final class StateRoots {
  /** Pairs of children are found in a table, so only this many frontiers share their work. */
  private static final int MAX_TOGETHER = 64;

  private static final int SIZE_SLOTS = 256;

  /** Frontiers that have the same unit as a tree at each place. They are asked place by place. */
  public interface Variations {
    Entry entryOf(int frontier, int place);
  }

  /** The distinct digests at one place of the tree, and which of them each frontier has. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Variants(byte[] digests, byte[] chosen) {}

  private final StateTree tree;
  private final BitSet varying;
  private final Variations frontiers;

  /** What every frontier chooses where there is one node. */
  private final byte[] allFirst;

  private final Entry[] distinctEntries = new Entry[MAX_TOGETHER];
  private final int[] distinctPairs = new int[MAX_TOGETHER];

  /** By pair of children: its place among the distinct pairs, if that place has the pair. */
  private final byte[] placeOfPair = new byte[MAX_TOGETHER * MAX_TOGETHER];

  /** The same by the low bits of an entry's size. A clash only has an entry hashed twice. */
  private final byte[] placeOfSize = new byte[SIZE_SLOTS];

  private final Sha256 sha = Sha256.begin();

  private StateRoots(StateTree tree, BitSet varying, int count, Variations frontiers) {
    this.tree = tree;
    this.varying = varying;
    this.frontiers = frontiers;
    this.allFirst = new byte[count];
  }

  /** The roots of so many frontiers, which differ from the tree's only at the varying places. */
  public static List<Hash> of(StateTree tree, BitSet varying, int count, Variations frontiers) {
    var _ = tree.root();
    List<Hash> roots = new ArrayList<>(count);
    while (roots.size() < count) {
      int first = roots.size();
      Variations group = (frontier, place) -> frontiers.entryOf(first + frontier, place);
      Variants top =
          new StateRoots(tree, varying, Math.min(MAX_TOGETHER, count - first), group)
              .subtree(tree.height(), 0);
      for (byte slot : top.chosen) {
        roots.add(tree.stateRoot(top.digests, slot));
      }
    }
    return roots;
  }

  /** The {@link Frontier#root} of each, in order. */
  public static List<Hash> of(List<Frontier> frontiers) {
    Map<Integer, List<Integer>> byLength = new HashMap<>();
    for (int i = 0; i < frontiers.size(); i++) {
      byLength.computeIfAbsent(frontiers.get(i).entries().size(), _ -> new ArrayList<>()).add(i);
    }
    byLength.remove(0);
    Hash[] roots = new Hash[frontiers.size()];
    for (List<Integer> group : byLength.values()) {
      Frontier first = frontiers.get(group.getFirst());
      BitSet varying = new BitSet();
      group.removeIf(i -> !markVarying(first.entries(), frontiers.get(i).entries(), varying));
      List<List<Entry>> alike = group.stream().map(i -> frontiers.get(i).entries()).toList();
      List<Hash> found =
          of(new StateTree(first), varying, alike.size(), (i, place) -> alike.get(i).get(place));
      for (int i = 0; i < group.size(); i++) {
        roots[group.get(i)] = found.get(i);
      }
    }
    Arrays.setAll(roots, i -> roots[i] != null ? roots[i] : frontiers.get(i).root());
    return Arrays.asList(roots);
  }

  /** Returns false if the two have other units at some place. */
  private static boolean markVarying(List<Entry> first, List<Entry> other, BitSet varying) {
    for (int place = 0; place < first.size(); place++) {
      if (!isSame(first.get(place), other.get(place))) {
        if (first.get(place).unit() != other.get(place).unit()) {
          return false;
        }
        varying.set(place);
      }
    }
    return true;
  }

  private Variants subtree(int level, int index) {
    int next = varying.nextSetBit(index << level);
    if (next < 0 || next >= (index + 1) << level) {
      return new Variants(tree.digest(level, index), allFirst);
    }
    if (level == 0) {
      return leaves(index);
    }
    Variants left = subtree(level - 1, 2 * index);
    return tree.hasTwoChildren(level, index)
        ? parents(level, index, left, subtree(level - 1, 2 * index + 1))
        : left;
  }

  private Variants leaves(int place) {
    byte[] chosen = new byte[allFirst.length];
    int count = 0;
    for (int i = 0; i < chosen.length; i++) {
      Entry entry = frontiers.entryOf(i, place);
      int slot = (int) (entry.size() & (SIZE_SLOTS - 1));
      int found = placeOfSize[slot];
      if (found >= count || !isSame(distinctEntries[found], entry)) {
        found = count++;
        distinctEntries[found] = entry;
        placeOfSize[slot] = (byte) found;
      }
      chosen[i] = (byte) found;
    }
    byte[] digests = new byte[count * Hash.BYTES];
    for (int i = 0; i < count; i++) {
      StateTree.hashLeaf(sha, distinctEntries[i], digests, i);
    }
    return new Variants(digests, chosen);
  }

  @SuppressWarnings("ReferenceEquality") // Witnesses share their entries, so this is the rule.
  private static boolean isSame(Entry a, Entry b) {
    return a == b || (a.size() == b.size() && a.equals(b));
  }

  private Variants parents(int level, int index, Variants left, Variants right) {
    byte[] chosen = new byte[allFirst.length];
    int count = 0;
    for (int i = 0; i < chosen.length; i++) {
      int pair = left.chosen[i] * MAX_TOGETHER + right.chosen[i];
      int found = placeOfPair[pair];
      if (found >= count || distinctPairs[found] != pair) {
        found = count++;
        distinctPairs[found] = pair;
        placeOfPair[pair] = (byte) found;
      }
      chosen[i] = (byte) found;
    }
    byte[] digests = new byte[count * Hash.BYTES];
    for (int i = 0; i < count; i++) {
      int pair = distinctPairs[i];
      tree.parent(
              sha,
              level,
              index,
              left.digests,
              pair / MAX_TOGETHER,
              right.digests,
              pair % MAX_TOGETHER)
          .finishInto(digests, i * Hash.BYTES);
    }
    return new Variants(digests, chosen);
  }
}
