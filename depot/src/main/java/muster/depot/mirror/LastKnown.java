package muster.depot.mirror;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.api.mirror.MirrorScope;
import muster.client.outbox.KeptLog;
import muster.client.unit.UnitFolder;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Candidate;
import muster.proof.merge.Keys;
import muster.proof.merge.Part;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/**
 * A unit's best guess at some keys while it has no hub: its mirror, with its own later records
 * worked in. That is not the merge, so it may stop a truck and may never send one.
 */
public final class LastKnown {
  private final Edition edition;
  private final MirrorScope scope;
  private final UnitFolder unit;
  private final UnmergedReports own;

  private LastKnown(Edition edition, MirrorScope scope, UnitFolder unit) {
    long id = unit.self().id();
    this.edition = edition;
    this.scope = scope;
    this.unit = unit;
    this.own = new UnmergedReports(id, edition.entriesOf(id), scope, KeptLog.on(unit.disk(), id));
  }

  /**
   * Null with no mirror, or if its token was revoked. One that has only ended still stops trucks.
   */
  public static @Nullable LastKnown at(UnitFolder unit) {
    try {
      Mirror mirror = Mirror.of(unit);
      MirrorSettings settings = mirror.settings();
      Edition edition = mirror.edition();
      return settings == null || edition == null || settings.isRevokedIn(unit.roster())
          ? null
          : new LastKnown(edition, settings.parsedScope(), unit);
    } catch (IOException _) {
      // A damaged mirror must not keep an override from being recorded.
      return null;
    }
  }

  public long asOfMillis() {
    return edition.asOfMillis();
  }

  /** Whether a hub with that frontier lacks some record of the mirror. */
  public boolean goesBeyond(Frontier frontier) {
    return unit.roster().units().stream()
        .map(UnitInfo::id)
        .anyMatch(id ->
            edition.sizeOf(id)
                > frontier.entriesOf(id).stream().mapToLong(Entry::size).max().orElse(0));
  }

  /** The key's sum, and each {@code set} report on it in any spelling, as a row of its own. */
  public List<Result> on(Keys key) throws IOException {
    Predicate<Series> wanted =
        series ->
            scope.contains(series)
                && (key.contains(series) || (series.op() == Op.SET && key.resembles(series)));
    UnmergedReports.Found found = own.on(wanted);
    List<Report> later = found.placed() ? found.reports() : List.of();
    Set<RecordId> superseded = new HashSet<>();
    later.forEach(report -> superseded.addAll(report.supersedes()));
    Stream<Result> values =
        edition.scope().areas().stream().flatMap(area -> rowsOn(area).values().stream());
    Stream<Result> doubted =
        (edition.lists(key) ? rowsOn(key).doubts() : List.<Result>of())
            .stream().map(row -> row instanceof Result.Doubt doubt ? doubt.subject() : row);
    return Stream.concat(values, doubted.filter(row -> row.series().op() == Op.SET))
        .filter(row -> wanted.test(row.series()))
        .flatMap(row ->
            updated(
                row,
                later.stream().filter(one -> one.series().equals(row.series())).toList(),
                superseded))
        .toList();
  }

  private MirrorScope.Rows rowsOn(Keys keys) {
    return MirrorScope.rowsOn(keys, edition::answerTo);
  }

  private Stream<Result> updated(Result row, List<Report> later, Set<RecordId> superseded) {
    if (row instanceof Result.Sum sum) {
      return Stream.of(withAmounts(sum, later, superseded));
    }
    List<Candidate> reports =
        switch (row) {
          case Result.Latest latest -> latest.candidates();
          case Report one -> List.of(new Candidate(one.id(), one.timeMillis(), one.content()));
          default -> List.of();
        };
    return reports.stream()
        .filter(one -> !superseded.contains(one.id()))
        .filter(one -> later.isEmpty() || one.id().unit() != unit.self().id())
        .map(one -> new Result.Latest(row.series(), List.of(one)));
  }

  /** The mirror does not show single takes, so the stock of one that it has merged stays out. */
  private static Result withAmounts(Result.Sum sum, List<Report> later, Set<RecordId> superseded) {
    List<Part> parts = new ArrayList<>(sum.parts());
    for (Report report : later) {
      if (!superseded.contains(report.identity())) {
        parts.removeIf(_ -> report.op() == Op.COUNT);
        parts.add(Part.of(report));
      }
    }
    return new Result.Sum(sum.series(), parts);
  }
}
