package muster.depot.phone;

import java.io.Closeable;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import muster.depot.http.LocalConnection;
import muster.io.os.BackgroundJobs;

/** Each phone's open connections. No phone takes all the places, and a revoked one keeps none. */
public final class PhoneConnections implements Closeable {
  public static final int MAX_OF_A_PHONE = 64;

  private final Devices devices;
  private final Map<Devices.Login, SequencedSet<LocalConnection>> open = new HashMap<>();
  private final ScheduledExecutorService sweeper =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("phone-sweep").factory());

  PhoneConnections(Devices devices) {
    this.devices = devices;
    Duration gap = Duration.ofSeconds(1);
    BackgroundJobs.repeat(sweeper, "hang up on revoked phones", gap, gap, this::closeRevoked);
  }

  /** Notes a request. If the phone has too many connections, the one longest unused is closed. */
  synchronized void use(Devices.Login phone, LocalConnection connection) {
    SequencedSet<LocalConnection> own = open.computeIfAbsent(phone, _ -> new LinkedHashSet<>());
    own.removeIf(LocalConnection::isClosed);
    own.addLast(connection);
    if (own.size() > MAX_OF_A_PHONE) {
      own.removeFirst().close();
    }
  }

  @Override
  public void close() {
    sweeper.shutdownNow();
  }

  private void closeRevoked() {
    connected().stream().filter(phone -> !devices.admits(phone)).forEach(this::hangUp);
  }

  private synchronized List<Devices.Login> connected() {
    open.values().removeIf(own -> own.stream().allMatch(LocalConnection::isClosed));
    return List.copyOf(open.keySet());
  }

  private synchronized void hangUp(Devices.Login phone) {
    open.getOrDefault(phone, new LinkedHashSet<>()).forEach(LocalConnection::close);
  }
}
