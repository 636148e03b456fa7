package muster.hub.index;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import muster.hub.index.Fold.Tally;
import muster.proof.log.RecordId;
import muster.proof.log.UnitId;
import muster.proof.merge.Candidate;
import muster.proof.merge.Content;
import muster.proof.merge.Part;
import org.jspecify.annotations.Nullable;

/**
 * Makes an {@code add} or {@code set} value from the fold of its series. One fold serves every unit
 * that has not forked; a forked one may need more, at other ends.
 */
final class ValueReader {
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

  /** The latest counted record of each branch, superseded or not, in id order. */
  List<Candidate> latest(boolean blobs) {
    List<Candidate> latest = new ArrayList<>(fold.tallies().size());
    long lastUnit = UnitId.ROSTER;
    for (int strand : strandsInUnitOrder()) {
      UnitScope unit = source.scope().ownerOf(strand);
      if (unit.unit() == lastUnit) {
        continue;
      }
      lastUnit = unit.unit();
      int first = latest.size();
      for (List<Span> branch : unit.branches()) {
        Candidate found = latestOn(unit.unit(), branch, blobs);
        if (found != null && !latest.subList(first, latest.size()).contains(found)) {
          latest.add(found);
        }
      }
    }
    latest.sort(Comparator.comparing(Candidate::id));
    return latest;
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

  private @Nullable Candidate latestOn(long unit, List<Span> branch, boolean blobs) {
    for (Span span : branch) {
      Tally last = lastCounted(span.strand(), span.end());
      if (last != null) {
        Postings.Assigned set = last.assigned();
        Content content = set.content();
        if (content == null || blobs) {
          content = Content.of(source.read(unit, span.strand(), last.position()), blobs);
        }
        return new Candidate(
            new RecordId(unit, last.position(), set.root()), set.timeMillis(), content);
      }
    }
    return null;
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
