package muster.lab.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The times during which something holds, as disjoint spans in rising order. */
public record Spans(List<Span> spans) {
  public static final Spans NEVER = new Spans(List.of());

  /** The end of a span that outlasts the run. */
  public static final long FOREVER = Long.MAX_VALUE;

  /** From one time up to, but not including, another. */
  public record Span(long fromMillis, long toMillis) {}

  /** Drops empty spans, and joins those that touch. */
  public Spans {
    List<Span> joined = new ArrayList<>();
    for (Span span : spans.stream().sorted(Comparator.comparingLong(Span::fromMillis)).toList()) {
      if (!joined.isEmpty() && joined.getLast().toMillis() >= span.fromMillis()) {
        Span last = joined.removeLast();
        joined.add(new Span(last.fromMillis(), Math.max(last.toMillis(), span.toMillis())));
      } else if (span.fromMillis() < span.toMillis()) {
        joined.add(span);
      }
    }
    spans = List.copyOf(joined);
  }

  public static Spans of(long fromMillis, long toMillis) {
    return new Spans(List.of(new Span(fromMillis, toMillis)));
  }

  public Spans or(Spans other) {
    return new Spans(Stream.concat(spans.stream(), other.spans.stream()).toList());
  }

  /** Whether it holds at any moment from one time to another, both included. */
  public boolean touches(long fromMillis, long toMillis) {
    for (Span span : spans) {
      if (span.fromMillis() <= toMillis && fromMillis < span.toMillis()) {
        return true;
      }
    }
    return false;
  }

  /** The parts that lie from one time up to another. */
  public List<Span> within(long fromMillis, long toMillis) {
    List<Span> parts = new ArrayList<>();
    for (Span span : spans) {
      Span part =
          new Span(Math.max(fromMillis, span.fromMillis), Math.min(toMillis, span.toMillis));
      if (part.fromMillis < part.toMillis) {
        parts.add(part);
      }
    }
    return parts;
  }

  /** The first moment from this one on at which it holds, or {@link #FOREVER}. */
  public long nextAfter(long atMillis) {
    for (Span span : spans) {
      if (atMillis < span.toMillis()) {
        return Math.max(atMillis, span.fromMillis());
      }
    }
    return FOREVER;
  }

  /** The span that holds this time, if there is one. */
  public @Nullable Span around(long atMillis) {
    for (Span span : spans) {
      if (span.fromMillis() <= atMillis && atMillis < span.toMillis()) {
        return span;
      }
    }
    return null;
  }
}
