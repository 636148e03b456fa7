package muster.cli.write;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.client.outbox.Outbox;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.Retries;
import muster.proof.tree.Peaks;
import muster.protocol.unit.UnitLog.Stretch;

/** The end of one unit's log, rewritten as the start of another's. */
final class CarriedLog {
  private static final int READ_BYTES = 1 << 20;

  private final Outbox outbox;
  private final long oldUnit;
  private final long from;

  private interface Visitor {
    void visit(FieldRecord record, Peaks logAfter) throws IOException;
  }

  CarriedLog(Outbox outbox, long oldUnit, long from) {
    this.outbox = outbox;
    this.oldUnit = oldUnit;
    this.from = from;
  }

  /**
   * A record that supersedes another of these is made to name the other's copy. A retry is left
   * out, since a request id is known only within its own log. A different record under a used id
   * was called saved and never counted, so it is carried without the id, unless it has been
   * superseded.
   */
  void copyTo(Spool spool, long newUnit) throws IOException {
    Map<RecordId, RecordId> superseded = new HashMap<>();
    Set<String> usedIds = new HashSet<>();
    Set<Map.Entry<String, Long>> said = new HashSet<>();
    visit(
        outbox.keptFrom(),
        from,
        (record, _) -> {
          if (!record.requestId().isEmpty()) {
            usedIds.add(record.requestId());
            said.add(Map.entry(record.requestId(), Retries.digest(record)));
          }
        });
    forEach((record, _) -> record.supersedes().forEach(id -> superseded.put(id, id)));
    Peaks[] copied = {Peaks.EMPTY};
    forEach((record, logAfter) -> {
      String id = record.requestId();
      if (!id.isEmpty() && !said.add(Map.entry(id, Retries.digest(record)))) {
        return;
      }
      boolean lost = !id.isEmpty() && !usedIds.add(id);
      if (lost && superseded.containsKey(lastId(oldUnit, logAfter))) {
        return;
      }
      FieldRecord copy = renamed(record, lost ? "" : id, superseded);
      spool.add(copy);
      copied[0] = copied[0].append(copy.leafHash());
      if (!superseded.isEmpty()) {
        superseded.replace(lastId(oldUnit, logAfter), lastId(newUnit, copied[0]));
      }
    });
  }

  private void forEach(Visitor visitor) throws IOException {
    long end = outbox.queued().size();
    long reached = visit(from, end, visitor);
    if (reached < end) {
      throw new IOException(
          "The old outbox is damaged at position " + reached + ". Nothing was written.");
    }
  }

  /** Returns how far the outbox could be read. A unit that was once restored has a hole in it. */
  private long visit(long start, long end, Visitor visitor) throws IOException {
    long position = start;
    for (Stretch stretch;
        position < end && (stretch = outbox.read(position, end, READ_BYTES)) != null; ) {
      Peaks log = stretch.before();
      for (FieldRecord record : stretch.records()) {
        log = log.append(record.leafHash());
        visitor.visit(record, log);
      }
      position = log.size();
    }
    return position;
  }

  private static FieldRecord renamed(
      FieldRecord record, String requestId, Map<RecordId, RecordId> names) {
    List<RecordId> supersedes =
        record.supersedes().stream().map(id -> names.getOrDefault(id, id)).toList();
    return FieldRecord.of(
        record.kind(),
        record.key(),
        record.op(),
        record.timeMillis(),
        requestId,
        supersedes,
        record.value(),
        record.blob());
  }

  private static RecordId lastId(long unit, Peaks log) {
    return new RecordId(unit, log.size() - 1, log.root());
  }
}
