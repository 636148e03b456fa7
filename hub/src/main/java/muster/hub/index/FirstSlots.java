package muster.hub.index;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Finds the first places in id order at which a series has records, from a given one on. */
final class FirstSlots {
  /** Which records are wanted. */
  enum Wanted {
    ALL,
    COUNTED,
    COUNTED_AND_NOT_SUPERSEDED
  }

  private final QuerySource source;
  private final byte[] series;
  private final Slot from;
  private final int wanted;
  private final Wanted which;
  private final NavigableMap<Slot, List<Integer>> strandsAt = new TreeMap<>();

  FirstSlots(QuerySource source, byte[] series, Slot from, int wanted, Wanted which) {
    this.source = source;
    this.series = series;
    this.from = from;
    this.wanted = wanted;
    this.which = which;
  }

  /** The slots, each with the strands that have such a record there. */
  NavigableMap<Slot, List<Integer>> find(SeriesReader reader) {
    if (reader.visitUnlisted(this::offer)) {
      for (int strand : source.scope().strandsInUnitOrder()) {
        long unit = source.scope().unitOf(strand);
        if (Long.compareUnsigned(unit, from.unit()) >= 0) {
          reader.visitListed(
              strand,
              unit == from.unit() ? from.position() : 0,
              position -> position < endOf(strand) && hasRoomFor(new Slot(unit, position)),
              this::offer);
        }
      }
    }
    return strandsAt;
  }

  private void offer(int strand, long position, boolean repeat) {
    if (position >= endOf(strand)) {
      return;
    }
    Slot slot = new Slot(source.scope().unitOf(strand), position);
    if (slot.compareTo(from) < 0 || !hasRoomFor(slot) || !isWanted(strand, position, repeat)) {
      return;
    }
    List<Integer> strands = strandsAt.computeIfAbsent(slot, _ -> new ArrayList<>(1));
    if (!strands.contains(strand)) {
      strands.add(strand);
    }
    if (strandsAt.size() > wanted) {
      strandsAt.pollLastEntry();
    }
  }

  private boolean isWanted(int strand, long position, boolean repeat) {
    return which == Wanted.ALL
        || (!repeat
            && !source.marks().outranked(series, strand, position)
            && (which == Wanted.COUNTED
                || !source.marks().superseded(source.idAt(strand, position))));
  }

  private boolean hasRoomFor(Slot slot) {
    return strandsAt.size() < wanted || slot.compareTo(strandsAt.lastKey()) <= 0;
  }

  private long endOf(int strand) {
    return which != Wanted.ALL ? source.scope().standingEnd(strand) : source.scope().end(strand);
  }
}
