package muster.client.unit;

import muster.client.attach.FileState;

/**
 * What a writer may be told of some records. It is the first of these that holds for any of them.
 */
public enum WriteState {
  /** The unit is revoked, and the record lies past its cut-off or can no longer be sent whole. */
  REVOKED,

  /** The unit's grant or quota does not let the record count, wholly or in what it supersedes. */
  DENIED,

  /** Too few hubs have signed for the record. */
  UNSAVED,

  /** The unit has a grant, and no hub has said whether that lets the record count. */
  UNJUDGED,

  /** A file of the record is not saved, and the unit has no sound copy to send. */
  FILES_LOST,

  /** A file of the record is on its way, or no hub has said yet whether it is saved. */
  FILES_UNSAVED,

  /** The records and their files are saved, and the unit's newest roster lets them count. */
  SAVED;

  /** Of the records {@code [from, to)}, whose files are at worst in that state. */
  public static WriteState of(UnitStatus status, long from, long to, FileState files) {
    UnitStatus.Limits grant = from < to ? status.grant() : null;
    boolean sent = status.saved() >= to && files == FileState.SAVED;
    if (status.isCutOff(from, to) || (status.revoked() && !sent)) {
      return REVOKED;
    }
    if (grant != null && grant.deniesAny(from, to)) {
      return DENIED;
    }
    if (status.saved() < to) {
      return UNSAVED;
    }
    if (grant != null && !grant.hasJudged(from, to)) {
      return UNJUDGED;
    }
    return switch (files) {
      case LOST -> FILES_LOST;
      case UNSAVED -> FILES_UNSAVED;
      case SAVED -> SAVED;
    };
  }
}
