package muster.proof.merge;

/** Whether something meets a condition. */
public enum Match {
  NO,
  /** It lacks the field, or has something there that cannot be compared. */
  LACKING,
  YES;

  public static Match of(boolean met) {
    return met ? YES : NO;
  }
}
