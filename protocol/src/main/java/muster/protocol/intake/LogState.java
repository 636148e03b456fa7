package muster.protocol.intake;

import java.util.List;
import muster.proof.crypto.VerifyingKey;
import muster.protocol.replica.Branch;
import org.jspecify.annotations.Nullable;

/**
 * All that the intake keeps of one log, in one place, since a run's log is seldom in the
 * processor's cache. The protocol's thread owns it.
 */
final class LogState {
  final long unit;

  // The LogsOnDisk's. Of the log's branches it knows four versions.

  /** On the roster in force, or -1. */
  int ordinal = -1;

  /** As the replica has them. */
  List<Branch> newest = List.of();

  /** Checked, and perhaps not synced. Donors read it on their own threads. */
  volatile List<Branch> checked = List.of();

  /** Synced, and perhaps not checked. */
  List<Branch> synced = List.of();

  /** Both checked and synced. */
  List<Branch> held = List.of();

  /** Of the longest branch of {@link #newest}. */
  long size;

  /** Of the branch that a checked run last went to, or 0 if none has since the start. */
  long grownSize;

  /** Of the last append. */
  long mark;

  /** Those of {@link #newest}, or null until an unchecked run needs them. */
  @Nullable RunningPeaks peaks;

  final UncheckedHeads tail = new UncheckedHeads();

  /**
   * Whether its checked seal is that of an append since the start, which a later start can find.
   */
  boolean appended;

  // Those of UncheckedRuns.

  /** It is kept, since the roster may move to a branch that lacks it while a tail waits. */
  @Nullable VerifyingKey key;

  /** The {@link LogsOnDisk#rosterChanges} at which the roster was last seen to have that key. */
  long keySeenAt = -1;

  long checkedAtMillis;

  /** Whether its tail shows that its unit is alive. */
  boolean news;

  /** That of {@link LogBytes}. */
  long diskBytes;

  LogState(long unit) {
    this.unit = unit;
  }
}
