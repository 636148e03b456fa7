package muster.client;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Seal;
import muster.proof.log.Sizes;
import muster.proof.roster.Roster;
import muster.proof.tree.HashTree;
import muster.proof.tree.Peaks;
import muster.protocol.replica.Branch;
import muster.protocol.view.Holdings;

/** A {@link WholeLog} as a hub holds it. */
record MemoryBranch(WholeLog log, Hash cluster, HashTree tree) implements Branch {
  MemoryBranch(WholeLog log, Hash cluster) {
    this(log, cluster, HashTree.of(FieldRecord.leafHashes(log.records())));
  }

  static Holdings holdingsOf(MemoryHub.View view) {
    Roster roster = view.roster();
    List<List<Branch>> logs =
        Arrays.stream(view.frontier().units())
            .mapToObj(unit ->
                view.logs().stream()
                    .filter(log -> log.unit() == unit && log.size() > 0)
                    .<Branch>map(log -> new MemoryBranch(log, roster.cluster()))
                    .toList())
            .toList();
    return new Holdings(
        roster,
        List.of(roster),
        false,
        logs,
        Sizes.of(logs.stream().mapToLong(Branch::longest).toArray()),
        IntStream.range(0, logs.size()).filter(at -> logs.get(at).size() > 1).boxed().toList(),
        0);
  }

  @Override
  public long unit() {
    return log.unit();
  }

  @Override
  public int id() {
    return 0;
  }

  @Override
  public int parent() {
    return -1;
  }

  @Override
  public long forkAt() {
    return 0;
  }

  @Override
  public long size() {
    return log.size();
  }

  @Override
  public Hash root() {
    return tree.root();
  }

  @Override
  public Peaks peaks() {
    return log.peaks();
  }

  @Override
  public Seal seal() {
    return log.seal(cluster);
  }

  @Override
  public Hash rootAt(long size) {
    return Peaks.of(tree, size).root();
  }

  @Override
  public Hash node(int level, long index) {
    return tree.node(level, index);
  }

  @Override
  public List<FieldRecord> read(long from, long to, int maxBytes) {
    return log.records().subList((int) from, (int) to);
  }
}
