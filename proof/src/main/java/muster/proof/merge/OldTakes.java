package muster.proof.merge;

import muster.proof.log.FieldRecord;

/** Tells the takes that Muster 0.2 wrote, which have no request id, by their place on a branch. */
final class OldTakes {
  private long decisionMillis;

  /** How many more takes the last decision may have. */
  private int left;

  /** Takes each record of the branch in turn, and says whether it is one. */
  boolean next(FieldRecord record) {
    if (NewestReport.isDecision(record)) {
      decisionMillis = record.timeMillis();
      left = NewestReport.MAX_OLD_TAKES;
      return false;
    }
    boolean take = left > 0 && NewestReport.mayBeOldTake(record, decisionMillis);
    left = take ? left - 1 : 0;
    return take;
  }
}
