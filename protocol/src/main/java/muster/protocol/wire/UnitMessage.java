package muster.protocol.wire;

import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.ReleaseLevel;
import muster.proof.tree.Peaks;

/** From a unit to a hub. */
public sealed interface UnitMessage extends Message {
  /**
   * The first message on a connection: how much the unit holds of the roster and its log.
   *
   * @param roaming whether it has receipts from elsewhere to add to, unsaved records at another
   *     hub, or another hub that answers
   * @param bytesPerSecond how fast it has lately been writing, or 0 if it is quiet and has a
   *     backlog
   * @param level from 0.5 on, which has a tag of its own, the unit sends no more than its link
   *     carries, whatever its credit, and reads {@link HubMessage.PartsHeld}
   */
  record Hello(Entry roster, Entry log, boolean roaming, long bytesPerSecond, ReleaseLevel level)
      implements UnitMessage {
    /** A unit that writes this fast sends as much as a handshake each second. */
    public static final int BUSY_BYTES_PER_SECOND = 4_000;

    public Hello {
      bytesPerSecond = Math.clamp(bytesPerSecond, 0, HubMessage.Credit.MAX_BYTES);
    }

    /** From a unit that has not been writing. */
    public Hello(Entry roster, Entry log, boolean roaming) {
      this(roster, log, roaming, 0, ReleaseLevel.V0_4);
    }

    static Hello read(Decoder in, ReleaseLevel level) {
      return new Hello(Entry.read(in), Entry.read(in), in.bool(), in.varint(), level);
    }

    @Override
    public void write(Encoder out) {
      roster.write(out);
      log.write(out);
      out.bool(roaming).varint(bytesPerSecond);
    }
  }

  /**
   * Records of the unit's own log, which end exactly at the run's head and hold at most {@link
   * Wire#MAX_RUN_BYTES} (or one record). The run has {@code before} unless it continues the last
   * one on this connection. An empty run is a heartbeat, and needs no {@code before}.
   *
   * @param wantsReceipts whether the hub should gather receipts for the head. It goes on trying
   *     until it has enough or the connection ends. Asking again for the same head, with an empty
   *     run, makes it start afresh. A heartbeat, or an answer to a fill, wants none.
   * @param behind how many later records wait in the unit's outbox
   */
  record Append(Run run, boolean wantsReceipts, long behind) implements UnitMessage {
    /** With nothing behind it. */
    public Append(Run run, boolean wantsReceipts) {
      this(run, wantsReceipts, 0);
    }

    /** A hub must be able to put the run into one bundle or one note, with room to spare. */
    public static final int MAX_BYTES = Wire.MAX_RUN_BYTES + FieldRecord.MAX_BYTES;

    /** What is left of a reservation after this. It lapses when no records wait behind. */
    public long leftOf(long reservedBytes) {
      if (run.records().isEmpty()) {
        return reservedBytes;
      }
      return behind == 0 ? 0 : Math.max(0, reservedBytes - run.byteSize());
    }

    public static Append read(Decoder in) {
      MalformedException.require(in.remaining() <= MAX_BYTES, "an append is over 2 MiB");
      return new Append(Run.read(in), in.bool(), in.varint());
    }

    @Override
    public void write(Encoder out) {
      run.write(out);
      out.bool(wantsReceipts).varint(behind);
    }

    @Override
    public boolean carriesRecords() {
      return true;
    }
  }

  /**
   * Some bytes of one large record, with its key, from level 0.5 on. Parts come in order.
   *
   * @param id tells this record from any other of which the hub may hold parts
   */
  record Part(long id, int offset, Bytes bytes) implements UnitMessage {
    static Part read(Decoder in) {
      long id = in.i64();
      int offset = in.count(RecordPart.MAX_RECORD_BYTES);
      return new Part(id, offset, Bytes.read(in, RecordPart.MAX_RECORD_BYTES - offset));
    }

    @Override
    public void write(Encoder out) {
      bytes.write(out.i64(id).varint(offset));
    }
  }

  /** An {@link Append} of the one record whose parts have come. */
  record AppendParts(Peaks before, Seal seal, boolean wantsReceipts, long behind)
      implements UnitMessage {
    static AppendParts read(Decoder in) {
      return new AppendParts(Peaks.read(in), Seal.read(in), in.bool(), in.varint());
    }

    @Override
    public void write(Encoder out) {
      before.write(out);
      seal.write(out);
      out.bool(wantsReceipts).varint(behind);
    }
  }

  /**
   * Asks for memory at the hub, in place of any earlier reservation, for a batch that is too large
   * to send on credit. The unit sends no records until the {@link HubMessage.Reserved}.
   *
   * @param wantedBytes what it could use for the records behind that batch too
   */
  record Reserve(long neededBytes, long wantedBytes) implements UnitMessage {
    public Reserve {
      neededBytes = Math.clamp(neededBytes, 0, Append.MAX_BYTES);
      wantedBytes = Math.clamp(wantedBytes, neededBytes, Append.MAX_BYTES);
    }

    @Override
    public void write(Encoder out) {
      out.varint(neededBytes).varint(wantedBytes);
    }
  }

  /**
   * Asks what goes on from the unit's log. The hub answers with a {@link HubMessage.Finding} once
   * it is current as of this message, which may be never. A later inquiry takes this one's place.
   */
  record Inquiry(long number, Entry log) implements UnitMessage {
    @Override
    public void write(Encoder out) {
      log.write(out.varint(number));
    }
  }

  /**
   * A receipt from this hub had a bad signature. The hub that passed it on should check that hub's
   * receipts itself from now on.
   */
  record Doubt(int hub) implements UnitMessage {
    @Override
    public void write(Encoder out) {
      out.varint(hub);
    }
  }

  /** Part of the roster, for a hub that lacks the order by which this unit has wiped keys. */
  record ShowRoster(Run run) implements UnitMessage {
    @Override
    public void write(Encoder out) {
      run.write(out);
    }
  }
}
