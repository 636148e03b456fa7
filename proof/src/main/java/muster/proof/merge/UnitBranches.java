package muster.proof.merge;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.log.Entry;
import muster.proof.log.RecordId;
import muster.proof.merge.HeldRecords.FirstUse;
import muster.proof.merge.Report.Status;
import org.jspecify.annotations.Nullable;

/** One unit's entries in a frontier, which decide whether its records are excluded or repeats. */
public final class UnitBranches {
  /** A branch's first record with a request id. */
  private record Use(RecordId id, long digest) {}

  private final HeldRecords held;
  private final List<Entry> entries;
  private final List<HeldLog> logs = new ArrayList<>();
  private final long[] standing;
  private final boolean suspect;

  UnitBranches(HeldRecords held, long unit, List<Entry> entries, @Nullable Revocation revocation) {
    this.held = held;
    this.entries = entries;
    for (Entry entry : entries) {
      HeldLog log = held.holding(entry);
      if (log == null && entry.size() == 0) {
        log = held.begin(unit);
      }
      if (log == null) {
        throw new IllegalArgumentException("the records do not hash to " + entry);
      }
      logs.add(log);
    }
    List<Integer> withCutOff =
        revocation == null || revocation.cutOff().size() == 0
            ? List.of()
            : startingWith(revocation.cutOff());
    standing =
        Revocation.standingSizes(
            entries, revocation, entry -> withCutOff.contains(entries.indexOf(entry)));
    suspect = revocation != null && withCutOff.isEmpty();
  }

  /** Whether the unit is revoked at a cut-off that the frontier lacks. */
  public boolean isSuspect() {
    return suspect;
  }

  /** How many records of each entry are not excluded. */
  public long[] standingSizes() {
    return standing.clone();
  }

  /** The indexes of the entries of which this one is a prefix. */
  public List<Integer> startingWith(Entry entry) {
    return indexes()
        .filter(i -> entry.size() <= entries.get(i).size() && logs.get(i).startsWith(entry))
        .boxed()
        .toList();
  }

  /** The indexes of the entries on which a record is not excluded. */
  public List<Integer> branchesOf(PlacedRecord record) {
    return indexes().filter(i -> has(i, standing[i], record)).boxed().toList();
  }

  /** Null if that record was not kept. A log's first always is. */
  public @Nullable PlacedRecord at(int branch, long position) {
    return position < entries.get(branch).size() ? held.at(logs.get(branch), position) : null;
  }

  /** Excluded, repeat, or else counted. */
  public Status statusOf(PlacedRecord record) {
    if (indexes().noneMatch(i -> has(i, standing[i], record))) {
      return Status.EXCLUDED;
    }
    return lowerUses(record).findAny().isPresent() ? Status.REPEAT : Status.COUNTED;
  }

  /** Whether a repeat is the first use of its request id on its own branch. */
  public boolean isOutranked(PlacedRecord repeat) {
    return ownUse(repeat).position() == repeat.id().position();
  }

  /**
   * Whether a repeat loses its request id to a different record. It is compared with the id's first
   * use on its own branch or, if it is that, with the lower first uses on other branches.
   */
  public boolean clashes(PlacedRecord repeat) {
    long digest = Retries.digest(repeat.record());
    return isOutranked(repeat)
        ? lowerUses(repeat).anyMatch(use -> use.digest() != digest)
        : ownUse(repeat).digest() != digest;
  }

  /** The record that has a repeat's request id, and is no repeat. */
  RecordId firstUseOf(PlacedRecord repeat) {
    return lowerUses(repeat).map(Use::id).min(RecordId::compareTo).orElseThrow();
  }

  /** Whether it is in the frontier, as read from the first entry that has it. */
  boolean lists(PlacedRecord record) {
    for (int i = 0; i < logs.size(); i++) {
      if (has(i, entries.get(i).size(), record)) {
        return logs.get(i) == record.log();
      }
    }
    return false;
  }

  /** Null unless the frontier has that record, and it was kept. */
  @Nullable PlacedRecord find(RecordId id) {
    for (int i = 0; i < logs.size(); i++) {
      PlacedRecord there = at(i, id.position());
      if (there != null && there.id().equals(id)) {
        return there;
      }
    }
    return null;
  }

  int count() {
    return entries.size();
  }

  long sizeOf(int branch) {
    return entries.get(branch).size();
  }

  HeldLog logOf(int branch) {
    return logs.get(branch);
  }

  private boolean has(int branch, long size, PlacedRecord record) {
    long position = record.id().position();
    return position < size && position < logs.get(branch).sharedWith(record.log());
  }

  private FirstUse ownUse(PlacedRecord record) {
    return Objects.requireNonNull(held.firstUse(record.log(), record.record().requestId()));
  }

  /** Each branch's first use of the record's request id, if it stands and has a lower id. */
  private Stream<Use> lowerUses(PlacedRecord record) {
    String requestId = record.record().requestId();
    List<Use> lower = new ArrayList<>(0);
    for (int i = 0; i < logs.size() && !requestId.isEmpty(); i++) {
      HeldLog log = logs.get(i);
      FirstUse first = held.firstUse(log, requestId);
      boolean itself =
          first != null
              && first.position() == record.id().position()
              && has(i, standing[i], record);
      if (first != null && first.position() < standing[i] && !itself) {
        RecordId id = new RecordId(log.unit(), first.position(), log.rootAt(first.position() + 1));
        if (id.compareTo(record.id()) < 0) {
          lower.add(new Use(id, first.digest()));
        }
      }
    }
    return lower.stream();
  }

  private IntStream indexes() {
    return IntStream.range(0, entries.size());
  }
}
