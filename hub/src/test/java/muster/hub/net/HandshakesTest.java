package muster.hub.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import javax.net.ssl.SSLEngine;
import muster.io.tls.Tls;
import muster.proof.crypto.SigningKey;
import org.junit.jupiter.api.Test;

class HandshakesTest {
  private final Deque<Runnable> worker = new ArrayDeque<>();
  private final List<Integer> restsMillis = new ArrayList<>();
  private final Deque<Runnable> timers = new ArrayDeque<>();
  private final Handshakes handshakes =
      new Handshakes(
          worker::add,
          (millis, task) -> {
            restsMillis.add(millis);
            timers.add(task);
          });
  private final List<String> done = new ArrayList<>();

  @Test
  void handshakesFinishWhileCallersComeFasterThanTheyCanBeServed() {
    Deque<Handshakes.Handshake> door = new ArrayDeque<>();
    for (int turn = 0; turn < 1_000; turn++) {
      for (int caller = 0; caller < 3; caller++) {
        Handshakes.Handshake handshake = handshakes.open(false);
        handshake.execute(() -> handshake.execute(() -> done.add("admitted")));
        door.add(handshake);
        if (door.size() > 50) {
          door.remove().abandon();
        }
      }
      worker.remove().run();
      endRest();
    }
    assertThat(done).as("two steps each, and none wasted").hasSize(500);
  }

  @Test
  void ownDialsGoFirstAndClosedConnectionsCostNothing() {
    handshakes.open(false).execute(() -> done.add("old"));
    handshakes.open(true).execute(() -> done.add("dialled"));
    handshakes.open(false).execute(() -> done.add("new"));
    Handshakes.Handshake closed = handshakes.open(false);
    closed.execute(() -> done.add("closed"));
    closed.abandon();
    finish();
    assertThat(done).containsExactly("dialled", "new", "old");
  }

  @Test
  void hubsAndOthersTakeTurns() {
    for (String caller : List.of("hub 1", "hub 2", "hub 3", "unit 1", "unit 2", "unit 3")) {
      Handshakes.Handshake handshake = handshakes.open(false);
      SSLEngine engine = dialling(caller.startsWith("hub"));
      EmbeddedChannel listener = new EmbeddedChannel(new HubClaim(handshake::claimedByHub));
      ByteBuf hello = new EmbeddedChannel(new SslHandler(engine)).readOutbound();
      listener.writeInbound(hello);
      assertThat(listener.finishAndReleaseAll()).as("the hello is passed on").isTrue();
      handshake.execute(() -> done.add(caller));
    }
    finish();
    assertThat(done).containsExactly("hub 3", "unit 3", "hub 2", "unit 2", "hub 1", "unit 1");
  }

  @Test
  void arrivalsAreFurtherApartWhileTheHubLagsAndNothingElseWaitsForThat() {
    Handshakes.Handshake first = handshakes.open(false);
    handshakes.open(false).execute(() -> done.add("third"));
    handshakes.open(false).execute(() -> done.add("second"));
    first.execute(() -> first.execute(() -> done.add("first, finished")));
    work();
    handshakes.open(true).execute(() -> done.add("dialled"));
    work();
    assertThat(done).containsExactly("first, finished", "dialled");

    for (int lagMillis : List.of(3, 500)) {
      handshakes.lags(lagMillis);
      endRest();
      work();
    }
    assertThat(done).endsWith("second", "third");
    assertThat(restsMillis).containsExactly(2, 5, 10);
  }

  private void work() {
    while (!worker.isEmpty()) {
      worker.remove().run();
    }
  }

  private void endRest() {
    if (!timers.isEmpty()) {
      timers.remove().run();
    }
  }

  private void finish() {
    while (!worker.isEmpty()) {
      worker.remove().run();
      endRest();
    }
  }

  private static SSLEngine dialling(boolean asHub) {
    SigningKey key = SigningKey.generate(new SecureRandom());
    return new Tls(key)
        .dialling(key.verifyingKey(), asHub ? Purpose.HUB_PROTOCOLS : List.of(Tls.UNIT_PROTOCOL));
  }
}
