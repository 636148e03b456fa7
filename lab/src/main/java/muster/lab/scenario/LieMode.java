package muster.lab.scenario;

/** The ways in which a scenario can make a hub lie. */
public enum LieMode {
  /** Gives no records to others, while all that it signs stays true. */
  WITHHOLD,
  /** Hides new records and heads of some units. */
  OMIT,
  /** Offers its view from the moment when the lie began as current. */
  STALE,
  /** Alters the data that it sends. */
  CORRUPT,
  /** Signs receipts for records that it discards. */
  FALSE_ACK,
  /** Signs {@code complete} while it lacks records. */
  FALSE_CLAIM,
  /** Spoils the signatures of heads, as origin, relay and donor, and makes up records. */
  BAD_HEADS,
  /** Signs false values over a true proof, and false confirmations of other hubs' answers. */
  WRONG_ANSWER
}
