package muster.proof.file;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;

/**
 * All that an outsider needs: one proof, and one or more of a hub's attestations over it, such as
 * the pages of a long answer or the queries behind a decision.
 */
public record ProofFile(Proof proof, List<Attested> reads) {
  public static final int MAX_BYTES = 1 << 30;
  public static final int MAX_READS = 1 << 16;

  private static final byte[] MAGIC = "MUSTERPF".getBytes(StandardCharsets.US_ASCII);
  private static final int VERSION = 1;
  private static final int FIRST_READ_BYTES = 1 << 20;

  public ProofFile {
    reads = List.copyOf(reads);
    MalformedException.require(
        !reads.isEmpty() && reads.size() <= MAX_READS,
        "a proof file holds 1 to " + MAX_READS + " attestations");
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
    MalformedException.require(
        in.remaining() >= MAGIC.length && Arrays.equals(in.raw(MAGIC.length), MAGIC),
        "this is not a Muster proof file");
    in.version(VERSION, "the proof file");
    return new ProofFile(Proof.read(in), in.list(MAX_READS, Attested::read));
  }

  public void write(Encoder out) {
    proof.write(out.raw(MAGIC).u8(VERSION));
    out.list(reads, Attested::write);
  }

  public byte[] toBytes() {
    Encoder out = new Encoder(proof.size() + 1024);
    write(out);
    return out.toByteArray();
  }
}
