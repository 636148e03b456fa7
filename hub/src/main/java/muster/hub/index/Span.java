package muster.hub.index;

import java.util.List;

/** The records {@code [start, end)} of one strand, from the strand's own start. Never empty. */
record Span(int strand, long start, long end) {
  static boolean include(List<Span> spans, Spot spot) {
    for (Span span : spans) {
      if (span.strand == spot.strand()) {
        return spot.position() < span.end;
      }
    }
    return false;
  }
}
