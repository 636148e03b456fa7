package muster.client.unit;

/** How a record compares with the one that first had its request id in a unit's log. */
public enum Likeness {
  SAME,

  /** Release 0.4.0 encrypted the first, and its digest also fits one other record in 65,536. */
  LIKELY_SAME,
  /**
   * It is not a retry. That is also said of one that another key encrypted, and did not hand over.
   */
  DIFFERENT,

  /** The unit knows of no record with that id. */
  UNKNOWN
}
