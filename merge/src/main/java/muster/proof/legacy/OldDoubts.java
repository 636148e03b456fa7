package muster.proof.legacy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Answer;
import muster.proof.merge.BatchName;
import muster.proof.merge.DoubtRules;
import muster.proof.merge.Fate;
import muster.proof.merge.FrontierRecords;
import muster.proof.merge.Keys;
import muster.proof.merge.PageBuilder;
import muster.proof.merge.Part;
import muster.proof.merge.Place;
import muster.proof.merge.PlacedRecord;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Report.Status;
import muster.proof.merge.Restatement;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.merge.SetRow;
import muster.proof.merge.UnitBranches;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link Query.Doubts} as Muster 0.2 or 0.3 did. It holds the keys' records in the heap.
 */
public final class OldDoubts {
  private final Query.Doubts query;
  private final FrontierRecords records;
  private final DoubtedRecords doubted;
  private final Supersessions superseded = new Supersessions();
  private final PageBuilder page;

  /** The counted records of look-alike keys that {@link #doubted} leaves alone. */
  private final Map<Series, List<PlacedRecord>> alike = new HashMap<>();

  private OldDoubts(Query.Doubts query, FrontierRecords records) {
    this.query = query;
    this.records = records;
    doubted = DoubtedRecords.of(query, new Succession(records.roster(), this::carryOf));
    page = new PageBuilder(query);
  }

  public static Answer answer(Query.Doubts query, FrontierRecords records) {
    OldDoubts doubts = new OldDoubts(query, records);
    records.referring().forEach(doubts::noteReferences);
    records.seriesFor(query).forEach(doubts::add);
    return doubts.page();
  }

  private void noteReferences(PlacedRecord record) {
    UnitBranches unit = records.unit(record.unit());
    Keys keys = query.keys();
    boolean selected =
        keys.contains(record.series()) || keys.isLike(record.series(), query.rules());
    if (unit.statusOf(record) == Status.COUNTED) {
      for (RecordId id : record.record().supersedes()) {
        if (unit.isSuspect() && query.rules() == DoubtRules.SECOND) {
          superseded.addSuspect(id);
        } else {
          superseded.add(id, Fate.under(records.roster(), id.unit(), record.unit(), selected));
        }
      }
    }
    RecordId original = Restatement.originalOf(record.record());
    if (original != null) {
      superseded.addRestatement(record.id(), original);
    }
  }

  private void add(Series series) {
    records
        .of(series)
        .filter(record -> !records.unit(record.unit()).isDenied(record))
        .sorted(Comparator.comparing(PlacedRecord::id))
        .forEach(record -> {
          Selected selected = selected(record);
          if (!doubted.add(selected) && selected.report().status() == Status.COUNTED) {
            alike.computeIfAbsent(series, _ -> new ArrayList<>()).add(record);
          }
        });
  }

  private Selected selected(PlacedRecord record) {
    UnitBranches unit = records.unit(record.unit());
    Status status = unit.statusOf(record);
    List<Integer> branches = unit.branchesOf(record);
    long position = record.id().position();
    String oldTakeId = query.rules() == DoubtRules.SECOND ? record.oldTakeId() : null;
    return new Selected(
        Report.of(record.id(), record.record(), query.page().blobs(), status, false),
        branches,
        forkOf(unit),
        branches.stream().anyMatch(branch -> carryOf(unit, branch) != null),
        status == Status.REPEAT && unit.clashes(record),
        status == Status.REPEAT && unit.isOutranked(record),
        oldTakeId == null
            ? BatchStart.of(record.unit(), position, record.record())
            : BatchStart.of(record.unit(), position, record.record(), BatchName.OLD_TAKES),
        oldTakeId);
  }

  private static @Nullable Fork forkOf(UnitBranches unit) {
    long[] standing = unit.standingSizes();
    return Arrays.stream(standing).filter(size -> size > 0).count() < 2
        ? null
        : entry ->
            unit.startingWith(entry).stream().filter(i -> entry.size() <= standing[i]).toList();
  }

  private @Nullable Carry carryOf(long id) {
    UnitBranches unit = records.unit(id);
    long[] standing = unit.standingSizes();
    return Carry.longest(
        IntStream.range(0, standing.length)
            .filter(branch -> standing[branch] > 0)
            .mapToObj(branch -> carryOf(unit, branch)));
  }

  private static @Nullable Carry carryOf(UnitBranches unit, int branch) {
    return Carry.of(Objects.requireNonNull(unit.at(branch, 0)).record());
  }

  private Answer page() {
    TreeMap<Place, Runnable> rows = new TreeMap<>();
    alike.forEach((series, counted) -> addAlike(series, counted, rows));
    doubted.reports(superseded).forEach(report -> list(report, rows));
    doubted.sums().forEach(sum -> rows.put(new Place(sum.series(), null), () -> page.add(sum)));
    rows.values().forEach(Runnable::run);
    return page.build();
  }

  private void addAlike(Series series, List<PlacedRecord> counted, Map<Place, Runnable> rows) {
    List<Report> reports = counted.stream().map(one -> selected(one).report()).toList();
    if (series.op() == Op.LOG) {
      reports.forEach(report -> list(report, rows));
    } else if (series.op() == Op.ADD) {
      TreeMap<Long, Part> parts = new TreeMap<>();
      reports.forEach(one -> parts.merge(one.id().unit(), Part.of(one), Part::plus));
      Result.Sum sum = new Result.Sum(series, List.copyOf(parts.values()));
      rows.put(new Place(series, null), () -> page.add(sum));
    } else {
      List<PlacedRecord> candidates =
          records.lastOnEachBranch(counted.stream()).stream()
              .filter(last -> !superseded.contains(last.id()))
              .toList();
      rows.put(
          new Place(series, null), () -> page.add(SetRow.answering(query, series, candidates)));
    }
  }

  private void list(Report report, Map<Place, Runnable> rows) {
    boolean marked = report.superseded() || superseded.contains(report.id());
    rows.put(
        page.placeOf(report.series(), report.id()),
        () -> page.add(report.marked(report.status(), marked)));
  }
}
