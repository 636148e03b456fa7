package muster.proof.log;

import muster.proof.codec.Decoder;
import muster.proof.codec.MalformedException;

/** Why a record was written, where the merge needs to know. The order is that of their codes. */
public enum RecordRole {
  PLAIN,
  /** An {@code add} with which a decision takes stock. */
  TAKE,
  /** An {@code add} that takes those which it supersedes out of their sum. */
  CANCEL,
  /** A copy of a version 1 record, whose request id means what it did there. */
  FIRST_VERSION;

  static RecordRole read(Decoder in) {
    int code = in.u8();
    MalformedException.require(code < values().length, "unknown role of a record");
    return values()[code];
  }

  int code() {
    return switch (this) {
      case PLAIN -> 0;
      case TAKE -> 1;
      case CANCEL -> 2;
      case FIRST_VERSION -> 3;
    };
  }
}
