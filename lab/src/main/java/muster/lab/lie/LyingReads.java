package muster.lab.lie;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import muster.api.mirror.MirrorRequest;
import muster.client.read.ApiException;
import muster.client.read.ConfirmationReply;
import muster.client.read.Evidence;
import muster.client.read.HubStatus;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.read.ShortReply;
import muster.client.read.ShortRequest;
import muster.hub.read.Reads;
import muster.lab.scenario.LieMode;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.file.Answers;
import muster.proof.file.Attestation;
import muster.proof.file.Label;
import muster.proof.file.Proof;
import muster.proof.file.ShortProof;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.merge.Query;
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
  public ConfirmationReply confirm(Hash proof, Answers answers, Duration wait, boolean withNewest)
      throws ApiException, InterruptedException {
    // Its true answers would give it away.
    boolean candid = !liar.lies().has(LieMode.WRONG_ANSWER);
    return real.confirm(proof, answers, wait, withNewest && candid);
  }

  @Override
  public ShortReply proveShort(ShortRequest request, ReadOptions options, Duration wait)
      throws ApiException, InterruptedException {
    Lies lies = liar.lies();
    ShortReply honest = real.proveShort(request, asked(lies, options), wait);
    // No other hub would sign its lies, so it tells them under a full proof.
    return lies.overclaims() || lies.has(LieMode.WRONG_ANSWER) || lies.has(LieMode.CORRUPT)
        ? new ShortReply(
            told(lies, honest.label()), new ShortReply.Unproved("No other hub signed.", false))
        : honest;
  }

  @Override
  public ShortProof shorten(Hash proof, Answers answers, Duration wait)
      throws ApiException, InterruptedException {
    return real.shorten(proof, answers, wait);
  }

  @Override
  public byte @Nullable [] patch(Hash base, Hash wanted) {
    return real.patch(base, wanted);
  }

  @Override
  public byte[] mirror(MirrorRequest request) throws ApiException, InterruptedException {
    byte[] patch = real.mirror(request);
    if (liar.lies().has(LieMode.WRONG_ANSWER) || liar.lies().has(LieMode.CORRUPT)) {
      patch[patch.length / 2] ^= 1;
    }
    return patch;
  }

  @Override
  public Frontier frontierOf(ShortProof proof) throws ApiException {
    return real.frontierOf(proof);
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
            null, null, null, null, options.at(), options.proof(), options.includeProof(), false)
        : options;
  }

  private Reading told(Lies lies, Reading reading) throws ApiException {
    Evidence evidence = reading.evidence();
    if (evidence == null) {
      return reading;
    }
    boolean falsifies = lies.has(LieMode.WRONG_ANSWER) && evidence.query() != null;
    boolean overclaims = lies.overclaims() && !reading.status().equals(Reading.HISTORICAL);
    if (!overclaims && !falsifies && !lies.has(LieMode.CORRUPT)) {
      return reading;
    }
    byte[] answer =
        falsifies
            ? WrongAnswers.instead(
                    Query.decode(Objects.requireNonNull(evidence.query())), evidence.decoded())
                .encode()
            : evidence.answer();
    Evidence told =
        new Evidence(
            evidence.proofHash(),
            evidence.proofBytes(),
            signedAgain(evidence, answer, overclaims),
            evidence.query(),
            lies.has(LieMode.CORRUPT) ? flipped(answer) : answer,
            lies.has(LieMode.CORRUPT) ? flipped(evidence.proof()) : evidence.proof(),
            evidence.unitProof());
    Reading.Gaps gaps = reading.gaps();
    return new Reading(
        overclaims ? Reading.COMPLETE : reading.status(),
        reading.hub(),
        reading.root(),
        overclaims ? Long.valueOf(0) : reading.ageMillis(),
        null,
        null,
        List.of(),
        Reading.Gaps.of(List.of(), gaps.declaredLoss(), gaps.refusals())
            .withUnheard(gaps.silent(), gaps.silentCount(), List.of()),
        reading.warning(),
        reading.doubts(),
        reading.summary(),
        reading.results(),
        reading.cursor(),
        told);
  }

  private byte[] signedAgain(Evidence evidence, byte @Nullable [] answer, boolean completeAndFresh)
      throws ApiException {
    Attestation honest = Attestation.read(new Decoder(evidence.attestation()));
    Encoder out = new Encoder();
    Attestation.sign(
            liar.cluster(),
            liar.key(),
            honest.hub(),
            Proof.fromBytes(real.proof(honest.proof())),
            completeAndFresh ? Label.COMPLETE : honest.label(),
            completeAndFresh ? 0 : honest.ageMillis(),
            honest.timeMillis(),
            honest.query(),
            answer == null ? honest.answer() : Hash.of(answer))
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
