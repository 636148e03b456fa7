package muster.client.outbox;

import java.io.IOException;

/** The log no longer ends where the caller saw it end, so nothing was written. */
public final class LogMovedException extends IOException {
  public LogMovedException() {
    super("The unit's log has changed since it was read. Nothing was written.");
  }
}
