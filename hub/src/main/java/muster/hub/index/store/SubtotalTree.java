package muster.hub.index.store;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.hub.index.format.Group;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.Postings;
import muster.hub.index.format.Subtotal;
import muster.hub.index.format.Tuning;
import muster.hub.index.kv.OrderedStore.Pair;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;

/**
 * A binary tree of {@link Subtotal subtotals} over a series' chunks. A leaf has the chunks of one
 * listing, and a node is written once both of its children are. So the whole series is a few full
 * trees, and the chunks after the last listing.
 */
public final class SubtotalTree {
  /** The chunks after one epoch, up to and with another. */
  final class Node implements SeriesStretch {
    private final int level;
    private final long index;
    private final long afterEpoch;
    private final long lastEpoch;
    private final List<Subtotal> subtotals;

    private Node(int level, long index, long afterEpoch, long lastEpoch, List<Subtotal> subtotals) {
      this.level = level;
      this.index = index;
      this.afterEpoch = afterEpoch;
      this.lastEpoch = lastEpoch;
      this.subtotals = subtotals;
    }

    @Override
    public List<Subtotal> subtotals() {
      return subtotals;
    }

    @Override
    public List<? extends SeriesStretch> parts(Set<Group> groups) {
      return level > 0
          ? List.of(load(level - 1, 2 * index), load(level - 1, 2 * index + 1))
          : Block.of(
              visitor -> reader.visitChunksBetween(afterEpoch, lastEpoch, visitor),
              series,
              groups::contains,
              blockSize);
    }

    private void visitWhere(Predicate<Subtotal> wanted, Consumer<Postings> visitor) {
      if (subtotals.stream().noneMatch(wanted)) {
        return;
      }
      if (level == 0) {
        reader.visitChunksBetween(afterEpoch, lastEpoch, visitor);
      } else {
        load(level - 1, 2 * index + 1).visitWhere(wanted, visitor);
        load(level - 1, 2 * index).visitWhere(wanted, visitor);
      }
    }

    private Pair toPair() {
      Encoder out = new Encoder().varint(afterEpoch + 1).varint(lastEpoch);
      return new Pair(
          IndexKeys.node(series, level, index), out.list(subtotals, Subtotal::write).toByteArray());
    }
  }

  private final StoreView view;
  private final byte[] series;

  private final SeriesReader reader;
  private final int blockSize;
  private long leaves;

  SubtotalTree(StoreView view, byte[] series, SeriesReader reader, Tuning tuning) {
    this.view = view;
    this.series = series;

    this.reader = reader;
    this.blockSize = tuning.postingsPerBlock();
  }

  /** Every posting of the series once, oldest first on each segment. */
  public List<SeriesStretch> stretches() {
    List<SeriesStretch.Block> unlisted = unlisted();
    List<SeriesStretch> all = new ArrayList<>(roots());
    all.addAll(unlisted);
    return all;
  }

  /** Visits the postings that are in no leaf, and those of each leaf with a wanted subtotal. */
  public void visitWhere(Predicate<Subtotal> wanted, Consumer<Postings> visitor) {
    leaves = reader.visitUnlisted(visitor);
    roots().forEach(root -> root.visitWhere(wanted, visitor));
  }

  private List<Node> roots() {
    List<Node> roots = new ArrayList<>();
    for (long rest = leaves; rest > 0; rest -= Long.highestOneBit(rest)) {
      int level = Long.numberOfTrailingZeros(Long.highestOneBit(rest));
      roots.add(load(level, (leaves - rest) >> level));
    }
    return roots;
  }

  /** Makes a leaf of the postings that are in none. Returns how many leaves there are then. */
  long addLeaf(long epoch, Consumer<Pair> out) {
    List<Subtotal> added = joined(unlisted().stream().flatMap(block -> block.subtotals().stream()));
    Node node = new Node(0, leaves, leaves == 0 ? -1 : load(0, leaves - 1).lastEpoch, epoch, added);
    out.accept(node.toPair());
    while (node.index % 2 == 1) {
      Node left = load(node.level, node.index - 1);
      List<Subtotal> both = joined(Stream.concat(left.subtotals.stream(), node.subtotals.stream()));
      node = new Node(node.level + 1, node.index / 2, left.afterEpoch, epoch, both);
      out.accept(node.toPair());
    }
    return leaves + 1;
  }

  private List<SeriesStretch.Block> unlisted() {
    return SeriesStretch.Block.of(
        visitor -> leaves = reader.visitUnlisted(visitor), series, _ -> true, blockSize);
  }

  private static List<Subtotal> joined(Stream<Subtotal> subtotals) {
    return List.copyOf(
        subtotals
            .collect(
                Collectors.toMap(Subtotal::group, one -> one, Subtotal::plus, LinkedHashMap::new))
            .values());
  }

  private Node load(int level, long index) {
    Decoder in = new Decoder(view.get(IndexKeys.node(series, level, index)));
    return new Node(
        level, index, in.varint() - 1, in.varint(), in.list(in.remaining(), Subtotal::read));
  }
}
