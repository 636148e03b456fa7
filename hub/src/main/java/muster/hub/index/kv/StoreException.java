package muster.hub.index.kv;

import org.jspecify.annotations.Nullable;

/** A store could not be opened, read or written. */
public final class StoreException extends RuntimeException {
  private final boolean corrupt;

  public StoreException(String message, boolean corrupt, @Nullable Throwable cause) {
    super(message, cause);
    this.corrupt = corrupt;
  }

  /** Whether the contents are past saving. Otherwise the cause may pass, as a full disk does. */
  public boolean corrupt() {
    return corrupt;
  }
}
