package muster.protocol.unit;

import java.util.List;
import muster.proof.log.FieldRecord;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/** A unit's own log, as {@link UnitNode} sees it. Only synced records are visible. */
public interface UnitLog {
  /** The log up to its last synced record. Nothing beyond this may be signed. */
  Peaks queued();

  /** How many records are saved. */
  long saved();

  /**
   * The first position, from this one on, that may be sent again. Only saved records can be
   * lacking: the oldest, and any that a restore skipped.
   */
  long keptFrom(long position);

  /**
   * Reads from {@code from}, stopping at {@code to} or after the record that reaches {@code
   * maxBytes}. It is null if the record at {@code from} is not kept or cannot be read.
   */
  @Nullable Stretch read(long from, long to, int maxBytes);

  /** The log as it was at that size, or null if that is not queued or no longer known. */
  @Nullable Peaks peaksAt(long size);

  /** Notes that the first {@code size} records are saved. A power cut may forget it. */
  void markSaved(long size);

  /**
   * Goes on from {@code tip}, a saved extension of this log that the unit signed before it was
   * restored. It returns false, and changes nothing, unless the log ends at {@code fromSize}.
   */
  boolean moveUp(long fromSize, Peaks tip);

  /** Notes that another copy of the unit has written records up to that size. */
  void noteOtherCopy(long size);

  /** Consecutive records, with the log as it was before and after them. */
  record Stretch(Peaks before, List<FieldRecord> records, Peaks after) {}
}
