package muster.protocol.wire;

import java.util.ArrayList;
import java.util.List;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Deltas;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.file.Answers;
import muster.proof.file.Confirmation;
import muster.proof.file.ProofFile;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.transport.circuit.TrafficClass;
import org.jspecify.annotations.Nullable;

/** How a hub has others sign the answers that it gave. Any of these may be routed. */
public sealed interface ConfirmMessage extends Message {
  /** The asker's name for one request, which it may send again. */
  long id();

  /**
   * What a hub needs to make the claim of a short proof.
   *
   * @param currency the anchor, standings and witnesses of the full proof, as that has them
   * @param units those whose names it is to give
   */
  record Shortening(Bytes currency, List<Long> units) {
    void write(Encoder out) {
      currency.write(out);
      out.list(units, (unit, to) -> to.i64(unit));
    }

    static Shortening read(Decoder in) {
      return new Shortening(
          Bytes.read(in, Wire.MAX_FRAME_BYTES), in.list(Roster.MAX_UNITS, Decoder::i64));
    }
  }

  /**
   * Asks for a confirmation of the answers to some queries, at the frontier with that state root. A
   * few bytes can stand for a long list, so two stay packed until the sender's share has paid.
   *
   * @param packedSizes {@link Deltas} by ordinal, for each log that is not spelled out. The
   *     receiver has the hashes.
   * @param spelled all the entries of some logs
   * @param shortening unless null, the signature is for a short proof
   */
  record Confirm(
      long id,
      Hash stateRoot,
      Bytes packedSizes,
      List<Entry> spelled,
      Bytes packedQueries,
      @Nullable Shortening shortening)
      implements ConfirmMessage {
    private static final int MAX_PROMPT_BYTES = 16 << 10;

    /** Spells out only the logs that have forked. */
    public static Confirm bySizes(long id, Frontier frontier, List<Bytes> queries) {
      List<Entry> entries = frontier.entries();
      long[] sizes = new long[UnitId.ordinal(entries.getLast().unit()) + 1];
      List<Entry> spelled = new ArrayList<>();
      for (int i = 0; i < entries.size(); i++) {
        long unit = entries.get(i).unit();
        if ((i > 0 && entries.get(i - 1).unit() == unit)
            || (i + 1 < entries.size() && entries.get(i + 1).unit() == unit)) {
          spelled.add(entries.get(i));
        } else {
          sizes[UnitId.ordinal(unit)] = entries.get(i).size();
        }
      }
      return of(id, frontier.root(), sizes, spelled, queries);
    }

    public static Confirm spelledOut(long id, Frontier frontier, List<Bytes> queries) {
      return of(id, frontier.root(), new long[0], frontier.entries(), queries);
    }

    public static Confirm of(
        long id, Hash stateRoot, long[] sizes, List<Entry> spelled, List<Bytes> queries) {
      Encoder deltas = new Encoder();
      Deltas.write(deltas, sizes);
      byte[] listed = new Encoder().list(queries, Bytes::write).toByteArray();
      return new Confirm(
          id, stateRoot, Bytes.of(deltas.toByteArray()), spelled, Bytes.of(listed), null);
    }

    public Confirm with(@Nullable Shortening wanted) {
      return new Confirm(id, stateRoot, packedSizes, spelled, packedQueries, wanted);
    }

    /** Throws {@link MalformedException} if they do not parse. */
    public long[] sizes() {
      return Decoder.whole(packedSizes.toArray(), in -> Deltas.read(in, Frontier.MAX_ENTRIES));
    }

    /** Throws {@link MalformedException} if they do not parse. */
    public List<Bytes> queries() {
      return Decoder.whole(packedQueries.toArray(), Answers::readQueries);
    }

    /** About how much memory it takes, once it is unpacked and answered. */
    public long heldBytes() {
      return 256
          + 8L * countIn(packedSizes, Frontier.MAX_ENTRIES)
          + packedSizes.length()
          + 96L * spelled.size()
          + 96L * countIn(packedQueries, ProofFile.MAX_READS)
          + 2L * packedQueries.length()
          + (shortening == null
              ? 0
              : shortening.currency().length() + 32L * shortening.units().size());
    }

    @Override
    public void write(Encoder out) {
      packedSizes.write(out.i64(id).hash(stateRoot));
      packedQueries.write(out.list(spelled, Entry::write));
      out.optional(shortening, Shortening::write);
    }

    /** A large one must not hold up inventories. */
    @Override
    public TrafficClass trafficClass(int bytes) {
      return bytes <= MAX_PROMPT_BYTES ? TrafficClass.CONTROL : TrafficClass.REPAIR;
    }

    static Confirm read(Decoder in) {
      return new Confirm(
          in.i64(),
          Hash.read(in),
          Bytes.read(in, Wire.MAX_FRAME_BYTES),
          in.list(Frontier.MAX_ENTRIES, Entry::read),
          Bytes.read(in, Wire.MAX_FRAME_BYTES),
          in.optional(Shortening::read));
    }

    /** Of a list that does not start with a sound count, the most that it could be. */
    private static int countIn(Bytes packed, int max) {
      try {
        return new Decoder(packed.toArray()).count(max);
      } catch (MalformedException _) {
        return max;
      }
    }
  }

  /** The sender's signature over the digest of its own answers, which may not be the asker's. */
  record Confirmed(long id, Hash digest, Confirmation confirmation) implements ConfirmMessage {
    @Override
    public void write(Encoder out) {
      confirmation.write(out.i64(id).hash(digest));
    }

    static Confirmed read(Decoder in) {
      return new Confirmed(in.i64(), Hash.read(in), Confirmation.read(in));
    }
  }

  /**
   * The sender cannot sign now.
   *
   * @param spellAll whether that is because the sizes gave it another frontier
   */
  record Unconfirmed(long id, boolean spellAll) implements ConfirmMessage {
    @Override
    public void write(Encoder out) {
      out.i64(id).bool(spellAll);
    }
  }
}
