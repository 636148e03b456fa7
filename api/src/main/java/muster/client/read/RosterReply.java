package muster.client.read;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import muster.io.transfer.TransferReader;
import muster.proof.codec.MalformedException;

/** A hub's reply to {@code /v1/roster}: a transfer file with its roster and its frontier. */
final class RosterReply {
  interface Part<T> {
    T read(TransferReader file) throws IOException;
  }

  private RosterReply() {}

  static <T> T read(ReadConnection hub, Part<T> part) throws IOException {
    try (var file = new TransferReader(hub.open("/v1/roster", Map.of(), null, Duration.ZERO))) {
      return part.read(file);
    } catch (MalformedException e) {
      throw new IOException(
          "The hub's reply will not do: " + e.getMessage() + ". Ask another hub.", e);
    }
  }
}
