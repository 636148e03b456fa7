package muster.client.read;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.io.InputStream;
import muster.api.ApiJson;
import muster.proof.codec.MalformedException;

/** Reads the bodies of a hub's replies, within a limit. */
final class HubReplies {
  /** No reply but an audit stream or an export may be larger. */
  static final int MAX_REPLY_BYTES = 256 << 20;

  static final String NOT_A_HUB = "The reply is not from a Muster hub. Check the url in api.json.";

  private HubReplies() {}

  static <T> T json(InputStream reply, Class<T> type) throws IOException {
    return json(whole(reply), type);
  }

  static <T> T json(byte[] reply, Class<T> type) throws IOException {
    try {
      return ApiJson.MAPPER.readValue(reply, type);
    } catch (JsonProcessingException e) {
      throw new IOException(NOT_A_HUB, e);
    }
  }

  static byte[] whole(InputStream reply) throws IOException {
    try (reply) {
      byte[] bytes = reply.readNBytes(MAX_REPLY_BYTES + 1);
      if (bytes.length > MAX_REPLY_BYTES) {
        throw new IOException("The hub's reply is over 256 MiB. Ask for a smaller page.");
      }
      return bytes;
    }
  }

  static IOException willNotDo(String what, MalformedException flaw) {
    return new IOException(
        "The hub's %s will not do: %s. Ask another hub.".formatted(what, flaw.getMessage()), flaw);
  }
}
