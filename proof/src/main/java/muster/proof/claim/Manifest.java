package muster.proof.claim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.Head;
import muster.proof.tree.HashTree;
import muster.proof.tree.Merkle;
import org.jspecify.annotations.Nullable;

/**
 * Heads and then bare entries under one root, so that one receipt can cover many logs. A receipt
 * for a head says that the hub has stored those very bytes, or has checked another head that covers
 * them. One for a bare entry always says the latter. Immutable.
 */
public final class Manifest {
  public static final int MAX_ENTRIES = 1 << 16;

  private final List<Head> heads;
  private final List<Entry> entries;
  private final HashTree tree;
  private final Hash root;

  public Manifest(List<Head> heads, List<Entry> bare) {
    this.heads = List.copyOf(heads);
    List<Entry> listed = new ArrayList<>(heads.size() + bare.size());
    List<Hash> leaves = new ArrayList<>(heads.size() + bare.size());
    Encoder scratch = new Encoder();
    for (Head head : heads) {
      listed.add(head.entry());
      leaves.add(leaf(head, scratch));
    }
    for (Entry entry : bare) {
      listed.add(entry);
      leaves.add(leaf(entry));
    }
    this.entries = Collections.unmodifiableList(listed);
    this.tree = HashTree.of(leaves);
    this.root = bind(entries.size(), tree.root());
  }

  /**
   * The root of the manifest that has this {@code leaf} at this place.
   *
   * @throws MalformedException if the path does not fit the index and count
   */
  public static Hash rootOf(Hash leaf, int index, int count, List<Hash> path) {
    return bind(count, HashTree.rootFromPath(leaf, index, count, path));
  }

  /** Those of the first entries. */
  public List<Head> heads() {
    return heads;
  }

  public List<Entry> entries() {
    return entries;
  }

  public Hash root() {
    return root;
  }

  public List<Hash> path(int index) {
    return tree.path(index);
  }

  public static Hash leaf(Head head) {
    return leaf(head, new Encoder());
  }

  private static Hash leaf(Head head, Encoder scratch) {
    head.write(scratch.clear());
    return Merkle.leaf(scratch);
  }

  public static Hash leaf(Entry entry) {
    Encoder out = new Encoder(64);
    entry.write(out);
    return Merkle.leaf(out);
  }

  private static Hash bind(int count, Hash treeRoot) {
    return Hash.of(Domain.MANIFEST.begin().varint(count).hash(treeRoot));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Manifest that && root.equals(that.root);
  }

  @Override
  public int hashCode() {
    return root.hashCode();
  }
}
