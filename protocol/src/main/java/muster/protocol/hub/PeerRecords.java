package muster.protocol.hub;

import java.util.List;
import java.util.function.Consumer;
import muster.proof.codec.MalformedException;
import muster.protocol.intake.Intake;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.intake.WorkShare;
import muster.protocol.link.Peer;
import muster.protocol.repair.PullServer;
import muster.protocol.repair.Puller;
import muster.protocol.save.Fanout;
import muster.protocol.save.ReceiptSigner;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.Want;

/** Takes peers' bundles and pulls, and charges each sender for the work that brings nothing. */
record PeerRecords(
    int self,
    LogsOnDisk onDisk,
    Intake intake,
    OverheardHeads heartbeats,
    ReceiptSigner signer,
    Fanout fanout,
    Puller puller,
    PullServer donations) {
  void take(Bundle bundle, WorkShare share) {
    if (bundle.origin() == self) {
      return;
    }
    fanout.forward(bundle);
    try {
      if (bundle.counter() == Bundle.UNNUMBERED) {
        offer(bundle.runs(), intake::pushOld, share);
      } else {
        offer(bundle.runs(), intake::push, share);
        signer.consider(bundle, share);
        puller.hurry(bundle.asks());
      }
      heartbeats.add(bundle.heartbeats(), share);
    } catch (MalformedException _) {
      // A relay may have spoiled it, so nobody is to blame.
    }
  }

  /** The peer may have been told of records whose heads are not checked yet. */
  void serve(Peer peer, Pull pull, WorkShare share) {
    offer(pull.wants(), this::settleFor, share);
    donations.offer(peer, pull);
  }

  private void settleFor(Want want) {
    if (onDisk.written(want.unit()).stream().allMatch(branch -> branch.size() < want.size())) {
      intake.settle(want.unit());
    }
  }

  /** Gives each to the intake, for as long as the sender's share pays for what is wasted. */
  private <T> void offer(List<T> items, Consumer<T> take, WorkShare share) {
    for (int i = 0; i < items.size() && !share.isSpent(); i++) {
      long wastedMicros = intake.wastedMicros();
      take.accept(items.get(i));
      share.charge(intake.wastedMicros() - wastedMicros);
    }
  }
}
