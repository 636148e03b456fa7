package muster.client.read;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How an attachment is kept, by the hubs that the asked one reaches now. It is not signed.
 *
 * @param shares how many hubs in service have just signed for their shares
 * @param storedAs the hash of its ciphertext, if its unit sent only that. The rest is then about
 *     that
 * @param record the one that has the file's key, unopened; null if the file is plain
 * @param ambiguous true if several short files have that hash, and {@code record} may be of another
 */
public record AttachmentStatus(
    boolean saved,
    int shares,
    int neededToSave,
    int neededToRead,
    @Nullable String storedAs,
    @Nullable JsonNode record,
    @Nullable Boolean ambiguous) {
  /** For hubs to pass one stripe or spread one file, on links that may be very thin. */
  public static final Duration LONGEST_WAIT = Duration.ofDays(1);

  /** How many of a file's first bytes a hub has been given, and whether it is now saved. */
  public record Taken(long bytes, boolean saved) {}
}
