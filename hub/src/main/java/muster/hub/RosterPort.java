package muster.hub;

import io.netty.channel.Channel;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import muster.hub.net.Network;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the hub listening at the port that its roster gives it. A hub that has lost its disk starts
 * with the roster of its enrolment, and learns of a later port only from its peers.
 */
final class RosterPort implements AutoCloseable {
  private final Network network;
  private final HubInfo enrolled;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("port").daemon().factory());
  private Channel listening;
  private volatile int port;
  private int refusedPort;

  /** With a {@code fixed} address, the roster has no say. */
  RosterPort(
      Network network,
      @Nullable InetSocketAddress fixed,
      HubInfo enrolled,
      Roster first,
      Supplier<@Nullable HubView> views)
      throws IOException {
    this.network = network;
    this.enrolled = enrolled;
    InetSocketAddress address = fixed == null ? addressOf(selfIn(first)) : fixed;
    listening = network.listen(address);
    port = address.getPort();
    if (fixed == null) {
      var _ = timer.scheduleWithFixedDelay(() -> follow(views.get()), 1, 1, TimeUnit.SECONDS);
    }
  }

  int port() {
    return port;
  }

  private void follow(@Nullable HubView view) {
    HubInfo self = view == null ? null : selfIn(view.roster());
    if (self == null || self.port() == port) {
      return;
    }
    try {
      Channel next = network.listen(addressOf(self));
      listening.close().awaitUninterruptibly();
      listening = next;
      port = self.port();
      Hub.LOG.log(Level.INFO, "Listening on port " + port + ", as the roster now says");
    } catch (IOException e) {
      if (refusedPort != self.port()) {
        refusedPort = self.port();
        Hub.LOG.log(Level.WARNING, e.getMessage() + " It stays on port " + port + " until then.");
      }
    }
  }

  private HubInfo selfIn(Roster roster) {
    return Objects.requireNonNullElse(roster.hubWithKey(enrolled.key()), enrolled);
  }

  /** A public address may belong to a router, so only a loopback one is bound as it stands. */
  private static InetSocketAddress addressOf(HubInfo self) {
    boolean local = self.host().matches("localhost|127\\.[0-9.]+|::1");
    return local
        ? new InetSocketAddress(self.host(), self.port())
        : new InetSocketAddress(self.port());
  }

  @Override
  public void close() {
    timer.close();
  }
}
