package muster.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import muster.api.mirror.BytePatch;
import muster.api.mirror.MirrorRequest;
import muster.api.pouch.MirrorOrder;
import muster.api.pouch.Parcel;
import muster.api.pouch.ParcelReply;
import muster.client.read.ShortReply;
import muster.proof.claim.Manifest;
import muster.proof.claim.Receipt;
import muster.proof.claim.Standing;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.Entry;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.protocol.share.Attached;
import muster.protocol.share.ShareReceipts;
import muster.protocol.stripe.Certificate.Endorsement;
import muster.protocol.unit.CarriedReceipts;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.UnitMessage;

/**
 * The hubs of a {@link MemoryCluster} as a courier meets them. Each signs only for what has reached
 * it, but for hub 0, which keeps nothing, signs anything and forges the rest.
 */
final class ReceivingHubs {
  private final MemoryCluster cluster;
  private final Random random;
  private final Map<Integer, Set<Object>> held = new HashMap<>();
  private final List<WholeLog> seen = new ArrayList<>();
  private final Map<Long, ByteArrayOutputStream> drafts = new HashMap<>();

  /** Whether every hub is in reach, and the liar is not asked. */
  boolean calm;

  ReceivingHubs(MemoryCluster cluster, Random random) {
    this.cluster = cluster;
    this.random = random;
  }

  /** How many honest hubs in service have that entry, or a share of the file with that hash. */
  long holders(Object thing) {
    return cluster.roster().quorum().hubs().stream()
        .filter(hub -> hub != 0 && heldBy(hub).contains(thing))
        .count();
  }

  void handOver(int from, int to) {
    heldBy(to).addAll(heldBy(from));
  }

  ParcelReply deliver(Parcel parcel, Predicate<ParcelReply> unused) throws IOException {
    if (!calm && random.nextInt(8) == 0) {
      throw new IOException("The link broke.");
    }
    Roster roster = cluster.roster();
    VerifyingKey sender = parcel.sender(roster);
    if (roster.unit(parcel.unit()).revoked()) {
      return new ParcelReply.Declined("its unit has been revoked");
    }
    Decoder in = new Decoder(parcel.open(MemoryCluster.key("h0")));
    ParcelReply reply =
        switch (parcel.label()) {
          case Parcel.Records _ -> records(UnitMessage.Append.read(in).run());
          case Parcel.FilePart part ->
              file(Attached.read(in), part, in.bytes(Parcel.CONTENT_BYTES));
          case Parcel.ForMirror _ -> edition(MirrorOrder.read(in)).sealedTo(sender);
        };
    return Decoder.whole(reply.toBytes(), ParcelReply::read);
  }

  private ParcelReply records(Run run) {
    WholeLog before =
        Stream.concat(Stream.of(WholeLog.empty(run.unit(), keyOf(run.unit()))), seen.stream())
            .filter(log -> log.unit() == run.unit() && log.size() >= run.start())
            .map(log -> log.prefix((int) run.start()))
            .filter(log -> log.peaks().equals(run.before()))
            .findFirst()
            .orElse(null);
    if (before == null) {
      return new ParcelReply.Declined("the hub lacks records of this log");
    }
    WholeLog log = before.plus(run.records());
    seen.add(log);
    boolean spoilt = !calm && random.nextInt(5) == 0;
    List<Integer> signers = reached();
    for (int size = 1; !spoilt && size <= log.size(); size++) {
      Entry entry = log.prefix(size).entry();
      signers.forEach(hub -> heldBy(hub).add(entry));
    }
    if (holders(log.entry()) > 0) {
      cluster.hub.take(log);
    }
    // Hubs sign for a head before they have checked it, and then drop one that is spoilt.
    Head head =
        spoilt
            ? Head.sign(cluster.roster().cluster(), MemoryCluster.key("h0"), log.entry(), 1)
            : run.head();
    return new ParcelReply.RecordsSaved(receipts(head, signers, !spoilt && random.nextBoolean()));
  }

  /** Those of other hubs are forged, if too few have signed. */
  CarriedReceipts receipts(Head head, List<Integer> signers, boolean bare) {
    Roster roster = cluster.roster();
    Manifest manifest =
        bare
            ? new Manifest(List.of(), List.of(head.entry()))
            : new Manifest(List.of(head), List.of());
    Standing standing = Standing.sound(roster);
    List<Receipt> all = new ArrayList<>();
    for (int hub : roster.quorum().hubs()) {
      int signer = signers.contains(hub) ? hub : 0;
      int named = signer == hub || random.nextBoolean() ? hub : 0;
      all.add(
          Receipt.sign(
              roster.cluster(),
              MemoryCluster.key("h" + signer),
              named,
              standing.hash(),
              manifest.root(),
              List.of()));
    }
    return new CarriedReceipts(
        head,
        List.of(standing),
        List.of(
            new HubMessage.Receipts(
                head.size(), bare ? null : head.timeMillis(), 0, 1, manifest.path(0), all)));
  }

  private ParcelReply file(Attached attached, Parcel.FilePart part, byte[] bytes) {
    ByteArrayOutputStream draft =
        drafts.computeIfAbsent(part.nonce(), _ -> new ByteArrayOutputStream());
    if (part.offset() == draft.size()) {
      draft.writeBytes(bytes);
    }
    if (draft.size() < attached.file().size()) {
      return new ParcelReply.FileBegun(draft.size());
    }
    assertThat(Hash.of(draft.toByteArray())).isEqualTo(attached.file().hash());
    Roster roster = cluster.roster();
    List<Integer> signers = reached();
    signers.forEach(hub -> heldBy(hub).add(attached.file().hash()));
    byte[] message = ShareReceipts.message(attached.name(roster), roster, part.nonce());
    return new ParcelReply.FileSaved(
        part.nonce(),
        new ShareReceipts(
            attached.name(roster),
            roster.quorum().hubs().stream()
                .map(hub ->
                    new Endorsement(
                        hub,
                        MemoryCluster.key("h" + (signers.contains(hub) ? hub : 0)).sign(message)))
                .toList()));
  }

  MirrorOrder.Filled edition(MirrorOrder order) {
    MemoryHub.View view = cluster.hub.view();
    MirrorRequest request = order.request();
    ShortReply.Proved reply =
        MemorySigners.edition(
            view,
            ForgedStory.Past.of(view, request.challenge(), cluster.nowMillis()),
            request
                .scope()
                .answeredBy(request.version(), query -> view.answers(List.of(query)).getFirst())
                .queries(),
            request);
    return new MirrorOrder.Filled(order, Bytes.of(BytePatch.between(new byte[0], reply.toBytes())));
  }

  private List<Integer> reached() {
    double chance = calm || random.nextBoolean() ? 1 : random.nextDouble(0.7);
    return cluster.roster().quorum().hubs().stream()
        .filter(_ -> random.nextDouble() < chance)
        .toList();
  }

  private Set<Object> heldBy(int hub) {
    return held.computeIfAbsent(hub, _ -> new HashSet<>());
  }

  private static SigningKey keyOf(long unit) {
    return MemoryCluster.key("unit " + (UnitId.ordinal(unit) - 1));
  }
}
