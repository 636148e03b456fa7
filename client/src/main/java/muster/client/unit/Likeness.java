package muster.client.unit;

/** How a record compares with the one that first had its request id in a unit's log. */
public enum Likeness {
  SAME,

  /** It is not a retry. That is also said of one that another key or release encrypted. */
  DIFFERENT,

  /** The unit knows of no record with that id. */
  UNKNOWN
}
