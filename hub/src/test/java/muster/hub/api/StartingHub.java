package muster.hub.api;

import java.time.Duration;
import muster.api.mirror.MirrorRequest;
import muster.client.read.ApiException;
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

/** Refuses every read with 503, which shows that a request got past the server's own checks. */
class StartingHub implements Reads {
  private static ApiException starting() {
    return new ApiException(503, "starting");
  }

  @Override
  public void requireServing() throws ApiException, InterruptedException {
    throw starting();
  }

  @Override
  public Reading query(Question question, ReadOptions options) throws ApiException {
    throw new ApiException(503, question.subject().toString());
  }

  @Override
  public Reading prove(ReadOptions options) throws ApiException {
    throw starting();
  }

  @Override
  public ConfirmationReply confirm(Hash proof, Answers answers, Duration wait, boolean withNewest)
      throws ApiException, InterruptedException {
    throw starting();
  }

  @Override
  public ShortReply proveShort(ShortRequest request, ReadOptions options, Duration wait)
      throws ApiException {
    throw starting();
  }

  @Override
  public ShortProof shorten(Hash proof, Answers answers, Duration wait)
      throws ApiException, InterruptedException {
    throw starting();
  }

  @Override
  public byte @Nullable [] patch(Hash base, Hash wanted) {
    return null;
  }

  @Override
  public byte[] mirror(MirrorRequest request) throws ApiException {
    throw starting();
  }

  @Override
  public Frontier frontierOf(ShortProof proof) throws ApiException {
    throw starting();
  }

  @Override
  public byte[] proof(Hash hash) throws ApiException {
    throw starting();
  }

  @Override
  public HubStatus status(boolean withUnits) throws ApiException {
    throw starting();
  }

  @Override
  public Branch branchWith(Entry entry) throws ApiException {
    throw starting();
  }
}
