package muster.proof.tree;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Shows that some leaves, or none, are all that a namespace has in an {@link Nmt}.
 *
 * <p>The verifier is given the tree's leaf count, which fixes its shape. So a proof cannot move a
 * leaf, stop short, or pass an inner node off as a leaf.
 *
 * @param start the position of the namespace's first leaf, or of {@code successor}
 * @param successor for a namespace that is absent but inside the root's range, the next leaf
 * @param nodes the roots of the largest subtrees beside the leaves, left to right
 */
public record NamespaceProof(int start, @Nullable NmtNode successor, List<NmtNode> nodes) {
  private static final int MAX_NODES = 64;
  private static final NamespaceProof OUT_OF_RANGE = new NamespaceProof(0, null, List.of());

  public NamespaceProof {
    nodes = List.copyOf(nodes);
  }

  /** The nodes of a tree. */
  public interface Nodes {
    /** The root of the subtree that has just those leaves. */
    NmtNode over(int from, int to);
  }

  public static NamespaceProof of(List<NmtNode> leaves, long namespace) {
    int start = (int) leaves.stream().filter(leaf -> below(leaf.max(), namespace)).count();
    int found = (int) leaves.stream().filter(leaf -> leaf.min() == namespace).count();
    return of((from, to) -> Nmt.root(leaves, from, to), leaves.size(), start, found);
  }

  /** For a namespace whose leaves begin at {@code start}, or would. */
  public static NamespaceProof of(Nodes tree, int leafCount, int start, int found) {
    if (found == 0 && (start == 0 || start == leafCount)) {
      return OUT_OF_RANGE;
    }
    List<NmtNode> nodes = new ArrayList<>();
    collect(tree, 0, leafCount, start, start + Math.max(found, 1), nodes);
    return new NamespaceProof(start, found == 0 ? tree.over(start, start + 1) : null, nodes);
  }

  public static NamespaceProof read(Decoder in) {
    return new NamespaceProof(
        in.count(Integer.MAX_VALUE), in.optional(NmtNode::read), in.list(MAX_NODES, NmtNode::read));
  }

  public void write(Encoder out) {
    out.varint(start).optional(successor, NmtNode::write).list(nodes, NmtNode::write);
  }

  /** Whether {@code data}, in order, is all that the namespace has in that tree. */
  public boolean verifies(NmtNode root, int leafCount, long namespace, List<byte[]> data) {
    List<NmtNode> range;
    if (successor != null) {
      if (!data.isEmpty()
          || start == 0
          || successor.min() != successor.max()
          || !below(namespace, successor.min())) {
        return false;
      }
      range = List.of(successor);
    } else if (data.isEmpty()) {
      boolean outside = below(namespace, root.min()) || below(root.max(), namespace);
      return equals(OUT_OF_RANGE) && (leafCount == 0 ? root.equals(NmtNode.EMPTY) : outside);
    } else {
      range = data.stream().map(leaf -> NmtNode.leaf(namespace, leaf)).toList();
    }
    if (start < 0 || (long) start + range.size() > leafCount) {
      return false;
    }
    try {
      Iterator<NmtNode> rest = nodes.iterator();
      return rebuild(0, leafCount, namespace, range, rest).equals(root) && !rest.hasNext();
    } catch (MalformedException _) {
      return false;
    }
  }

  private NmtNode rebuild(
      int from, int to, long namespace, List<NmtNode> range, Iterator<NmtNode> rest) {
    if (to <= start || from >= start + range.size()) {
      MalformedException.require(rest.hasNext(), "the proof is too short");
      NmtNode beside = rest.next();
      MalformedException.require(
          to <= start ? below(beside.max(), namespace) : below(namespace, beside.min()),
          "a subtree beside the leaves may hide more of them");
      return beside;
    }
    if (to - from == 1) {
      return range.get(from - start);
    }
    int middle = Nmt.split(from, to);
    return NmtNode.parent(
        rebuild(from, middle, namespace, range, rest), rebuild(middle, to, namespace, range, rest));
  }

  private static void collect(
      Nodes tree, int from, int to, int start, int end, List<NmtNode> nodes) {
    if (to <= start || from >= end) {
      nodes.add(tree.over(from, to));
    } else if (to - from > 1) {
      int middle = Nmt.split(from, to);
      collect(tree, from, middle, start, end, nodes);
      collect(tree, middle, to, start, end, nodes);
    }
  }

  private static boolean below(long namespace, long other) {
    return Long.compareUnsigned(namespace, other) < 0;
  }
}
