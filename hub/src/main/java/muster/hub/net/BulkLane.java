package muster.hub.net;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletableFuture;
import muster.proof.codec.MalformedException;
import muster.proof.log.FieldRecord;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.PeerMessage.Pulled;
import org.jspecify.annotations.Nullable;

/**
 * The bulk lane to one hub. Its socket runs on the bulk loop and its frames are decoded and hashed
 * on a pool, so a catch-up takes little from the node's loop at either end. The node's loop makes
 * the calls.
 */
final class BulkLane {
  /** While this much waits to be decoded or for the node, the socket is not read. */
  private static final int MAX_WAITING_BYTES = 2 << 20;

  private final Links links;
  private final Threads threads;
  private final PeerLink link;
  private final PullQueue pulls;

  /** The connection that the node's loop has chosen, which may still be on its way over. */
  private volatile @Nullable Connection chosen;

  /** The connection that the bulk loop runs. */
  private volatile @Nullable Connection running;

  BulkLane(Links links, PeerLink link, Remote remote) {
    this.links = links;
    this.threads = links.threads();
    this.link = link;
    this.pulls =
        new PullQueue(
            links,
            threads.bulkDonors,
            threads::onBulkLoop,
            remote,
            () -> running,
            frame -> requireNonNull(running).send(frame));
  }

  /** Takes a connection in place of the last. */
  void use(Connection connection) {
    chosen = connection;
    Reader reader = new Reader(connection);
    connection.adopt(reader, Purpose.BULK, links.hubTraffic());
    links
        .sockets()
        .moveToBulkLoop(
            connection,
            () -> {
              moved(connection);
              reader.arrived.complete(null);
            });
  }

  /** Closes the connection, and forgets the pulls that wait for it. */
  void close() {
    chosen = null;
    threads.onBulkLoop(() -> {
      pulls.clear();
      run(null);
    });
  }

  void serve(Pull pull) {
    threads.onBulkLoop(() -> pulls.add(pull));
  }

  /** False if the lane is not up. */
  boolean send(Frame frame) {
    Connection connection = running;
    if (connection != null) {
      threads.onBulkLoop(() -> connection.send(frame));
    }
    return connection != null;
  }

  private void moved(Connection connection) {
    if (connection.equals(chosen)) {
      run(connection);
      pulls.serveNext();
    } else {
      connection.close("replaced");
    }
  }

  private void run(@Nullable Connection next) {
    Connection last = running;
    running = next;
    if (last != null) {
      last.close("replaced");
    }
  }

  /** Hears one connection, on the node's loop until it has moved and then on the bulk loop. */
  private final class Reader implements Connection.Owner {
    private final Connection connection;
    private final WaitingBytes waitingBytes = new WaitingBytes(MAX_WAITING_BYTES);
    private final CompletableFuture<@Nullable Void> arrived = new CompletableFuture<>();

    Reader(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void received(Connection from, byte[] frame) {
      int bytes = Math.max(frame.length, Compression.expandedBytes(frame));
      if (!waitingBytes.add(bytes)) {
        connection.setReading(false);
      }
      threads.decoders.execute(() -> decode(frame, bytes));
    }

    @Override
    public void drained(Connection which) {
      threads.onBulkLoop(pulls::serveNext);
    }

    @Override
    public void ended(Connection which, String reason, boolean refused) {
      threads.onBulkLoop(() -> {
        if (connection.equals(running)) {
          running = null;
        }
      });
      threads.onLoop(() -> {
        if (refused) {
          links.refusals().write("Lost the bulk lane to " + link.hub().name() + ": " + reason);
        }
        if (connection.equals(chosen)) {
          chosen = null;
          link.bulkEnded();
        }
      });
    }

    private void decode(byte[] frame, int bytes) {
      try {
        Message message = Frame.decode(frame);
        if (message instanceof Pulled pulled) {
          // Each record keeps its hash, so the node finds the work done.
          pulled.runs().forEach(run -> run.records().forEach(FieldRecord::leafHash));
        }
        threads.onLoop(() -> deliver(message, bytes));
      } catch (MalformedException e) {
        onItsLoop(() -> connection.refuseMalformed(e));
      }
    }

    private void deliver(Message message, int bytes) {
      if (connection.equals(chosen) && !(message instanceof Message.Ping)) {
        links.hubTraffic().messagesIn.increment();
        link.deliver(connection, message, this::onItsLoop);
      }
      if (waitingBytes.remove(bytes)) {
        onItsLoop(() -> connection.setReading(waitingBytes.hasRoom()));
      }
    }

    /** Runs a task on the bulk loop, once the connection is there. */
    private void onItsLoop(Runnable task) {
      var _ = arrived.thenRun(() -> threads.onBulkLoop(task));
    }
  }
}
