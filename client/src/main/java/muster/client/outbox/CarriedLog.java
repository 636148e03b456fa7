package muster.client.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import muster.io.disk.Disk;
import muster.io.json.CanonicalJson;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.BatchName;
import muster.proof.merge.Carry;
import muster.proof.merge.Restatement;
import muster.proof.merge.Retries;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/** The end of one unit's log, rewritten as the start of another's. */
public final class CarriedLog {
  private final Disk disk;
  private final Outbox outbox;
  private final Entry cutOff;
  private final Consumer<String> notes;

  /** The request ids of records that stand before the cut-off. */
  private final Set<String> standingIds = new HashSet<>();

  private final Set<String> carriedIds = new HashSet<>();

  /** Each request id with the digest of a record that stands or has been carried. */
  private final Set<Map.Entry<String, Long>> said = new HashSet<>();

  private final Set<RecordId> superseded = new HashSet<>();

  /** What records past the cut-off supersede or say again, with its copy's id once it has one. */
  private final Map<RecordId, RecordId> named = new HashMap<>();

  /** The named records that this branch is seen to have. */
  private final Set<RecordId> onBranch = new HashSet<>();

  /** What restatements say, with the latest copy that says the same and is not superseded. */
  private final Map<Long, @Nullable RecordId> twins = new HashMap<>();

  /** The stretches that the outbox lacks. */
  private final List<Gap> gaps = new ArrayList<>();

  /** The carries with which the old log's branches began. */
  private final List<@Nullable Carry> starts = new ArrayList<>();

  private boolean hasUnplacedId;
  private boolean hasUnplacedAppsId;
  private Peaks copied = Peaks.EMPTY;

  /** Takes the copies in order. */
  public interface Sink {
    void add(FieldRecord copy) throws IOException;
  }

  /** Where the records that stand can be read, if the outbox does not know all their ids. */
  public interface Standing {
    void visit(Consumer<FieldRecord> firstUses) throws IOException;
  }

  private record Gap(long from, long to, boolean trimmed) {}

  private interface Visitor {
    void visit(FieldRecord record, RecordId id) throws IOException;
  }

  /** The notes name what is not carried. */
  public CarriedLog(Disk disk, Outbox outbox, Entry cutOff, Consumer<String> notes) {
    this.disk = disk;
    this.outbox = outbox;
    this.cutOff = cutOff;
    this.notes = notes;
  }

  /** Takes a first record of the old log, which says whether that began with a carry too. */
  public void noteStart(FieldRecord first) {
    starts.add(Carry.of(first));
  }

  /**
   * The first copy has the marks of a {@link Carry}. A record that supersedes or restates another
   * of these is made to name the other's copy. A retry is left out, since a request id is known
   * only within its own log.
   */
  public void copyTo(Sink sink, long newUnit, Standing standing) throws IOException {
    walk(this::survey);
    if (hasUnplacedId && lacksStandingIds()) {
      standing.visit(record -> noteStanding(record.requestId(), Retries.digest(record)));
    }
    BitSet carried = new BitSet();
    walk((record, id) -> {
      if (id.position() >= cutOff.size() && isCarried(record, id)) {
        carried.set(offsetOf(id));
      }
      if (named.containsKey(id)) {
        onBranch.add(id);
      }
    });
    walk((record, id) -> {
      if (id.position() >= cutOff.size() && carried.get(offsetOf(id))) {
        if (copied.size() == 0) {
          writeFirst(copyOf(record), carried.cardinality(), sink);
        } else {
          write(copyOf(record), sink);
        }
        if (named.containsKey(id)) {
          named.put(id, lastCopy(newUnit));
        }
        if (!twins.isEmpty()
            && !superseded.contains(id)
            && twins.containsKey(Restatement.hashOf(record))) {
          twins.put(Restatement.hashOf(record), lastCopy(newUnit));
        }
      }
    });
    gaps.forEach(this::name);
  }

  private RecordId lastCopy(long newUnit) {
    return new RecordId(newUnit, copied.size() - 1, copied.root());
  }

  /** An original on a branch that is cut away gives way to this branch's copy of the report. */
  private RecordId originalFor(FieldRecord restatement, RecordId original) {
    RecordId twin = twins.get(Restatement.hashOf(restatement));
    return twin != null && isOnOtherBranch(original) && !superseded.contains(original)
        ? twin
        : named.getOrDefault(original, original);
  }

  private boolean isOnOtherBranch(RecordId id) {
    long at = id.position();
    return id.unit() == cutOff.unit()
        && !onBranch.contains(id)
        && (at >= cutOff.size() || gaps.stream().noneMatch(gap -> gap.from <= at && at < gap.to));
  }

  private int offsetOf(RecordId id) {
    return Math.toIntExact(id.position() - cutOff.size());
  }

  /** If a record at the limit of its size has no room for the marks, an empty one bears them. */
  private void writeFirst(FieldRecord copy, int copies, Sink sink) throws IOException {
    FieldRecord marked;
    try {
      marked = carryOf(copies).mark(copy);
    } catch (MalformedException noRoom) {
      byte[] nothing = "null".getBytes(UTF_8);
      FieldRecord bearer =
          FieldRecord.of(
              "carry", "start", Op.LOG, copy.timeMillis(), "", List.of(), nothing, new byte[0]);
      write(carryOf(copies + 1).mark(bearer), sink);
      write(copy, sink);
      return;
    }
    write(marked, sink);
  }

  private Carry carryOf(int copies) {
    List<Carry.Step> steps = new ArrayList<>();
    steps.add(new Carry.Step(cutOff.unit(), cutOff.size(), copies));
    Carry earlier = Carry.longest(starts.stream());
    if (earlier != null) {
      steps.addAll(earlier.steps());
    }
    return new Carry(steps);
  }

  private void write(FieldRecord record, Sink sink) throws IOException {
    sink.add(record);
    copied = copied.append(record.leafHash());
  }

  private void survey(FieldRecord record, RecordId id) throws IOException {
    if (id.position() == 0) {
      noteStart(record);
    }
    boolean stands = id.position() < cutOff.size();
    if (!stands) {
      superseded.addAll(record.supersedes());
      Stream.concat(record.supersedes().stream(), Stream.ofNullable(Restatement.originalOf(record)))
          .forEach(older -> named.put(older, older));
      if (Restatement.originalOf(record) != null) {
        twins.put(Restatement.hashOf(record), null);
      }
    }
    if (record.requestId().isEmpty()) {
      return;
    }
    Outbox.FirstUse use =
        stands
            ? new Outbox.FirstUse(id.position(), Retries.digest(record))
            : Outbox.firstUse(disk, record.requestId());
    if (use != null && use.position() < cutOff.size()) {
      noteStanding(record.requestId(), use.digest());
    } else {
      boolean unplaced = !standingIds.contains(record.requestId());
      hasUnplacedId |= unplaced;
      hasUnplacedAppsId |= unplaced && IdCheck.isChecked(record);
    }
  }

  private void noteStanding(String requestId, long digest) {
    standingIds.add(requestId);
    said.add(Map.entry(requestId, digest));
  }

  /**
   * The table of ids has none that another copy of the unit wrote. Nor has it those that were
   * trimmed before it was begun, as by Muster 0.1.
   */
  private boolean lacksStandingIds() throws IOException {
    List<Gap> standing = gaps.stream().filter(gap -> gap.from < cutOff.size()).toList();
    return !standing.isEmpty()
        && (OtherCopies.end(disk) > 0
            || standing.stream().anyMatch(gap -> !gap.trimmed)
            || (hasUnplacedAppsId && !hasAllTrimmedIds()));
  }

  private boolean hasAllTrimmedIds() throws IOException {
    if (!disk.list().contains(UsedIds.FILE_NAME)) {
      return false;
    }
    try (UsedIds used = new UsedIds(disk)) {
      return used.isFromTheStart();
    }
  }

  /**
   * A different record under a used id never counted, and put its key in doubt. Beside a copy of
   * the first it does the same again. If the first stands, the copy would count, which a sum must
   * be spared.
   */
  private boolean isCarried(FieldRecord record, RecordId id) {
    String requestId = record.requestId();
    if (requestId.isEmpty()) {
      return true;
    }
    if (!said.add(Map.entry(requestId, Retries.digest(record)))) {
      return false;
    }
    boolean firstStands = standingIds.contains(requestId);
    if (!firstStands && carriedIds.add(requestId)) {
      return true;
    }
    if (superseded.contains(id)) {
      return false;
    }
    if (firstStands && record.op() == Op.ADD) {
      notes.accept(
          ("Record %,d adds %s to %s:%s under the id %s, which a different record that stands has."
                  + " It never counted, and is not carried. Append it under a new id if it should.")
              .formatted(
                  id.position(),
                  new String(record.value(), UTF_8),
                  record.kind(),
                  record.key(),
                  CanonicalJson.string(requestId)));
      return false;
    }
    return true;
  }

  private void name(Gap gap) {
    if (gap.to > cutOff.size()) {
      notes.accept(
          "Records %,d to %,d are no longer in this outbox, and are not carried."
              .formatted(Math.max(gap.from, cutOff.size()), gap.to - 1));
    }
  }

  private void walk(Visitor visitor) throws IOException {
    gaps.clear();
    KeptRecords.walk(
        disk,
        cutOff.unit(),
        outbox.queued().size(),
        new KeptRecords.Walker() {
          private long next;

          @Override
          public void record(FieldRecord record, RecordId id) throws IOException {
            next = id.position() + 1;
            visitor.visit(record, id);
          }

          @Override
          public void gap(long to, boolean trimmed) {
            gaps.add(new Gap(next, to, trimmed));
            next = to;
          }
        });
    for (Gap gap : gaps) {
      if (gap.to > Math.max(outbox.saved(), cutOff.size())) {
        throw new IOException(
            "The old outbox is damaged at position " + gap.from + ". Nothing was written.");
      }
    }
  }

  /** An opposite whose row is gone takes back nothing, and still says what replaced the row. */
  private FieldRecord copyOf(FieldRecord record) {
    boolean spent = isOppositeOfLostRow(record);
    RecordId original = Restatement.originalOf(record);
    return FieldRecord.of(
        record.kind(),
        record.key(),
        record.op(),
        record.timeMillis(),
        original == null
            ? record.requestId()
            : Restatement.renamed(record, originalFor(record, original)),
        spent
            ? List.of()
            : record.supersedes().stream().map(id -> named.getOrDefault(id, id)).toList(),
        spent ? "0".getBytes(UTF_8) : record.value(),
        record.blob());
  }

  private boolean isOppositeOfLostRow(FieldRecord record) {
    BatchName batch = BatchName.of(record.op(), record.requestId());
    if (batch == null || batch.role() != BatchName.Role.UNDO) {
      return false;
    }
    String rowId = record.requestId().replace(":undo:", ":");
    return !standingIds.contains(rowId)
        && !carriedIds.contains(rowId)
        && record.supersedes().stream()
            .anyMatch(row -> row.unit() == cutOff.unit() && row.position() >= cutOff.size());
  }
}
