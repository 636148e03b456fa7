package muster.cli.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds loopback ports for a cluster that lives only for a while. A stopped hub's port looks free,
 * so each process keeps to a range of its own, and goes through it in turn.
 */
public final class FreePorts {
  private static final int LOWEST = 20_000;

  /** They end below 32,768, from where Linux gives ports to sockets that dial. */
  private static final int RANGES = 48;

  private static final int RANGE_PORTS = 266;

  /** Holds the first port of this process's range for as long as it runs. */
  private static @Nullable ServerSocket claim;

  private static int next;

  private FreePorts() {}

  /** The first of {@code count} consecutive ports that nobody is listening on. */
  public static synchronized int consecutive(int count) throws IOException {
    if (claim == null) {
      claim = claimRange();
    }
    int start = claim.getLocalPort() + 1;
    for (int passed = 0; passed < RANGE_PORTS; passed += count) {
      int first = next + count < RANGE_PORTS ? start + next : start;
      next = first - start + count;
      if (IntStream.range(first, first + count).allMatch(FreePorts::isFree)) {
        return first;
      }
    }
    throw new IOException("Found no " + count + " free ports in a row. Stop some other servers.");
  }

  private static ServerSocket claimRange() throws IOException {
    int first = ThreadLocalRandom.current().nextInt(RANGES);
    for (int i = 0; i < RANGES; i++) {
      int port = LOWEST + (first + i) % RANGES * RANGE_PORTS;
      try {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
      } catch (BindException _) {
        // Another process has this range.
      }
    }
    throw new IOException("Found no free range of ports. Stop some other trial clusters.");
  }

  private static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
        DatagramSocket _ = new DatagramSocket(port, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
