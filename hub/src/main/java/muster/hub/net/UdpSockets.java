package muster.hub.net;

import static java.net.StandardSocketOptions.SO_REUSEADDR;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import jdk.net.ExtendedSocketOptions;
import org.jspecify.annotations.Nullable;

/**
 * The sockets of one UDP port. One that listens on every address sends from whichever the route
 * gives, and a caller that used another would drop its packets. Such an address gets a socket too.
 */
final class UdpSockets implements AutoCloseable {
  /** Enough for a pause of 100 ms at 20,000 records a second. */
  static final int WANTED_BUFFER_BYTES = 4 << 20;

  private static final int MAX_ADDRESSES = 32;

  private final Selector selector;
  private final DatagramChannel main;
  private final Map<InetAddress, DatagramChannel> byAddress = new ConcurrentHashMap<>();
  private final List<DatagramChannel> all = new CopyOnWriteArrayList<>();
  private int nextToRead;

  UdpSockets(Selector selector) throws IOException {
    this.selector = selector;
    this.main = open();
    all.add(main);
  }

  void bind(InetSocketAddress address) throws IOException {
    main.bind(address);
  }

  boolean isBound() throws IOException {
    return main.getLocalAddress() != null;
  }

  boolean hasSmallBuffer() throws IOException {
    return main.getOption(StandardSocketOptions.SO_RCVBUF) < WANTED_BUFFER_BYTES;
  }

  /**
   * The address to send from, to a caller who has reached this hub at {@code local}. Null if the
   * route gives that anyway, or it cannot be had. Call it on the thread that reads.
   */
  @Nullable InetAddress sourceFor(InetAddress local, InetSocketAddress caller) {
    try {
      if (!byAddress.containsKey(local)
          && byAddress.size() < MAX_ADDRESSES
          && main.getLocalAddress() instanceof InetSocketAddress bound
          && bound.getAddress().isAnyLocalAddress()
          && !local.equals(routedSource(caller))) {
        add(new InetSocketAddress(local, bound.getPort()));
      }
    } catch (IOException | UncheckedIOException _) {
      // The link then stays inside its TLS connection.
    }
    return byAddress.containsKey(local) ? local : null;
  }

  /** False if the socket has no room for the packet now. */
  boolean send(ByteBuffer packet, @Nullable InetAddress source, SocketAddress target) {
    try {
      return (source == null ? main : byAddress.getOrDefault(source, main)).send(packet, target)
          > 0;
    } catch (IOException _) {
      // No route, like a packet too large for the link, is one more way to lose it.
      return true;
    }
  }

  /** Reads a packet from the next socket that has one, and gives its sender. */
  @Nullable SocketAddress receive(ByteBuffer into) throws IOException {
    try {
      for (int left = all.size(); left > 0; left--) {
        nextToRead = (nextToRead + 1) % all.size();
        SocketAddress sender = all.get(nextToRead).receive(into);
        if (sender != null) {
          return sender;
        }
      }
    } catch (ClosedChannelException _) {
      // The port has just moved.
    }
    return null;
  }

  @Override
  public synchronized void close() throws IOException {
    for (DatagramChannel socket : all) {
      socket.close();
    }
  }

  /** The port may be shared only for this moment, so that no other program can take its packets. */
  private synchronized void add(InetSocketAddress address) throws IOException {
    DatagramChannel socket = open();
    try {
      main.setOption(SO_REUSEADDR, true);
      socket.setOption(SO_REUSEADDR, true).bind(address).setOption(SO_REUSEADDR, false);
      all.add(socket);
      byAddress.put(address.getAddress(), socket);
    } catch (IOException e) {
      socket.close();
      throw e;
    } finally {
      main.setOption(SO_REUSEADDR, false);
    }
  }

  /** Connecting a UDP socket sends nothing. */
  private static InetAddress routedSource(InetSocketAddress target) throws IOException {
    try (DatagramSocket probe = new DatagramSocket()) {
      probe.connect(target);
      return probe.getLocalAddress();
    }
  }

  private DatagramChannel open() throws IOException {
    DatagramChannel opened = DatagramChannel.open();
    opened.setOption(StandardSocketOptions.SO_RCVBUF, WANTED_BUFFER_BYTES);
    opened.setOption(StandardSocketOptions.SO_SNDBUF, WANTED_BUFFER_BYTES);
    // A probe must not pass as fragments (RFC 8899, 4.5).
    opened.setOption(ExtendedSocketOptions.IP_DONTFRAGMENT, true);
    opened.configureBlocking(false).register(selector, SelectionKey.OP_READ);
    return opened;
  }
}
