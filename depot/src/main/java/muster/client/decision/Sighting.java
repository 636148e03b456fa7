package muster.client.decision;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.depot.mirror.Edition;
import muster.proof.check.Verdict;
import muster.proof.file.ShortProof;
import muster.proof.file.SizedFrontier;
import muster.proof.log.Entry;
import muster.proof.log.Op;
import muster.proof.log.UnitId;
import muster.proof.merge.Candidate;
import muster.proof.merge.Part;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/**
 * What hubs have signed of one key at some frontier, and this unit has seen.
 *
 * @param name says where, for a refusal
 * @param rows its values, and the subjects of its doubts
 * @param shows whether it would list a report of a series if that stood
 * @param logs null if nothing was seen
 * @param own the frontier's entries for this unit
 */
record Sighting(
    String name,
    List<Result> rows,
    Predicate<Series> shows,
    @Nullable SizedFrontier logs,
    List<Entry> own) {

  static final Sighting NONE =
      new Sighting("this unit's own log", List.of(), _ -> false, null, List.of());

  /** A {@code set} report, with its series. */
  record Said(Series series, Candidate report) {
    static Stream<Said> in(Result row) {
      return switch (row) {
        case Result.Doubt doubt -> in(doubt.subject());
        case Result.Latest set -> set.candidates().stream().map(one -> new Said(set.series(), one));
        case Report one when one.op() == Op.SET ->
            Stream.of(
                new Said(one.series(), new Candidate(one.id(), one.timeMillis(), one.content())));
        default -> Stream.empty();
      };
    }

    /** The value that the key would have with no other report. */
    Result alone() {
      return new Result.Latest(series, List.of(report));
    }
  }

  /** One, and another if pending records would change the key. */
  static List<Sighting> in(Grounds grounds, Item item, String name, long self, Occasion now) {
    return rowsIn(grounds, item, now).map(rows -> of(grounds, rows, true, name, self)).toList();
  }

  /** From a read of the key without its doubts, or of another spelling. */
  static Sighting glimpseIn(Grounds grounds, Item read, String name, long self) {
    return of(grounds, grounds.values(read).results(), false, name, self);
  }

  private static Sighting of(
      Grounds grounds, List<Result> rows, boolean showsAll, String name, long self) {
    SizedFrontier logs =
        grounds.verdict() instanceof Verdict.Valid full
            ? SizedFrontier.of(full.frontier())
            : ((ShortProof) grounds.file()).frontier();
    List<Entry> own = grounds.verdict().logOf(self).entries();
    return new Sighting(name, rows, _ -> showsAll, logs, own);
  }

  static Stream<List<Result>> rowsIn(Grounds grounds, Item item, Occasion now) {
    return Stream.of(grounds, grounds.withPending())
        .limit(grounds.hasPending(item) ? 2 : 1)
        .map(read ->
            Stream.of(read.values(item), read.doubts(item, now))
                .flatMap(answer -> answer.results().stream())
                .toList());
  }

  static Sighting in(Edition mirror, Item item, String name, long self) {
    return new Sighting(
        name,
        mirror.rowsLike(item.keys()),
        series -> mirror.lists(item.keys()) || mirror.scope().contains(series),
        mirror.proof().frontier(),
        mirror.entriesOf(self));
  }

  /** Whether it would show all that stands on the key. */
  boolean isOf(Item item) {
    return shows.test(item.sum());
  }

  /** What such a one shows can stop a truck, and what it lacks means nothing. */
  boolean isGlimpseOf(Item item) {
    return logs != null && !isOf(item);
  }

  Stream<Said> reports() {
    return rows.stream().flatMap(Said::in).distinct();
  }

  /** The values that leave out what some of their reports say. */
  Stream<Result.Latest> abridged() {
    return rows.stream()
        .filter(Result::abridged)
        .map(row -> (Result.Latest) (row instanceof Result.Doubt doubt ? doubt.subject() : row));
  }

  /** Those of other spellings are among a key's doubts, and so may its own be, a second time. */
  static Stream<Result.Sum> sumsIn(List<Result> rows) {
    return rows.stream()
        .map(row -> row instanceof Result.Doubt doubt ? doubt.subject() : row)
        .flatMap(row -> row instanceof Result.Sum sum ? Stream.of(sum) : Stream.empty());
  }

  List<Part> parts(Item item) {
    return sumsIn(rows)
        .filter(sum -> sum.series().equals(item.sum()))
        .findFirst()
        .map(Result.Sum::parts)
        .orElse(List.of());
  }

  long sizeOf(long unit) {
    return logs == null ? 0 : logs.sizeOf(unit);
  }

  /** Whether it has all that the other has of the roster, and of the other units in service. */
  boolean hasOthersOf(Sighting other, Roster roster, long self) {
    return sizeOf(UnitId.ROSTER) >= other.sizeOf(UnitId.ROSTER)
        && roster.units().stream()
            .filter(unit -> !unit.revoked())
            .map(UnitInfo::id)
            .allMatch(unit -> unit == self || sizeOf(unit) >= other.sizeOf(unit));
  }
}
