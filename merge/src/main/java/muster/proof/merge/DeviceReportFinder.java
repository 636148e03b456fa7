package muster.proof.merge;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.proof.log.Device;

/** Finds the last reports of each phone on a {@code set} value. */
final class DeviceReportFinder {
  private static final BinaryOperator<PlacedRecord> LATER =
      BinaryOperator.maxBy(Comparator.comparingLong(one -> one.id().position()));

  private record OnBranch(long unit, int branch, int device) {}

  private DeviceReportFinder() {}

  /** In no order, and some more than once. A phone with no candidate gives a superseded record. */
  static Stream<PlacedRecord> lastsIn(SeriesRecords set) {
    Map<OnBranch, PlacedRecord> lasts = reduce(set, reports(set), Map.of(), one -> one, LATER);
    if (lasts.isEmpty()) {
      return Stream.empty();
    }
    Map<OnBranch, PlacedRecord> settled =
        reduce(set, reports(set).filter(set.settled()), Map.of(), one -> one, LATER);
    Map<OnBranch, DeviceReports<PlacedRecord>> open =
        reduce(
            set,
            reports(set).filter(one -> !set.isSuperseded(one)),
            settled,
            DeviceReportFinder::alone,
            (some, more) -> some.plus(more, one -> one.id().position()));
    Stream<PlacedRecord> found =
        lasts.entrySet().stream()
            .flatMap(last -> {
              DeviceReports<PlacedRecord> some = open.get(last.getKey());
              return some == null
                  ? Stream.of(settled.getOrDefault(last.getKey(), last.getValue()))
                  : some.candidates(edit -> requireNonNull(deviceOf(edit).editedMillis())).stream();
            });
    return set.version() == QueryVersion.V1
        ? found
        : Stream.concat(
            found,
            sentAfter(set, settled)
                .flatMap(sent -> DeviceReports.unended(sent).stream())
                .map(set.frontier()::at));
  }

  /**
   * The reports that nothing has ended, that are no candidates, and that the value may not show.
   */
  static Stream<PlacedRecord> buriedIn(SeriesRecords set) {
    if (reports(set).findAny().isEmpty()) {
      return Stream.empty();
    }
    Keys key = Keys.one(set.series().kind(), set.series().key());
    Predicate<PlacedRecord> resolved =
        set.frontier()
            .supersededBy(
                set.series(),
                (by, id) ->
                    DeviceReports.resolves(
                        key, by.series(), by.isOfDevice() && by.unit() == id.unit()));
    List<PlacedRecord> candidates = set.candidates();
    Predicate<PlacedRecord> isHidden =
        one ->
            candidates.stream().noneMatch(other -> other.id().equals(one.id()))
                && (candidates.isEmpty()
                    || candidates.stream()
                        .anyMatch(
                            other -> !other.report().content().agreesWith(one.report().content())));
    return sentAfter(set, reduce(set, reports(set).filter(resolved), Map.of(), one -> one, LATER))
        .flatMap(sent ->
            DeviceReports.inDoubt(
                sent, set.version(), one -> isHidden.test(set.frontier().at(one))))
        .map(set.frontier()::at);
  }

  /** Each phone's reports, after its one in {@code past}, by their addresses. */
  private static Stream<List<DeviceReports.Sent<Long>>> sentAfter(
      SeriesRecords set, Map<OnBranch, PlacedRecord> past) {
    Map<OnBranch, List<DeviceReports.Sent<Long>>> open =
        reduce(
            set,
            reports(set).filter(one -> !set.isSuperseded(one)),
            past,
            one ->
                new ArrayList<>(
                    List.of(
                        DeviceReports.Sent.of(one.address(), one.id().position(), deviceOf(one)))),
            (some, more) -> {
              some.addAll(more);
              return some;
            });
    return open.values().stream();
  }

  private static Stream<PlacedRecord> reports(SeriesRecords set) {
    return set.counted().filter(PlacedRecord::isOfDevice);
  }

  /** For each phone and branch, combines the records that come after its one in {@code past}. */
  private static <T> Map<OnBranch, T> reduce(
      SeriesRecords set,
      Stream<PlacedRecord> records,
      Map<OnBranch, PlacedRecord> past,
      Function<PlacedRecord, T> each,
      BinaryOperator<T> both) {
    Map<OnBranch, T> found = new HashMap<>();
    records.forEach(record -> {
      for (int branch : set.frontier().unit(record.unit()).branchesOf(record)) {
        OnBranch phone = new OnBranch(record.unit(), branch, deviceOf(record).number());
        PlacedRecord start = past.get(phone);
        if (start == null || start.id().position() < record.id().position()) {
          found.merge(phone, each.apply(record), both);
        }
      }
    });
    return found;
  }

  private static DeviceReports<PlacedRecord> alone(PlacedRecord record) {
    Device device = deviceOf(record);
    return new DeviceReports<>(
        record, record, device.clockMillis(), device.editedMillis() == null ? null : record);
  }

  private static Device deviceOf(PlacedRecord record) {
    return requireNonNull(record.details().device());
  }
}
