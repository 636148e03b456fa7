package muster.protocol.view;

import java.util.Locale;

/** What the records of a unit wait for at its hub. */
public enum WaitReason {
  /** The hub has yet to accept them, for want of memory or of a disk that keeps up. */
  DISK,
  /** The hub has yet to accept them, since its own cores or downlink are full. */
  BUSY,
  /** Too few hubs are in reach to save them. */
  PEERS,
  /** The hubs lack earlier records of the log, which this one cannot give them. */
  GAP,
  /** They have yet to be sent, since as much is under way as the cluster saves. */
  TURN,
  /** Some hubs hold them, and others that a save needs are pulling them. */
  PULLS,
  /** They have been sent, and too few hubs have signed for them. */
  RECEIPTS;

  /** As the status, the metrics and the traces name it. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
