package muster.proof.audit;

import java.io.IOException;
import java.util.List;
import muster.proof.check.RecordProof;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;
import org.jspecify.annotations.Nullable;

/**
 * The hub under audit. Nothing that it returns is trusted. An {@link IOException} means that the
 * hub could not be asked, and leaves the audit without a verdict.
 */
public interface AuditSource {
  /**
   * The record at a position of the entry, with its path; null if the hub lacks it. Several threads
   * call this at once.
   */
  @Nullable RecordProof sample(Entry entry, long position) throws IOException;

  /**
   * The first of the entry's records {@code [from, to)}, as many as suits; none if it lacks them.
   */
  List<FieldRecord> records(Entry entry, long from, long to) throws IOException;

  /** The peaks of the entry's first {@code size} records; null if the hub lacks them. */
  @Nullable Peaks peaks(Entry entry, long size) throws IOException;

  /**
   * The roster's branches as they now stand, for orders that are newer than the proof. Their
   * signatures must have been checked.
   */
  default List<Roster> rosters() throws IOException {
    return List.of();
  }
}
