package muster.client.outbox;

import java.io.IOException;

/**
 * An append was written, but nobody saw it synced. Either all of it is queued or none is, which
 * shows when the unit is next open. Every other failure of an append means that none is.
 */
public final class AppendInDoubtException extends IOException {
  public AppendInDoubtException(String what, IOException cause) {
    super(
        what
            + ", so it has queued all of the records or none."
            + " See `muster status` before you append them again.",
        cause);
  }
}
