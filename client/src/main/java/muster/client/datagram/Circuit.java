package muster.client.datagram;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import muster.proof.codec.MalformedException;

/** One end of a circuit. Every message that starts to leave arrives once. */
public final class Circuit {
  /** By then the other hub is pulling those records from elsewhere. */
  private static final long STALE_MILLIS = 1_500;

  /** How a packet was taken. */
  public enum Arrival {
    /** It is forged, or has come before. */
    IGNORED,
    LATE,
    NEWEST
  }

  private final int self;
  private final PacketCipher outward;
  private final PacketCipher inward;
  private final Tally tally;
  private final Consumer<ByteBuffer> transmit;
  private final ByteBuffer out = ByteBuffer.allocate(Packet.MAX_BYTES);
  private final Arrivals arrivals = new Arrivals();
  private final Inbox orderedIn;
  private final Inbox unorderedIn;
  private final Backlog ordered = new Backlog();
  private final Backlog unordered = new Backlog();
  private final Window window = new Window();
  private final Flight flight = new Flight(window, this::lose);
  private final Trial trial = new Trial();

  /**
   * @param self the number by which the other end knows this circuit
   * @param transmit takes each packet, in a buffer that is then used again
   * @param deliver takes each whole message
   */
  public Circuit(
      int self,
      Secrets secrets,
      Tally tally,
      Consumer<ByteBuffer> transmit,
      Consumer<byte[]> deliver) {
    this.self = self;
    this.outward = new PacketCipher(secrets.outward());
    this.inward = new PacketCipher(secrets.inward());
    this.tally = tally;
    this.transmit = transmit;
    this.orderedIn = new Inbox(true, tally, deliver);
    this.unorderedIn = new Inbox(false, tally, deliver);
  }

  /** See {@link Trial}. */
  public boolean isUseful() {
    return trial.passed();
  }

  /** Whether an ordered message is still waiting for the window. */
  public boolean hasBacklog() {
    return !ordered.isEmpty();
  }

  public void probe(long nowMillis) {
    trial.probeBy(nowMillis);
  }

  /** False if there is no room for an ordered message, which breaks the circuit. */
  public boolean offer(Parcel parcel, long nowMillis) {
    if (parcel.ordered()) {
      return ordered.offer(parcel, nowMillis);
    }
    if (!unordered.offer(parcel, nowMillis)) {
      tally.dropped.increment();
    }
    return true;
  }

  /**
   * Takes a packet, and overwrites it.
   *
   * @throws MalformedException if the other end really sent it, and it makes no sense
   */
  public Arrival receive(ByteBuffer packet, long nowMillis) {
    long number = Packet.number(packet);
    int bytes = packet.limit();
    if (!inward.open(packet) || !arrivals.admit(number, nowMillis)) {
      return Arrival.IGNORED;
    }
    tally.bytesIn.add(bytes);
    try {
      read(packet.position(Packet.HEADER_BYTES), nowMillis);
    } catch (BufferUnderflowException _) {
      throw new MalformedException("a datagram is cut short");
    }
    if (arrivals.isFull()) {
      send(List.of(), 0, false, nowMillis);
    }
    return arrivals.isNewest(number) ? Arrival.NEWEST : Arrival.LATE;
  }

  /** Sends all that is due and that the window allows. Call it after anything else. */
  public void poll(long nowMillis) {
    if (flight.expire(nowMillis)) {
      trial.timedOut(flight.timeouts());
      // Whatever the window says, since only an answer can open it again.
      send(pack(unordered.hasLost(), nowMillis), Packet.URGENT, true, nowMillis);
    }
    while (sendNext(nowMillis)) {}
    if (nowMillis >= trial.dueAtMillis()) {
      int padded = trial.wantsFullProbe() ? Packet.PADDED : 0;
      send(List.of(), Packet.URGENT | padded, false, nowMillis);
      trial.probed(flight.lastNumber());
    }
    if (nowMillis >= arrivals.dueAtMillis()) {
      send(List.of(), 0, false, nowMillis);
    }
  }

  public long dueAtMillis() {
    return Math.min(flight.dueAtMillis(), Math.min(trial.dueAtMillis(), arrivals.dueAtMillis()));
  }

  private void read(ByteBuffer in, long nowMillis) {
    int flags = in.get();
    if ((flags & Packet.HAS_ACK) != 0) {
      acknowledged(Ack.read(in, flags, flight.lastNumber()), nowMillis);
    }
    if ((flags & Packet.URGENT) != 0) {
      arrivals.reportBy(nowMillis);
    }
    while ((flags & Packet.PADDED) == 0 && in.hasRemaining()) {
      Piece.Label label = Piece.Label.read(in);
      int bytes = label.cut().bytesOf(label.index());
      MalformedException.require(bytes <= in.remaining(), "a piece is cut short");
      (label.ordered() ? orderedIn : unorderedIn).take(label, in);
      in.position(in.position() + bytes);
      arrivals.reportBy(nowMillis + Arrivals.ACK_DELAY_MILLIS);
    }
  }

  private void acknowledged(Ack ack, long nowMillis) {
    long roundTripMillis = flight.acknowledged(ack, nowMillis);
    if (roundTripMillis >= 0) {
      if (!trial.passed()) {
        window.forgetBase();
      }
      trial.answered(ack, roundTripMillis, nowMillis);
    }
  }

  private void lose(List<Piece> pieces) {
    tally.lost.increment();
    for (Piece piece : pieces) {
      if (!piece.isParity()) {
        (piece.parcel().ordered() ? ordered : unordered).putBack(piece);
      }
    }
  }

  /** Ordered pieces have room beyond the window, so records never hold them up. */
  private boolean sendNext(long nowMillis) {
    if (flight.bytes() >= 2 * window.bytes() || (ordered.isEmpty() && unordered.isEmpty())) {
      return false;
    }
    boolean withUnordered =
        flight.bytes() < window.bytes() || (unordered.hasLost() && !window.isCongested());
    boolean again = ordered.hasLost() || (withUnordered && unordered.hasLost());
    List<Piece> pieces = pack(withUnordered, nowMillis);
    if (pieces.isEmpty()) {
      return false;
    }
    send(pieces, 0, true, nowMillis);
    if (again && !window.isCongested()) {
      // A second loss would cost every proof at the other hub one more round trip.
      send(pieces, 0, false, nowMillis);
    }
    return true;
  }

  /** Takes the pieces for one packet. Small ordered ones fill it up, unless they are held up. */
  private List<Piece> pack(boolean withUnordered, long nowMillis) {
    List<Piece> pieces = new ArrayList<>(2);
    int room = Packet.ROOM_BYTES;
    if (ordered.hasLost() || window.isCongested()) {
      room = fill(pieces, room, ordered);
    }
    if (withUnordered) {
      tally.dropped.add(unordered.dropBefore(nowMillis - STALE_MILLIS));
      room = fill(pieces, room, unordered);
    }
    fill(pieces, room, ordered);
    return pieces;
  }

  private int fill(List<Piece> pieces, int roomBytes, Backlog backlog) {
    int room = roomBytes;
    for (Piece next = backlog.peek(); next != null; next = backlog.peek()) {
      if (next.isParity() && window.isCongested()) {
        // On a link that is full, it would only make the queue longer.
        backlog.advance();
        continue;
      }
      // Parity is no use in the packet that it stands for.
      if (next.bytes() > room || (next.isParity() && !pieces.isEmpty())) {
        break;
      }
      room -= next.bytes();
      pieces.add(next);
      backlog.advance();
    }
    return room;
  }

  private void send(List<Piece> pieces, int flags, boolean watched, long nowMillis) {
    Ack ack = arrivals.report(nowMillis);
    out.clear().position(Packet.HEADER_BYTES).put((byte) (flags | (ack == null ? 0 : ack.flags())));
    if (ack != null) {
      ack.write(out);
    }
    for (Piece piece : pieces) {
      piece.write(out);
    }
    if ((flags & Packet.PADDED) != 0) {
      out.put(new byte[out.remaining() - PacketCipher.TAG_BYTES]);
    }
    int bytes = out.position() + PacketCipher.TAG_BYTES;
    long number = flight.add(watched ? pieces : List.of(), bytes, nowMillis);
    outward.seal(out.flip().putLong(0, Packet.header(self, number)));
    tally.sent.increment();
    tally.bytesOut.add(bytes);
    transmit.accept(out);
  }
}
