package muster.depot.audit;

import java.util.EnumMap;
import java.util.Map;

/** How many decisions of each sort an audit has found. */
public final class AuditTotals {
  /** Each decision is one of the first five. */
  public enum Of {
    GOES,
    NO_GOES,
    OVERRIDES,
    INVALID,
    UNCHECKED,
    /** Goes and overrides with a {@link Caution}. */
    WITH_CAUTIONS,
    OVERRIDES_HELD,
    OVERRIDES_NO_GO
  }

  private final Map<Of, Long> counts = new EnumMap<>(Of.class);

  public long get(Of sort) {
    return counts.getOrDefault(sort, 0L);
  }

  public long decisions() {
    return get(Of.GOES) + get(Of.NO_GOES) + get(Of.OVERRIDES) + get(Of.INVALID) + get(Of.UNCHECKED);
  }

  /** With those that have not been judged again. */
  public long overridesUnknown() {
    return get(Of.OVERRIDES) - get(Of.OVERRIDES_HELD) - get(Of.OVERRIDES_NO_GO);
  }

  void add(Of sort) {
    counts.merge(sort, 1L, Long::sum);
  }
}
