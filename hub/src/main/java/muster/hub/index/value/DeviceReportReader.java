package muster.hub.index.value;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.hub.index.format.FactLabel;
import muster.hub.index.format.Group;
import muster.hub.index.format.IndexKeys;
import muster.hub.index.format.Posting;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Span;
import muster.hub.index.format.Subtotal;
import muster.hub.index.format.Superseder;
import muster.hub.index.format.Trait;
import muster.hub.index.judge.ByStatus;
import muster.hub.index.judge.OpenSeries;
import muster.hub.index.judge.QuerySource;
import muster.hub.index.judge.Selection;
import muster.hub.index.judge.Selector;
import muster.hub.index.judge.Selector.Range;
import muster.hub.index.judge.Verdicts;
import muster.hub.index.scope.UnitScope;
import muster.proof.log.Device;
import muster.proof.merge.Content;
import muster.proof.merge.DeviceReports;
import muster.proof.merge.Keys;
import muster.proof.merge.Series;

/** Finds the last reports of each phone on a {@code set} value, from their subtotals. */
public final class DeviceReportReader {
  private record AtUnit(long unit, int device) {}

  /** The key under which a search for a superseded record with some name is remembered. */
  private record SupersededName(FactLabel name) {}

  /** The counted reports that are superseded by a record which {@link DeviceReports#resolves}. */
  private record Resolved() implements Selection {
    private record Resolving(Keys key) implements Verdicts.Heed {
      @Override
      public boolean heeds(Superseder by, long writer, Verdicts verdicts) {
        return DeviceReports.resolves(
            key, IndexKeys.parse(by.series()), by.ofDevice() && by.unit() == writer);
      }
    }

    @Override
    public Rule ruleFor(byte[] series, Subtotal all, Verdicts verdicts) {
      return HiddenReportReader.Settled.RECORDS.ruleFor(series, all, verdicts);
    }

    @Override
    public boolean includes(Posting record, Verdicts verdicts) {
      Series own = IndexKeys.parse(record.series());
      return verdicts.isSuperseded(record, new Resolving(Keys.one(own.kind(), own.key())))
          && verdicts.counts(record);
    }
  }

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
    return onEachBranch(set, DeviceReportReader::lasts);
  }

  /**
   * The reports that nothing has ended, that are no candidates, and that the value may not show.
   */
  public static Set<RecordAddress> buriedIn(SetReader set) {
    if (set.series().fold().segmentsWithDevices().isEmpty()) {
      return Set.of();
    }
    List<SetReader.Tip> candidates = set.candidates();
    Predicate<RecordAddress> isHidden =
        one -> {
          if (candidates.stream().anyMatch(other -> other.posting().address().equals(one))) {
            return false;
          }
          Content said = Content.of(set.series().source().read(one), false);
          return candidates.isEmpty()
              || candidates.stream()
                  .anyMatch(other -> !set.contentOf(other, false).agreesWith(said));
        };
    return onEachBranch(set.series(), reader -> reader.inDoubt(isHidden));
  }

  private static Set<RecordAddress> onEachBranch(
      OpenSeries set, Function<DeviceReportReader, Stream<RecordAddress>> finder) {
    Map<Integer, Map<Long, List<Span>>> rounds = new HashMap<>();
    for (int segment : set.fold().segmentsWithDevices()) {
      UnitScope unit = set.source().scope().ownerOf(segment);
      for (int i = 0; i < unit.branches().size(); i++) {
        rounds.computeIfAbsent(i, _ -> new HashMap<>()).put(unit.unit(), unit.branches().get(i));
      }
    }
    Set<RecordAddress> found = new HashSet<>();
    rounds
        .values()
        .forEach(some -> finder.apply(new DeviceReportReader(set, some)).forEach(found::add));
    return found;
  }

  /** Whether a phone's report was also sent elsewhere, and is superseded there. */
  public static boolean isWithdrawn(Posting report, Verdicts verdicts) {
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

  private Range range() {
    Map<Integer, Long> ends = new HashMap<>();
    branches.values().forEach(spans -> spans.forEach(span -> ends.put(span.segment(), span.end())));
    return new Range(_ -> 0, segment -> ends.getOrDefault(segment, 0L));
  }

  private Stream<RecordAddress> inDoubt(Predicate<RecordAddress> isHidden) {
    Range range = range();
    return sentAfter(totals(new Resolved(), range), range, DeviceReports.MAX_COMPARED + 1)
        .flatMap(sent -> DeviceReports.inDoubt(sent, source.version(), isHidden));
  }

  /**
   * Counts each group's reports, and then opens only the stretches that have its last few. An
   * earlier one gives only its newest, unless it is of edits.
   */
  private Stream<List<DeviceReports.Sent<RecordAddress>>> sentAfter(
      Map<AtUnit, Subtotal> past, Range range, int few) {
    Map<Group, Long> left = new HashMap<>();
    walkAfter(
        past,
        range,
        some -> {
          left.merge(some.group(), some.count(), Long::sum);
          return false;
        });
    Map<AtUnit, List<DeviceReports.Sent<RecordAddress>>> searched = new HashMap<>();
    walkAfter(
        past,
        range,
        some -> {
          long later = requireNonNull(left.get(some.group())) - some.count();
          if (later < few && some.count() > 1) {
            return true;
          }
          if (later < few || !some.group().has(Trait.EDIT)) {
            searched.computeIfAbsent(phoneOf(some), _ -> new ArrayList<>()).add(sent(some));
          }
          left.put(some.group(), later);
          return false;
        });
    return searched.values().stream();
  }

  private DeviceReports.Sent<RecordAddress> sent(Subtotal one) {
    RecordAddress report = new RecordAddress(one.segment(), one.newest());
    Long editedMillis = one.group().has(Trait.EDIT) ? editedMillis(report) : null;
    return DeviceReports.Sent.of(
        report, one.newest(), new Device(one.group().device(), one.newestMillis(), editedMillis));
  }

  private Stream<RecordAddress> lasts() {
    Range range = range();
    Map<AtUnit, Subtotal> settled = totals(HiddenReportReader.Settled.RECORDS, range);
    Map<AtUnit, DeviceReports<RecordAddress>> open = new HashMap<>();
    walkAfter(
        settled,
        range,
        some -> {
          open.merge(
              phoneOf(some),
              reportsOf(some),
              (one, more) -> one.plus(more, RecordAddress::position));
          return false;
        });
    Stream<RecordAddress> found =
        totals(ByStatus.COUNTED, range).entrySet().stream()
            .flatMap(all -> {
              AtUnit phone = all.getKey();
              DeviceReports<RecordAddress> some = open.get(phone);
              return some == null
                  ? Stream.of(
                      addressAt(phone.unit(), settled.getOrDefault(phone, all.getValue()).last()))
                  : some.candidates(this::editedMillis).stream();
            });
    return Stream.concat(
        found,
        sentAfter(settled, range, DeviceReports.MAX_SEARCHED)
            .flatMap(sent -> DeviceReports.unended(sent).stream()));
  }

  private Map<AtUnit, Subtotal> totals(Selection selection, Range range) {
    return selector.totals(selection.with(Trait.OF_DEVICE), range, this::phoneOf);
  }

  /** Walks each phone's reports that come after its {@code past} ones and are not superseded. */
  private void walkAfter(Map<AtUnit, Subtotal> past, Range range, Predicate<Subtotal> visitor) {
    selector.walk(
        ByStatus.COUNTED_AND_NOT_SUPERSEDED.with(Trait.OF_DEVICE),
        range,
        some -> {
          Subtotal before = past.get(phoneOf(some));
          return (before != null && some.first() < before.last())
              ? some.last() > before.last()
              : visitor.test(some);
        });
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
