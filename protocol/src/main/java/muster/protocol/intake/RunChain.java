package muster.protocol.intake;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.tree.Peaks;
import muster.protocol.replica.Extent;
import muster.protocol.replica.Replica;
import org.jspecify.annotations.Nullable;

/**
 * Runs of one log that follow on from each other, on disk. They are the leaves of perfect binary
 * trees whose inner nodes are on disk too, so a chain of n runs takes log n of memory.
 *
 * @param base the log before the first run
 * @param tip the log after the last
 * @param trees the tallest and earliest first
 */
record RunChain(Entry base, Entry tip, long bytes, List<Tree> trees) {
  private static final int VERSION = 1;

  /** A run if its height is 0, and otherwise two trees. The last run ends at {@code end}. */
  record Tree(int height, long end, Extent extent) {
    static Tree read(Decoder in) {
      return new Tree(in.u8(), in.varint(), Extent.read(in));
    }

    void write(Encoder out) {
      extent.write(out.u8(height).varint(end));
    }
  }

  static RunChain empty(Entry base) {
    return new RunChain(base, base, 0, List.of());
  }

  static RunChain read(Decoder in) {
    in.version(VERSION, "a chain of runs beyond a gap");
    return new RunChain(
        Entry.read(in), Entry.read(in), in.varint(), in.list(Long.SIZE, Tree::read));
  }

  void write(Encoder out) {
    base.write(out.u8(VERSION));
    tip.write(out);
    out.varint(bytes).list(trees, Tree::write);
  }

  /** Whether a run, which comes after these peaks, passes through the tip or ends there. */
  boolean leadsTo(Run run, Peaks before) {
    if (tip.size() < run.start() || tip.size() > run.end()) {
      return false;
    }
    List<FieldRecord> shared = run.records().subList(0, (int) (tip.size() - run.start()));
    return before.appendAll(FieldRecord.leafHashes(shared)).root().equals(tip.root());
  }

  boolean spans(RunChain other) {
    return base.size() <= other.base.size() && other.tip.size() <= tip.size();
  }

  /** Writes a run that the chain leads to. */
  RunChain append(Run run, Replica replica) {
    Encoder leaf = new Encoder(run.byteSize());
    run.write(leaf);
    Tree last = new Tree(0, run.end(), replica.putExtent(leaf.toByteArray()));
    List<Tree> grown = new ArrayList<>(trees);
    while (!grown.isEmpty() && grown.getLast().height() == last.height()) {
      Encoder pair = new Encoder().list(List.of(grown.removeLast(), last), Tree::write);
      last = new Tree(last.height() + 1, last.end(), replica.putExtent(pair.toByteArray()));
    }
    grown.add(last);
    return new RunChain(base, run.head().entry(), bytes + leaf.size(), List.copyOf(grown));
  }

  /** The first run that ends after a position before the tip, or null if the disk has lost it. */
  @Nullable Run runAt(long position, Replica replica) {
    List<Tree> level = trees;
    while (level != null) {
      Tree tree = level.stream().filter(each -> each.end() > position).findFirst().orElseThrow();
      if (tree.height() == 0) {
        return load(tree, replica, Run::read);
      }
      level = load(tree, replica, in -> in.list(2, Tree::read));
    }
    return null;
  }

  private static <T> @Nullable T load(Tree tree, Replica replica, Function<Decoder, T> reader) {
    byte[] bytes = replica.extent(tree.extent());
    return bytes == null ? null : Decoder.whole(bytes, reader);
  }
}
