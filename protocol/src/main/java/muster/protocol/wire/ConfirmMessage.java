package muster.protocol.wire;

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
import muster.proof.file.SizedFrontier;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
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
   * @param facts null for version 1.
   */
  record Shortening(Bytes currency, List<Long> units, @Nullable FactsWanted facts) {
    static void write(@Nullable Shortening wanted, Encoder out) {
      out.u8(wanted == null ? 0 : wanted.facts == null ? 1 : 2);
      if (wanted != null) {
        wanted.currency.write(out);
        out.list(wanted.units, (unit, to) -> to.i64(unit));
        if (wanted.facts != null) {
          out.varint(wanted.facts.ageMillis).list(wanted.facts.logs, (unit, to) -> to.i64(unit));
        }
      }
    }

    long heldBytes() {
      return currency.length() + 32L * (units.size() + (facts == null ? 0 : facts.logs.size()));
    }

    static @Nullable Shortening read(Decoder in) {
      int version = in.count(2);
      return version == 0
          ? null
          : new Shortening(
              Bytes.read(in, Wire.MAX_FRAME_BYTES),
              in.list(Roster.MAX_UNITS, Decoder::i64),
              version == 1
                  ? null
                  : new FactsWanted(in.varint(), in.list(FactsWanted.MAX_LOGS, Decoder::i64)));
    }
  }

  /**
   * What only the asker knows of a short proof's facts.
   *
   * @param logs those whose entries they are to have
   */
  record FactsWanted(long ageMillis, List<Long> logs) {
    public static final int MAX_LOGS = 1_024;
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
    private static final int MAX_SHORT_QUERIES = 256;

    /** Spells out only the logs that have forked. */
    public static Confirm bySizes(long id, Frontier frontier, List<Bytes> queries) {
      SizedFrontier sized = SizedFrontier.of(frontier);
      return of(id, frontier.root(), sized.sizes().toArray(), sized.spelled(), queries);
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

    public int queryCount() {
      return countIn(packedQueries, ProofFile.MAX_READS);
    }

    /** Whether it has so many queries that the work outweighs the round trip, as a mirror has. */
    public boolean isLong() {
      return queryCount() > MAX_SHORT_QUERIES;
    }

    /** About what it takes on the wire. */
    public int bytes() {
      return packedSizes.length()
          + 48 * spelled.size()
          + packedQueries.length()
          + (shortening == null ? 0 : shortening.currency.length());
    }

    public boolean isLarge() {
      return bytes() > MAX_PROMPT_BYTES;
    }

    /** About how much memory it takes, once it is unpacked and answered. */
    public long heldBytes() {
      return 256
          + 8L * countIn(packedSizes, Frontier.MAX_ENTRIES)
          + packedSizes.length()
          + 96L * spelled.size()
          + 96L * queryCount()
          + 2L * packedQueries.length()
          + (shortening == null ? 0 : shortening.heldBytes());
    }

    @Override
    public void write(Encoder out) {
      packedSizes.write(out.i64(id).hash(stateRoot));
      packedQueries.write(out.list(spelled, Entry::write));
      Shortening.write(shortening, out);
    }

    /** A large one must not hold up inventories, and a mirror's no records either. */
    @Override
    public TrafficClass trafficClass(int bytes) {
      if (bytes <= MAX_PROMPT_BYTES) {
        return TrafficClass.CONTROL;
      }
      return isLong() ? TrafficClass.BULK : TrafficClass.REPAIR;
    }

    static Confirm read(Decoder in) {
      return new Confirm(
          in.i64(),
          Hash.read(in),
          Bytes.read(in, Wire.MAX_FRAME_BYTES),
          in.list(Frontier.MAX_ENTRIES, Entry::read),
          Bytes.read(in, Wire.MAX_FRAME_BYTES),
          Shortening.read(in));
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
