package muster.lab.timed;

import java.util.Arrays;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/**
 * Decodes each message once for all the hubs that get the same bytes, so that they share its
 * records and their hashes. Threads use it with no lock: a race can only cost a second decoding.
 */
final class SharedMessages {
  private static final int SLOTS = 1 << 12;

  /** Smaller ones cost less to decode than to keep, and larger ones go to one hub. */
  private static final int MIN_BYTES = 256;

  private static final int MAX_BYTES = 512 << 10;
  private static final int SAMPLES = 64;

  @SuppressWarnings("ArrayRecordComponent") // Compared by content, below.
  private record Decoded(byte[] bytes, Message message) {}

  private final @Nullable Decoded[] slots = new Decoded[SLOTS];

  /** The caller must not change the bytes afterwards. */
  Message decode(byte[] bytes) {
    if (bytes.length < MIN_BYTES || bytes.length > MAX_BYTES) {
      return Wire.decode(bytes);
    }
    int hash = bytes.length;
    for (int i = 1; i <= SAMPLES; i++) {
      hash = 31 * hash + bytes[bytes.length - i];
    }
    Decoded known = slots[hash & (SLOTS - 1)];
    if (known != null && Arrays.equals(known.bytes, bytes)) {
      return known.message;
    }
    Message message = Wire.decode(bytes);
    if (message instanceof PeerMessage.Bundle) {
      slots[hash & (SLOTS - 1)] = new Decoded(bytes, message);
    }
    return message;
  }
}
