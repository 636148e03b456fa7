package muster.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import muster.client.unit.LogVisitor;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.file.ProvedLog;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.RecordId;
import muster.proof.log.Seal;
import muster.proof.tree.HashTree;
import muster.proof.tree.Peaks;

/** A log from its first record, with the key that signs it. */
public record WholeLog(long unit, SigningKey key, List<FieldRecord> records, Peaks peaks) {
  static WholeLog empty(long unit, SigningKey key) {
    return new WholeLog(unit, key, List.of(), Peaks.EMPTY);
  }

  WholeLog plus(List<FieldRecord> more) {
    return new WholeLog(
        unit,
        key,
        Stream.concat(records.stream(), more.stream()).toList(),
        peaks.appendAll(FieldRecord.leafHashes(more)));
  }

  public WholeLog prefix(int size) {
    return empty(unit, key).plus(records.subList(0, size));
  }

  public int size() {
    return records.size();
  }

  public Entry entry() {
    return Entry.of(unit, peaks);
  }

  public RecordId idAt(int position) {
    return ids().get(position);
  }

  public List<RecordId> ids() {
    List<RecordId> ids = new ArrayList<>();
    Peaks log = Peaks.EMPTY;
    for (FieldRecord record : records) {
      log = log.append(record.leafHash());
      ids.add(new RecordId(unit, ids.size(), log.root()));
    }
    return ids;
  }

  public boolean includes(WholeLog other) {
    return unit == other.unit
        && other.size() <= size()
        && records.subList(0, other.size()).equals(other.records);
  }

  Seal seal(Hash cluster) {
    long signedMillis = records.stream().mapToLong(FieldRecord::timeMillis).max().orElse(0);
    return Seal.of(Head.sign(cluster, key, entry(), signedMillis));
  }

  ProvedLog proved(Hash cluster) {
    HashTree tree = HashTree.of(FieldRecord.leafHashes(records));
    return records.isEmpty()
        ? ProvedLog.empty(unit)
        : new ProvedLog(entry(), seal(cluster), tree, size -> Peaks.of(tree, size).root());
  }

  public void visit(LogVisitor visitor) throws IOException {
    for (int position = 0; position < size(); position++) {
      visitor.record(records().get(position), idAt(position));
    }
  }
}
