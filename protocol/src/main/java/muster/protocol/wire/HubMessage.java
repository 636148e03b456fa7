package muster.protocol.wire;

import java.util.List;
import java.util.stream.Stream;
import muster.proof.claim.Receipt;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.transport.flow.Batching;
import org.jspecify.annotations.Nullable;

/** From a hub to a unit. The unit believes only what it can check. */
public sealed interface HubMessage extends Message {
  /**
   * Roster records that the unit lacks, sent before anything that names them. Runs come in order;
   * the first starts at the unit's own roster size, or at 0 if the unit is on another branch. An
   * empty run goes ahead of those that could take long, and shows their signed head.
   */
  record RosterUpdate(Run run) implements HubMessage {
    @Override
    public void write(Encoder out) {
      run.write(out);
    }
  }

  /**
   * The answer to a hello.
   *
   * @param tips each branch of the unit's log on this hub
   * @param ahead for each branch that goes on from the unit's log, a seal at the unit's size. Its
   *     tail takes a restored unit's peaks up to the head.
   * @param kept what the hub has accepted beyond a gap, in order of start, and need not be sent
   *     again
   */
  record Welcome(List<Entry> tips, List<Seal> ahead, List<Kept> kept) implements HubMessage {
    @Override
    public void write(Encoder out) {
      out.list(tips, Entry::write).list(ahead, Seal::write).list(kept, Kept::write);
    }
  }

  /**
   * The answer to an inquiry, from a hub that holds all that was saved before it came.
   *
   * @param ahead as in a {@link Welcome}
   */
  record Finding(long number, List<Seal> ahead) implements HubMessage {
    @Override
    public void write(Encoder out) {
      out.varint(number).list(ahead, Seal::write);
    }
  }

  /** A log's records from a position up to an entry. */
  record Kept(long from, Entry tip) {
    static Kept read(Decoder in) {
      return new Kept(in.varint(), Entry.read(in));
    }

    void write(Encoder out) {
      tip.write(out.varint(from));
    }
  }

  /**
   * What the unit has sent on this connection, up to this entry, is synced on the hub. Every append
   * gets one, but an empty run only if the hub holds its head.
   */
  record Accepted(Entry entry) implements HubMessage {
    @Override
    public void write(Encoder out) {
      entry.write(out);
    }
  }

  /**
   * Receipts for a manifest that lists the unit's log at {@code size}. The unit supplies the root
   * itself. There may be too few: more may follow, for this manifest or another.
   *
   * @param headTimeMillis the time of the head that the manifest lists; null for a bare entry
   */
  record Receipts(
      long size,
      @Nullable Long headTimeMillis,
      int index,
      int count,
      List<Hash> path,
      List<Receipt> receipts)
      implements HubMessage {
    @Override
    public void write(Encoder out) {
      out.varint(size).optional(headTimeMillis, (time, to) -> to.i64(time));
      out.varint(index).varint(count).list(path, (hash, to) -> to.hash(hash));
      ReceiptList.write(receipts, out);
    }

    public static Receipts read(Decoder in) {
      return new Receipts(
          in.varint(),
          in.optional(Decoder::i64),
          in.count(Wire.MAX_ITEMS),
          in.count(Wire.MAX_ITEMS),
          in.list(Wire.MAX_PATH, Hash::read),
          ReceiptList.read(in));
    }
  }

  /** Asks for the records {@code [from, to)}, if the unit still has them, to close a gap. */
  record Fill(long from, long to) implements HubMessage {
    @Override
    public void write(Encoder out) {
      out.varint(from).varint(to);
    }
  }

  /**
   * All that a hub says to a unit about load. It holds until the next. Values are kept within
   * limits.
   *
   * @param bytes how much the unit may have sent that is not yet accepted
   * @param batchMillis how long to leave between batches that are not full
   * @param patienceMillis how long a unit may have to wait here for progress, beyond the quote
   * @param saveMillis the hub's quote for a save, to compare with other hubs' quotes
   */
  record Credit(long bytes, long batchMillis, long patienceMillis, long saveMillis)
      implements HubMessage {
    /** For a hub whose downlink is full. Units of 0.4.1 take no less than the first credit. */
    public static final int MIN_BYTES = 3 << 10;

    public static final int FIRST_BYTES = 32 << 10;
    public static final int MAX_BYTES = 2 << 20;

    private static final long MAX_BATCH_MILLIS = 1_000;
    private static final long MAX_MILLIS = 60_000;

    /** What a link starts with. */
    public static final Credit FIRST = new Credit(FIRST_BYTES, 0, 0, 0);

    public Credit {
      bytes = Math.clamp(bytes, MIN_BYTES, MAX_BYTES);
      batchMillis = Math.clamp(batchMillis, Batching.UNIT_MILLIS, MAX_BATCH_MILLIS);
      patienceMillis = Math.clamp(patienceMillis, 0, MAX_MILLIS);
      saveMillis = Math.clamp(saveMillis, 0, MAX_MILLIS);
    }

    @Override
    public void write(Encoder out) {
      out.varint(bytes).varint(batchMillis).varint(patienceMillis).varint(saveMillis);
    }
  }

  /** Answers a {@link UnitMessage.Reserve}: the hub has set that many bytes of memory aside. */
  record Reserved(long bytes) implements HubMessage {
    @Override
    public void write(Encoder out) {
      out.varint(bytes);
    }
  }

  /**
   * Goes before a welcome, and only to a unit whose hello is of level 0.5: the hub has so many
   * bytes of the record with that id, from the {@link UnitMessage.Part}s of an earlier link.
   */
  record PartsHeld(long id, int bytes) implements HubMessage {
    public static final PartsHeld NONE = new PartsHeld(0, 0);

    static PartsHeld read(Decoder in) {
      return new PartsHeld(in.i64(), in.count(RecordPart.MAX_RECORD_BYTES));
    }

    @Override
    public void write(Encoder out) {
      out.i64(id).varint(bytes);
    }
  }

  /** The hub takes no more on this connection, and closes it. */
  record Refused(Cause cause, String text) implements HubMessage {
    private static final int MAX_TEXT_BYTES = 1000;

    /** Why. */
    public enum Cause {
      NOT_ENROLLED,
      REVOKED,
      BAD_SIGNATURE,
      MALFORMED,
      TOO_MANY_FORKS,
      DISK_FULL,
      BUSY
    }

    /**
     * A unit answers this by showing its roster. It has no cause of its own, since those of 0.3
     * could not parse one.
     */
    public static final Refused LACKS_ORDER =
        new Refused(
            Cause.BUSY,
            "these records have been erased by an order that this hub has yet to hear of");

    public static final Refused WASTEFUL =
        new Refused(Cause.BUSY, "this unit has sent too much that adds no record; try again soon");
    public static final Refused CROWDED =
        new Refused(Cause.BUSY, "this hub has too many records waiting; use another hub");
    public static final Refused BEFORE_PROTECTION =
        new Refused(Cause.BUSY, "a kind has been protected since this link began; dial again");

    /** Whether a refusal with that text ends by itself. A pouch's reply has only the text. */
    public static boolean passesSoon(String text) {
      return Stream.of(WASTEFUL, CROWDED, BEFORE_PROTECTION).anyMatch(one -> one.text.equals(text));
    }

    @Override
    public void write(Encoder out) {
      out.text(cause.name()).text(text);
    }

    static Refused read(Decoder in) {
      String name = in.text(MAX_TEXT_BYTES);
      for (Cause cause : Cause.values()) {
        if (cause.name().equals(name)) {
          return new Refused(cause, in.text(MAX_TEXT_BYTES));
        }
      }
      throw new MalformedException("unknown cause of refusal");
    }
  }
}
