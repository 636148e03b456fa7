package muster.hub.net;

import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.Wire;

/** Messages as they go on a link. */
final class Frames {
  private Frames() {}

  static byte[] encode(Message message) {
    byte[] plain = Wire.encode(message);
    // A unit's client is plain Java, with no zstd.
    return message instanceof PeerMessage && message.carriesRecords()
        ? Compression.squeeze(plain)
        : plain;
  }

  /**
   * @throws MalformedException if it is not exactly one message
   */
  static Message decode(byte[] body) {
    return Wire.decode(Compression.expand(body));
  }
}
