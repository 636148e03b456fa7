package muster.protocol.wire;

import java.util.ArrayList;
import java.util.List;
import muster.proof.claim.Inventory;
import muster.proof.claim.Manifest;
import muster.proof.claim.Receipt;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Deltas;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.log.Entry;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.protocol.view.Echo;
import muster.protocol.view.Statement;
import muster.transport.circuit.TrafficClass;
import org.jspecify.annotations.Nullable;

/** From one hub to another. Any of these may be lost, repeated or late, at a cost in time only. */
public sealed interface PeerMessage extends Message {
  /**
   * Opens a link. It shows the receiver the last inventory that the sender saw from it, which
   * exposes an old disk. A hub signs nothing for a peer until it has been greeted.
   *
   * @param wantsGreeting whether the sender has yet to be greeted itself
   */
  record Greeting(@Nullable Statement yours, boolean wantsGreeting) implements PeerMessage {
    @Override
    public void write(Encoder out) {
      out.bool(yours != null);
      if (yours != null) {
        yours.write(out);
      }
      out.bool(wantsGreeting);
    }

    static Greeting read(Decoder in) {
      return new Greeting(in.bool() ? Statement.read(in) : null, in.bool());
    }
  }

  /**
   * A greeting that goes through other hubs. They could leave out what it shows, so only a signed
   * one counts. An unsigned one merely asks.
   *
   * @param boot names the sender's run, for the answer to sign
   * @param signature covers what the greeting shows, and the receiver's run
   */
  record RoutedGreeting(Greeting greeting, long boot, @Nullable Signature signature)
      implements PeerMessage {
    @Override
    public void write(Encoder out) {
      greeting.write(out);
      out.i64(boot).optional(signature, Signature::write);
    }

    static RoutedGreeting read(Decoder in) {
      return new RoutedGreeting(Greeting.read(in), in.i64(), in.optional(Signature::read));
    }
  }

  /**
   * What units have just sent to {@code origin}, which wants a receipt for {@link #entries}.
   *
   * @param runs new records; each run ends at its head
   * @param asks further entries that need receipts, whose records travel some other way
   * @param heartbeats heads of idle units
   */
  record Bundle(int origin, long counter, List<Run> runs, List<Entry> asks, List<Head> heartbeats)
      implements PeerMessage {
    /** The most runs, the most asks and the most heartbeats in one bundle. */
    public static final int MAX_ENTRIES = 1_024;

    /** The counter of a bundle that has no live records, and asks for no receipts. */
    public static final long UNNUMBERED = 0;

    /** What receipts sign. */
    public Manifest manifest() {
      Head[] heads = new Head[runs.size()];
      for (int i = 0; i < heads.length; i++) {
        heads[i] = runs.get(i).head();
      }
      return new Manifest(List.of(heads), asks);
    }

    /** Those of the manifest, with no hashing. */
    public List<Entry> entries() {
      List<Entry> entries = new ArrayList<>(runs.size() + asks.size());
      runs.forEach(run -> entries.add(run.head().entry()));
      entries.addAll(asks);
      return entries;
    }

    /** The same manifest with no records, for a hub that will pull them from a neighbour. */
    public Bundle withoutRecords() {
      List<Run> heads = runs.stream().map(Run::withoutRecords).toList();
      return new Bundle(origin, counter, heads, asks, heartbeats);
    }

    @Override
    public void write(Encoder out) {
      out.varint(origin).varint(counter);
      out.list(runs, Run::write).list(asks, Entry::write).list(heartbeats, Head::write);
    }

    @Override
    public boolean carriesRecords() {
      for (int i = 0; i < runs.size(); i++) {
        if (runs.get(i).end() > runs.get(i).start()) {
          return true;
        }
      }
      return false;
    }

    @Override
    public TrafficClass trafficClass(int bytes) {
      return carriesRecords() ? TrafficClass.BULK : TrafficClass.CONTROL;
    }

    static Bundle read(Decoder in) {
      return new Bundle(
          in.count(Wire.MAX_HUBS),
          in.varint(),
          in.list(MAX_ENTRIES, Run::readInPlace),
          in.list(MAX_ENTRIES, Entry::read),
          in.list(MAX_ENTRIES, Head::read));
    }
  }

  /**
   * A receipt for the receiver's bundle of that counter.
   *
   * @param manifest the root that was signed. Any hub can send a bundle in the receiver's name, and
   *     whoever signs for that has done nothing wrong.
   */
  record BundleReceipt(long counter, Hash manifest, Receipt receipt) implements PeerMessage {
    @Override
    public void write(Encoder out) {
      out.varint(counter).hash(manifest);
      receipt.write(out);
    }
  }

  /**
   * Whether the sender wants the receiver to sign for its bundles. One that is excused still signs
   * for a bundle that asks again.
   */
  record Signing(boolean wanted) implements PeerMessage {
    /** After this long it is forgotten. */
    public static final long HOLDS_MILLIS = 10_000;

    @Override
    public void write(Encoder out) {
      out.bool(wanted);
    }
  }

  /**
   * An inventory, with enough for the receiver to work out the frontier behind its state root.
   *
   * @param base the counter of the last update to this receiver, or 0 to start from nothing
   * @param growth by ordinal, how far each log has grown since {@code base}, in {@link Deltas} form
   * @param spelled all the entries of some logs, in full. They hold until that log changes.
   */
  record InventoryUpdate(
      Inventory inventory, long base, Bytes growth, List<Entry> spelled, Echo echo)
      implements PeerMessage {
    /** Without what only a direct link can vouch for. */
    public InventoryUpdate signedPart() {
      return new InventoryUpdate(inventory, base, growth, spelled, echo.signedPart());
    }

    @Override
    public void write(Encoder out) {
      inventory.write(out);
      out.varint(base == 0 ? 0 : inventory.counter() - base).bytes(growth.toArray());
      out.list(spelled, Entry::write);
      echo.write(out);
    }

    static InventoryUpdate read(Decoder in) {
      Inventory inventory = Inventory.read(in);
      long back = in.varint();
      return new InventoryUpdate(
          inventory,
          back == 0 ? 0 : inventory.counter() - back,
          Bytes.of(in.bytes(Wire.MAX_FRAME_BYTES)),
          in.list(Wire.MAX_ITEMS, Entry::read),
          Echo.read(in));
    }
  }

  /** Asks that the next updates spell out these logs. */
  record Explain(List<Long> units) implements PeerMessage {
    @Override
    public void write(Encoder out) {
      out.list(units, (unit, to) -> to.i64(unit));
    }
  }

  /**
   * The sender could not follow an update. The next should start from nothing, after its standing.
   *
   * @param spellAll whether it should spell out every log, since the sizes gave another state root
   */
  record Resync(boolean spellAll) implements PeerMessage {
    @Override
    public void write(Encoder out) {
      out.bool(spellAll);
    }
  }

  /**
   * A fresh read waits at the sender, which would like its next update now.
   *
   * @param counter the sender's inventory that the update should echo; 0 if any will do
   */
  record UpdateWanted(long counter) implements PeerMessage {
    @Override
    public void write(Encoder out) {
      out.varint(counter);
    }
  }

  /**
   * Asks for about {@code maxBytes} of records, which come on {@code lane}.
   *
   * @param partBytes the answer ends at a larger record, with no more of it than this
   * @param start null if the answer is only to say that there is such a record
   */
  record Pull(
      long id,
      Lane lane,
      int maxBytes,
      List<Want> wants,
      int partBytes,
      RecordPart.@Nullable Start start)
      implements PeerMessage {
    /** No record is larger. */
    public static final int WHOLE = RecordPart.MAX_RECORD_BYTES;

    private static final int AUDIT_BYTES = 4 << 10;

    public Pull(long id, Lane lane, int maxBytes, List<Want> wants) {
      this(id, lane, maxBytes, wants, WHOLE, null);
    }

    boolean allowsParts() {
      return partBytes < WHOLE || start != null;
    }

    @Override
    public void write(Encoder out) {
      out.varint(id).bool(lane == Lane.BULK).varint(maxBytes).list(wants, Want::write);
      if (allowsParts()) {
        out.varint(partBytes).optional(start, RecordPart.Start::write);
      }
    }

    /** Asks for one record, only to see that it is given. The start of a large one will do. */
    public static Pull audit(long id, Want want, boolean givesParts) {
      RecordPart.Start start = givesParts ? new RecordPart.Start(want.from(), 0) : null;
      return new Pull(id, Lane.BULK, 1, List.of(want), givesParts ? AUDIT_BYTES : WHOLE, start);
    }

    public boolean isAudit() {
      return maxBytes == 1;
    }

    static Pull read(Decoder in, boolean allowsParts) {
      return new Pull(
          in.varint(),
          in.bool() ? Lane.BULK : Lane.LIVE,
          in.count(Wire.MAX_RUN_BYTES),
          in.list(Wire.MAX_WANTS, Want::read),
          allowsParts ? in.count(WHOLE) : WHOLE,
          allowsParts ? in.optional(RecordPart.Start::read) : null);
    }
  }

  /** Asks the receiver to pull a log up to that size, although the sender may not list it. */
  record Offer(long unit, long size) implements PeerMessage {
    @Override
    public void write(Encoder out) {
      out.i64(unit).varint(size);
    }
  }

  /**
   * The answer to a pull: at most one run for each want, in order.
   *
   * @param part of the record at which it ends, if that is too large
   */
  record Pulled(long id, List<Run> runs, @Nullable RecordPart part) implements PeerMessage {
    public Pulled(long id, List<Run> runs) {
      this(id, runs, null);
    }

    /** About the encoded size, and seldom less. */
    public int byteSize() {
      int partBytes = part == null ? 0 : part.bytes().length();
      return 32 + runs.stream().mapToInt(Run::byteSize).sum() + partBytes;
    }

    @Override
    public void write(Encoder out) {
      out.varint(id).list(runs, Run::write);
      if (part != null) {
        part.write(out);
      }
    }

    @Override
    public boolean carriesRecords() {
      return true;
    }
  }

  /** Asks a neighbour for its ways to hubs that the sender has no link with. */
  record RouteQuery(List<Integer> hubs) implements PeerMessage {
    @Override
    public void write(Encoder out) {
      Wire.writeHubs(hubs, out);
    }
  }

  /** Paths that lead on from the sender, each ending at a hub that was asked for. */
  record RouteOffer(List<List<Integer>> paths) implements PeerMessage {
    @Override
    public void write(Encoder out) {
      out.list(paths, Wire::writeHubs);
    }
  }

  /**
   * A message between hubs with no link, passed along {@code path}, which includes both ends. Hubs
   * on the way could forge it, so only what is signed inside may be believed.
   */
  record Routed(List<Integer> path, Message message) implements PeerMessage {
    @Override
    public void write(Encoder out) {
      Wire.writeHubs(path, out);
      Wire.write(message, out);
    }

    @Override
    public TrafficClass trafficClass(int bytes) {
      return message instanceof ServiceMessage || message instanceof ConfirmMessage
          ? message.trafficClass(bytes)
          : TrafficClass.CONTROL;
    }
  }

  /**
   * How much more the sender's disk can take of units' records. It is sent again when that changes.
   */
  record Room(long bytes) implements PeerMessage {
    @Override
    public void write(Encoder out) {
      out.varint(bytes);
    }
  }

  /** How much time the sender wants between updates, while they would crowd its downlink. */
  record Spacing(long millis) implements PeerMessage {
    @Override
    public void write(Encoder out) {
      out.varint(millis);
    }
  }
}
