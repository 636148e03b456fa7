package muster.hub.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.tree.Merkle;
import muster.protocol.replica.Branch;
import muster.protocol.replica.Replica;

/** What a replica should hold, kept the obvious way: every branch in full. Immutable. */
record Twin(Map<Long, List<List<FieldRecord>>> logs, Map<String, Bytes> notes) {
  static final Twin EMPTY = new Twin(Map.of(), Map.of());

  List<List<FieldRecord>> log(long unit) {
    return logs.getOrDefault(unit, List.of());
  }

  Twin withBranch(long unit, int id, List<FieldRecord> records) {
    List<List<FieldRecord>> log = new ArrayList<>(log(unit));
    if (id == log.size()) {
      log.add(records);
    } else {
      log.set(id, records);
    }
    return withLog(unit, log);
  }

  /** Cuts back every branch that has this record, then drops those that add nothing. */
  Twin without(long unit, FieldRecord record) {
    List<List<FieldRecord>> cut =
        log(unit).stream()
            .map(branch ->
                branch.contains(record) ? branch.subList(0, branch.indexOf(record)) : branch)
            .filter(branch -> !branch.isEmpty())
            .distinct()
            .toList();
    return withLog(
        unit,
        cut.stream()
            .filter(
                a -> cut.stream().noneMatch(b -> b.size() > a.size() && shared(a, b) == a.size()))
            .toList());
  }

  Twin withNote(String name, Bytes value) {
    Map<String, Bytes> changed = new TreeMap<>(notes);
    changed.compute(name, (_, _) -> value);
    return new Twin(logs, changed);
  }

  private Twin withLog(long unit, List<List<FieldRecord>> log) {
    Map<Long, List<List<FieldRecord>>> changed = new TreeMap<>(logs);
    changed.compute(unit, (_, _) -> log.isEmpty() ? null : log);
    return new Twin(changed, notes);
  }

  void assertHeldBy(Replica replica) {
    assertHashesHeldBy(replica);
    for (long unit : logs.keySet()) {
      for (Branch branch : replica.branches(unit)) {
        assertThat(branch.read(0, branch.size(), Integer.MAX_VALUE))
            .isEqualTo(log(unit).get(branch.id()));
      }
    }
    assertThat(replica.damage()).isEmpty();
  }

  void assertHashesHeldBy(Replica replica) {
    assertThat(replica.unsure()).as("unsure").isFalse();
    assertThat(replica.notes()).isEqualTo(notes);
    assertThat(replica.units()).isEqualTo(List.copyOf(logs.keySet()));
    for (long unit : logs.keySet()) {
      assertThat(replica.branches(unit)).hasSameSizeAs(log(unit));
      replica.branches(unit).forEach(branch -> assertBranch(branch, log(unit)));
    }
  }

  private static void assertBranch(Branch branch, List<List<FieldRecord>> log) {
    List<FieldRecord> records = log.get(branch.id());
    assertThat(branch.size()).isEqualTo(records.size());
    assertThat(branch.root()).isEqualTo(root(records)).isEqualTo(branch.peaks().root());
    assertThat(branch.seal().seals(branch.peaks())).isTrue();
    assertThat(branch.seal().head()).isEqualTo(StoreWorkload.head(branch.seal().head().entry()));
    assertThat(branch.parent()).isLessThan(branch.id());
    assertThat(branch.forkAt())
        .isEqualTo(branch.parent() < 0 ? 0 : shared(records, log.get(branch.parent())));
    for (int size = 0; size < records.size(); size += 1 + size / 2) {
      assertThat(branch.rootAt(size)).isEqualTo(root(records.subList(0, size)));
    }
    List<Hash> nodes = FieldRecord.leafHashes(records);
    for (int level = 0; !nodes.isEmpty(); level++) {
      List<Hash> held = new ArrayList<>();
      List<Hash> above = new ArrayList<>();
      for (int index = 0; index < nodes.size(); index++) {
        held.add(branch.node(level, index));
        if (index % 2 == 1) {
          above.add(Merkle.node(nodes.get(index - 1), nodes.get(index)));
        }
      }
      assertThat(held).isEqualTo(nodes);
      nodes = above;
    }
  }

  /** RFC 6962, as written. */
  static Hash root(List<FieldRecord> records) {
    if (records.size() <= 1) {
      return records.isEmpty() ? Merkle.EMPTY : records.getFirst().leafHash();
    }
    int split = Integer.highestOneBit(records.size() - 1);
    return Merkle.node(
        root(records.subList(0, split)), root(records.subList(split, records.size())));
  }

  static int shared(List<FieldRecord> one, List<FieldRecord> other) {
    int count = 0;
    while (count < Math.min(one.size(), other.size()) && one.get(count).equals(other.get(count))) {
      count++;
    }
    return count;
  }
}
