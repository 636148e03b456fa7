package muster.hub.index;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What some verdicts at one frontier rest on: a range of positions of each unit, and some
 * conditions. They hold at any frontier with the same records there and the same conditions, until
 * {@link Touches} names one of those records.
 */
final class Dependencies {
  /** Something that holds of a frontier or not, and is cheap to test again. */
  interface Condition {
    boolean holdsIn(QuerySource source);
  }

  private record Range(long first, long last) {
    Range with(Range other) {
      return new Range(Math.min(first, other.first), Math.max(last, other.last));
    }

    List<Span> cut(List<Span> spans) {
      return spans.stream()
          .filter(span -> span.start() <= last && span.end() > first)
          .map(span -> span.end() > last ? new Span(span.strand(), span.start(), last + 1) : span)
          .toList();
    }
  }

  /** What a frontier has of a unit's range. */
  private record Seen(long unit, Range range, List<Span> all, List<Span> standing, boolean forked) {
    static Seen at(Scope scope, long unit, Range range) {
      UnitScope held = scope.unit(unit);
      return held == null
          ? new Seen(unit, range, List.of(), List.of(), false)
          : new Seen(
              unit, range, range.cut(held.all()), range.cut(held.standing()), scope.isForked(unit));
    }
  }

  /** Dependencies, with what their frontier had of them. Immutable. */
  static final class Frozen {
    private final List<Seen> seen;
    private final Map<Condition, Boolean> conditions;

    private Frozen(List<Seen> seen, Map<Condition, Boolean> conditions) {
      this.seen = seen;
      this.conditions = conditions;
    }

    int items() {
      return seen.size() + conditions.size();
    }

    boolean isTouched(Touches touches, long since) {
      return seen.stream()
          .anyMatch(one -> touches.last(one.unit, one.range.first, one.range.last) > since);
    }

    boolean holdsIn(QuerySource source) {
      return seen.stream().allMatch(one -> one.equals(Seen.at(source.scope(), one.unit, one.range)))
          && conditions.entrySet().stream()
              .allMatch(known -> source.holds(known.getKey()) == known.getValue());
    }
  }

  private final Map<Long, Range> byUnit = new HashMap<>();
  private final Map<Condition, Boolean> conditions = new HashMap<>();

  void add(long unit, long first, long last) {
    byUnit.merge(unit, new Range(first, last), Range::with);
  }

  void add(Condition condition, boolean holds) {
    conditions.put(condition, holds);
  }

  void addAll(Frozen other) {
    other.seen.forEach(one -> byUnit.merge(one.unit, one.range, Range::with));
    conditions.putAll(other.conditions);
  }

  Frozen at(Scope scope) {
    return new Frozen(
        byUnit.entrySet().stream()
            .map(range -> Seen.at(scope, range.getKey(), range.getValue()))
            .toList(),
        Map.copyOf(conditions));
  }
}
