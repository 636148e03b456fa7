package muster.hub.index.judge;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import muster.hub.index.format.Posting;
import muster.hub.index.format.RecordAddress;
import muster.hub.index.format.Span;
import muster.hub.index.format.Subtotal;
import muster.hub.index.judge.Selection.Rule;
import muster.proof.log.Count;
import muster.proof.log.Entry;
import muster.proof.log.RecordId;
import muster.proof.log.UnitId;
import muster.proof.merge.Inclusions;
import org.jspecify.annotations.Nullable;

/**
 * The entries that the count at an address covers, or has checked, and which records lie within
 * them. An entry that the frontier lacks passes for having its unit's positions below its size.
 */
public record ListedLogs(RecordAddress count, boolean checked) {
  /** Where the records of a subtotal lie, leaving aside that a copy may lie there by its origin. */
  public enum Extent {
    INSIDE,
    OUTSIDE,
    ACROSS;

    public static Extent of(Subtotal some, long end) {
      return some.last() < end ? INSIDE : some.first() >= end ? OUTSIDE : ACROSS;
    }

    /** The rule for the records that lie within. Every copy is flagged. */
    public Rule within() {
      return switch (this) {
        case INSIDE -> Rule.UNLESS_FLAGGED;
        case OUTSIDE -> Rule.ONLY_IF_FLAGGED;
        case ACROSS -> Rule.MIXED;
      };
    }

    public Rule beyond() {
      return switch (this) {
        case INSIDE -> Rule.NEVER;
        case OUTSIDE -> Rule.UNLESS_FLAGGED;
        case ACROSS -> Rule.MIXED;
      };
    }
  }

  private record IsHeld(Entry entry) implements Dependencies.Condition {
    @Override
    public boolean holdsIn(QuerySource source) {
      return source.pathOf(entry) != null;
    }
  }

  /** The entries by unit, as one read has them. A unit's are found when they are first needed. */
  static final class Located {
    private final Map<Long, List<Entry>> entries;
    private final Inclusions inclusions;
    private final Map<Entry, List<Span>> paths = new HashMap<>();
    private final Map<Integer, Long> ends = new HashMap<>();

    Located(QuerySource source, ListedLogs logs) {
      Count count = Objects.requireNonNull(source.read(logs.count).details().count());
      inclusions = Inclusions.of(count);
      entries =
          (logs.checked ? count.checked() : count.covers())
              .stream()
                  .filter(entry -> entry.unit() != UnitId.ROSTER && entry.size() > 0)
                  .collect(Collectors.groupingBy(Entry::unit));
    }

    private List<Entry> of(long unit) {
      return entries.getOrDefault(unit, List.of());
    }
  }

  public Extent extentOf(Subtotal some, Verdicts verdicts) {
    long unit = verdicts.source().scope().unitOf(some.segment());
    Function<Integer, Long> end =
        segment -> Math.max(heldEnd(segment, verdicts), lackedEnd(unit, verdicts));
    return Extent.of(
        some,
        verdicts.tracer().notes()
            ? end.apply(some.segment())
            : verdicts.source().locate(this).ends.computeIfAbsent(some.segment(), end));
  }

  /** Whether the record or its origin lies within, or may. */
  public boolean has(Posting record, Verdicts verdicts) {
    return surelyHas(record.address(), verdicts.originOf(record), verdicts)
        || mayHave(record, verdicts);
  }

  /** The same for the record or any copy of it that is not denied. */
  public boolean hasItOrACopy(Posting record, Verdicts verdicts) {
    return has(record, verdicts)
        || verdicts.anyCopyAtAll(
            record.series(), verdicts.identityOf(record), copy -> has(copy, verdicts));
  }

  /** Whether the record or its origin is in an entry that the frontier has. */
  public boolean surelyHas(RecordAddress address, @Nullable RecordId origin, Verdicts verdicts) {
    return surelyHas(address, verdicts) || (origin != null && surelyHas(origin, verdicts));
  }

  boolean surelyHas(RecordId id, Verdicts verdicts) {
    RecordAddress address = verdicts.tracer().find(id);
    return address != null && surelyHas(address, verdicts);
  }

  /** Whether the record itself is in an entry that the frontier has. */
  boolean surelyHas(RecordAddress address, Verdicts verdicts) {
    return address.position() < heldEnd(address.segment(), verdicts);
  }

  /** Whether a lacked entry reaches past the position of the record, or of its origin. */
  public boolean mayHave(Posting record, Verdicts verdicts) {
    RecordId origin = verdicts.originOf(record);
    long unit = verdicts.source().scope().unitOf(record.segment());
    return record.position() < lackedEnd(unit, verdicts)
        || (origin != null && origin.position() < lackedEnd(origin.unit(), verdicts));
  }

  Inclusions inclusions(Verdicts verdicts) {
    return verdicts.source().locate(this).inclusions;
  }

  public boolean lacksAny(Verdicts verdicts) {
    return verdicts.source().locate(this).entries.keySet().stream()
        .anyMatch(unit -> lackedEnd(unit, verdicts) > 0);
  }

  /** The size of the unit's longest entry that the frontier lacks, or 0. */
  public long lackedEnd(long unit, Verdicts verdicts) {
    long end = 0;
    for (Entry entry : verdicts.source().locate(this).of(unit)) {
      end = verdicts.tracer().holds(new IsHeld(entry)) ? end : Math.max(end, entry.size());
    }
    return end;
  }

  /** How much of a segment lies in the entries that the frontier has. */
  public long heldEnd(int segment, Verdicts verdicts) {
    QuerySource source = verdicts.source();
    Located located = source.locate(this);
    long end = 0;
    for (Entry entry : located.of(source.scope().unitOf(segment))) {
      if (verdicts.tracer().holds(new IsHeld(entry))) {
        for (Span span :
            located.paths.computeIfAbsent(
                entry, _ -> Objects.requireNonNull(source.pathOf(entry)))) {
          end = span.segment() == segment ? Math.max(end, span.end()) : end;
        }
      }
    }
    return end;
  }
}
