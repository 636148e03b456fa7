package muster.hub.net;

import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import muster.proof.crypto.VerifyingKey;
import muster.proof.roster.HubInfo;
import org.jspecify.annotations.Nullable;

/**
 * Dials one hub, with back-off and jitter, until it is stopped or the hub takes the connection. A
 * hub says that it does with a ping, and that it does not with a refusal. Attempts take the hub's
 * addresses in turn, and never overlap, since a hub keeps only its newest connection.
 */
final class Dialler implements TlsConnection.Owner {
  private static final int FIRST_PAUSE_MILLIS = 100;

  /** Short, because a failed attempt is one packet and a healed link should be found soon. */
  private static final int MAX_PAUSE_MILLIS = 2_000;

  /** Longer, because each refusal costs both hubs a handshake. */
  private static final int REFUSED_PAUSE_MILLIS = 10_000;

  /**
   * A fresh attempt finds a healed link sooner than TCP's own repeats do. Every second one waits as
   * long as an open link may be silent, so any path that can keep a link can also make one.
   */
  private static final int CONNECT_MILLIS = 3_500;

  private final Links links;
  private final HubInfo hub;

  private final Consumer<TlsConnection> connected;
  private int pauseMillis = FIRST_PAUSE_MILLIS;
  private int attempts;
  private boolean stopped;
  private @Nullable Future<?> timer;
  private @Nullable TlsConnection attempt;
  private @Nullable InetAddress address;
  private String lastRefusal = "";

  /** Makes the first attempt after the delay. */
  Dialler(Links links, HubInfo hub, int delayMillis, Consumer<TlsConnection> connected) {
    this.links = links;
    this.hub = hub;

    this.connected = connected;
    dialAfter(delayMillis);
  }

  /**
   * Makes no more attempts. One that is under way goes on, since the other end may already have
   * chosen it over the connection that this end has.
   */
  void stop() {
    stopped = true;
    if (timer != null) {
      timer.cancel(false);
    }
  }

  @Override
  public void secured(
      TlsConnection connection,
      VerifyingKey key,
      @Nullable String version,
      @Nullable Purpose purpose) {
    boolean outdated = Purpose.refuses(purpose, version, links.roster().get());
    links.versions().put(key, new PeerVersion(version, outdated));
    if (outdated) {
      connection.refuse(Purpose.OUTDATED);
    }
  }

  @Override
  public void pinged(TlsConnection connection) {
    attempt = null;
    connected.accept(connection);
  }

  @Override
  public void ended(TlsConnection connection, String reason, boolean refused) {
    attempt = null;
    if (refused && !reason.equals(lastRefusal)) {
      lastRefusal = reason;
      links
          .refusals()
          .write(
              "No link to %s at %s:%d: %s".formatted(hub.name(), hub.host(), hub.port(), reason));
    }
    if (refused) {
      links.refusedBy().accept(hub);
    }
    retry(refused);
  }

  private void retry(boolean refused) {
    if (address != null) {
      links.addresses().failed(hub.host(), address);
    }
    pauseMillis = Math.min(2 * pauseMillis, refused ? REFUSED_PAUSE_MILLIS : MAX_PAUSE_MILLIS);
    dialAfter(pauseMillis);
  }

  private void dialAfter(int millis) {
    if (!stopped && !links.threads().loop().isShuttingDown()) {
      int jittered = ThreadLocalRandom.current().nextInt(millis / 2, millis + 1);
      timer = links.threads().loop().schedule(this::lookUp, jittered, TimeUnit.MILLISECONDS);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A look-up does not fail, and may find nothing.
  private void lookUp() {
    links
        .addresses()
        .lookUp(hub.host())
        .thenAccept(addresses -> links.threads().onLoop(() -> dial(addresses)));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The listener is the use of the result.
  private void dial(List<InetAddress> addresses) {
    if (stopped || addresses.isEmpty()) {
      retry(false);
      return;
    }
    address = addresses.getFirst();
    links
        .sockets()
        .dial(
            hub,
            new InetSocketAddress(address, hub.port()),
            ++attempts % 2 == 0 ? Purpose.HUB.deadAfterMillis : CONNECT_MILLIS,
            this,
            connection -> attempt = connection)
        .addListener(result -> {
          if (!result.isSuccess()) {
            failed(result.cause());
          }
        });
  }

  private void failed(Throwable cause) {
    if (attempt != null) {
      attempt.close(TlsConnection.describe(cause));
    } else if (timer == null || timer.isDone()) {
      // Not even a socket could be made, so no connection will report its end.
      retry(false);
    }
  }
}
