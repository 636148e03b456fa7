package muster.proof.merge;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.log.Op;
import muster.proof.log.RecordRole;
import muster.proof.merge.Report.Status;
import muster.proof.scratch.ScratchLists;
import muster.proof.scratch.ScratchTable;
import org.jspecify.annotations.Nullable;

/** The records of one series at a frontier, and the status of each. Streams are in no order. */
final class SeriesRecords {
  /** The list of those that count unless their name is taken. */
  private static final Hash NAMED = LookupKey.of("named");

  private static final Map<Status, Hash> LISTS =
      Stream.of(Status.values())
          .collect(Collectors.toUnmodifiableMap(one -> one, one -> LookupKey.of(one.name())));

  private final FrontierRecords records;
  private final CurrentSheets sheets;
  private final Series series;
  private final Predicate<PlacedRecord> superseded;
  private final FormReadings readings;

  /** The address of the record that counts for each name. */
  private final ScratchTable byName;

  /** The adds of 0 that stay behind where an amount has moved to another name. */
  private final ScratchTable leftBehind;

  /** The records' addresses, so that the many passes over them judge each only once. */
  private final ScratchLists byStatus;

  private @Nullable Deliveries deliveries;

  SeriesRecords(FrontierRecords records, CurrentSheets sheets, Series series) {
    this.records = records;
    this.sheets = sheets;
    this.series = series;
    superseded = records.supersededBy(series, (_, _) -> true);
    readings = new FormReadings(records, series);
    byName = records.newTable();
    byStatus = records.newLists();
    leftBehind = records.newTable();
    all().forEach(this::sort);
    if (version() != QueryVersion.V1) {
      voidAdds()
          .filter(this::isRenamed)
          .flatMap(this::correctionsOf)
          .filter(by -> by.amount().signum() == 0)
          .forEach(by -> leftBehind.add(LookupKey.of(by.id())));
    }
    listed(NAMED).filter(one -> !isLeftBehind(one)).forEach(one -> records.keepFirst(byName, one));
    if (!leftBehind.isEmpty()) {
      listed(NAMED)
          .filter(one -> !byName.has(LookupKey.ofFact(one)) || isLeftBehind(countedFor(one)))
          .forEach(one -> records.keepFirst(byName, one));
    }
    listed(NAMED).forEach(one -> file(losesItsName(one) ? Status.DUPLICATE : Status.COUNTED, one));
  }

  Series series() {
    return series;
  }

  QueryVersion version() {
    return records.version();
  }

  FrontierRecords frontier() {
    return records;
  }

  CurrentSheets sheets() {
    return sheets;
  }

  FormReadings readings() {
    return readings;
  }

  Deliveries deliveries() {
    if (deliveries == null) {
      deliveries = new Deliveries(this);
    }
    return deliveries;
  }

  Stream<PlacedRecord> all() {
    return records.of(series);
  }

  /** The additions that count, and that no other method here gives. */
  SummedAdds summed() {
    return records.summed(Stream.of(series));
  }

  Stream<PlacedRecord> counts() {
    return records.countsOf(series);
  }

  Stream<PlacedRecord> standing() {
    return Stream.of(Status.COUNTED, Status.DUPLICATE, Status.VOID).flatMap(this::with);
  }

  Stream<PlacedRecord> counted() {
    return with(Status.COUNTED);
  }

  /** Those that are counted, or duplicates by name. */
  Stream<PlacedRecord> live() {
    return Stream.concat(
        counted(), with(Status.DUPLICATE).filter(one -> !records.isSpareCopy(one)));
  }

  Stream<PlacedRecord> with(Status status) {
    return listed(listOf(status));
  }

  Status statusOf(PlacedRecord record) {
    Status status = statusByItself(record);
    return status == Status.COUNTED && losesItsName(record) ? Status.DUPLICATE : status;
  }

  boolean isSuperseded(PlacedRecord record) {
    return superseded.test(record);
  }

  /** Whether it is a duplicate by its name, and the record that counts says something else. */
  boolean conflictsByName(PlacedRecord record) {
    return statusByItself(record) == Status.COUNTED
        && losesItsName(record)
        && !Content.isSame(countedFor(record).record(), record.record(), version())
        && (!isLeftBehind(record) || deliveries().areOne(record, countedFor(record)));
  }

  /** The record that counts for the name of this one, which must have one. */
  PlacedRecord countedFor(PlacedRecord named) {
    return records.at(byName.get(LookupKey.ofFact(named)));
  }

  /** Whether it takes the adds of its series that it supersedes out of the sum. */
  boolean removes(PlacedRecord superseder) {
    return superseder.record().op() == Op.ADD
        && superseder.series().equals(series)
        && (!superseder.details().name().isEmpty()
            || superseder.details().role() == RecordRole.CANCEL);
  }

  /** The counted records that are no phone's. */
  Stream<PlacedRecord> countedOwn() {
    return counted().filter(one -> !one.isOfDevice());
  }

  /** Each branch's last of those, in id order. */
  List<PlacedRecord> ownLasts() {
    return records.lastOnEachBranch(countedOwn());
  }

  /** The last reports of each branch and of each of its phones, in id order. */
  List<PlacedRecord> lasts() {
    Set<PlacedRecord> lasts = new TreeSet<>(Comparator.comparing(PlacedRecord::id));
    lasts.addAll(ownLasts());
    DeviceReportFinder.lastsIn(this).forEach(lasts::add);
    return List.copyOf(lasts);
  }

  /** A test of whether a record is superseded so that its writer's earlier ones end too. */
  Predicate<PlacedRecord> settled() {
    Keys key = Keys.one(series.kind(), series.key());
    return records.supersededBy(
        series,
        (by, id) -> {
          boolean edit = by.isOfDevice() && by.unit() == id.unit();
          boolean likeKey = key.isLike(by.series(), DoubtRules.THIRD);
          return !edit
              && Fate.under(records.roster(), id.unit(), by.unit(), likeKey) == Fate.SETTLED;
        });
  }

  /** Those of a {@code set} value, in id order. */
  List<PlacedRecord> candidates() {
    return lasts().stream().filter(last -> !isSuperseded(last)).toList();
  }

  Report report(PlacedRecord record, Page page) {
    return Report.of(
        record.id(), record.record(), page.blobs(), statusOf(record), isSuperseded(record));
  }

  /** The row of a {@code set} value with these candidates. */
  Result.Latest latest(List<PlacedRecord> candidates, Query query) {
    return SetRow.answering(query, series, candidates);
  }

  private void sort(PlacedRecord record) {
    Status status = statusByItself(record);
    if (status != Status.COUNTED || !sharesItsName(record)) {
      file(status, record);
      return;
    }
    byStatus.add(NAMED, record.address());
  }

  private Stream<PlacedRecord> voidAdds() {
    return with(Status.VOID).filter(one -> one.record().op() == Op.ADD);
  }

  /** The adds of its series and name that supersede it. */
  private Stream<PlacedRecord> correctionsOf(PlacedRecord add) {
    return records
        .superseding(add)
        .filter(by -> removes(by) && !Withdrawals.isByAnotherFact(add.record(), by.record()));
  }

  private boolean isRenamed(PlacedRecord add) {
    return records
        .superseding(add)
        .anyMatch(by -> Withdrawals.isRenamedBy(add.record(), by.record()));
  }

  private boolean isLeftBehind(PlacedRecord record) {
    return !leftBehind.isEmpty() && leftBehind.has(LookupKey.of(record.id()));
  }

  private static Hash listOf(Status status) {
    return Objects.requireNonNull(LISTS.get(status));
  }

  private void file(Status status, PlacedRecord record) {
    byStatus.add(listOf(status), record.address());
  }

  private Stream<PlacedRecord> listed(Hash list) {
    return byStatus.get(list).mapToObj(records::at);
  }

  private Status statusByItself(PlacedRecord record) {
    Status status = records.unit(record.unit()).statusOf(record);
    if (!status.stands()) {
      return status;
    }
    if (records.isSpareCopy(record)) {
      return Status.DUPLICATE;
    }
    boolean removed =
        record.record().op() == Op.ADD && records.superseding(record).anyMatch(this::removes);
    return removed || sheets.leaveOut(record) || readings.isReadAgain(record)
        ? Status.VOID
        : Status.COUNTED;
  }

  private boolean losesItsName(PlacedRecord record) {
    // A summed addition has its name to itself.
    return sharesItsName(record)
        && byName.has(LookupKey.ofFact(record))
        && !countedFor(record).id().equals(record.id());
  }

  private boolean sharesItsName(PlacedRecord record) {
    Op op = record.record().op();
    return !record.details().name().isEmpty()
        && (op == Op.ADD || (op == Op.LOG && !isSuperseded(record)));
  }
}
