package muster.hub.index;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.log.Op;
import muster.proof.merge.Candidate;
import muster.proof.merge.FrontierRecords;
import muster.proof.merge.Grouping;
import muster.proof.merge.HeldLog;
import muster.proof.merge.HeldRecords;
import muster.proof.merge.Keys;
import muster.proof.merge.Mention;
import muster.proof.merge.Merge;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.QueryVersion;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.RowGroup;
import muster.proof.merge.RowReport;
import muster.proof.merge.RowSummary;
import muster.proof.merge.Series;
import muster.proof.scratch.Scratch;

/** Answers a question as a script would: from all plain values, and each key's own doubts. */
final class NaiveSelection {
  /** {@code reports} has the highest first. */
  private record Row(
      Result shown, List<RowReport> reports, boolean contested, List<Result> behind) {}

  private final Query.Select query;
  private final RandomLogs.Cut at;
  private final Map<String, List<Result>> doubts = new TreeMap<>();
  private final Set<String> valued = new HashSet<>();
  private final List<Row> rows = new ArrayList<>();

  NaiveSelection(Query.Select query, RandomLogs.Cut at) {
    this.query = query;
    this.at = at;
    Page all = new Page(Page.MAX_LIMIT, query.page().blobs(), null);
    List<Result> history = at.merge(new Query.History(query.keys(), all)).results();
    List<Query> asked =
        Stream.concat(
                history.stream().map(one -> one.series().key()),
                Stream.of(query.keys()).filter(Keys::exact).map(Keys::text))
            .filter(_ -> !query.history())
            .<Query>map(key -> new Query.Doubts(Keys.one(query.keys().kind(), key), all))
            .distinct()
            .toList();
    HeldRecords held = new HeldRecords(asked, Scratch.HEAP);
    for (RandomLogs.Log log : at.logs()) {
      HeldLog branch = held.begin(log.unit());
      log.records().forEach(record -> held.add(branch, record));
    }
    FrontierRecords records = new FrontierRecords(held, at.frontier(), at.roster());
    asked.forEach(one -> doubts.put(one.keys().text(), Merge.answer(one, records).results()));
    (query.history() ? history : at.merge(new Query.Values(query.keys(), all)).results())
        .forEach(this::add);
    if (query.filter().contested()) {
      rows.removeIf(row -> !row.contested);
    }
  }

  /** A log's entries are apart. */
  List<Result> listed() {
    return rows.stream().filter(this::matches).map(Row::shown).toList();
  }

  RowSummary summary() {
    Grouping grouping = Objects.requireNonNullElse(query.grouping(), Grouping.COUNT);
    List<Row> matching = rows.stream().filter(this::matches).toList();
    Set<List<Optional<String>>> names =
        new HashSet<>(grouping.by().isEmpty() ? Set.of(List.of()) : Set.of());
    matching.forEach(row -> goingBy(row).forEach(report -> names.add(grouping.groupOf(report))));
    return new RowSummary(
        names.stream()
            .sorted(
                Comparator.comparing(name ->
                    name.stream().map(one -> one.orElse("~")).collect(Collectors.joining("\0"))))
            .map(name -> group(name, grouping, matching))
            .toList(),
        IntStream.range(0, query.filter().fields().size())
            .mapToObj(i -> rows.stream().filter(row -> !matches(row) && lacks(row, i)).count())
            .toList(),
        doubts.keySet().stream()
            .filter(key -> !doubts.get(key).isEmpty())
            .filter(key ->
                matching.stream().anyMatch(row -> keyOf(row).equals(key))
                    || behind(key)
                        .filter(_ -> !query.filter().contested())
                        .filter(
                            one -> isOwn(key, one) || query.keys().exact() || valued.contains(key))
                        .anyMatch(one ->
                            isOfLongLookAlike(key, one)
                                || reportsAs(key, one).anyMatch(query::matches)))
            .limit(RowSummary.MAX_DOUBTED)
            .toList());
  }

  private RowGroup group(List<Optional<String>> name, Grouping grouping, List<Row> matching) {
    Predicate<RowReport> here = report -> grouping.groupOf(report).equals(name);
    List<Row> own = matching.stream().filter(row -> here.test(goingBy(row).getFirst())).toList();
    List<BigDecimal> amounts =
        own.stream()
            .map(row -> grouping.amountOf(goingBy(row).getFirst()))
            .filter(Objects::nonNull)
            .toList();
    return new RowGroup(
        name,
        own.size(),
        amounts.stream().reduce(BigDecimal.ZERO, BigDecimal::add),
        amounts.size(),
        own.stream().filter(Row::contested).count(),
        own.stream().filter(row -> !doubts.getOrDefault(keyOf(row), List.of()).isEmpty()).count(),
        matching.stream().filter(row -> goingBy(row).stream().anyMatch(here)).count() - own.size());
  }

  private void add(Result value) {
    Series series = value.series();
    valued.add(series.key());
    List<Result> behind =
        behind(series.key()).filter(one -> one.series().op() == series.op()).toList();
    switch (value) {
      case Result.Sum sum -> rows.add(new Row(sum, List.of(reportOf(sum)), false, behind));
      case Result.Latest set ->
          rows.add(
              new Row(
                  set,
                  set.candidates().stream()
                      .sorted(Comparator.comparing(Candidate::mention, Mention.RANK.reversed()))
                      .map(one -> RowReport.of(series, one.timeMillis(), one.content()))
                      .toList(),
                  set.contested(),
                  behind));
      case Result.Log log ->
          log.reports().stream()
              .filter(one -> !one.superseded())
              .filter(one ->
                  query.version() == QueryVersion.V1 || !one.requestId().matches("phone/.*/files"))
              .forEach(this::add);
      case Report record ->
          rows.add(
              new Row(
                  record,
                  List.of(RowReport.of(record)),
                  false,
                  behind.stream().filter(one -> areOneFact((Report) one, record)).toList()));
      case Result.Doubt _ -> throw new AssertionError(value);
    }
  }

  private static boolean areOneFact(Report one, Report other) {
    String name = one.details().name();
    return one.series().equals(other.series())
        && (one.sharesRequestId(other) || (!name.isEmpty() && name.equals(other.details().name())));
  }

  private Stream<Result> behind(String key) {
    return doubts.getOrDefault(key, List.of()).stream()
        .map(doubt -> ((Result.Doubt) doubt).subject())
        .filter(one -> one instanceof Report || !isOwn(key, one));
  }

  private boolean isOfLongLookAlike(String key, Result one) {
    return one.series().op() == Op.LOG
        && !isOwn(key, one)
        && behind(key).filter(other -> other.series().equals(one.series())).count() > 100;
  }

  private boolean isOwn(String key, Result one) {
    return Keys.one(query.keys().kind(), key).contains(one.series());
  }

  private RowReport reportOf(Result.Sum sum) {
    Keys key = Keys.one(sum.series().kind(), sum.series().key());
    return RowReport.of(
        sum,
        at.merge(new Query.History(key, Page.first(Page.MAX_LIMIT))).results().stream()
            .map(Report.class::cast)
            .filter(
                one -> one.series().equals(sum.series()) && one.status() == Report.Status.COUNTED)
            .mapToLong(Report::timeMillis)
            .max()
            .orElse(Long.MIN_VALUE));
  }

  private Stream<RowReport> reportsAs(String key, Result subject) {
    Stream<RowReport> reports =
        switch (subject) {
          case Result.Sum sum -> Stream.of(reportOf(sum));
          case Result.Latest set ->
              set.candidates().stream()
                  .map(one -> RowReport.of(set.series(), one.timeMillis(), one.content()));
          default -> Stream.of(RowReport.of((Report) subject));
        };
    return reports.map(one -> new RowReport(key, one.timeMillis(), one.value()));
  }

  private boolean matches(Row row) {
    return Stream.concat(
            row.reports.stream(), row.behind.stream().flatMap(one -> reportsAs(keyOf(row), one)))
        .anyMatch(query::matches);
  }

  private boolean lacks(Row row, int condition) {
    List<String> fields = query.filter().fields();
    return IntStream.range(0, fields.size())
        .filter(i -> fields.indexOf(fields.get(i)) == condition)
        .anyMatch(i ->
            row.reports.stream()
                .mapToInt(query::lacked)
                .anyMatch(bits -> bits > 0 && (bits >> i) % 2 == 1));
  }

  private List<RowReport> goingBy(Row row) {
    List<RowReport> matching = row.reports.stream().filter(query::matches).toList();
    return matching.isEmpty() ? row.reports.subList(0, 1) : matching;
  }

  private static String keyOf(Row row) {
    return row.shown.series().key();
  }
}
