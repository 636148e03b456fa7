package muster.hub;

import io.netty.channel.Channel;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import muster.hub.net.Network;
import muster.io.os.BackgroundJobs;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the hub listening at the address that its roster gives it. A hub that has lost its disk
 * starts with the roster of its enrolment, and learns of a later address only from its peers.
 */
final class RosterPort implements AutoCloseable {
  private final Network network;
  private final HubInfo enrolled;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("port").daemon().factory());
  private volatile Channel listening;
  private volatile InetSocketAddress address;
  private @Nullable InetSocketAddress refused;

  /**
   * With a {@code fixed} address, the roster has no say. A hub that is {@code lost} starts though
   * its port is taken, since that may no longer be its own.
   */
  RosterPort(
      Network network,
      @Nullable InetSocketAddress fixed,
      HubInfo enrolled,
      Roster first,
      boolean lost,
      Supplier<@Nullable HubView> views)
      throws IOException {
    this.network = network;
    this.enrolled = enrolled;
    address = fixed == null ? addressOf(selfIn(first)) : fixed;
    try {
      listening = network.listen(address);
    } catch (IOException e) {
      if (fixed != null || !lost) {
        throw e;
      }
      address = anyPort();
      listening = network.listen(address);
    }
    if (fixed == null) {
      Duration gap = Duration.ofSeconds(1);
      BackgroundJobs.repeat(
          timer, "move to the port in the roster", gap, gap, () -> follow(views.get()));
    }
  }

  int port() {
    return ((InetSocketAddress) listening.localAddress()).getPort();
  }

  private void follow(@Nullable HubView view) {
    InetSocketAddress wanted = view == null ? address : addressOf(selfIn(view.roster()));
    if (wanted.equals(address)) {
      return;
    }
    try {
      // The old address may overlap the new one, or be the one that another hub here is to take.
      if (address.getPort() != 0) {
        moveTo(anyPort());
      }
      moveTo(wanted);
      Hub.LOG.log(Level.INFO, "Listening on port " + port() + ", as the roster now says");
    } catch (IOException e) {
      if (!wanted.equals(refused)) {
        refused = wanted;
        Hub.LOG.log(Level.WARNING, e.getMessage() + " Until then it can only dial others.");
      }
    }
  }

  private InetSocketAddress anyPort() {
    return new InetSocketAddress(address.getAddress(), 0);
  }

  private void moveTo(InetSocketAddress next) throws IOException {
    Channel opened = network.listen(next);
    listening.close().awaitUninterruptibly();
    listening = opened;
    address = next;
  }

  private HubInfo selfIn(Roster roster) {
    return Objects.requireNonNullElse(roster.hubWithKey(enrolled.key()), enrolled);
  }

  /** A public address may belong to a router, so only a loopback one is bound as it stands. */
  private static InetSocketAddress addressOf(HubInfo self) {
    boolean local = self.dialledHost().matches("localhost|127\\.[0-9.]+|::1");
    return local
        ? new InetSocketAddress(self.dialledHost(), self.port())
        : new InetSocketAddress(self.host().equals(HubInfo.NO_HOST) ? 0 : self.port());
  }

  @Override
  public void close() {
    timer.close();
  }
}
