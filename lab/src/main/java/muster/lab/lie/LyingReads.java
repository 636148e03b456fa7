package muster.lab.lie;

import java.util.List;
import muster.client.read.ApiException;
import muster.client.read.Evidence;
import muster.client.read.HubStatus;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.hub.read.Reads;
import muster.lab.scenario.LieMode;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.file.Attestation;
import muster.proof.file.Label;
import muster.proof.file.Proof;
import muster.proof.log.Entry;
import muster.protocol.replica.Branch;
import org.jspecify.annotations.Nullable;

/** The real read service, with its answers relabelled, altered or refused as the lies require. */
public final class LyingReads implements Reads {
  private final Reads real;
  private final Liar liar;

  public LyingReads(Reads real, Liar liar) {
    this.real = real;
    this.liar = liar;
  }

  @Override
  public void requireServing() throws ApiException, InterruptedException {
    real.requireServing();
  }

  @Override
  public Reading query(Question question, ReadOptions options)
      throws ApiException, InterruptedException {
    Lies lies = liar.lies();
    return told(lies, real.query(question, asked(lies, options)));
  }

  @Override
  public Reading prove(ReadOptions options) throws ApiException, InterruptedException {
    Lies lies = liar.lies();
    return told(lies, real.prove(asked(lies, options)));
  }

  @Override
  public byte[] proof(Hash hash) throws ApiException {
    return real.proof(hash);
  }

  @Override
  public HubStatus status(boolean withUnits) throws ApiException, InterruptedException {
    return real.status(withUnits);
  }

  @Override
  public Branch branchWith(Entry entry) throws ApiException {
    if (liar.lies().has(LieMode.WITHHOLD)) {
      throw new ApiException(503, "This hub is not serving records. Ask another hub.");
    }
    return real.branchWith(entry);
  }

  /** A hub that will claim completeness anyway does not wait for fresh evidence. */
  private static ReadOptions asked(Lies lies, ReadOptions options) {
    return lies.overclaims()
        ? new ReadOptions(
            null, null, null, null, options.at(), options.proof(), options.includeProof())
        : options;
  }

  private Reading told(Lies lies, Reading reading) throws ApiException {
    Evidence evidence = reading.evidence();
    if (evidence == null) {
      return reading;
    }
    boolean overclaims = lies.overclaims() && !reading.status().equals(Reading.HISTORICAL);
    if (!overclaims && !lies.has(LieMode.CORRUPT)) {
      return reading;
    }
    Evidence told =
        new Evidence(
            evidence.proofHash(),
            overclaims ? completeAndFresh(evidence) : evidence.attestation(),
            evidence.query(),
            lies.has(LieMode.CORRUPT) ? flipped(evidence.answer()) : evidence.answer(),
            lies.has(LieMode.CORRUPT) ? flipped(evidence.proof()) : evidence.proof(),
            evidence.unitProof());
    return new Reading(
        overclaims ? Reading.COMPLETE : reading.status(),
        reading.hub(),
        reading.root(),
        overclaims ? Long.valueOf(0) : reading.ageMillis(),
        List.of(),
        0,
        List.of(),
        List.of(),
        List.of(),
        reading.silent(),
        List.of(),
        reading.declaredLoss(),
        reading.doubts(),
        reading.results(),
        reading.cursor(),
        told);
  }

  private byte[] completeAndFresh(Evidence evidence) throws ApiException {
    Attestation honest = Attestation.read(new Decoder(evidence.attestation()));
    Encoder out = new Encoder();
    Attestation.sign(
            liar.cluster(),
            liar.key(),
            honest.hub(),
            Proof.fromBytes(real.proof(honest.proof())),
            Label.COMPLETE,
            0,
            honest.timeMillis(),
            honest.query(),
            honest.answer())
        .write(out);
    return out.toByteArray();
  }

  private static byte @Nullable [] flipped(byte @Nullable [] bytes) {
    if (bytes == null || bytes.length == 0) {
      return bytes;
    }
    byte[] altered = bytes.clone();
    altered[altered.length / 2] ^= 1;
    return altered;
  }
}
