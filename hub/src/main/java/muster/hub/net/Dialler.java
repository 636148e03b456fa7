package muster.hub.net;

import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import muster.proof.crypto.VerifyingKey;
import muster.proof.roster.HubInfo;
import muster.protocol.runner.Dialling;
import org.jspecify.annotations.Nullable;

/**
 * Dials one hub, with back-off and jitter, until it is stopped or the hub takes the connection. A
 * hub says that it does with a ping, and that it does not with a refusal. Attempts take the hub's
 * addresses in turn, and never overlap, since a hub keeps only its newest connection.
 */
final class Dialler implements TlsConnection.Owner {

  private final Links links;
  private final HubInfo hub;

  private final Consumer<TlsConnection> connected;
  private final Dialling pace = new Dialling(new SplittableRandom());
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
    dialAfter(pace.pauseMillis(refused));
  }

  private void dialAfter(int millis) {
    if (!stopped && !links.threads().loop().isShuttingDown()) {
      int jittered = pace.jittered(millis);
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
            pace.connectMillis(Purpose.HUB.deadAfterMillis),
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
