package muster.client.read;

import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.file.Confirmation;
import muster.proof.file.ProofFile;
import org.jspecify.annotations.Nullable;

/**
 * A hub's reply to a request for confirmations.
 *
 * @param signatures enough for a proof file, or none
 * @param reason in words, why there are none; null if there are, or none is needed
 * @param due whether the answers need a confirmation
 * @param disputed whether so many hubs signed other answers that asking again is of no use
 * @param newest if they were asked for and any differs, the canonical answers to the same queries
 *     from all that the hub holds by now. They are its word alone, and unsigned.
 */
public record ConfirmationReply(
    List<byte[]> signatures,
    @Nullable String reason,
    boolean due,
    boolean disputed,
    @Nullable List<byte[]> newest) {
  public static ConfirmationReply none(String reason) {
    return new ConfirmationReply(List.of(), reason, false, false, null);
  }

  /** The file with these signatures, which only a checker can judge. */
  public ProofFile addTo(ProofFile file) {
    return file.confirmedBy(
        signatures.stream().map(bytes -> Decoder.whole(bytes, Confirmation::read)).toList());
  }
}
