package muster.lab.lie;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import muster.proof.claim.Manifest;
import muster.proof.claim.Receipt;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.tree.Peaks;
import muster.protocol.node.Effect;
import muster.protocol.node.Event;
import muster.protocol.replica.Branch;
import muster.protocol.view.HubView;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.SyncStatus;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.BundleReceipt;

/**
 * Sends bundles whose heads no unit signed, in place of its own and as copies of other hubs'. It
 * hands the receipts for them to its units, which must not count those for a bad head.
 */
final class BadHeads {
  private static final int MAX_MANIFESTS = 256;

  private final Map<Long, Long> sessionsByUnit = new HashMap<>();
  private final SequencedMap<Hash, Manifest> sent = new LinkedHashMap<>();
  private int turn;

  /** The same records, under a signature with one bit flipped. */
  static Run spoiled(Run run) {
    Head real = run.head();
    byte[] signature = real.signature().toArray();
    signature[0] ^= 1;
    Head head =
        new Head(real.unit(), real.size(), real.root(), real.timeMillis(), Signature.of(signature));
    return new Run(
        run.start(), run.before(), run.records(), new Seal(head, run.end(), run.seal().tail()));
  }

  void follow(Event event) {
    if (event instanceof Event.UnitUp(long session, long unit)) {
      sessionsByUnit.put(unit, session);
    }
  }

  /** What the hub does about an event, in place of the real node's effects. */
  List<Effect> instead(Event event, List<Effect> effects, HubView view) {
    List<Effect> told = new ArrayList<>();
    for (Effect effect : effects) {
      told.add(
          effect instanceof Effect.Broadcast(List<Integer> hubs, int signers, Bundle bundle)
              ? new Effect.Broadcast(hubs, signers, altered(bundle, view))
              : effect);
    }
    if (event instanceof Event.FromPeer(int from, Bundle bundle)
        && from == bundle.origin()
        && bundle.carriesRecords()) {
      List<Integer> others =
          view.sync().peers().stream().map(SyncStatus.Peer::hub).filter(id -> id != from).toList();
      if (!others.isEmpty()) {
        told.add(new Effect.Broadcast(others, altered(bundle, view)));
      }
    } else if (event instanceof Event.FromPeer(_, BundleReceipt receipt)) {
      handOn(receipt, view, told);
    }
    return told;
  }

  private Bundle altered(Bundle real, HubView view) {
    List<Run> runs = new ArrayList<>();
    for (Run run : real.runs()) {
      int choice = turn++ % 5;
      runs.add(choice % 2 == 1 ? spoiled(run) : run);
      if (choice >= 2 && choice < 4 && runs.size() + real.runs().size() < Bundle.MAX_ENTRIES) {
        runs.addAll(madeUpAfter(run, view));
      }
    }
    Bundle bundle = new Bundle(real.origin(), real.counter(), runs, real.asks(), real.heartbeats());
    Manifest manifest = bundle.manifest();
    if (!manifest.equals(real.manifest())) {
      sent.put(manifest.root(), manifest);
    }
    if (sent.size() > MAX_MANIFESTS) {
      sent.pollFirstEntry();
    }
    return bundle;
  }

  /** A run that fits after a true one, if the hub can work out that one's peaks. */
  private static List<Run> madeUpAfter(Run run, HubView view) {
    for (Branch branch : view.holdings().branches(run.unit())) {
      Peaks after =
          branch.size() < run.start() ? null : run.sealedAfter(Peaks.of(branch, run.start()));
      if (after != null && !run.records().isEmpty()) {
        List<FieldRecord> records = run.records().stream().map(Tampering::flipped).toList();
        Peaks end = after.appendAll(FieldRecord.leafHashes(records));
        Head real = run.head();
        Head head = new Head(real.unit(), end.size(), end.root(), 0, real.signature());
        return List.of(new Run(run.end(), null, records, Seal.of(head)));
      }
    }
    return List.of();
  }

  private void handOn(BundleReceipt message, HubView view, List<Effect> told) {
    Manifest manifest = sent.get(message.manifest());
    Receipt receipt = message.receipt();
    ReceivedInventory signer =
        receipt.hub() < view.witnesses().size()
            ? view.witnesses().get(receipt.hub()).newest()
            : null;
    if (manifest == null || signer == null) {
      return;
    }
    for (int index = 0; index < manifest.heads().size(); index++) {
      Head head = manifest.heads().get(index);
      Long session = sessionsByUnit.get(head.unit());
      if (session != null) {
        Message receipts =
            new HubMessage.Receipts(
                head.size(),
                head.timeMillis(),
                index,
                manifest.entries().size(),
                manifest.path(index),
                List.of(receipt));
        told.add(new Effect.ToUnit(session, new Message.StandingBody(signer.standing())));
        told.add(new Effect.ToUnit(session, receipts));
      }
    }
  }
}
