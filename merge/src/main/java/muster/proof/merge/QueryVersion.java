package muster.proof.merge;

import java.util.stream.Stream;
import muster.proof.codec.MalformedException;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;

/**
 * The rules by which a query is answered. It is the query's first byte, which hubs sign, and a hub
 * refuses one that it does not know. So no two releases sign different answers to one query.
 */
public enum QueryVersion {
  /** Up to release 0.4.0. Its answers never change, since proofs and decisions hold them. */
  V1(1),
  /** Of release 0.4.1, and of any cluster below level 0.5. Its answers never change either. */
  V2(2),
  /** It has the values of version 2, and more doubts. */
  V3(3),
  /** From level 0.5.1. It has the same values again, and more doubts still. */
  V4(4);

  public static final QueryVersion LATEST = V4;

  private final int number;

  QueryVersion(int number) {
    this.number = number;
  }

  public static QueryVersion of(int number) {
    return Stream.of(values())
        .filter(one -> one.number == number)
        .findAny()
        .orElseThrow(() ->
            new MalformedException(
                "a query has format version "
                    + number
                    + ", and this program reads versions 1 to 4"));
  }

  /** The latest that all hubs of a roster can confirm. */
  public static QueryVersion latestAt(Roster roster) {
    if (roster.allows(ReleaseLevel.V0_5_1)) {
      return V4;
    }
    return roster.allows(ReleaseLevel.V0_5) ? V3 : V2;
  }

  public boolean isAtLeast(QueryVersion other) {
    return number >= other.number;
  }

  public int number() {
    return number;
  }
}
