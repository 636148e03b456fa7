package muster.client.input;

import java.io.IOException;
import muster.proof.log.Attachment;

/** Input that is past the limits of one append, and may have no end. */
public final class InputTooLargeException extends IOException {
  private static final long MAX_BYTES = 1L << 30;
  private static final long MAX_LINES = 10_000_000;

  private InputTooLargeException(String message) {
    super(message);
  }

  /** Throws if this much input is too much. */
  public static void check(long bytes, long lines) throws InputTooLargeException {
    if (bytes > MAX_BYTES || lines > MAX_LINES) {
      throw new InputTooLargeException(
          "The input is over 1 GiB or 10,000,000 lines. Nothing was written; split it.");
    }
  }

  /** Throws if a file of this size cannot be attached. */
  public static void checkAttachment(long bytes) throws InputTooLargeException {
    if (bytes > Attachment.MAX_BYTES) {
      throw new InputTooLargeException(
          "An attachment may be at most 100 MiB. Nothing was written.");
    }
  }
}
