package muster.proof.file;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.roster.Roster;
import org.jspecify.annotations.Nullable;

/**
 * All that an outsider needs: one proof, and one or more of a hub's attestations over it, such as
 * the pages of a long answer or the queries behind a decision.
 *
 * @param confirmations other hubs' signatures over all of its answers together, in order of hub;
 *     none if the answers are one hub's word
 */
public record ProofFile(Proof proof, List<Attested> reads, List<Confirmation> confirmations)
    implements ProvedAnswers {
  public static final int MAX_BYTES = 1 << 30;
  public static final int MAX_READS = 1 << 16;

  private static final byte[] MAGIC = "MUSTERPF".getBytes(StandardCharsets.US_ASCII);
  private static final int ONE_HUB_VERSION = 1;
  private static final int CONFIRMED_VERSION = 2;
  private static final int FIRST_READ_BYTES = 1 << 20;

  public ProofFile {
    reads = List.copyOf(reads);
    confirmations = List.copyOf(confirmations);
    MalformedException.require(
        !reads.isEmpty() && reads.size() <= MAX_READS,
        "a proof file holds 1 to " + MAX_READS + " attestations");
  }

  public ProofFile(Proof proof, List<Attested> reads) {
    this(proof, reads, List.of());
  }

  public ProofFile confirmedBy(List<Confirmation> others) {
    return new ProofFile(proof, reads, others);
  }

  /** A proof with no query. */
  public static ProofFile of(Proof proof, Attestation attestation) {
    return new ProofFile(proof, List.of(new Attested(attestation, Bytes.EMPTY)));
  }

  public static ProofFile fromBytes(byte[] bytes) {
    MalformedException.require(bytes.length <= MAX_BYTES, "a proof file may be at most 1 GiB");
    return Decoder.whole(bytes, ProofFile::read);
  }

  /** Reads on only while what has come could start a proof file, so a wrong one costs little. */
  public static ProofFile read(InputStream in) throws IOException {
    byte[] bytes = new byte[0];
    for (int wanted = FIRST_READ_BYTES;
        ;
        wanted = Math.min(bytes.length, MAX_BYTES + 1 - bytes.length)) {
      byte[] more = in.readNBytes(wanted);
      bytes = Arrays.copyOf(bytes, bytes.length + more.length);
      System.arraycopy(more, 0, bytes, bytes.length - more.length, more.length);
      if (more.length < wanted) {
        return fromBytes(bytes);
      }
      try {
        fromBytes(bytes);
      } catch (MalformedException e) {
        if (!Decoder.ENDS_EARLY.equals(e.getMessage())) {
          throw e;
        }
      }
    }
  }

  public static ProofFile read(Decoder in) {
    byte[] magic = in.raw(Math.min(in.remaining(), MAGIC.length));
    MalformedException.require(
        !ShortProof.startsWith(magic), "this is a short proof, which does not list its frontier");
    MalformedException.require(Arrays.equals(magic, MAGIC), "this is not a Muster proof file");
    int version = in.u8();
    MalformedException.require(
        version == ONE_HUB_VERSION || version == CONFIRMED_VERSION,
        "the proof file has format version " + version + ", and this program reads 1 and 2");
    ProofFile file = new ProofFile(Proof.read(in), in.list(MAX_READS, Attested::read));
    if (version == ONE_HUB_VERSION) {
      return file;
    }
    List<Confirmation> confirmations = in.list(Roster.MAX_HUBS, Confirmation::read);
    MalformedException.require(!confirmations.isEmpty(), "the file's confirmations are missing");
    return file.confirmedBy(confirmations);
  }

  @Override
  public Hash stateRoot() {
    return proof.frontier().root();
  }

  @Override
  public List<Bytes> queries() {
    return Answers.of(reads).queries();
  }

  @Override
  public List<Bytes> answers() {
    return reads.stream()
        .filter(read -> read.attestation().hasQuery())
        .map(Attested::answer)
        .toList();
  }

  @Override
  public void write(Encoder out) {
    proof.write(out.raw(MAGIC).u8(confirmations.isEmpty() ? ONE_HUB_VERSION : CONFIRMED_VERSION));
    out.list(reads, Attested::write);
    if (!confirmations.isEmpty()) {
      out.list(confirmations, Confirmation::write);
    }
  }

  public byte[] toBytes() {
    Encoder out = new Encoder(proof.size() + 1024);
    write(out);
    return out.toByteArray();
  }

  /**
   * When the copy of a provisional file was last complete, by the hub's word and clock: the
   * earliest time that its reads give. Null if none gives one, or none is provisional.
   */
  public @Nullable Long lastCompleteMillis() {
    List<Attestation> all = reads.stream().map(Attested::attestation).toList();
    return all.stream().noneMatch(one -> one.label() == Label.PROVISIONAL)
        ? null
        : all.stream()
            .map(Attestation::completeAsOfMillis)
            .filter(Objects::nonNull)
            .min(Long::compare)
            .orElse(null);
  }
}
