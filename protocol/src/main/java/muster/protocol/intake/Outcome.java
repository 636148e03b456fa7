package muster.protocol.intake;

/** What became of a run. */
public enum Outcome {
  /** It added records. */
  ADDED,
  /** The replica had them all. */
  HELD,
  /** It starts beyond what the replica holds. */
  GAP,
  /** It does not lead to its head from anything here: it is altered, or of an unknown branch. */
  MISMATCH,
  /** Its head is not signed by a unit of the roster. */
  UNSIGNED,
  /** It is of the roster, under a key of the authority that is known here to be replaced. */
  OUTRANKED,
  /** It has a record of a version that the roster here has yet to turn on. */
  TOO_NEW,
  /** It has a record that lacks its key, and that no order here erases. */
  KEYLESS,
  /** Its log has too many branches, or would have. */
  FORK_REFUSED;

  public boolean holds() {
    return this == ADDED || this == HELD;
  }
}
