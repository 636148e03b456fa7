package muster.proof.merge;

import java.util.Locale;
import muster.proof.codec.Decoder;
import muster.proof.codec.MalformedException;

/** Why a key is in doubt. Of several causes for one row, the first is given. */
public enum Cause {
  REUSED_ID(0),
  NAME_CONFLICT(1),
  ENTERED_TWICE(2),
  RIVAL_VERSIONS(3),
  IMPORTED_TWICE(4),
  OLD_CORRECTION(5),
  RIVAL_COUNTS(6),
  CROSSED_COUNT(7),
  LACKED_RECORDS(8),
  OVERDRAWN(9),
  TWO_OPS(10),
  LACKED_CUT_OFF(11),
  HIDDEN_REPORT(12),
  LOOK_ALIKE(13),
  STILL_COUNTED(14),
  EXCLUDED_ROW(15),
  DENIED_TAKE(16),
  PRESUMED_COUNTED(17),
  REVIVED(18),
  PARTLY_DENIED(19),
  UNSURE_NAME(20),
  DISPUTED_MOVE(21),
  UNMATCHED_ID(22),
  DISPUTED_CANCEL(23),
  DROPPED_ROW(24);

  private final int code;

  Cause(int code) {
    this.code = code;
  }

  static Cause read(Decoder in) {
    int code = in.u8();
    MalformedException.require(code < values().length, "unknown cause of a doubt");
    return values()[code];
  }

  int code() {
    return code;
  }

  /** As the manual and the API spell it. */
  public String text() {
    return name().toLowerCase(Locale.ROOT);
  }
}
