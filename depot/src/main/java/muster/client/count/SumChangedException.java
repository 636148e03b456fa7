package muster.client.count;

import java.io.IOException;

/** A sum may have changed while its count waited for the hub. Nothing was written. */
public final class SumChangedException extends IOException {
  SumChangedException(String message) {
    super(message);
  }
}
