package muster.protocol.wire;

import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.Seal;
import muster.protocol.stripe.Cell;
import muster.protocol.stripe.Certificate;
import muster.protocol.stripe.Certificate.Endorsement;
import muster.protocol.stripe.ReedSolomon;
import muster.protocol.stripe.Stripe;
import muster.transport.circuit.TrafficClass;
import org.jspecify.annotations.Nullable;

/** What hubs say about stripes. It goes between neighbours only. */
public sealed interface SampleMessage extends Message {
  /** Any of these may be dropped from a full queue: every request has a time limit. */
  @Override
  default boolean carriesRecords() {
    return true;
  }

  /** Someone may be waiting for a sample's few cells. Columns and rebuilds are larger. */
  @Override
  default TrafficClass trafficClass(int bytes) {
    return bytes <= 8 << 10 ? TrafficClass.REPAIR : TrafficClass.BULK;
  }

  /** The answer to the request of that id. */
  sealed interface Reply extends SampleMessage {
    long id();
  }

  /**
   * Asks for the certificate of a stripe that holds a record.
   *
   * @param codeUpTo if past the position: code a stripe now if there is none, ending no later
   * @param lacking whether the asker has the records before the position and wants only the rest
   * @param branch a prefix of the log that has the record; null if any branch will do
   */
  record Locate(
      long id, long unit, long position, long codeUpTo, boolean lacking, @Nullable Entry branch)
      implements SampleMessage {
    static Locate read(Decoder in) {
      Locate locate =
          new Locate(
              in.varint(), in.i64(), in.varint(), in.varint(), in.bool(), in.optional(Entry::read));
      MalformedException.require(
          locate.branch == null || locate.branch.unit() == locate.unit, "a branch of another log");
      return locate;
    }

    @Override
    public void write(Encoder out) {
      out.varint(id).i64(unit).varint(position).varint(codeUpTo).bool(lacking);
      out.optional(branch, Entry::write);
    }
  }

  /** Answers {@link Locate}. The certificate may lack signatures if few hubs hold the records. */
  record Located(long id, Certificate certificate) implements Reply {
    @Override
    public void write(Encoder out) {
      certificate.write(out.varint(id));
    }
  }

  /**
   * Asks a hub to code a stripe for itself, and to sign if it agrees.
   *
   * @param urgent whether someone is waiting, so that it is not background work
   */
  record Propose(long id, Certificate certificate, boolean urgent) implements SampleMessage {
    @Override
    public void write(Encoder out) {
      certificate.write(out.varint(id));
      out.bool(urgent);
    }
  }

  /** Answers {@link Propose}. */
  record Endorsed(long id, Endorsement endorsement) implements Reply {
    @Override
    public void write(Encoder out) {
      endorsement.write(out.varint(id));
    }
  }

  /** Tells a hub of a stripe whose column it should keep. */
  record Certified(Certificate certificate) implements SampleMessage {
    @Override
    public void write(Encoder out) {
      certificate.write(out);
    }
  }

  /**
   * Asks for cells of a column, to sample it or to rebuild it. With no cells it asks only whether
   * the hub has the column.
   *
   * @param root the column's; a hub whose column has another must decline
   * @param storedOnly whether to decline rather than compute the column from the replica
   */
  record Ask(long id, Stripe stripe, int column, Hash root, List<Integer> cells, boolean storedOnly)
      implements SampleMessage {
    public static final int MAX_CELLS = 32;

    static Ask read(Decoder in) {
      int last = ReedSolomon.MAX_SHARDS - 1;
      return new Ask(
          in.varint(),
          Stripe.read(in),
          in.count(last),
          Hash.read(in),
          in.list(MAX_CELLS, from -> from.count(last)),
          in.bool());
    }

    @Override
    public void write(Encoder out) {
      stripe.write(out.varint(id));
      out.varint(column).hash(root).list(cells, (cell, to) -> to.varint(cell)).bool(storedOnly);
    }
  }

  /**
   * Answers {@link Ask}.
   *
   * @param seal of the stripe's end; it comes with cell 0, which every rebuild asks for
   */
  record Cells(long id, List<Cell> cells, @Nullable Seal seal) implements Reply {
    static Cells read(Decoder in) {
      return new Cells(in.varint(), in.list(Ask.MAX_CELLS, Cell::read), in.optional(Seal::read));
    }

    @Override
    public void write(Encoder out) {
      out.varint(id).list(cells, Cell::write).optional(seal, Seal::write);
    }
  }

  /** Says no to any request, so that the asker need not wait. */
  record Declined(long id) implements Reply {
    @Override
    public void write(Encoder out) {
      out.varint(id);
    }
  }
}
