package muster.lab.timed;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import muster.hub.pace.LastingLag;
import muster.hub.read.Need;
import muster.hub.read.ProofBuilder;
import muster.hub.read.SharedProof;
import muster.lab.load.Alarm;
import muster.proof.crypto.Hash;
import muster.proof.file.Proof;
import muster.protocol.Moment;
import muster.protocol.node.Event;
import muster.protocol.prove.Claim;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/** A hub's read service, as far as proofs go: the real {@link ProofBuilder} on a virtual thread. */
final class VirtualProver {
  /**
   * A proof, and what the hub calls it.
   *
   * @param ageMillis null unless it is complete
   */
  record Reply(Proof proof, @Nullable Long ageMillis) {}

  private final Computer computer;
  private final Consumer<Event> node;
  private final Processor.Worker prover;
  private final Processor.Worker api;
  private final ProofBuilder builder;
  private final Alarm bell;
  private long restedNanos = Long.MIN_VALUE;
  private boolean turning;
  private boolean rung;
  private @Nullable HubView view;

  VirtualProver(Computer computer, Consumer<Event> node) {
    this.computer = computer;
    this.node = node;
    this.prover = computer.processor.newWorker();
    this.api = computer.processor.newWorker();
    this.bell = new Alarm(computer, this::startTurn);
    this.builder =
        new ProofBuilder(
            computer::now,
            new LastingLag(),
            this::ring,
            proof -> computer.processor.charge(Cost.PROOF_BYTE, proof.size()));
  }

  void publish(HubView next) {
    view = next;
    builder.publish(next);
  }

  boolean hasWaiters() {
    return builder.hasWaiters();
  }

  /** Answers from the proof that ordinary reads share. */
  void recent(Consumer<Reply> reader) {
    api.run(() -> answer(builder.newest(), true, false, reader));
  }

  /** Waits for a proof that is current as of now, and holds this many of that unit's records. */
  void fresh(
      long unit, long size, @Nullable Hash challenge, long waitNanos, Consumer<Reply> reader) {
    api.run(() -> {
      if (challenge != null) {
        node.accept(new Event.Challenge(challenge));
      }
      node.accept(new Event.FreshRead(unit, size));
      var met = builder.meeting(new Need(computer.now(), unit, size, challenge));
      answer(met, true, true, reader);
      computer.later(
          computer.nanos() + waitNanos,
          () -> {
            if (met.cancel(false)) {
              answer(builder.newest(), false, true, reader);
            }
          });
    });
  }

  private void answer(
      CompletableFuture<SharedProof> proof,
      boolean met,
      boolean withProof,
      Consumer<Reply> reader) {
    Runnable reply =
        () -> {
          computer.processor.charge(Cost.READ, 1);
          Reply labelled = label(proof.join().claim(), met);
          computer.processor.charge(Cost.REPLY_BYTE, withProof ? labelled.proof().size() : 0);
          api.then(() -> reader.accept(labelled));
        };
    if (proof.isDone()) {
      api.run(reply);
    } else {
      // The proof is there only when the task that built it has taken its time.
      var _ =
          proof.whenComplete((_, _) -> {
            if (!proof.isCancelled()) {
              prover.run(() -> api.run(reply));
            }
          });
    }
  }

  private Reply label(Claim claim, boolean met) {
    Moment now = computer.now();
    boolean complete = met && claim.completeAt(now, Long.MAX_VALUE, requireNonNull(view));
    return new Reply(
        claim.proof(), complete ? now.millisSince(requireNonNull(claim.asOf())) : null);
  }

  private void ring() {
    rung = true;
    if (!turning) {
      bell.setBy(Math.max(restedNanos, computer.nanos()));
    }
  }

  private void startTurn() {
    turning = true;
    prover.run(() -> {
      rung = false;
      long restNanos = builder.turn();
      prover.run(() -> rest(restNanos));
    });
  }

  private void rest(long nanos) {
    turning = false;
    restedNanos = computer.nanos() + nanos;
    if (rung) {
      ring();
    }
  }
}
