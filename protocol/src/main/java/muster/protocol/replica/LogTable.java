package muster.protocol.replica;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiConsumer;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * A value for each log, found by the ordinal in its id, with no boxing or hashing. One thread puts,
 * and any may get.
 */
public final class LogTable<T> {
  private static final class Rows<T> {
    final long[] units;

    /** A row's unit is set before its first value, and never again. */
    final AtomicReferenceArray<@Nullable T> values;

    Rows(long[] units) {
      this.units = units;
      this.values = new AtomicReferenceArray<>(units.length);
    }
  }

  /** Branches of a roster can give one ordinal to several units. All but the first are here. */
  private final Map<Long, T> others = new ConcurrentHashMap<>();

  private volatile Rows<T> rows = new Rows<>(new long[16]);

  public @Nullable T get(long unit) {
    Rows<T> known = rows;
    int ordinal = UnitId.ordinal(unit);
    T value = ordinal >= 0 && ordinal < known.units.length ? known.values.get(ordinal) : null;
    return value != null && known.units[ordinal] == unit ? value : others.get(unit);
  }

  public void put(long unit, T value) {
    int ordinal = UnitId.ordinal(unit);
    if (ordinal >= 0 && ordinal <= Roster.MAX_UNITS) {
      Rows<T> known = reaching(ordinal);
      if (known.values.get(ordinal) == null) {
        known.units[ordinal] = unit;
      }
      if (known.units[ordinal] == unit) {
        known.values.setRelease(ordinal, value);
        return;
      }
    }
    others.put(unit, value);
  }

  public void forEach(BiConsumer<Long, T> action) {
    Rows<T> known = rows;
    for (int ordinal = 0; ordinal < known.units.length; ordinal++) {
      T value = known.values.get(ordinal);
      if (value != null) {
        action.accept(known.units[ordinal], value);
      }
    }
    others.forEach(action);
  }

  private Rows<T> reaching(int ordinal) {
    Rows<T> known = rows;
    if (ordinal < known.units.length) {
      return known;
    }
    Rows<T> more = new Rows<>(Arrays.copyOf(known.units, 2 * ordinal));
    for (int i = 0; i < known.units.length; i++) {
      more.values.setPlain(i, known.values.get(i));
    }
    rows = more;
    return more;
  }
}
