package muster.client.unit;

import java.io.IOException;

/**
 * A unit needs saved records of its own that its outbox lacks, and no hub has shown them in time.
 */
public final class LogUnreadException extends IOException {
  LogUnreadException(long position) {
    super(
        ("This unit must read its record at seq %d, which its outbox lacks, and no hub has shown it."
                + " Nothing was written. Try again with a hub of this release in reach.")
            .formatted(position));
  }
}
