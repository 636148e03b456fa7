package muster.hub.index;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import muster.hub.index.Fold.Tally;
import muster.proof.log.RecordId;
import muster.proof.log.UnitId;
import muster.proof.merge.Content;
import muster.proof.merge.Mention;
import muster.proof.merge.Part;
import muster.proof.merge.Query;
import muster.proof.merge.Result;
import muster.proof.merge.Series;
import muster.proof.merge.SetRow;
import org.jspecify.annotations.Nullable;

/**
 * Makes an {@code add} or {@code set} value from the fold of its series. One fold serves every unit
 * that has not forked; a forked one may need more, at other ends.
 */
final class ValueReader {
  /** The latest counted record of one branch. */
  private record Tip(int strand, long position, Postings.Assigned set) {}

  private final Source source;
  private final byte[] series;
  private final SeriesReader reader;
  private final Fold fold;

  ValueReader(Source source, byte[] series, SeriesReader reader) {
    this.source = source;
    this.series = series;
    this.reader = reader;
    this.fold = reader.fold(source.scope()::standingEnd, source.scope().epochGuess());
  }

  /** Each unit's part of the sum, in unit order. */
  List<Part> parts() {
    List<Part> parts = new ArrayList<>(fold.tallies().size());
    for (int strand : strandsInUnitOrder()) {
      Part part = partOf(strand);
      if (part != null) {
        boolean sameUnit = !parts.isEmpty() && parts.getLast().unit() == part.unit();
        parts.add(sameUnit ? parts.removeLast().plus(part) : part);
      }
    }
    return parts;
  }

  /** The row of the wanted ones among the branches' latest records; null if no record counts. */
  Result.@Nullable Latest latest(Series named, Query query, Predicate<RecordId> wanted) {
    Map<Mention, Tip> tips = new HashMap<>();
    long lastUnit = UnitId.ROSTER;
    for (int strand : strandsInUnitOrder()) {
      UnitScope unit = source.scope().ownerOf(strand);
      if (unit.unit() != lastUnit) {
        lastUnit = unit.unit();
        for (List<Span> branch : unit.branches()) {
          Tip tip = latestOn(branch);
          if (tip != null) {
            tips.put(
                new Mention(
                    new RecordId(lastUnit, tip.position(), tip.set().root()),
                    tip.set().timeMillis()),
                tip);
          }
        }
      }
    }
    if (tips.isEmpty()) {
      return null;
    }
    List<Mention> standing = new ArrayList<>(tips.keySet());
    standing.sort(Comparator.comparing(Mention::id));
    standing.removeIf(mention -> !wanted.test(mention.id()));
    return SetRow.answering(
        query,
        named,
        standing,
        mention -> contentOf(Objects.requireNonNull(tips.get(mention)), query.page().blobs()));
  }

  private int[] strandsInUnitOrder() {
    long[] keys = new long[fold.tallies().size()];
    int count = 0;
    for (Tally tally : fold.tallies()) {
      long ordinal = UnitId.ordinal(source.scope().unitOf(tally.strand()));
      keys[count++] = ordinal << Integer.SIZE | tally.strand();
    }
    Arrays.sort(keys);
    int[] strands = new int[count];
    Arrays.setAll(strands, i -> (int) keys[i]);
    return strands;
  }

  private @Nullable Part partOf(int strand) {
    long end = source.scope().standingEnd(strand);
    Tally last = lastCounted(strand, end);
    if (last == null) {
      return null;
    }
    Postings.Added added = last.added();
    Map<Long, BigInteger> outranked =
        source.marks().outranked(series, strand, 0, last.position() + 1);
    BigInteger sum = added.sum();
    for (BigInteger amount : outranked.values()) {
      sum = sum.subtract(amount);
    }
    long unit = source.scope().unitOf(strand);
    return new Part(
        unit, sum, added.count() - outranked.size(), last.position(), added.timeMillis());
  }

  private @Nullable Tip latestOn(List<Span> branch) {
    for (Span span : branch) {
      Tally last = lastCounted(span.strand(), span.end());
      if (last != null) {
        return new Tip(span.strand(), last.position(), last.assigned());
      }
    }
    return null;
  }

  private Content contentOf(Tip tip, boolean blobs) {
    Content indexed = tip.set().content();
    return indexed != null && !blobs
        ? indexed
        : Content.of(
            source.read(source.scope().unitOf(tip.strand()), tip.strand(), tip.position()), blobs);
  }

  /** The strand's tally as of its last counted record below {@code end}. */
  private @Nullable Tally lastCounted(int strand, long end) {
    Tally tally = fold.of(strand);
    if (tally != null && tally.position() >= end) {
      tally = refold(strand, end);
    }
    while (tally != null && source.marks().outranked(series, strand, tally.position())) {
      tally = refold(strand, tally.position());
    }
    return tally;
  }

  private @Nullable Tally refold(int strand, long end) {
    return reader.fold(other -> other == strand ? end : 0).of(strand);
  }
}
