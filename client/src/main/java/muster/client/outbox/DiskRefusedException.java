package muster.client.outbox;

import java.io.IOException;
import java.nio.file.AccessDeniedException;

/** A unit's disk would not take an append, and none of it is queued. */
public final class DiskRefusedException extends IOException {
  public DiskRefusedException(String folder, IOException cause) {
    super(
        "Cannot write in %s (%s). None of these records is queued. %s, and try again."
            .formatted(
                folder,
                cause.getMessage(),
                cause instanceof AccessDeniedException
                    ? "Access was denied. Give the folder and its files to this user"
                    : "Make room on that disk or mend it"),
        cause);
  }
}
