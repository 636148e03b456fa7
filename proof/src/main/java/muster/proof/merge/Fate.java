package muster.proof.merge;

/** Whether counted records supersede a record, and what their writers meant by that. */
public enum Fate {
  STANDS,
  /** Only its own unit does, and from unrelated keys, which says nothing of its own key. */
  WITHDRAWN,
  /** Another unit does, or a record of its own key or of one that looks like it. */
  SETTLED;

  public static Fate under(boolean ownUnit, boolean likeKey) {
    return ownUnit && !likeKey ? WITHDRAWN : SETTLED;
  }

  public Fate and(Fate other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
