package muster.hub.index;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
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
  private record Tip(Mention mention, Tally tally) {}

  private static final Comparator<Mention> BY_ID = Comparator.comparing(Mention::id);

  private final QuerySource source;
  private final byte[] series;
  private final SeriesReader reader;
  private final Fold fold;

  ValueReader(QuerySource source, byte[] series, SeriesReader reader) {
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
    List<Tip> tips = tips();
    if (tips.isEmpty()) {
      return null;
    }
    tips.removeIf(tip -> !wanted.test(tip.mention().id()));
    List<Mention> standing = tips.stream().map(Tip::mention).toList();
    return SetRow.answering(
        query,
        named,
        standing,
        mention ->
            contentOf(
                tips.get(Collections.binarySearch(standing, mention, BY_ID)),
                query.page().blobs()));
  }

  /** In id order, and each once. Ids sort by unit first. */
  private List<Tip> tips() {
    List<Tip> tips = new ArrayList<>(fold.tallies().size());
    long lastUnit = UnitId.ROSTER;
    for (int strand : strandsInUnitOrder()) {
      long unit = source.scope().unitOf(strand);
      if (source.scope().isAlone(strand)) {
        Tip tip = tipOf(strand, source.scope().standingEnd(strand));
        if (tip != null) {
          tips.add(tip);
        }
      } else if (unit != lastUnit) {
        Map<Mention, Tip> distinct = new TreeMap<>(BY_ID);
        source.scope().ownerOf(strand).branches().stream()
            .map(this::latestOn)
            .filter(Objects::nonNull)
            .forEach(tip -> distinct.put(tip.mention(), tip));
        tips.addAll(distinct.values());
      }
      lastUnit = unit;
    }
    return tips;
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
      Tip tip = tipOf(span.strand(), span.end());
      if (tip != null) {
        return tip;
      }
    }
    return null;
  }

  private @Nullable Tip tipOf(int strand, long end) {
    Tally last = lastCounted(strand, end);
    return last == null ? null : new Tip(last.mention(source.scope().unitOf(strand)), last);
  }

  private Content contentOf(Tip tip, boolean blobs) {
    Content indexed = tip.tally().assigned().content();
    RecordId id = tip.mention().id();
    return indexed != null && !blobs
        ? indexed
        : Content.of(source.read(id.unit(), tip.tally().strand(), id.position()), blobs);
  }

  /** The strand's tally as of its last counted record below {@code end}. */
  private @Nullable Tally lastCounted(int strand, long end) {
    Tally tally = fold.of(strand);
    if (tally != null && tally.position() >= end) {
      tally = refold(strand, end);
    }
    if (tally == null || !source.marks().outranked(series, strand, tally.position())) {
      return tally;
    }
    Set<Long> outranked = source.marks().outranked(series, strand, 0, end).keySet();
    Tally counted =
        reader
            .foldOnly(posting ->
                posting.strand() == strand
                    && posting.position() < end
                    && !outranked.contains(posting.position()))
            .of(strand);
    return counted == null ? null : refold(strand, counted.position() + 1);
  }

  private @Nullable Tally refold(int strand, long end) {
    return reader.fold(other -> other == strand ? end : 0).of(strand);
  }
}
