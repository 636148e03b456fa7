package muster.client.count;

import java.util.List;
import muster.client.input.RefusedException;
import muster.proof.file.ProofFile;
import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * A count, and when it was made.
 *
 * @param seen a proof from before the counting began; null for a count of this moment
 * @param restLater whether all else that a hub has got since that proof came after the counting
 * @param timeMillis when the counting ended; null for now
 * @param replaces the mistyped counts that it corrects
 */
public record CountRequest(
    Stocktake found,
    @Nullable ProofFile seen,
    boolean restLater,
    @Nullable Long timeMillis,
    List<RecordId> replaces) {
  public CountRequest {
    replaces = List.copyOf(replaces);
    if (seen == null && (restLater || timeMillis != null || !replaces.isEmpty())) {
      throw new RefusedException(
          "--rest-later, --time and --replaces need --seen, since a count without it is of this moment.",
          "Nothing was written.");
    }
  }

  /** One that corrects no other. */
  public CountRequest(
      Stocktake found, @Nullable ProofFile seen, boolean restLater, @Nullable Long timeMillis) {
    this(found, seen, restLater, timeMillis, List.of());
  }

  /** A count of this moment. */
  public CountRequest(Stocktake found) {
    this(found, null, false, null);
  }
}
