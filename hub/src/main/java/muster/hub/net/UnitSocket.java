package muster.hub.net;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.roster.UnitInfo;
import muster.protocol.wire.HubMessage.Refused;
import muster.protocol.wire.LineMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage;
import org.jspecify.annotations.Nullable;

/**
 * One unit's connection, on the units' loop. It decodes, hashes and checks what comes, so that the
 * node finds that work done. It decides nothing: the node still asks whether each head is signed.
 */
final class UnitSocket implements Connection.Owner {
  /** While this much waits for the node, the socket is not read. */
  private static final int MAX_WAITING_BYTES = 256 << 10;

  /** Is called on the node's loop. */
  interface Listener {
    void opened(UnitSocket socket);

    void received(UnitSocket socket, UnitMessage message);

    /** The last call, and the only one if the connection ended on its way to the units' loop. */
    void closed(UnitSocket socket);
  }

  final long id;
  final UnitInfo unit;

  private final Hash cluster;
  private final Connection connection;
  private final Links links;
  private final LineNumbers numbers;
  private final Listener listener;
  private final WaitingBytes waitingBytes = new WaitingBytes(MAX_WAITING_BYTES);

  /**
   * Frames that were read together with the end of the handshake; null once the socket has moved.
   */
  private @Nullable List<byte[]> early = new ArrayList<>();

  private @Nullable UnitLine line;
  private boolean throttled;

  UnitSocket(
      long id,
      UnitInfo unit,
      Hash cluster,
      Connection connection,
      Links links,
      LineNumbers numbers,
      Listener listener) {
    this.id = id;
    this.unit = unit;
    this.cluster = cluster;
    this.connection = connection;
    this.links = links;
    this.numbers = numbers;
    this.listener = listener;
  }

  /** Takes the connection from the node's loop. */
  void start() {
    connection.adopt(this, Purpose.UNIT, links.unitTraffic());
    links.sockets().moveToUnitLoop(connection, this::moved);
  }

  void send(Message message) {
    if (message instanceof Refused refusal) {
      connection.refuse(refusal);
    } else if (line != null) {
      line.send(message);
    } else {
      connection.send(new Frame(message));
    }
  }

  void throttle(boolean paused) {
    throttled = paused;
    review();
  }

  void replace() {
    connection.close("replaced");
  }

  @Override
  public void received(Connection from, byte[] frame) {
    if (early != null) {
      early.add(frame);
    } else {
      take(frame);
      readLine();
    }
  }

  private void take(byte[] frame) {
    switch (connection.decode(frame)) {
      case null -> {}
      case UnitMessage message -> pass(message);
      case LineMessage.Request _ when line == null -> openLine();
      case LineMessage.Switched _ when line != null -> line.unitSwitched();
      default ->
          connection.refuse(
              new Refused(Refused.Cause.MALFORMED, "that message is not one from a unit"));
    }
  }

  @Override
  public void ended(Connection which, String reason, boolean refused) {
    if (line != null) {
      line.close();
      line = null;
    }
    links
        .threads()
        .onLoop(() -> {
          if (refused) {
            links.refusals().write(unit.name() + " at " + which + " was " + reason);
          }
          listener.closed(this);
        });
  }

  private void moved() {
    List<byte[]> frames = Objects.requireNonNull(early);
    early = null;
    if (connection.isOpen()) {
      links.threads().onLoop(() -> listener.opened(this));
    }
    for (byte[] frame : frames) {
      if (connection.isOpen()) {
        received(connection, frame);
      }
    }
  }

  private void openLine() {
    int number = numbers.take();
    if (number >= 0) {
      links.hooks().numbered(number, new Remote.Unit(unit.id()));
      line = new UnitLine(number, connection, links, numbers, this::readLine);
    }
  }

  private void readLine() {
    byte[] frame;
    while (line != null && wantsMore() && (frame = line.poll()) != null) {
      take(frame);
    }
  }

  private void pass(UnitMessage message) {
    int bytes = message instanceof UnitMessage.Append append ? append.run().byteSize() : 0;
    if (message instanceof UnitMessage.Append append) {
      append.run().records().forEach(FieldRecord::leafHash);
      var _ = append.run().head().verifies(cluster, unit.key());
    }
    if (!waitingBytes.add(bytes)) {
      connection.setReading(false);
    }
    links.threads().onLoop(() -> deliver(message, bytes));
  }

  /** Runs on the node's loop. */
  private void deliver(UnitMessage message, int bytes) {
    listener.received(this, message);
    if (waitingBytes.remove(bytes)) {
      links.threads().onUnitLoop(this::review);
    }
  }

  private void review() {
    connection.setReading(wantsMore());
    readLine();
  }

  private boolean wantsMore() {
    return !throttled && waitingBytes.hasRoom();
  }
}
