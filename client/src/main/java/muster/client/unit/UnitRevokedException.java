package muster.client.unit;

import java.io.IOException;

/** The unit's key has been revoked. Nothing was written, and no later try will succeed. */
public final class UnitRevokedException extends IOException {
  UnitRevokedException(String name) {
    super(name + " has been revoked, so hubs take no more of its records. Enrol a new key.");
  }
}
