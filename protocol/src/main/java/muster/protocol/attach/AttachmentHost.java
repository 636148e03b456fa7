package muster.protocol.attach;

import muster.proof.roster.Erasures;
import muster.protocol.share.Attached;
import muster.protocol.wire.AttachmentMessage;

/** The hub around an {@link AttachmentNode}. No call may call the node back. */
public interface AttachmentHost {
  /** With no connection, the message is dropped. */
  void send(int hub, AttachmentMessage message);

  /** Whether there is a link with another hub, or a route on which it cannot be impersonated. */
  boolean reaches(int hub);

  /** Whether this hub has the record, and it names the file. */
  boolean holds(Attached attached);

  /** The orders of which no record's key is left on this hub's disk. */
  default Erasures wipedKeys() {
    return Erasures.NONE;
  }

  /** The epoch in which this hub's records were settled when its process started. */
  default int epochAtStart() {
    return 0;
  }

  /** How often this hub has lost its disk, or gone back to an old one. */
  default int diskLosses() {
    return 0;
  }

  long freeBytes();

  /** The room kept for records that hubs beyond a partition may have taken. */
  default long keptBackBytes() {
    return 0;
  }

  /** Reports a share of a new file, which may add to {@link #keptBackBytes}. */
  default void keptNewShare(long bytes) {}

  /** What all records take on this hub's disk. */
  long recordBytes();

  /** Tells the operator. */
  default void warn(String problem) {}

  /** Asks for links with retired hubs for a while, since they may have shares that are needed. */
  void callRetiredHubs();
}
