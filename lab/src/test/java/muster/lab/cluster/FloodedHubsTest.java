package muster.lab.cluster;

import static muster.lab.cluster.Typed.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import muster.cli.cluster.ClusterFolder;
import muster.cli.cluster.FreePorts;
import muster.cli.shell.Exit;
import muster.client.unit.Connector;
import muster.client.unit.TlsConnector;
import muster.hub.Hub;
import muster.hub.HubFolder;
import muster.hub.HubOptions;
import muster.hub.HubParts;
import muster.io.folder.ClusterPlan;
import muster.lab.lie.ExtremeMessages;
import muster.proof.log.Entry;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.protocol.node.Effect;
import muster.protocol.node.Node;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.UnitMessage;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Four hub processes, with the default heap, are flooded with {@link ExtremeMessages} by a fifth
 * and by a unit. {@code -Dmuster.flood.seed=N} gives other messages. {@code ExtremeMessagesTest}
 * does the like in the simulator.
 */
class FloodedHubsTest {
  private static final int LIAR = 4;
  private static final List<Integer> VICTIMS = List.of(0, 1);
  private static final int ROUNDS = 6;
  private static final Duration EACH_MESSAGE = Duration.ofMillis(400);

  /** The hubs' logs say why one ended. */
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path temp;

  private final ClusterPlan plan =
      ClusterPlan.of(ClusterPlan.loopback(5, FreePorts.consecutive(5)), 3, 1, 1);
  private final Roster roster = Roster.of(plan.signedRoster().records());
  private final long stolen = roster.units().get(1).id();
  private final AtomicReference<Message> lie = new AtomicReference<>(new Message.Ping());
  private final AtomicInteger decisions = new AtomicInteger();
  private volatile boolean over;

  FloodedHubsTest() throws IOException {}

  @Test
  void noHubEndsAndAnHonestUnitGoesOnSavingAndDeciding() throws Exception {
    Path root = temp.resolve("cluster");
    ClusterFolder cluster = ClusterFolder.create(root, plan);
    HubFolder folder = HubFolder.open(Files.move(cluster.hub(LIAR), temp.resolve("liar")));
    Path record = Files.writeString(temp.resolve("record"), RunningHubsTest.ROAD_CLOSED);
    try (Hub liar =
        Hub.start(folder, HubOptions.DEFAULT, HubParts.real(folder).withNode(this::lying))) {
      succeed("up", root);
      ExtremeMessages messages =
          new ExtremeMessages(
              new SplittableRandom(Long.getLong("muster.flood.seed", 1)),
              plan.keyOf("h" + LIAR),
              liar::view,
              plan.keyOf("u1"),
              stolen);
      succeed("append", cluster.unit(0), record, "--wait=60s");
      CompletableFuture<Void> flood = CompletableFuture.runAsync(() -> flood(messages));

      while (!flood.isDone()) {
        Path hub = cluster.hub(decisions.getAndIncrement() % LIAR);
        succeed("append", cluster.unit(0), record, "--wait=60s");
        succeed(
            "decide",
            cluster.unit(0),
            "--hub=" + hub,
            "--ref=T" + decisions,
            "--fresh=60s",
            "--wait=60s",
            "--require=road:R12:state=closed");
      }
      flood.get();
      assertThat(decisions).hasValueGreaterThan(LIAR);
      for (int hub = 0; hub < LIAR; hub++) {
        succeed("prove", cluster.hub(hub), "--fresh=60s", "-o", temp.resolve("proof"));
      }
    } finally {
      over = true;
      muster("down", root);
    }
  }

  private void flood(ExtremeMessages messages) {
    for (int round = 0; round < ROUNDS || (decisions.get() <= LIAR && !over); round++) {
      for (Class<?> type : ExtremeMessages.types()) {
        byte[] frame = messages.frame(type, round);
        lie.set(Wire.decode(frame));
        long endNanos = System.nanoTime() + EACH_MESSAGE.toNanos();
        while (System.nanoTime() < endNanos) {
          sendAsUnit(frame, endNanos);
        }
      }
    }
  }

  private void sendAsUnit(byte[] frame, long endNanos) {
    HubInfo hub = roster.hub(VICTIMS.getFirst());
    try (Socket socket = new Socket(hub.host(), hub.port())) {
      closeAt(socket, endNanos);
      try (Connector.Link link = TlsConnector.secure(socket, plan.keyOf("u1"), hub.key())) {
        closeAt(link, endNanos);
        Thread.startVirtualThread(() -> discardAnswers(link));
        link.send(
            List.of(
                Wire.encode(new UnitMessage.Hello(roster.entry(), Entry.empty(stolen), false))));
        while (System.nanoTime() < endNanos) {
          if (link.hasRoom()) {
            link.send(List.of(frame));
          } else {
            LockSupport.parkNanos(1_000_000);
          }
        }
      }
    } catch (IOException _) {
      // The hub has hung up, as it should on most of these.
    }
  }

  private static void discardAnswers(Connector.Link link) {
    try {
      while (true) {
        link.receive();
      }
    } catch (IOException _) {
      // The sender finds out too.
    }
  }

  /** A hub may stop reading, and then only closing ends a handshake or a send. */
  private static void closeAt(Closeable open, long endNanos) {
    Thread.startVirtualThread(() -> {
      try (open) {
        Thread.sleep(Duration.ofNanos(endNanos - System.nanoTime()));
      } catch (IOException | InterruptedException _) {
        // It is closed either way.
      }
    });
  }

  /** Sends the present lie at every event, which is as often as the links take it. */
  private Node lying(Node real) {
    return (event, now) -> {
      List<Effect> effects = new ArrayList<>(real.handle(event, now));
      Message told = lie.get();
      if (told instanceof PeerMessage.Bundle bundle) {
        effects.add(new Effect.Broadcast(VICTIMS, bundle));
      }
      VICTIMS.forEach(victim -> effects.add(new Effect.ToPeer(victim, told)));
      effects.add(new Effect.WakeAt(now.monotonicNanos() + 1_000_000));
      return effects;
    };
  }

  private static void succeed(Object... words) {
    Typed typed = muster(words);
    assertThat(typed.exitCode()).as(typed.toString()).isEqualTo(Exit.DONE);
  }
}
