package muster.cli.read;

import java.io.IOException;
import java.time.Duration;
import java.util.function.UnaryOperator;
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

/** An honest hub's reads, for a test to bend one of. */
class ForwardingReads implements Reads {
  private final Reads honest;

  ForwardingReads(Reads honest) {
    this.honest = honest;
  }

  interface BentQuery {
    Reading answer(Reads honest, Question question, ReadOptions options)
        throws ApiException, InterruptedException;
  }

  /** Restarts the cluster's first hub, with its queries answered in that way. */
  static void bendQueries(RunningCluster cluster, BentQuery bent) throws IOException {
    cluster.hub(0).close();
    cluster.start(
        0,
        honest ->
            new ForwardingReads(honest) {
              @Override
              public Reading query(Question question, ReadOptions options)
                  throws ApiException, InterruptedException {
                return bent.answer(honest, question, options);
              }

              @Override
              public ShortReply proveShort(ShortRequest request, ReadOptions options, Duration wait)
                  throws ApiException, InterruptedException {
                return new ShortReply(
                    honest.prove(options), new ShortReply.Unproved("Ask one at a time.", false));
              }
            });
  }

  /** Restarts h0 so that it alters each short proof, and shows no newer answers. */
  static void bendShortProofs(RunningCluster cluster, UnaryOperator<ShortProof> bent)
      throws IOException {
    cluster.hub(0).close();
    cluster.start(
        0,
        honest ->
            new ForwardingReads(honest) {
              @Override
              public ShortReply proveShort(ShortRequest request, ReadOptions options, Duration wait)
                  throws ApiException, InterruptedException {
                ShortReply reply = honest.proveShort(request, options, wait);
                return reply.outcome() instanceof ShortReply.Proved truth
                    ? new ShortReply(
                        reply.label(),
                        new ShortReply.Proved(bent.apply(truth.proof()), truth.laterRoster(), null))
                    : reply;
              }
            });
  }

  @Override
  public void requireServing() throws ApiException, InterruptedException {
    honest.requireServing();
  }

  @Override
  public Reading query(Question question, ReadOptions options)
      throws ApiException, InterruptedException {
    return honest.query(question, options);
  }

  @Override
  public Reading prove(ReadOptions options) throws ApiException, InterruptedException {
    return honest.prove(options);
  }

  @Override
  public ConfirmationReply confirm(Hash proof, Answers answers, Duration wait, boolean withNewest)
      throws ApiException, InterruptedException {
    return honest.confirm(proof, answers, wait, withNewest);
  }

  @Override
  public ShortReply proveShort(ShortRequest request, ReadOptions options, Duration wait)
      throws ApiException, InterruptedException {
    return honest.proveShort(request, options, wait);
  }

  @Override
  public ShortProof shorten(Hash proof, Answers answers, Duration wait)
      throws ApiException, InterruptedException {
    return honest.shorten(proof, answers, wait);
  }

  @Override
  public byte @Nullable [] patch(Hash base, Hash wanted) {
    return honest.patch(base, wanted);
  }

  @Override
  public byte[] mirror(MirrorRequest request) throws ApiException, InterruptedException {
    return honest.mirror(request);
  }

  @Override
  public Frontier frontierOf(ShortProof proof) throws ApiException {
    return honest.frontierOf(proof);
  }

  @Override
  public byte[] proof(Hash hash) throws ApiException {
    return honest.proof(hash);
  }

  @Override
  public HubStatus status(boolean withUnits) throws ApiException, InterruptedException {
    return honest.status(withUnits);
  }

  @Override
  public Branch branchWith(Entry entry) throws ApiException {
    return honest.branchWith(entry);
  }
}
