package muster.client.count;

import muster.client.input.RefusedException;
import muster.proof.file.ProofFile;
import org.jspecify.annotations.Nullable;

/**
 * A count, and when it was made.
 *
 * @param seen a proof from before the counting began; null for a count of this moment
 * @param restLater whether all else that a hub has got since that proof came after the counting
 * @param timeMillis when the counting ended; null for now
 */
public record CountRequest(
    Stocktake found, @Nullable ProofFile seen, boolean restLater, @Nullable Long timeMillis) {
  public CountRequest {
    if (seen == null && (restLater || timeMillis != null)) {
      throw new RefusedException(
          "--rest-later and --time need --seen, since a count without it is of this moment.",
          "Nothing was written.");
    }
  }

  /** A count of this moment. */
  public CountRequest(Stocktake found) {
    this(found, null, false, null);
  }
}
