package muster.client.read;

import java.io.IOException;
import java.util.List;
import muster.api.ApiJson;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.file.ProofFile;
import muster.proof.file.ShortProof;
import muster.proof.log.Run;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * A hub's reply to a {@link ShortRequest}. None of it has been checked.
 *
 * @param label the hub's own word on its copy, which waits for no other hub's signature
 */
public record ShortReply(Reading label, Outcome outcome) {
  private static final int MAX_REASON_BYTES = 1 << 16;

  /** A proof, or why there is none. */
  public sealed interface Outcome {}

  /**
   * The answers, with enough signatures.
   *
   * @param laterRoster the records from the reader's roster up to the proof's, if that goes on from
   *     it
   * @param newest if they were asked for and any differs, the answers to the same queries from all
   *     that the hub holds by now; empty if those cannot be given. They are its word alone.
   */
  public record Proved(ShortProof proof, @Nullable Run laterRoster, @Nullable List<Bytes> newest)
      implements Outcome {
    public static Proved read(Decoder in) {
      return new Proved(
          ShortProof.read(in),
          in.optional(Run::read),
          in.optional(
              _ -> in.list(ProofFile.MAX_READS, _ -> Bytes.read(in, ShortProof.MAX_BYTES))));
    }

    public byte[] toBytes() {
      Encoder out = new Encoder();
      proof.write(out);
      return out.optional(laterRoster, Run::write)
          .optional(newest, (answers, _) -> out.list(answers, Bytes::write))
          .toByteArray();
    }

    /**
     * The reader's roster, with any later records.
     *
     * @throws MalformedException if the authority did not sign them
     */
    public Roster rosterAfter(Roster known) {
      if (laterRoster == null) {
        return known;
      }
      MalformedException.require(
          laterRoster.unit() == UnitId.ROSTER
              && laterRoster.sealedAfter(known.peaks()) != null
              && known.signed(laterRoster.head()),
          "the authority did not sign its roster");
      Roster later = known.applyAll(laterRoster.records());
      MalformedException.require(
          laterRoster.head().keyChain().startsWith(later.keyChain()),
          "a replaced key signed its roster");
      return later;
    }
  }

  /**
   * The hub has no short proof.
   *
   * @param late whether other hubs only failed to sign in time, so that asking again may help
   */
  public record Unproved(String reason, boolean late) implements Outcome {}

  static ShortReply fromBytes(byte[] bytes) throws IOException {
    Decoder in = new Decoder(bytes);
    Reading label = HubReplies.json(in.bytes(bytes.length), Reading.class);
    Outcome outcome =
        in.bool() ? Proved.read(in) : new Unproved(in.text(MAX_REASON_BYTES), in.bool());
    in.end();
    return new ShortReply(label, outcome);
  }

  public byte[] toBytes() throws IOException {
    Encoder out = new Encoder().bytes(ApiJson.MAPPER.writeValueAsBytes(label));
    switch (outcome) {
      case Proved proved -> out.bool(true).raw(proved.toBytes());
      case Unproved(String reason, boolean late) -> out.bool(false).text(reason).bool(late);
    }
    return out.toByteArray();
  }
}
