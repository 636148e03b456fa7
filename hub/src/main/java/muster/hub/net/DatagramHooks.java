package muster.hub.net;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sees a hub's datagrams, on the port's thread. A buffer is good only during the call. A copy of it
 * may be passed on later, from any thread.
 */
public interface DatagramHooks {
  default void leaving(Remote remote, ByteBuffer packet, Consumer<ByteBuffer> pass) {
    pass.accept(packet);
  }

  default void arriving(Remote remote, ByteBuffer packet, Consumer<ByteBuffer> pass) {
    pass.accept(packet);
  }

  /** What to pass on in place of a part of another hub's bundle; null for nothing. */
  default @Nullable ByteBuffer relayed(ByteBuffer chunk) {
    return chunk;
  }
}
