package muster.client.input;

import java.io.IOException;

/** Input that is past the limits of one append, and may have no end. */
public final class InputTooLargeException extends IOException {
  private static final long MAX_BYTES = 1L << 30;
  private static final long MAX_LINES = 10_000_000;

  private static final long serialVersionUID = 1;

  private InputTooLargeException() {
    super("The input is over 1 GiB or 10,000,000 lines. Nothing was written; split it.");
  }

  /** Throws if this much input is too much. */
  public static void check(long bytes, long lines) throws InputTooLargeException {
    if (bytes > MAX_BYTES || lines > MAX_LINES) {
      throw new InputTooLargeException();
    }
  }
}
