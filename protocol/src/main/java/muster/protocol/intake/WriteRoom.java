package muster.protocol.intake;

import muster.proof.log.Run;
import muster.proof.log.UnitId;
import muster.protocol.replica.Replica;

/** Which records the disk can take now, by how full it is and how far its syncs are behind. */
public final class WriteRoom {
  /** Past this, records from peers are dropped, and pulled again once the disk has caught up. */
  private static final long MAX_UNSYNCED_BYTES = 64 << 20;

  /** A full buffer counts as this much lag. */
  private static final int FULL_BUFFER_MILLIS = 600;

  /** Kept runs are in no hurry, and must not be why units are paused. */
  private static final double RESUME_PRESSURE = 0.25;

  private final Replica replica;
  private final SyncWait syncWait = new SyncWait();
  private boolean writable = true;
  private boolean savingStopped;
  private boolean spareRoomSpent;

  WriteRoom(Replica replica) {
    this.replica = replica;
  }

  public void setWritable(boolean writable) {
    this.writable = writable;
    spareRoomSpent = false;
  }

  /** Says whether so many hubs are full that no record can be saved. */
  public void setSavingStopped(boolean stopped) {
    savingStopped = stopped;
  }

  /**
   * Whether a full hub pulls all the same. Hubs that fill together stop a few records apart, and no
   * more are coming, so with those few it can go on proving.
   */
  public boolean pullsWhileFull() {
    return !writable && savingStopped && !spareRoomSpent && replica.spareBytes() > 0;
  }

  /**
   * Whether a full hub takes this pulled run. After the first that does not fit, it asks no more.
   */
  public boolean fitsWhileFull(Run run) {
    if (pullsWhileFull()) {
      spareRoomSpent = LogBytes.of(run, run.start()) >= replica.spareBytes();
    }
    return pullsWhileFull();
  }

  public SyncWait syncWait() {
    return syncWait;
  }

  /** How far the disk is behind: by its slow syncs, or by the writes that have gathered. */
  public long lagMillis() {
    long gatheredMillis = (long) (FULL_BUFFER_MILLIS * Math.min(1, pressure()));
    return writable ? Math.max(gatheredMillis, syncWait.lagMillis()) : gatheredMillis;
  }

  public boolean writable() {
    return writable;
  }

  /** How far the disk is from keeping up: 0 when idle, and 1 when records must be turned away. */
  public double pressure() {
    return writable ? (double) replica.unsyncedBytes() / MAX_UNSYNCED_BYTES : 1;
  }

  /**
   * Whether more of a log may be taken now. The roster always may: only the authority can make it
   * grow, and a hub that turned it away would go on proving for hubs that have been replaced.
   */
  public boolean hasRoomFor(long unit) {
    return unit == UnitId.ROSTER || pressure() < 1;
  }

  /**
   * Whether it takes good copies of damaged records although the disk refuses others. They are
   * written in place, so a disk that is only full has room for them.
   */
  public boolean mendsOnly() {
    return !writable && replica.unsyncedBytes() < RESUME_PRESSURE * MAX_UNSYNCED_BYTES;
  }

  /** Whether there is room for writes that are in no hurry. */
  boolean isAmple() {
    return pressure() < RESUME_PRESSURE;
  }
}
