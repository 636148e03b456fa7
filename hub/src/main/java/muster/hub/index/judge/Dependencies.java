package muster.hub.index.judge;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.hub.index.format.Slot;
import muster.hub.index.format.Span;
import muster.hub.index.scope.GrantScope;
import muster.hub.index.scope.Scope;
import muster.hub.index.scope.UnitScope;
import muster.hub.index.store.LastAffected;
import org.jspecify.annotations.Nullable;

/**
 * What some verdicts at one frontier rest on: the positions of the judged records, a range of each
 * unit with the others that were looked at, and some conditions. They hold at any frontier with the
 * same records there and the same conditions, until {@link LastAffected} names one of those
 * records.
 */
public final class Dependencies {
  /** Something that holds of a frontier or not, and is cheap to test again. */
  public interface Condition {
    boolean holdsIn(QuerySource source);
  }

  /** Each record may bring one of its own. What rests on more is never used again. */
  private static final int MAX_CONDITIONS = 4_096;

  private static final Condition NEVER = _ -> false;

  /** The judged records have their own range, since all may depend on one that is far from them. */
  private record Part(long unit, boolean judged) {}

  private record Range(long first, long last) {
    Range with(Range other) {
      return new Range(Math.min(first, other.first), Math.max(last, other.last));
    }

    List<Span> cut(List<Span> spans) {
      return spans.stream()
          .filter(span -> span.start() <= last && span.end() > first)
          .map(span -> span.end() > last ? new Span(span.segment(), span.start(), last + 1) : span)
          .toList();
    }
  }

  /** What a frontier has of a unit's range. */
  private record Seen(
      Part part,
      Range range,
      List<Span> all,
      List<Span> standing,
      boolean forked,
      @Nullable GrantScope grants) {
    static Seen at(Scope scope, Part part, Range range) {
      long unit = part.unit();
      UnitScope held = scope.unit(unit);
      return held == null
          ? new Seen(part, range, List.of(), List.of(), false, null)
          : new Seen(
              part,
              range,
              range.cut(held.all()),
              range.cut(held.standing()),
              scope.isForked(unit),
              scope.grantsOf(unit));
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

    boolean isTouched(LastAffected touches, long since) {
      return seen.stream()
          .anyMatch(one -> touches.last(one.part.unit, one.range.first, one.range.last) > since);
    }

    boolean holdsIn(QuerySource source) {
      return seen.stream().allMatch(one -> one.equals(Seen.at(source.scope(), one.part, one.range)))
          && conditions.entrySet().stream()
              .allMatch(known -> source.holds(known.getKey()) == known.getValue());
    }
  }

  private final Map<Part, Range> ranges = new HashMap<>();
  private final Map<Condition, Boolean> conditions = new HashMap<>();

  void addJudged(long unit, long first, long last) {
    ranges.merge(new Part(unit, true), new Range(first, last), Range::with);
  }

  void add(Slot slot) {
    Range judged = ranges.get(new Part(slot.unit(), true));
    if (judged == null || slot.position() < judged.first || slot.position() > judged.last) {
      ranges.merge(
          new Part(slot.unit(), false), new Range(slot.position(), slot.position()), Range::with);
    }
  }

  void add(Condition condition, boolean holds) {
    if (conditions.size() < MAX_CONDITIONS) {
      conditions.put(condition, holds);
    } else {
      conditions.put(NEVER, true);
    }
  }

  void addAll(Frozen other) {
    other.seen.forEach(one -> ranges.merge(one.part, one.range, Range::with));
    other.conditions.forEach(this::add);
  }

  Frozen at(Scope scope) {
    return new Frozen(
        ranges.entrySet().stream()
            .map(range -> Seen.at(scope, range.getKey(), range.getValue()))
            .toList(),
        Map.copyOf(conditions));
  }
}
