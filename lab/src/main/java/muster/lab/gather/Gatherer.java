package muster.lab.gather;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import muster.proof.codec.MalformedException;

/** Listens for each machine's {@link RunParcel}, and unpacks the first that comes from each. */
final class Gatherer implements Closeable {
  /** Machines end together, and each transfer spends most of its time waiting on a long link. */
  private static final int MAX_TRANSFERS = 256;

  private static final int MAX_WAITING = 4_096;
  private static final int SILENCE_MILLIS = 30_000;

  private final ServerSocket server = new ServerSocket();
  private final int machines;
  private final Path out;
  private final Consumer<String> warnings;
  private final Set<Integer> arrived = ConcurrentHashMap.newKeySet();
  private final CountDownLatch all = new CountDownLatch(1);
  private final Semaphore transfers = new Semaphore(MAX_TRANSFERS);

  Gatherer(InetSocketAddress address, int machines, Path out, Consumer<String> warnings)
      throws IOException {
    this.machines = machines;
    this.out = out;
    this.warnings = warnings;
    server.bind(address, MAX_WAITING);
  }

  /** Returns the machines that had not been heard from by the limit. */
  List<Integer> gather(Duration limit) throws InterruptedException {
    Thread.ofVirtual().start(this::accept);
    var _ = all.await(limit.toMillis(), TimeUnit.MILLISECONDS);
    return IntStream.range(0, machines).boxed().filter(each -> !arrived.contains(each)).toList();
  }

  private void accept() {
    try {
      while (true) {
        transfers.acquireUninterruptibly();
        Socket socket = server.accept();
        Thread.ofVirtual().start(() -> receive(socket));
      }
    } catch (IOException e) {
      if (!server.isClosed()) {
        warnings.accept("no more connections can be taken: " + e.getMessage());
      }
    }
  }

  private void receive(Socket socket) {
    try (socket) {
      socket.setSoTimeout(SILENCE_MILLIS);
      String answer = take(RunParcel.readFrom(new BufferedInputStream(socket.getInputStream())));
      socket.getOutputStream().write(answer.getBytes(UTF_8));
    } catch (IOException | MalformedException e) {
      warnings.accept("a transfer from " + socket.getInetAddress() + " failed: " + e.getMessage());
    } finally {
      transfers.release();
      if (arrived.size() == machines) {
        all.countDown();
      }
    }
  }

  /** A sender that missed the answer sends again, so a repeat is no error. */
  private synchronized String take(RunParcel parcel) throws IOException {
    if (parcel.machine() >= machines) {
      return "its run has only " + machines + " machines";
    }
    if (!arrived.contains(parcel.machine())) {
      parcel.unpackInto(out.resolve("machine-" + parcel.machine()));
      arrived.add(parcel.machine());
    }
    return RunParcel.TAKEN;
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
