package muster.client.read;

import java.io.Closeable;
import java.io.IOException;

/** Pages of changes, as they come. One thread reads it. */
public interface ChangeStream extends Closeable {
  /**
   * Waits for the next page, which may be empty. With a cluster token, it fails only if no hub
   * serves. After any failure, open another stream from the cursor of the last page that this
   * returned.
   */
  Changes next() throws IOException;
}
