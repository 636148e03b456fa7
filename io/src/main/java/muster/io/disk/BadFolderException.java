package muster.io.disk;

import java.io.IOException;

/** A folder or file that the user named is not what it has to be. Nothing was changed. */
public final class BadFolderException extends IOException {
  private static final long serialVersionUID = 1;

  private final String wayOut;

  public BadFolderException(String cause, String wayOut) {
    super(cause);
    this.wayOut = wayOut;
  }

  /** What the user can do about it. */
  public String wayOut() {
    return wayOut;
  }
}
