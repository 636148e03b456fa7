package muster.client.unit;

import java.io.IOException;
import java.nio.file.Path;

/** Another command or program has the unit open. Two writers would fork its log. */
public final class UnitBusyException extends IOException {
  public UnitBusyException(Path folder) {
    super(folder + " is open in another program. Stop that program, or wait for it to end.");
  }
}
