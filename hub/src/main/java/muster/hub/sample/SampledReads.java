package muster.hub.sample;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import muster.api.mirror.MirrorRequest;
import muster.client.read.ApiException;
import muster.client.read.Availability;
import muster.client.read.ConfirmationReply;
import muster.client.read.HubStatus;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.read.ShortReply;
import muster.client.read.ShortRequest;
import muster.hub.read.Reads;
import muster.proof.crypto.Hash;
import muster.proof.file.Answers;
import muster.proof.file.ShortProof;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.protocol.replica.Branch;
import org.jspecify.annotations.Nullable;

/**
 * Adds what sampling has already found to the status, and to the reasons of a provisional answer.
 * It starts no sampling, and changes no label.
 */
public record SampledReads(Reads reads, Sampler sampler) implements Reads {
  @Override
  public void requireServing() throws ApiException, InterruptedException {
    reads.requireServing();
  }

  @Override
  public Reading query(Question question, ReadOptions options)
      throws ApiException, InterruptedException {
    return annotate(reads.query(question, options));
  }

  @Override
  public Reading prove(ReadOptions options) throws ApiException, InterruptedException {
    return annotate(reads.prove(options));
  }

  @Override
  public ConfirmationReply confirm(Hash proof, Answers answers, Duration wait, boolean withNewest)
      throws ApiException, InterruptedException {
    return reads.confirm(proof, answers, wait, withNewest);
  }

  @Override
  public ShortReply proveShort(ShortRequest request, ReadOptions options, Duration wait)
      throws ApiException, InterruptedException {
    ShortReply reply = reads.proveShort(request, options, wait);
    return new ShortReply(annotate(reply.label()), reply.outcome());
  }

  @Override
  public ShortProof shorten(Hash proof, Answers answers, Duration wait)
      throws ApiException, InterruptedException {
    return reads.shorten(proof, answers, wait);
  }

  @Override
  public byte[] mirror(MirrorRequest request) throws ApiException, InterruptedException {
    return reads.mirror(request);
  }

  @Override
  public Frontier frontierOf(ShortProof proof) throws ApiException {
    return reads.frontierOf(proof);
  }

  @Override
  public byte[] proof(Hash hash) throws ApiException {
    return reads.proof(hash);
  }

  @Override
  public byte @Nullable [] patch(Hash base, Hash wanted) {
    return reads.patch(base, wanted);
  }

  @Override
  public HubStatus status(boolean withUnits) throws ApiException, InterruptedException {
    return reads.status(withUnits).withSampling(sampler.status());
  }

  @Override
  public Branch branchWith(Entry entry) throws ApiException {
    return reads.branchWith(entry);
  }

  private Reading annotate(Reading reading) {
    HubStatus.Sampling found = reading.provisional() ? sampler.status() : null;
    if (found == null || found.lacking().isEmpty()) {
      return reading;
    }
    List<String> reasons = new ArrayList<>(reading.reasons());
    reasons.add(Availability.ofLacking(found.lacking()));
    return reading.withReasons(reasons);
  }
}
