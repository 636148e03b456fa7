package muster.hub.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import java.lang.System.Logger;
import java.nio.ByteBuffer;

/** Sets up each TCP socket for the packets that it carries where UDP is blocked. */
final class SocketTuning {
  private static final Logger LOG = System.getLogger("muster.hub.net");

  private static final int NAME_BYTES = 16;
  private static final RawUnixChannelOption TCP_CONGESTION =
      new RawUnixChannelOption("TCP_CONGESTION", 6, 13, NAME_BYTES);
  private static final ByteBuffer BBR =
      ByteBuffer.allocateDirect(NAME_BYTES).put("bbr".getBytes(US_ASCII)).clear();

  /** What the kernel holds unsent, and what Netty holds, cannot be overtaken. */
  private static final long UNSENT_IN_KERNEL_BYTES = 32 << 10;

  private static final WriteBufferWaterMark UNSENT_IN_NETTY =
      new WriteBufferWaterMark(16 << 10, 32 << 10);

  private volatile boolean bbrMissing;

  void tune(Channel socket) {
    socket.config().setOption(ChannelOption.TCP_NODELAY, true);
    socket.config().setWriteBufferWaterMark(UNSENT_IN_NETTY);
    trySet(socket, EpollChannelOption.TCP_NOTSENT_LOWAT, UNSENT_IN_KERNEL_BYTES);
    useBbr(socket);
  }

  void useBbr(Channel socket) {
    if (!trySet(socket, TCP_CONGESTION, BBR.duplicate()) && !bbrMissing) {
      bbrMissing = true;
      LOG.log(
          Logger.Level.WARNING,
          "BBR is missing, so a link whose UDP is blocked will collapse at about 1% packet loss."
              + " Run the hub on x86-64 Linux, run `modprobe tcp_bbr`, and add bbr to the sysctl"
              + " net.ipv4.tcp_allowed_congestion_control.");
    }
  }

  private static <T> boolean trySet(Channel socket, ChannelOption<T> option, T value) {
    try {
      return socket.config().setOption(option, value);
    } catch (ChannelException _) {
      return false;
    }
  }
}
