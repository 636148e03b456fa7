package muster.hub.index;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import muster.hub.index.Selector.Range;
import muster.merge.DeviceReports;

/** Finds the last reports of each phone on a {@code set} value, from their subtotals. */
final class DeviceReportReader {
  private record AtUnit(long unit, int device) {}

  /** The key under which a search for a superseded record with some name is remembered. */
  private record SupersededName(FactLabel name) {}

  private final QuerySource source;
  private final Selector selector;

  /** One branch of each of some units. */
  private final Map<Long, List<Span>> branches;

  private DeviceReportReader(OpenSeries set, Map<Long, List<Span>> branches) {
    this.source = set.source();
    this.selector = set.selector();
    this.branches = branches;
  }

  /** A phone with no candidate gives a superseded record. */
  static Set<RecordAddress> lastsIn(OpenSeries set) {
    Map<Integer, Map<Long, List<Span>>> rounds = new HashMap<>();
    for (int segment : set.fold().segmentsWithDevices()) {
      UnitScope unit = set.source().scope().ownerOf(segment);
      for (int i = 0; i < unit.branches().size(); i++) {
        rounds.computeIfAbsent(i, _ -> new HashMap<>()).put(unit.unit(), unit.branches().get(i));
      }
    }
    Set<RecordAddress> found = new HashSet<>();
    rounds.values().forEach(some -> new DeviceReportReader(set, some).lasts().forEach(found::add));
    return found;
  }

  /** Whether a phone's report was also sent elsewhere, and is superseded there. */
  static boolean isWithdrawn(Posting report, Verdicts verdicts) {
    if (!report.has(Trait.OF_DEVICE) || !report.has(Trait.NAMED) || !verdicts.isFlagged(report)) {
      return false;
    }
    FactLabel name = FactLabel.ofName(report.series(), verdicts.nameOf(report));
    return verdicts
        .tracer()
        .remembering(
            new SupersededName(name),
            own ->
                own
                    .tracer()
                    .firstOnEachSegment(
                        report.series(), name, one -> own.stands(one) && own.isSuperseded(one))
                    .stream()
                    .findAny())
        .isPresent();
  }

  private Stream<RecordAddress> lasts() {
    Map<Integer, Long> ends = new HashMap<>();
    branches.values().forEach(spans -> spans.forEach(span -> ends.put(span.segment(), span.end())));
    Range range = new Range(_ -> 0, segment -> ends.getOrDefault(segment, 0L));
    Map<AtUnit, Subtotal> settled = totals(HiddenReportReader.Settled.RECORDS, range);
    Map<AtUnit, DeviceReports<RecordAddress>> open = after(settled, range);
    return totals(ByStatus.COUNTED, range).entrySet().stream()
        .flatMap(all -> {
          AtUnit phone = all.getKey();
          DeviceReports<RecordAddress> some = open.get(phone);
          return some == null
              ? Stream.of(
                  addressAt(phone.unit(), settled.getOrDefault(phone, all.getValue()).last()))
              : some.candidates(this::editedMillis).stream();
        });
  }

  private Map<AtUnit, Subtotal> totals(Selection selection, Range range) {
    return selector.totals(selection.with(Trait.OF_DEVICE), range, this::phoneOf);
  }

  private Map<AtUnit, DeviceReports<RecordAddress>> after(
      Map<AtUnit, Subtotal> settled, Range range) {
    Map<AtUnit, DeviceReports<RecordAddress>> open = new HashMap<>();
    selector.walk(
        ByStatus.COUNTED_AND_NOT_SUPERSEDED.with(Trait.OF_DEVICE),
        range,
        some -> {
          Subtotal past = settled.get(phoneOf(some));
          if (past != null && some.first() < past.last()) {
            return some.last() > past.last();
          }
          open.merge(
              phoneOf(some),
              reportsOf(some),
              (one, more) -> one.plus(more, RecordAddress::position));
          return false;
        });
    return open;
  }

  private static DeviceReports<RecordAddress> reportsOf(Subtotal some) {
    RecordAddress last = new RecordAddress(some.segment(), some.last());
    return new DeviceReports<>(
        last,
        new RecordAddress(some.segment(), some.newest()),
        some.newestMillis(),
        some.group().has(Trait.EDIT) ? last : null);
  }

  private AtUnit phoneOf(Subtotal some) {
    return new AtUnit(source.scope().unitOf(some.segment()), some.group().device());
  }

  private RecordAddress addressAt(long unit, long position) {
    return requireNonNull(branches.get(unit)).reversed().stream()
        .filter(span -> position < span.end())
        .map(span -> new RecordAddress(span.segment(), position))
        .findFirst()
        .orElseThrow();
  }

  private long editedMillis(RecordAddress edit) {
    return requireNonNull(requireNonNull(source.read(edit).details().device()).editedMillis());
  }
}
