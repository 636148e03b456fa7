package muster.hub.index.format;

import java.util.List;

/** The records {@code [start, end)} of one segment, from the segment's own start. Never empty. */
public record Span(int segment, long start, long end) {
  public static boolean include(List<Span> spans, RecordAddress address) {
    for (Span span : spans) {
      if (span.segment == address.segment()) {
        return address.position() < span.end;
      }
    }
    return false;
  }
}
