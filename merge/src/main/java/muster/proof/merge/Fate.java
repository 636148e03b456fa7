package muster.proof.merge;

import muster.proof.roster.Roster;

/** Whether counted records supersede a record, and what their writers meant by that. */
public enum Fate {
  STANDS,
  /** Only its own unit does, and from unrelated keys, which says nothing of its own key. */
  WITHDRAWN,
  /** Another unit does, or a record of its own key or of one that looks like it. */
  SETTLED;

  /** A unit's successor speaks for it, since a carry may have moved its withdrawal there. */
  public static Fate under(Roster roster, long writer, long superseder, boolean likeKey) {
    boolean ownUnit = superseder == writer || roster.predecessors(superseder).contains(writer);
    return ownUnit && !likeKey ? WITHDRAWN : SETTLED;
  }

  public Fate and(Fate other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
