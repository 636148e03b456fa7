package muster.merge;

import java.math.BigInteger;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;

/** What it means to supersede an add without making it void. See {@link Cause#STILL_COUNTED}. */
public final class Withdrawals {
  private Withdrawals() {}

  /**
   * Whether the writer may think that the add is gone. Earlier releases supersede adds for other
   * reasons, so one that they could have written must have been moved to another key.
   */
  public static boolean isMeant(FieldRecord add, FieldRecord by) {
    return !add.details().name().isEmpty()
        || add.details().row() != null
        || (by.op() == Op.ADD && !Series.of(by).equals(Series.of(add)) && !isOfOldBatch(by));
  }

  /** Whether it puts the sum right by adding the opposite amount. */
  public static boolean isOpposite(FieldRecord add, FieldRecord by) {
    return by.op() == Op.ADD
        && Series.of(by).equals(Series.of(add))
        && new BigInteger(by.valueText()).negate().equals(new BigInteger(add.valueText()));
  }

  private static boolean isOfOldBatch(FieldRecord add) {
    BatchName batch = add.hasSpelledId() ? BatchName.of(Op.ADD, add.requestId()) : null;
    return batch != null && batch.role() != BatchName.Role.TAKE;
  }
}
