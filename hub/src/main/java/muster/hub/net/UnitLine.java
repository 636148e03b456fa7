package muster.hub.net;

import java.util.ArrayDeque;
import muster.client.datagram.Parcel;
import muster.hub.datagram.Line;
import muster.hub.datagram.Port;
import muster.proof.codec.MalformedException;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.LineMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/**
 * The datagrams of one unit's connection, on the units' loop. Each direction leaves TLS once, after
 * a frame there that says so. What comes by datagram waits here until it is wanted.
 */
final class UnitLine implements Line.Listener {
  /** With this much waiting, the unit is asked to hold until none does. */
  private static final int HOLD_AT_BYTES = 128 << 10;

  /** More than a unit may have unanswered, so only one that ignores all limits reaches it. */
  private static final int MAX_WAITING_BYTES = 4 << 20;

  private final int number;
  private final LineNumbers numbers;
  private final Connection connection;
  private final Threads threads;
  private final Port port;
  private final Runnable arrived;
  private final Line line;
  private final ArrayDeque<byte[]> waiting = new ArrayDeque<>(2);
  private final WaitingBytes waitingBytes = new WaitingBytes(MAX_WAITING_BYTES);
  private boolean unitSwitched;
  private boolean switched;
  private boolean held;

  /**
   * @param arrived is told when {@link #poll} may have more
   */
  UnitLine(int number, Connection connection, Links links, LineNumbers numbers, Runnable arrived) {
    this.number = number;
    this.numbers = numbers;
    this.connection = connection;
    this.threads = links.threads();
    this.port = links.port();
    this.arrived = arrived;
    // The hub sends nothing until the unit has, and then answers where that came from.
    this.line =
        port.open(
            0,
            number,
            connection.channel().remoteAddress(),
            connection.secrets(),
            links.unitTraffic().datagrams(),
            this);
    connection.send(new Frame(new LineMessage.Offer(number)));
  }

  void unitSwitched() {
    unitSwitched = true;
    // Full packets may get through one way only.
    line.probe();
  }

  void send(Message message) {
    if (!switched && line.isUseful()) {
      switched = true;
      connection.send(new Frame(new LineMessage.Switched()));
    }
    if (switched) {
      // The acknowledgment waits for the receipts, and for nothing else.
      boolean guarded = message instanceof HubMessage.Receipts;
      line.send(new Parcel(Wire.encode(message), true, guarded));
      return;
    }
    connection.send(new Frame(message));
    if (unitSwitched) {
      line.probe();
    }
  }

  /** The unit's next frame, if it has come and all that it sent over TLS has too. */
  byte @Nullable [] poll() {
    byte[] frame = unitSwitched ? waiting.poll() : null;
    if (frame != null) {
      waitingBytes.remove(frame.length);
      hold(held && !waiting.isEmpty());
    }
    return frame;
  }

  void close() {
    line.close();
    numbers.free(number);
  }

  @Override
  public void received(byte[] frame) {
    MalformedException.require(waitingBytes.hasRoom(), "the unit sends on when asked to hold");
    waitingBytes.add(frame.length);
    port.afterReading(() -> threads.onUnitLoop(() -> take(frame)));
  }

  /** On a thin link, one large record takes longer than a connection may be silent. */
  @Override
  public void heard() {
    threads.onUnitLoop(connection::heardElsewhere);
  }

  @Override
  public void broken(String reason) {
    threads.onUnitLoop(() -> connection.close(reason));
  }

  private void take(byte[] frame) {
    waiting.add(frame);
    arrived.run();
    hold(!waiting.isEmpty() && (held || !waitingBytes.isUnder(HOLD_AT_BYTES)));
  }

  private void hold(boolean wanted) {
    if (held != wanted) {
      held = wanted;
      send(new LineMessage.Hold(wanted));
    }
  }
}
