package muster.hub.datagram;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Sees a hub's datagrams, on the port's thread. A buffer is good only during the call. A copy of it
 * may be passed on later, from any thread. A line has its hub's id, or a number that a unit was
 * given.
 */
public interface DatagramHooks {
  /** Passes a copy on after a delay, as a distant link would. */
  static void passLater(ByteBuffer packet, long millis, Consumer<ByteBuffer> pass) {
    ByteBuffer copy = ByteBuffer.allocate(packet.remaining()).put(packet).flip();
    CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(() -> pass.accept(copy));
  }

  default void leaving(int line, ByteBuffer packet, Consumer<ByteBuffer> pass) {
    pass.accept(packet);
  }

  default void arriving(int line, ByteBuffer packet, Consumer<ByteBuffer> pass) {
    pass.accept(packet);
  }
}
