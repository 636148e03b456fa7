package muster.hub.net;

import io.netty.channel.Channel;
import java.util.function.Consumer;
import muster.protocol.wire.Message;
import org.jspecify.annotations.Nullable;

/** Sees a hub's connections to hubs and units. These calls are made on the node's event loop. */
public interface LinkHooks extends DatagramHooks {
  LinkHooks NONE = new LinkHooks() {};

  /**
   * A socket has been accepted, or is about to be dialled. Its pipeline is built and no byte has
   * passed. A handler that is added first sees the encrypted bytes.
   *
   * @param holdReads stops, or resumes, the reading of the socket
   */
  default void opened(Channel channel, Consumer<Boolean> holdReads) {}

  /** Follows {@link #opened} at once when dialling, and after the handshake when accepting. */
  default void identified(Channel channel, Remote remote) {}

  /**
   * What to send in place of a message of the node's or an answer to a pull; null for nothing. It
   * is called on any thread, and for a bundle only until one of its hubs is to get something.
   */
  default @Nullable Message outgoing(Remote remote, Message message) {
    return message;
  }
}
