package muster.proof.merge;

import java.util.stream.Stream;
import muster.proof.codec.MalformedException;

/**
 * The rules by which a query is answered. It is the query's first byte, which hubs sign, and a hub
 * refuses one that it does not know. So no two releases sign different answers to one query.
 */
public enum QueryVersion {
  /** Up to release 0.4.0. Its answers never change, since proofs and decisions hold them. */
  V1(1),
  V2(2);

  public static final QueryVersion LATEST = V2;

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
                    + ", and this program reads versions 1 and 2"));
  }

  public int number() {
    return number;
  }
}
