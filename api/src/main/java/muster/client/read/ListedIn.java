package muster.client.read;

import java.net.HttpURLConnection;
import muster.proof.codec.MalformedException;
import muster.proof.log.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * Says whose attachment is meant, since encrypted files of a few bytes can have the same hash.
 *
 * @param index its place among that record's attachments, from 0
 */
public record ListedIn(RecordId record, @Nullable Integer index) {
  /** From this size on, even a million files are unlikely to have two equal ciphertexts. */
  private static final int DISTINCT_BYTES = 8;

  /** A ciphertext is as long as its file, so a short one can equal another, or a plain file. */
  public static boolean mayShareItsHash(long fileBytes) {
    return fileBytes > 0 && fileBytes < DISTINCT_BYTES;
  }

  /** Reads {@code RECORD_ID} or {@code RECORD_ID/INDEX}. */
  public static ListedIn parse(String text) {
    String[] parts = text.split("/", 2);
    MalformedException.require(
        parts.length == 1 || parts[1].matches("[0-9]{1,2}"),
        "an attachment's place must be a number from 0");
    return new ListedIn(
        RecordId.parse(parts[0]), parts.length == 1 ? null : Integer.valueOf(parts[1]));
  }

  /** The refusal of a hash that does not say which file is meant. */
  public static ApiException isNeeded() {
    return new ApiException(
        HttpURLConnection.HTTP_CONFLICT,
        "Several short files may have that hash. Give --record or record= with the record's id, followed by /N if it lists the hash twice. N is the file's place in it, from 0.");
  }

  public String text() {
    return record.text() + (index == null ? "" : "/" + index);
  }
}
