package muster.hub.read;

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
import muster.proof.crypto.Hash;
import muster.proof.file.Answers;
import muster.proof.file.ShortProof;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.protocol.replica.Branch;
import org.jspecify.annotations.Nullable;

/** All that a reader can ask of a hub. Calls may block, and come from many threads. */
public interface Reads {
  /** Makes a read that lists nothing, and refuses if the hub is starting or cannot serve. */
  void requireServing() throws ApiException, InterruptedException;

  /** One page of an answer. */
  Reading query(Question question, ReadOptions options) throws ApiException, InterruptedException;

  /** A reading with no results, whose evidence includes the proof. */
  Reading prove(ReadOptions options) throws ApiException, InterruptedException;

  /** Has other hubs sign answers that this one gave from that proof. */
  ConfirmationReply confirm(Hash proof, Answers answers, Duration wait, boolean withNewest)
      throws ApiException, InterruptedException;

  /** Answers all of the queries at one frontier, and has other hubs sign a short proof of them. */
  ShortReply proveShort(ShortRequest request, ReadOptions options, Duration wait)
      throws ApiException, InterruptedException;

  /** Answers that this hub gave from that proof, under a short proof of version 1. */
  ShortProof shorten(Hash proof, Answers answers, Duration wait)
      throws ApiException, InterruptedException;

  /** The patch that makes a mirror's next edition. */
  byte[] mirror(MirrorRequest request) throws ApiException, InterruptedException;

  /** The frontier of a short proof that has its sizes. */
  Frontier frontierOf(ShortProof proof) throws ApiException;

  /** A proof that a recent reading cited. */
  byte[] proof(Hash hash) throws ApiException;

  /** A {@code ProofPatch} between two proofs that readings included; null if either is gone. */
  byte @Nullable [] patch(Hash base, Hash wanted);

  HubStatus status(boolean withUnits) throws ApiException, InterruptedException;

  /** A branch on this hub's disk of which the entry is a prefix, for an auditor. */
  Branch branchWith(Entry entry) throws ApiException;
}
