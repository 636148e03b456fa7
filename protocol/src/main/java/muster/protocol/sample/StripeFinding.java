package muster.protocol.sample;

import muster.proof.log.Entry;
import muster.protocol.Moment;
import org.jspecify.annotations.Nullable;

/**
 * The verdict on one stripe.
 *
 * @param to one past the stripe's last record; {@code from + 1} if no stripe could be found
 * @param branch a prefix of the branch that the verdict is about; null if none is known
 * @param stripeBytes 0 if no stripe could be found
 * @param rebuilt whether a rebuild was tried, and worked
 * @param errorBound if available, the most that the chance of this verdict is for a lost stripe
 */
public record StripeFinding(
    long unit,
    long from,
    long to,
    @Nullable Entry branch,
    int stripeBytes,
    int needed,
    Verdict verdict,
    boolean rebuilt,
    double errorBound,
    Tally tally,
    Moment at) {
  /** From best to worst. */
  public enum Verdict {
    /** Enough hubs passed their samples. */
    AVAILABLE,
    /**
     * Too few passed, but it is not shown to be lost: a rebuild worked, or could not be finished.
     */
    AT_RISK,
    /** A rebuild failed, though a quorum was in reach and every hub that was asked answered. */
    UNAVAILABLE
  }

  /**
   * What sampling did.
   *
   * @param asked the hubs that said they have their column, before they knew what would be asked
   * @param passed those that gave every cell in time
   * @param bytes sent and received
   */
  public record Tally(int asked, int passed, int cells, long bytes) {
    static final Tally NONE = new Tally(0, 0, 0, 0);
  }

  /** How many of the passing hubs could be withholding without making {@code available} wrong. */
  public int spare() {
    return Math.max(0, tally.passed() - needed);
  }
}
