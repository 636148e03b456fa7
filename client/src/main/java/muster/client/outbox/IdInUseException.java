package muster.client.outbox;

import java.io.IOException;
import muster.io.json.CanonicalJson;

/** A record has the request id of a different, earlier one, so it would never count. */
public final class IdInUseException extends IOException {
  public IdInUseException(String message) {
    super(message);
  }

  IdInUseException(String requestId, long index, String firstUse) {
    super(
        "Record %d has the id %s, and so has %s, which is different. Only one of them would count."
            .formatted(index + 1, CanonicalJson.string(requestId), firstUse));
  }
}
