package muster.proof.file;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import muster.proof.claim.Inventory;
import muster.proof.claim.Standing;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.roster.Roster;

/**
 * Answers for which {@code b + 1} hubs sign, each having checked that their frontier is current.
 * Its size does not depend on the number of units.
 *
 * @param witnesses without their frontiers. They show which hubs were in service at that time.
 * @param answers one for each query
 * @param signatures in order of hub
 */
public record ShortProof(
    HubRoster hubs,
    List<Bare> witnesses,
    ShortClaim claim,
    List<Bytes> queries,
    List<Bytes> answers,
    List<Confirmation> signatures) {
  public static final int MAX_BYTES = 64 << 20;
  public static final int MAGIC_BYTES = 8;

  private static final byte[] MAGIC = "MUSTERSP".getBytes(StandardCharsets.US_ASCII);
  private static final int VERSION = 1;

  /** An inventory, and the standing that it names. */
  public record Bare(Inventory inventory, Standing standing) {
    void write(Encoder out) {
      inventory.write(out);
      standing.write(out);
    }
  }

  public ShortProof {
    MalformedException.require(queries.size() == answers.size(), "a query has no answer");
  }

  /** Whether a file that starts so is meant to be one. */
  public static boolean startsWith(byte[] bytes) {
    return Arrays.equals(Arrays.copyOf(bytes, MAGIC_BYTES), MAGIC);
  }

  public static ShortProof fromBytes(byte[] bytes) {
    MalformedException.require(bytes.length <= MAX_BYTES, "a short proof may be at most 64 MiB");
    return Decoder.whole(bytes, ShortProof::read);
  }

  private static ShortProof read(Decoder in) {
    MalformedException.require(startsWith(in.raw(MAGIC_BYTES)), "this is not a short proof");
    in.version(VERSION, "the short proof");
    return new ShortProof(
        HubRoster.read(in),
        in.list(Roster.MAX_HUBS, _ -> new Bare(Inventory.read(in), Standing.read(in))),
        ShortClaim.read(in),
        Answers.readQueries(in),
        in.list(ProofFile.MAX_READS, _ -> Bytes.read(in, MAX_BYTES)),
        in.list(Roster.MAX_HUBS, Confirmation::read));
  }

  public byte[] toBytes() {
    Encoder out = new Encoder().raw(MAGIC).u8(VERSION);
    hubs.write(out);
    claim.write(out.list(witnesses, Bare::write));
    return out.list(queries, Bytes::write)
        .list(answers, Bytes::write)
        .list(signatures, Confirmation::write)
        .toByteArray();
  }

  public Answers hashedAnswers() {
    return new Answers(queries, answers.stream().map(answer -> Hash.of(answer.toArray())).toList());
  }
}
