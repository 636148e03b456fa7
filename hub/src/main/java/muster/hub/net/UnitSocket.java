package muster.hub.net;

import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.roster.UnitInfo;
import muster.protocol.node.Event;
import muster.protocol.runner.WorkOrder.Kind;
import muster.protocol.wire.AttachmentMessage;
import muster.protocol.wire.GrantMessage;
import muster.protocol.wire.HubMessage.Refused;
import muster.protocol.wire.InvitationMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.OwnLogMessage;
import muster.protocol.wire.UnitMessage;
import muster.protocol.wire.Wire;
import muster.transport.circuit.Circuit;
import muster.transport.circuit.TrafficClass;
import org.jspecify.annotations.Nullable;

/**
 * One unit's connection and circuit. What comes is decoded, hashed and checked on the units'
 * thread, so that the node finds that work done. It decides nothing: the node still asks whether
 * each head is signed.
 */
final class UnitSocket implements TlsConnection.Owner, Circuit.Listener {
  /** Well over any credit, so only a unit that ignores its credit reaches it. */
  private static final int MAX_WAITING_BYTES = 4 << 20;

  /**
   * A refusal follows what was sent before it, and the unit then hangs up. This is if it does not.
   */
  private static final long REFUSAL_MILLIS = 3_000;

  final long id;
  final UnitInfo unit;
  private final Hash cluster;
  private final TlsConnection connection;
  private final Links links;
  private final Consumer<UnitSocket> closed;
  private final AtomicInteger waitingBytes = new AtomicInteger();
  private @Nullable UnitOutlet outlet;

  /** Whether the hub has sent it anything but a refusal. */
  boolean isServed;

  UnitSocket(
      long id,
      UnitInfo unit,
      Hash cluster,
      TlsConnection connection,
      Links links,
      Consumer<UnitSocket> closed) {
    this.id = id;
    this.unit = unit;
    this.cluster = cluster;
    this.connection = connection;
    this.links = links;
    this.closed = closed;
  }

  /** The hub sends no datagram until the unit has, and then answers where that came from. */
  void start() {
    connection.adopt(this, Purpose.UNIT);
    CircuitHandle line = connection.openLine(links.port(), new Remote.Unit(unit.id()), null, this);
    outlet = new UnitOutlet(line, links.threads()::onLoop);
  }

  void send(Message message, byte[] encoded) {
    if (!Objects.requireNonNull(outlet).offer(message, encoded)) {
      broken("it is not reading what it is sent");
    }
    isServed |= !(message instanceof Refused);
    if (message instanceof Refused refusal) {
      links.refusals().write(unit.name() + " at " + connection + " was refused: " + refusal.text());
      var _ =
          links
              .threads()
              .loop()
              .schedule(() -> connection.close("refused"), REFUSAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  void replace() {
    connection.close("replaced");
  }

  @Override
  public void received(TrafficClass trafficClass, byte[] frame) {
    int bytes = frame.length + Port.MESSAGE_OVERHEAD_BYTES;
    MalformedException.require(
        waitingBytes.getAndAdd(bytes) < MAX_WAITING_BYTES,
        "the unit sends far more than its credit");
    links.port().afterReading(() -> links.threads().units.execute(() -> check(frame, bytes)));
  }

  @Override
  public void broken(String reason) {
    links.threads().onLoop(() -> connection.refuseMalformed(reason));
  }

  @Override
  public void ended(TlsConnection which, String reason, boolean refused) {
    if (refused) {
      links.refusals().write(unit.name() + " at " + which + " was " + reason);
    }
    closed.accept(this);
  }

  private void check(byte[] frame, int bytes) {
    if (!connection.isOpen()) {
      return;
    }
    try {
      Message message = Wire.decode(frame);
      if (!(message instanceof UnitMessage
          || message instanceof AttachmentMessage.OfUnit
          || message instanceof GrantMessage.AskDenials
          || message instanceof InvitationMessage.Present
          || message instanceof OwnLogMessage.OfUnit)) {
        throw new MalformedException("that message is not one from a unit");
      }
      if (message instanceof UnitMessage.Append append) {
        append.run().records().forEach(FieldRecord::leafHash);
        var _ = append.run().head().verifies(cluster, unit.key());
      }
      links
          .threads()
          .inbox()
          .add(
              Kind.ACCEPTING,
              () -> {
                waitingBytes.addAndGet(-bytes);
                links.node().accept(new Event.FromUnit(id, message));
              });
    } catch (MalformedException e) {
      broken(TlsConnection.describe(e));
    }
  }
}
