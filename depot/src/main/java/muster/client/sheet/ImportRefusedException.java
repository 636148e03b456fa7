package muster.client.sheet;

import muster.client.input.RefusedException;
import org.jspecify.annotations.Nullable;

/** An import or undo that is bad or unclear. Its reason has a line for each problem. */
public final class ImportRefusedException extends RefusedException {
  private final @Nullable String acceptCode;

  ImportRefusedException(String reason, String wayOut) {
    this(reason, wayOut, null);
  }

  ImportRefusedException(String reason, String wayOut, @Nullable String acceptCode) {
    super(reason, ("Nothing was written. " + wayOut).strip());
    this.acceptCode = acceptCode;
  }

  /**
   * What to give {@link ImportRequest#accept} once a person has read the reason and agrees. It is
   * null unless the reason is a list of changes.
   */
  public @Nullable String acceptCode() {
    return acceptCode;
  }
}
