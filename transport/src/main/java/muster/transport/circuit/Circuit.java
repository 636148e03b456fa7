package muster.transport.circuit;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Objects;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection between two nodes. Every message that starts to leave arrives once. Its
 * {@link Endpoint} says when it may send.
 */
public final class Circuit {
  /** Whoever a circuit reports to. */
  public interface Listener {
    /**
     * A whole message has come.
     *
     * @throws MalformedException to break the circuit
     */
    void received(TrafficClass trafficClass, byte[] message);

    /** The other end has broken a rule, and the circuit is closed. */
    void broken(String reason);
  }

  /**
   * What a circuit is opened with.
   *
   * @param stream the TLS connection, which carries packets while datagrams do not get through
   * @param datagrams where the other end should be, or null if only its own packets can show that
   * @param betweenHubs whether it carries statuses, and every class of traffic
   * @param maxMessageBytes the largest message to accept
   */
  public record Setup(
      Protection protection,
      Carrier stream,
      @Nullable Carrier datagrams,
      boolean betweenHubs,
      int maxMessageBytes) {}

  final int id;
  final Sender sender;
  final Receiver receiver;
  private final Endpoint endpoint;
  private final Listener listener;

  /** Its places in the endpoint's queues. */
  boolean stirred;

  int scheduledClasses;
  long alarmAtMicros = Long.MAX_VALUE;
  private boolean closed;

  Circuit(Endpoint endpoint, Setup setup, Listener listener, long nowMicros) {
    this.endpoint = endpoint;
    this.listener = listener;
    this.id = setup.protection().circuitId();
    this.sender = new Sender(endpoint, setup, nowMicros);
    this.receiver = new Receiver(endpoint, setup, sender, listener, nowMicros);
  }

  /**
   * Queues a message, which must not be empty. Many circuits may share its bytes.
   *
   * @param guarded whether it is worth parity, which mends a loss with no round trip
   */
  public Outgoing send(TrafficClass trafficClass, byte[] bytes, boolean guarded, long nowMicros) {
    Outgoing message = new Outgoing(trafficClass, bytes, guarded, nowMicros);
    if (!closed && !sender.offer(message)) {
      fail("it is not reading what it is sent");
    }
    endpoint.stir(this);
    return message;
  }

  /** Drops the live messages that have not begun to leave. */
  public void dropUnsentLive() {
    endpoint.tally.add(Tally.DROPPED, sender.queue(TrafficClass.LIVE).dropUnstarted());
  }

  /** What is lost of the live messages so far goes again only beside new ones. */
  public void abandonLive(long nowMicros) {
    sender.queue(TrafficClass.LIVE).abandon(nowMicros);
  }

  /** The other end has said how long the queue on its downlink is. */
  public void followDownlink(int queueMillis, long nowMicros) {
    // It takes any queue that all its senders have in their uplinks for its own. What reaches this
    // hub shows whether other uplinks have one, unless the units' packets meet it too.
    DownlinkQueue own = endpoint.downlink;
    int uplinksMillis =
        Math.max(own.sendersMillis(nowMicros), receiver.inward.usualMillis() - own.unitMillis());
    sender.toldDownlink.sample(queueMillis > 2 * uplinksMillis ? queueMillis : 0, nowMicros);
  }

  public void close() {
    closed = true;
    endpoint.remove(this);
  }

  public boolean isClosed() {
    return closed;
  }

  /** Bytes of that class that wait to be sent. */
  public int queuedBytes(TrafficClass trafficClass) {
    return sender.queue(trafficClass).bytes();
  }

  /** The age of the oldest message of that class that has yet to leave whole. */
  public long waitMicros(TrafficClass trafficClass, long nowMicros) {
    return sender.queue(trafficClass).waitMicros(nowMicros);
  }

  /** Whether a packet is about to leave, which a control message could share. */
  public boolean isAboutToSend() {
    return sender.wants(TrafficClass.CONTROL) || sender.wants(TrafficClass.LIVE);
  }

  /** Whether the path, and not the uplink, is what holds messages back. */
  public boolean isBlocked() {
    return sender.isWindowFull();
  }

  /** How many probe timeouts in a row have passed with no acknowledgment. */
  public int timeouts() {
    return sender.timeouts();
  }

  public long roundTripMicros() {
    return sender.rtt.smoothedMicros();
  }

  /** How long packets have lately spent in queues on their way there. */
  public int outwardQueueMillis() {
    return sender.outward.usualMillis();
  }

  /**
   * How long a control message waits now: to leave, and then in queues of this path alone.
   *
   * @param sharedMillis the queue that all paths show, which is the uplink's or a longer way round
   */
  public long controlWaitMillis(int sharedMillis, long nowMicros) {
    return sender.queue(TrafficClass.CONTROL).waitMicros(nowMicros) / 1000
        + Math.max(0, outwardQueueMillis() - sharedMillis - 2 * sender.outward.jitterMillis());
  }

  /** Whether the path has been losing more than a damaged link does. */
  public boolean isLossHeavy() {
    return sender.isLossHeavy();
  }

  /** All that has come of repairs and of bulk, in whole messages or not. */
  public long answerBytes() {
    return receiver.takenBytes(TrafficClass.REPAIR) + receiver.takenBytes(TrafficClass.BULK);
  }

  /** What has come of the messages in bulk that are not yet whole. */
  public int unfinishedBulkBytes() {
    return receiver.unfinishedBytes(TrafficClass.BULK);
  }

  /** How long packets have lately spent in queues there and back. */
  public int queueMillis() {
    return outwardQueueMillis() + receiver.inward.usualMillis();
  }

  /** When the last packet came, or the circuit was opened. */
  public long heardAtMicros() {
    return receiver.heardAtMicros();
  }

  public CircuitClock clock() {
    return receiver.clock;
  }

  /** The last word that the other end gave to {@link Endpoint#setStatus}, or 0. */
  public long status() {
    return receiver.status();
  }

  /** Whether packets go inside the TLS connection, since datagrams are blocked or throttled. */
  public boolean isTunnelled() {
    return sender.path.isTunnelled();
  }

  public int packetBytes() {
    return sender.path.packetBytes();
  }

  void receive(ByteBuffer packet, Carrier from, long nowMicros) {
    try {
      receiver.receive(packet, from, nowMicros);
    } catch (BufferUnderflowException _) {
      fail("a packet is cut short");
    } catch (MalformedException e) {
      fail(Objects.requireNonNullElse(e.getMessage(), "a packet is malformed"));
    }
  }

  private void fail(String reason) {
    if (!closed) {
      close();
      listener.broken(reason);
    }
  }
}
