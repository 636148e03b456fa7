package muster.hub.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import muster.io.address.AddressBook;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.Roster;
import muster.protocol.node.Event;
import muster.protocol.wire.HubMessage.Refused;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;

/** A hub's network with no node behind it: events go to a queue, and pulls get empty answers. */
final class Station implements AutoCloseable {
  final Network network;
  final Set<Integer> linkedHubs = ConcurrentHashMap.newKeySet();
  final Set<Long> unitSessions = ConcurrentHashMap.newKeySet();
  private final Port port;
  private final Threads threads = new Threads();
  private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();

  Station(SigningKey key, LinkHooks hooks) throws IOException {
    this(key, hooks, AddressBook.on(null));
  }

  Station(SigningKey key, LinkHooks hooks, AddressBook addresses) throws IOException {
    this(
        key,
        hooks,
        addresses,
        new Refused(Refused.Cause.NOT_ENROLLED, "nobody joins at a station"));
  }

  Station(SigningKey key, LinkHooks hooks, AddressBook addresses, Message toJoiners)
      throws IOException {
    port = new Port(hooks, Thread.currentThread().getThreadGroup());
    network =
        new Network(
            threads,
            port,
            addresses,
            key,
            hooks,
            this::take,
            pull -> new PeerMessage.Pulled(pull.id(), List.of()),
            _ -> List.of(toJoiners),
            _ -> {},
            (_, _) -> {});
  }

  private void take(Event event) {
    switch (event) {
      case Event.PeerUp(int hub) -> linkedHubs.add(hub);
      case Event.PeerDown(int hub) -> linkedHubs.remove(hub);
      case Event.UnitUp(long session, long _) -> unitSessions.add(session);
      case Event.UnitDown(long session) -> unitSessions.remove(session);
      default -> {}
    }
    events.add(event);
  }

  Future<?> every(long millis, Runnable onLoop) {
    return threads.loop().scheduleWithFixedDelay(onLoop, 0, millis, TimeUnit.MILLISECONDS);
  }

  /** Returns the port. */
  int listen(int number) throws IOException {
    return ((InetSocketAddress)
            network
                .listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), number))
                .localAddress())
        .getPort();
  }

  void enrol(Roster roster, Integer... peers) {
    run(links -> links.enrol(roster, List.of(peers)));
  }

  void run(Consumer<Network> action) {
    threads.loop().submit(() -> action.accept(network)).syncUninterruptibly();
  }

  /** The next event of this type. Earlier events are dropped. */
  <T extends Event> T await(Class<T> type) throws InterruptedException {
    while (true) {
      Event event = events.poll(60, TimeUnit.SECONDS);
      assertThat(event).as("an event of type %s", type.getSimpleName()).isNotNull();
      if (type.isInstance(event)) {
        return type.cast(event);
      }
    }
  }

  boolean has(Event event) {
    return events.contains(event);
  }

  @Override
  public void close() throws IOException {
    port.close();
    threads.close();
  }
}
