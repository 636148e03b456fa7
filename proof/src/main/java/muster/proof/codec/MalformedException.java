package muster.proof.codec;

/** Bytes or values that break a format's rules. The only exception that a parser throws. */
public class MalformedException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  public MalformedException(String problem) {
    super(problem);
  }

  /** Throws with {@code problem} unless {@code holds}. */
  public static void require(boolean holds, String problem) {
    if (!holds) {
      throw new MalformedException(problem);
    }
  }
}
