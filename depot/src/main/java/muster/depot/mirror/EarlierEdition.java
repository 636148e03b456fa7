package muster.depot.mirror;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.api.Words;
import muster.client.read.KeyDoubt;
import muster.proof.merge.Keys;
import muster.proof.merge.Part;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * An edition with unsaved records that the newest lacks. They may be lost, or left out by a liar.
 *
 * @param changed the values that read otherwise with those records
 */
record EarlierEdition(Edition edition, Set<Series> changed) {
  /** A record that a row names, or the last of a sum's part. */
  private record Trace(Series series, long unit, long position, @Nullable Part part) {
    static Stream<Trace> in(Result row) {
      return (row instanceof Result.Doubt doubt ? doubt.subject() : row) instanceof Result.Sum sum
          ? sum.parts().stream()
              .map(one -> new Trace(row.series(), one.unit(), one.position(), one))
          : row.ids().map(id -> new Trace(row.series(), id.unit(), id.position(), null));
    }

    boolean isIn(Edition edition) {
      return position < edition.sizeOf(unit);
    }
  }

  /** A withdrawal is in no row, and shows only by what stands again without it. */
  static EarlierEdition of(Edition old, Edition newest) {
    Set<Trace> shown = old.rows().flatMap(Trace::in).collect(Collectors.toSet());
    Stream<Trace> gone = shown.stream().filter(one -> !one.isIn(newest));
    Stream<Trace> revived =
        newest
            .rows()
            .filter(row -> !(row instanceof Result.Doubt) && old.scope().contains(row.series()))
            .flatMap(Trace::in)
            .filter(one -> one.isIn(old) && !shown.contains(one));
    return new EarlierEdition(
        old, Stream.concat(gone, revived).map(Trace::series).collect(Collectors.toSet()));
  }

  Stream<Series> changedLike(Keys keys) {
    return changed.stream().filter(one -> keys.contains(one) || keys.resembles(one));
  }

  KeyDoubt doubtOn(Series series, Edition newest, Roster roster) {
    List<String> units = newest.unitsBehind(edition, roster);
    return new KeyDoubt(
        series.kind(),
        series.key(),
        KeyDoubt.Cause.UNSAVED_RECORDS,
        "%s read otherwise at %s, by unsaved records of %s that the mirror now lacks. They must be sent again, or their unit revoked."
            .formatted(
                series.key(),
                Words.second(edition.asOfMillis()),
                units.isEmpty() ? "a unit" : Words.some(units)));
  }
}
