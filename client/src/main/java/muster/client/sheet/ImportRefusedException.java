package muster.client.sheet;

import muster.client.input.RefusedException;

/** An import or undo that is bad or unclear. Its reason has a line for each problem. */
public final class ImportRefusedException extends RefusedException {
  private static final long serialVersionUID = 1;

  ImportRefusedException(String reason, String wayOut) {
    super(reason, ("Nothing was written. " + wayOut).strip());
  }
}
