package muster.client.read;

import java.io.IOException;

/** A hub's reply began, and then stopped part-way. */
public final class BrokenReplyException extends IOException {
  /** How often one request is made again elsewhere for this cause. */
  public static final int MAX_RETRIES = 3;

  BrokenReplyException(String message, IOException cause) {
    super(message, cause);
  }
}
