package muster.depot.mirror;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.api.Words;
import muster.client.read.KeyDoubt;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.file.ShortProof;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Keys;
import muster.proof.merge.Part;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import org.jspecify.annotations.Nullable;

/**
 * An edition with unsaved records that the newest lacks. They may be lost, or left out by a liar.
 *
 * <p>What is in doubt is stored, since a restored unit's log regains its size with other records.
 *
 * @param units those whose records went missing
 * @param lost the shares that had such a record
 * @param revived the shares from which such a record may have withdrawn another
 */
record EarlierEdition(Edition edition, Set<Long> units, Set<Share> lost, Set<Share> revived) {
  /** What one unit has written to one value. */
  record Share(Series series, long unit) {
    static Share read(Decoder in) {
      return new Share(Series.read(in), in.i64());
    }

    void write(Encoder out) {
      series.write(out);
      out.i64(unit);
    }
  }

  /** A record that a row names, or a sum's part with the position of its last. */
  private record Trace(Share share, long position, @Nullable RecordId id, @Nullable Part part) {
    static Stream<Trace> in(Result row) {
      Series series = row.series();
      return (row instanceof Result.Doubt doubt ? doubt.subject() : row) instanceof Result.Sum sum
          ? sum.parts().stream()
              .map(one -> new Trace(new Share(series, one.unit()), one.position(), null, one))
          : row.ids().map(id -> new Trace(new Share(series, id.unit()), id.position(), id, null));
    }

    /** It may be on another branch than that edition's. */
    boolean isWithinSizeOf(Edition edition) {
      return position < edition.sizeOf(share.unit);
    }

    /** Whether it is the other, its author's later report, or a longer part that leaves no more. */
    boolean standsFor(Trace other) {
      if (position <= other.position) {
        return equals(other);
      }
      return (part != null && other.part != null)
          ? part.count() > other.part.count() && part.sum().compareTo(other.part.sum()) <= 0
          : share.series.op() == Op.SET;
    }
  }

  /** One that nothing has been found to lack yet. */
  EarlierEdition(Edition edition) {
    this(edition, Set.of(), Set.of(), Set.of());
  }

  static EarlierEdition read(Decoder in, Hash cluster) {
    return new EarlierEdition(
        new Edition(ShortProof.read(in), cluster, List.of()),
        Set.copyOf(in.list(in.remaining(), Decoder::i64)),
        Set.copyOf(in.list(in.remaining(), Share::read)),
        Set.copyOf(in.list(in.remaining(), Share::read)));
  }

  void write(Encoder out) {
    edition.proof().write(out);
    out.list(List.copyOf(units), (unit, to) -> to.i64(unit))
        .list(List.copyOf(lost), Share::write)
        .list(List.copyOf(revived), Share::write);
  }

  /** What is still in doubt beside the next edition, or null if nothing is. */
  @Nullable EarlierEdition beside(Edition next, Roster roster) {
    Set<Long> missing = new HashSet<>();
    boolean isBehind = false;
    for (UnitInfo unit : edition.unitsOwed(roster)) {
      boolean isShorter = next.sizeOf(unit.id()) < edition.sizeOf(unit.id());
      isBehind |= isShorter;
      if (isShorter || units.contains(unit.id())) {
        missing.add(unit.id());
      }
    }
    if (missing.isEmpty()) {
      return null;
    }
    Map<Share, Set<Trace>> then = byShare(edition.rows());
    Set<Share> stillLost = lostIn(next, then);
    stillLost.removeIf(share -> !missing.contains(share.unit));
    Set<Share> stillRevived = revivedIn(next, then, isBehind);
    return stillLost.isEmpty() && stillRevived.isEmpty()
        ? null
        : new EarlierEdition(edition, missing, stillLost, stillRevived);
  }

  private Set<Share> lostIn(Edition next, Map<Share, Set<Trace>> then) {
    Map<Share, Set<Trace>> now = byShare(next.rows());
    Set<Share> found = new HashSet<>();
    then.forEach((share, traces) -> {
      Trace last = traces.stream().max(Comparator.comparingLong(Trace::position)).orElseThrow();
      if (!last.isWithinSizeOf(next)
          || (lost.contains(share)
              && now.getOrDefault(share, Set.of()).stream()
                  .noneMatch(one -> one.standsFor(last)))) {
        found.add(share);
      }
    });
    return found;
  }

  /**
   * A withdrawal is in no row, and shows only by what stands again without it. A part hides that
   * behind its unit's later records, so while a log is short, any part that has changed may have
   * it.
   */
  private Set<Share> revivedIn(Edition next, Map<Share, Set<Trace>> then, boolean isBehind) {
    return next.rows()
        .filter(row -> !(row instanceof Result.Doubt) && edition.scope().contains(row.series()))
        .flatMap(Trace::in)
        .filter(one -> !then.getOrDefault(one.share, Set.of()).contains(one))
        .filter(one ->
            one.isWithinSizeOf(edition)
                ? isBehind || revived.contains(one.share)
                : isBehind && one.part != null && edition.sizeOf(one.share.unit) > 0)
        .map(Trace::share)
        .collect(Collectors.toSet());
  }

  private static Map<Share, Set<Trace>> byShare(Stream<Result> rows) {
    return rows.flatMap(Trace::in).collect(Collectors.groupingBy(Trace::share, Collectors.toSet()));
  }

  /** The values that may read otherwise with the missing records. */
  Stream<Series> changedLike(Keys keys) {
    return Stream.concat(lost.stream(), revived.stream())
        .map(Share::series)
        .distinct()
        .filter(one -> keys.contains(one) || keys.resembles(one));
  }

  KeyDoubt doubtOn(Series series, Roster roster) {
    List<String> names =
        roster.units().stream()
            .filter(unit -> units.contains(unit.id()))
            .map(UnitInfo::name)
            .toList();
    return new KeyDoubt(
        series.kind(),
        series.key(),
        KeyDoubt.Cause.UNSAVED_RECORDS,
        "%s read otherwise at %s, by unsaved records of %s that the mirror now lacks. They must be sent again, or their unit revoked."
            .formatted(
                series.key(),
                Words.second(edition.asOfMillis()),
                names.isEmpty() ? "a unit" : Words.some(names)));
  }
}
