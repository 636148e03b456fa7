package muster.client.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import muster.io.disk.Disk;
import muster.io.json.CanonicalJson;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import muster.proof.merge.Retries;
import muster.proof.tree.Peaks;
import muster.protocol.unit.UnitLog;
import org.jspecify.annotations.Nullable;

/**
 * The records that an outbox has past a cut-off, to be written again as copies. A sheet record
 * takes its earlier rows along, so that its import stays whole if those are cut off later.
 */
public final class CarriedLog {
  private static final int STRETCH_BYTES = 1 << 20;

  private final Disk disk;
  private final Outbox outbox;
  private final long unit;
  private final long cutOff;
  private final Consumer<String> notes;

  /** The request ids of records that stand before the cut-off. */
  private final Set<String> standingIds = new HashSet<>();

  /** Each request id with the digest of a record that stands or has been carried. */
  private final Set<Map.Entry<String, Long>> said = new HashSet<>();

  /** The stretches that the outbox lacks. */
  private final List<Gap> gaps = new ArrayList<>();

  /** The parts that the sheet records past the cut-off list. */
  private final Set<Hash> parts = new HashSet<>();

  private boolean hasUnplacedId;
  private boolean hasUnplacedAppsId;

  /** A record, and its id in the old log. */
  public record Original(RecordId id, FieldRecord record) {
    /** What it shares with all its copies. */
    public RecordId identity() {
      return Objects.requireNonNullElse(record.details().origin(), id);
    }

    /** The note that it is left out. */
    public String notCarried(String reason) {
      return "Record %,d, of %s:%s, is not carried, since %s"
          .formatted(id.position(), record.kind(), record.key(), reason);
    }
  }

  /** Where the records that stand can be read, if the outbox does not know all their ids. */
  public interface Standing {
    void visit(Consumer<FieldRecord> firstUses) throws IOException;
  }

  private record Gap(long from, long to, boolean trimmed) {}

  /** The notes name what is not carried. */
  public CarriedLog(Disk disk, Outbox outbox, long unit, long cutOff, Consumer<String> notes) {
    this.disk = disk;
    this.outbox = outbox;
    this.unit = unit;
    this.cutOff = cutOff;
    this.notes = notes;
  }

  /** All of them, for the same branch. A failed read throws {@link UncheckedIOException}. */
  public Stream<Original> all() throws IOException {
    walk((_, _) -> {});
    return originalsFrom(cutOff);
  }

  /** The same for another branch of the unit's log, which may lack the earlier rows. */
  public Stream<Original> allWithRows() throws IOException {
    walk((_, _) -> {});
    return withRows();
  }

  /** For another unit, to which a retry would be news: a request id is known only in its log. */
  public Stream<Original> withoutRetries(Standing standing) throws IOException {
    walk(this::survey);
    if (hasUnplacedId && lacksStandingIds()) {
      standing.visit(record -> noteStanding(record.requestId(), Retries.digest(record)));
    }
    return withRows().filter(this::isCarried);
  }

  private Stream<Original> withRows() {
    long afterDamage =
        gaps.stream()
            .filter(gap -> !gap.trimmed && gap.from < cutOff)
            .mapToLong(Gap::to)
            .max()
            .orElse(0);
    return originalsFrom(parts.isEmpty() ? cutOff : Math.min(afterDamage, cutOff))
        .filter(original -> {
          SheetRow row = original.record.details().row();
          return original.id.position() >= cutOff || (row != null && parts.contains(row.part()));
        });
  }

  private Stream<Original> originalsFrom(long position) {
    return Stream.iterate(
            stretchFrom(position), Objects::nonNull, last -> stretchFrom(last.after().size()))
        .flatMap(this::originalsIn);
  }

  private UnitLog.@Nullable Stretch stretchFrom(long position) {
    long first = outbox.keptFrom(position);
    long end = outbox.queued().size();
    if (first >= end) {
      return null;
    }
    UnitLog.Stretch stretch = outbox.read(first, end, STRETCH_BYTES);
    if (stretch == null) {
      throw new UncheckedIOException(damagedAt(first));
    }
    return stretch;
  }

  private Stream<Original> originalsIn(UnitLog.Stretch stretch) {
    List<Original> originals = new ArrayList<>();
    Peaks log = stretch.before();
    for (FieldRecord record : stretch.records()) {
      log = log.append(record.leafHash());
      originals.add(new Original(new RecordId(unit, log.size() - 1, log.root()), record));
    }
    return originals.stream();
  }

  private void survey(FieldRecord record, RecordId id) throws IOException {
    if (record.requestId().isEmpty()) {
      return;
    }
    OutboxInspector.FirstUse use =
        id.position() < cutOff
            ? new OutboxInspector.FirstUse(id.position(), Retries.digest(record))
            : OutboxInspector.firstUse(disk, record.requestId());
    if (use != null && use.position() < cutOff) {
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
    List<Gap> standing = gaps.stream().filter(gap -> gap.from < cutOff).toList();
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
  private boolean isCarried(Original original) {
    FieldRecord record = original.record;
    String requestId = record.requestId();
    if (requestId.isEmpty()) {
      return true;
    }
    if (!said.add(Map.entry(requestId, Retries.digest(record)))) {
      return false;
    }
    if (record.op() != Op.ADD || !standingIds.contains(requestId)) {
      return true;
    }
    notes.accept(
        ("Record %,d adds %s to %s:%s under the id %s, which a different record that stands has."
                + " It never counted, and is not carried. Append it under a new id if it should.")
            .formatted(
                original.id.position(),
                new String(record.value(), UTF_8),
                record.kind(),
                record.key(),
                CanonicalJson.string(requestId)));
    return false;
  }

  private void walk(KeptRecords.Walker visitor) throws IOException {
    KeptRecords.walk(
        disk,
        unit,
        outbox.queued().size(),
        new KeptRecords.Walker() {
          private long next;

          @Override
          public void record(FieldRecord record, RecordId id) throws IOException {
            next = id.position() + 1;
            SheetVersion sheet = record.details().sheet();
            if (sheet != null && id.position() >= cutOff) {
              parts.addAll(sheet.parts());
            }
            visitor.record(record, id);
          }

          @Override
          public void gap(long to, boolean trimmed) {
            gaps.add(new Gap(next, to, trimmed));
            next = to;
          }
        });
    for (Gap gap : gaps) {
      if (gap.to > Math.max(outbox.saved(), cutOff)) {
        throw damagedAt(gap.from);
      }
      if (gap.to > cutOff) {
        notes.accept(
            "Records %,d to %,d are no longer in this outbox, and are not carried."
                .formatted(Math.max(gap.from, cutOff), gap.to - 1));
      }
    }
  }

  private static IOException damagedAt(long position) {
    return new IOException(
        "The old outbox is damaged at position " + position + ". Nothing was written.");
  }
}
