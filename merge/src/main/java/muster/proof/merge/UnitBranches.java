package muster.proof.merge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.log.Entry;
import muster.proof.log.RecordId;
import muster.proof.merge.HeldRecords.FirstUse;
import muster.proof.merge.Report.Status;
import muster.proof.roster.Grants;
import muster.proof.roster.Roster;
import muster.proof.roster.WriteGrant;
import org.jspecify.annotations.Nullable;

/**
 * One unit's entries in a frontier, which decide whether its records are denied, excluded or
 * repeats.
 */
public final class UnitBranches {
  /** A branch's first record with a request id. */
  private record Use(RecordId id, long cutOffs, long digest) {
    static final Comparator<Use> ORDER =
        Comparator.comparingLong(Use::cutOffs).reversed().thenComparing(Use::id);
  }

  /** An ended grant, and how many records of each entry it covers. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Covering(WriteGrant grant, long[] sizes) {}

  private final HeldRecords held;
  private final List<Entry> entries;
  private final List<HeldLog> logs = new ArrayList<>();
  private final long[] standing;
  private final boolean suspect;
  private final QueryVersion version;
  private final @Nullable Grants grants;
  private final @Nullable WriteGrant pending;
  private final List<Covering> ended;

  UnitBranches(
      HeldRecords held,
      long unit,
      List<Entry> entries,
      Roster roster,
      QueryVersion version,
      boolean countsPending) {
    Revocation revocation = Revocation.of(roster, unit);
    this.held = held;
    this.entries = entries;
    this.version = version;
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
    grants = roster.grants(unit);
    pending = countsPending ? roster.pendingGrant(unit) : null;
    suspect =
        revocation != null
            ? withCutOff.isEmpty()
            : grants != null
                && grants.cutOffsOfWiderGrants().anyMatch(cutOff -> startingWith(cutOff).isEmpty());
    ended = grants == null ? List.of() : grants.ended().stream().map(this::covering).toList();
  }

  private Covering covering(Grants.Ended grant) {
    List<Integer> with = startingWith(grant.cutOff());
    return new Covering(
        grant.grant(),
        Revocation.sizesWithin(
            entries, grant.cutOff(), entry -> with.contains(entries.indexOf(entry))));
  }

  public boolean isDenied(PlacedRecord record) {
    return !isGranted(record, grant -> grant.allows(record.unit(), record.record()));
  }

  /** Whether it is denied without the grant of pending records. */
  boolean isReallyDenied(PlacedRecord record) {
    return !isReallyGranted(record, grant -> grant.allows(record.unit(), record.record()));
  }

  /** Whether a grant that covers the record, and has room for it, passes a test. */
  boolean isGranted(PlacedRecord record, Predicate<WriteGrant> test) {
    return (pending != null && test.test(pending)) || isReallyGranted(record, test);
  }

  /** The same, without the grant of pending records. */
  boolean isReallyGranted(PlacedRecord record, Predicate<WriteGrant> test) {
    if (grants == null) {
      return true;
    }
    long position = record.id().position();
    Predicate<WriteGrant> passes =
        test.and(grant -> record.log().bytesThrough(position, version) <= grant.quotaBytes());
    return passes.test(grants.present()) || endedOver(record.log(), position).anyMatch(passes);
  }

  private Stream<WriteGrant> endedOver(HeldLog log, long position) {
    return ended.stream()
        .filter(one ->
            indexes().anyMatch(i -> position < Math.min(one.sizes[i], logs.get(i).sharedWith(log))))
        .map(Covering::grant);
  }

  /** Whether the frontier lacks the cut-off of its revocation or, with none, of a wider grant. */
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

  /** Denied, excluded, repeat, or else counted. */
  public Status statusOf(PlacedRecord record) {
    if (isDenied(record)) {
      return Status.DENIED;
    }
    if (indexes().noneMatch(i -> has(i, standing[i], record))) {
      return Status.EXCLUDED;
    }
    return lowerUses(record).findAny().isPresent() ? Status.REPEAT : Status.COUNTED;
  }

  /** Whether no earlier record of its own branch has its request id. */
  boolean isFirstOnItsBranch(PlacedRecord record) {
    return record.record().requestId().isEmpty() || isOutranked(record);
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
    return lowerUses(repeat).min(Use.ORDER).orElseThrow().id();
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
    return allAt(id.position()).filter(there -> there.id().equals(id)).findFirst().orElse(null);
  }

  /** Each entry's record at that position, if it was kept. */
  Stream<PlacedRecord> allAt(long position) {
    return indexes().boxed().flatMap(branch -> Stream.ofNullable(at(branch, position)));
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

  /**
   * Each branch's first use of the record's request id, if it is not excluded and comes first.
   * Those within grants' cut-offs do, so that no fork can turn the past into repeats.
   */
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
        Use use = new Use(id, endedOver(log, id.position()).count(), first.digest());
        Use own = new Use(record.id(), endedOver(record.log(), record.id().position()).count(), 0);
        if (Use.ORDER.compare(use, own) < 0) {
          lower.add(use);
        }
      }
    }
    return lower.stream();
  }

  private IntStream indexes() {
    return IntStream.range(0, entries.size());
  }
}
