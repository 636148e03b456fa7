package muster.hub.index.format;

import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;

/** A position of a log. Each branch may have its own record there. */
public record Slot(long unit, long position) implements Comparable<Slot> {
  public static Slot of(@Nullable RecordId resume) {
    return resume == null ? new Slot(0, 0) : new Slot(resume.unit(), resume.position());
  }

  @Override
  public int compareTo(Slot other) {
    return unit != other.unit
        ? Long.compareUnsigned(unit, other.unit)
        : Long.compare(position, other.position);
  }
}
