package muster.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import muster.api.mirror.MirrorRequest;
import muster.client.read.ShortReply;
import muster.proof.claim.Inventory;
import muster.proof.claim.Standing;
import muster.proof.codec.Bytes;
import muster.proof.crypto.Hash;
import muster.proof.file.Anchor;
import muster.proof.file.Answers;
import muster.proof.file.Confirmation;
import muster.proof.file.HubRoster;
import muster.proof.file.Proof;
import muster.proof.file.ProofWriter;
import muster.proof.file.ShortProof;
import muster.proof.file.ShortReads;
import muster.proof.file.SizedWitness;
import muster.proof.file.Witness;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Run;
import muster.proof.log.Sizes;
import muster.proof.log.StateTrees;
import muster.proof.roster.Roster;
import muster.proof.tree.HashTree;
import muster.protocol.prove.ShortDraft;
import muster.protocol.wire.ConfirmMessage;

/** What the hubs of a {@link MemoryCluster} sign. Hub 0 is the one that is asked. */
final class MemorySigners {
  private MemorySigners() {}

  /** The anchor that hub 0 makes for a challenge. */
  static Anchor anchor(MemoryHub.View view, Hash challenge, long timeMillis) {
    List<Hash> parts = List.of(challenge);
    return new Anchor(
        parts, List.of(inventory(0, view, Inventory.nonceOf(parts), timeMillis, List.of())));
  }

  /** A hub that holds this view, and has seen the anchor. */
  static Witness witness(int hub, MemoryHub.View view, Anchor anchor, long timeMillis) {
    Inventory first = anchor.chain().getFirst();
    List<Hash> seen = new ArrayList<>(Collections.nCopies(view.roster().hubs().size(), Hash.ZERO));
    seen.set(0, first.hash());
    return new Witness(
        hub == 0 && first.stateRoot().equals(view.frontier().root())
            ? first
            : inventory(hub, view, Hash.ZERO, timeMillis + hub, seen),
        Standing.sound(view.roster()),
        view.frontier(),
        first.counter(),
        Inventory.echoTree(seen).path(0));
  }

  static Proof proof(MemoryHub.View view, List<Witness> witnesses, Anchor anchor) {
    Hash id = view.roster().cluster();
    return new ProofWriter(
            id,
            List.of(view.rosterLog().records()),
            view.logs().stream().map(log -> log.proved(id)).toList())
        .write(
            witnesses.stream()
                .map(one ->
                    new SizedWitness(
                        one.inventory(),
                        one.standing(),
                        Sizes.of(),
                        one.frontier(),
                        one.echoedCounter(),
                        one.echoPath()))
                .toList(),
            anchor);
  }

  /** What a real hub that holds {@code held} makes of a proof's witnesses at some frontier. */
  static ShortDraft draft(MemoryHub.View held, Frontier frontier, Proof proof, List<Long> logs) {
    return ShortDraft.of(
        0,
        MemoryBranch.holdingsOf(held),
        frontier,
        new ConfirmMessage.Shortening(
            proof.layout().currency(), List.of(), new ConfirmMessage.FactsWanted(0, logs)),
        new StateTrees());
  }

  /** What honest hubs sign for a mirror. */
  static ShortReply.Proved edition(
      MemoryHub.View view, ForgedStory.Past witnessed, List<Bytes> queries, MirrorRequest request) {
    Roster roster = view.roster();
    ShortDraft draft =
        draft(
            view,
            view.frontier(),
            proof(view, witnessed.witnesses(), witnessed.anchor()),
            List.of(request.unit()));
    List<Bytes> answers = view.answers(queries);
    return new ShortReply.Proved(
        new ShortProof(
            hubsOf(view),
            draft.witnesses(),
            draft.claim(),
            draft.frontier(),
            ShortReads.of(queries, answers),
            sign(
                roster.cluster(),
                roster.quorum().hubs().subList(0, roster.quorum().liars() + 1),
                draft.digest(Answers.hashing(queries, answers)))),
        rosterPast(request.roster(), view.rosterLog(), roster.cluster()),
        null);
  }

  static HubRoster hubsOf(MemoryHub.View view) {
    return HubRoster.of(
        view.roster(),
        view.rosterLog().seal(view.roster().cluster()),
        HashTree.of(FieldRecord.leafHashes(view.rosterLog().records())));
  }

  static List<Confirmation> sign(Hash cluster, Collection<Integer> hubs, Hash digest) {
    return hubs.stream()
        .sorted()
        .map(hub -> Confirmation.sign(cluster, MemoryCluster.key("h" + hub), hub, digest))
        .toList();
  }

  /** Null unless the reader's roster is behind. */
  static Run rosterPast(Entry known, WholeLog roster, Hash cluster) {
    return known.size() >= roster.size()
        ? null
        : new Run(
            known.size(),
            null,
            roster.records().subList((int) known.size(), roster.size()),
            roster.seal(cluster));
  }

  private static Inventory inventory(
      int hub, MemoryHub.View view, Hash nonce, long timeMillis, List<Hash> seen) {
    return Inventory.sign(
        view.roster().cluster(),
        MemoryCluster.key("h" + hub),
        new Inventory.Fields(
            hub,
            1,
            1,
            1,
            nonce,
            timeMillis,
            Standing.sound(view.roster()).hash(),
            view.frontier().root(),
            Hash.ZERO,
            seen.size(),
            Inventory.echoTree(seen).root()));
  }
}
