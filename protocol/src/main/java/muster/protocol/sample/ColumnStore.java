package muster.protocol.sample;

import java.util.Comparator;
import java.util.List;
import muster.proof.log.Entry;
import muster.protocol.stripe.Certificate;
import muster.protocol.stripe.Custody;
import muster.protocol.stripe.Stripe;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/** Where a hub keeps its columns. Stripes of different branches may start at the same position. */
public interface ColumnStore {
  /** The stripes of a log that have a column here, in no order. Any may prove to be damaged. */
  List<Stripe> stripes(long unit);

  /** Null if there is none. One that is damaged is thrown away. */
  @Nullable Custody read(Stripe stripe);

  /**
   * Stores a column, in place of that of {@code replaced}, which has the same start. False if it
   * cannot. A power cut soon afterwards may lose both, and the column is then made again from the
   * replica.
   */
  boolean put(Custody custody, @Nullable Stripe replaced);

  /** The certificate of that column. The column itself may have been damaged since it was read. */
  default @Nullable Certificate certificate(Stripe stripe) {
    Custody custody = read(stripe);
    return custody == null ? null : custody.certificate();
  }

  /**
   * That of a stripe that has the position, and may be on the branch with that prefix. One that is
   * known to be on it comes first, and then the longest.
   */
  default @Nullable Certificate covering(
      long unit, long position, @Nullable Entry branch, Holdings held) {
    return stripes(unit).stream()
        .filter(stripe -> stripe.covers(position))
        .filter(stripe -> BranchRelation.of(stripe.entry(), branch, held) != BranchRelation.FORKED)
        .min(
            Comparator.comparing((Stripe stripe) -> BranchRelation.of(stripe.entry(), branch, held))
                .thenComparingLong(stripe -> -stripe.to()))
        .map(this::certificate)
        .orElse(null);
  }

  /** Whether the fixed rule starts a stripe where this one starts, going by the columns here. */
  default boolean startsAtBoundary(Stripe stripe, Holdings held) {
    return stripe.from() == 0
        || stripes(stripe.unit()).stream()
            .anyMatch(before ->
                before.isFull()
                    && before.to() == stripe.from()
                    && BranchRelation.of(before.entry(), stripe.entry(), held)
                        == BranchRelation.ONE_BRANCH);
  }
}
