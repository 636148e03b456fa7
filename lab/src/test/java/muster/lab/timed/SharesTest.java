package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.protocol.attach.AttachmentNode;
import muster.protocol.attach.ShareSample;
import muster.protocol.share.Attached;
import muster.protocol.share.Coding;
import muster.protocol.share.ShareName;
import muster.protocol.share.ShareReceipts;
import muster.protocol.stripe.Certificate.Endorsement;
import muster.protocol.wire.AttachmentMessage;
import muster.protocol.wire.AttachmentMessage.CheckCoding;
import muster.protocol.wire.AttachmentMessage.KeepShare;
import muster.protocol.wire.AttachmentMessage.Response;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharesTest {
  /** Four columns rebuild a file, and seven receipts save it. */
  private final ShareCluster cluster = new ShareCluster(1, 12, 2, 1);

  @Test
  void atSixtyHubsAPhotoCostsEachATwentieth() {
    ShareCluster large = new ShareCluster(1, 60, 18, 1);
    Attached photo = large.attach(3_000_000);
    large.saveAll();
    large.run(2);
    assertThat(large.hubs)
        .allSatisfy(
            hub -> assertThat(hub.capacityBytes - hub.freeBytes()).isBetween(150_000L, 158_000L));
    assertThat(large.hubs.stream().filter(hub -> hub.receivedBytes > 180_000))
        .as("the one that checks the coding")
        .hasSize(1);
    large.hubs.subList(0, 40).forEach(ShareCluster.Member::destroy);
    assertThat(large.fetch(large.hubs.getLast(), photo)).isEqualTo(large.bytesOf(photo));
  }

  @Test
  void filesOfAwkwardSizesComeBackWhole() {
    IntStream.of(0, 1, 511, 16_384, 524_288, 524_289, 1_200_000).forEach(cluster::attach);
    cluster.saveAll();
    cluster.saved.forEach(this::assertReadable);
  }

  @Test
  void nothingIsSavedUntilEnoughHubsHaveSigned() {
    cluster.hubs.subList(6, 12).forEach(hub -> hub.capacityBytes = 0);
    cluster.attach(50_000);
    cluster.run(300);
    assertThat(cluster.saved).isEmpty();
    cluster.hubs.get(6).capacityBytes = 1L << 40;
    cluster.saveAll();
  }

  @Test
  void anUploadResumesWhereItStopped() {
    cluster.attach(4_000_000);
    assertThat(cluster.runUntil(() -> cluster.uploadedBytes > 3_000_000, 60)).isTrue();
    cluster.cutUnitsLink();
    cluster.hubs.getFirst().start();
    cluster.saveAll();
    assertThat(cluster.uploadedBytes)
        .isLessThanOrEqualTo(4_000_000 + AttachmentMessage.WINDOW_BYTES);
  }

  @Test
  void aFileWhoseSharesHaveRottedIsSentAgain() {
    Attached photo = cluster.attach(50_000);
    cluster.saveAll();
    cluster.run(1);
    cluster.hubs.forEach(hub -> hub.disk.shares.values().forEach(share -> share[5_000] ^= 1));
    cluster.unsaved.add(photo);
    cluster.saveAll();
    assertReadable(photo);
  }

  @Test
  void aSavedFileIsNotSentAgain() {
    Attached photo = cluster.attach(50_000);
    cluster.saveAll();
    cluster.run(10);
    cluster.unsaved.add(photo);
    cluster.saveAll();
    assertThat(cluster.uploadedBytes).isEqualTo(50_000);
  }

  @Test
  void filesThatAreNotWhatRecordsNameAreNeverSavedAndHoldUpNoOther() {
    for (int i = 0; i < 10; i++) {
      cluster.bytesOf(cluster.attach(5_000))[7] ^= 1;
      cluster.records.remove(cluster.attach(5_000));
    }
    Attached sound = cluster.attach(5_000);
    cluster.run(30);
    assertThat(cluster.saved).containsExactly(sound);
    assertThat(cluster.hubs).allSatisfy(hub -> assertThat(hub.disk.shares).hasSize(1));
  }

  @Test
  void aWrongCodingGetsNoSecondSignatureAndNoKeeper() {
    ShareCluster.Member liar = cluster.hubs.getFirst();
    Attached photo = cluster.attach(50_000);
    cluster.saveAll();
    cluster.run(10);
    Coding right = Objects.requireNonNull(cluster.find(liar, photo)).coding();
    List<Hash> roots = new ArrayList<>(right.roots().getFirst());
    roots.set(11, Hash.ZERO);
    Coding wrong = right.with(List.of(roots), List.of());
    Endorsement own = new Endorsement(0, liar.key.sign(wrong.message(cluster.roster.cluster())));
    wrong = wrong.with(wrong.roots(), Arrays.asList(own, own, right.endorsements().getLast()));
    cluster.hubs.get(1).disk.shares.clear();

    assertThat(agrees(liar, new KeepShare(0, wrong, KeepShare.Purpose.NEW))).isFalse();
    assertThat(agrees(liar, new CheckCoding(0, wrong))).isFalse();
    assertThat(agrees(liar, new CheckCoding(0, right))).isTrue();
  }

  @Test
  void receiptsCountOnlyOnceEachForOneFileKindNonceAndEpoch() {
    Attached photo = cluster.record(cluster.unit, 10);
    byte[] message = ShareReceipts.message(photo.name(cluster.roster), cluster.roster, 5);
    List<Endorsement> seven =
        cluster.hubs.stream()
            .limit(7)
            .map(hub -> new Endorsement(hub.id, hub.key.sign(message)))
            .toList();
    ShareReceipts receipts = new ShareReceipts(photo.name(cluster.roster), seven);
    assertThat(receipts.save(photo, cluster.roster, 5)).isTrue();
    assertThat(receipts.save(photo, cluster.roster, 6)).isFalse();
    assertThat(
            receipts.save(new Attached(cluster.unit, 0, "other", photo.file()), cluster.roster, 5))
        .isFalse();
    List<Endorsement> padded =
        Stream.concat(seven.stream().limit(6), seven.stream().limit(5)).toList();
    assertThat(new ShareReceipts(photo.name(cluster.roster), padded).save(photo, cluster.roster, 5))
        .isFalse();
    cluster.changeHubs(1, List.of(), 2, 1);
    assertThat(receipts.save(photo, cluster.roster, 5)).isFalse();
  }

  @Test
  void lostAndRottenSharesAreRebuiltUnaskedAtTheCostOfTheirOwnSize() {
    IntStream.range(0, 70).forEach(_ -> cluster.attach(100_000));
    cluster.saveAll();
    cluster.run(10);
    ShareCluster.Member emptied = cluster.hubs.get(5);
    emptied.disk.shares.clear();
    emptied.receivedBytes = 0;
    assertThat(cluster.runUntil(() -> emptied.disk.shares.size() == 70, 60)).isTrue();
    assertThat(emptied.receivedBytes).isLessThan(70 * 100_000 / 3);

    MemoryShareDisk rotten = cluster.hubs.get(6).disk;
    ShareName name = rotten.shares.firstKey();
    byte[] sound = rotten.shares.firstEntry().getValue().clone();
    rotten.shares.firstEntry().getValue()[5_000] ^= 1;
    assertThat(cluster.runUntil(() -> Arrays.equals(rotten.shares.get(name), sound), 3_600))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({"12, 12, 2", "4, 12, 1", "0, 8, 1", "24, 0, 10"})
  void sharesOutliveChangesOfHubs(int added, int retired, int crashes) {
    IntStream.of(1_000, 600_000).forEach(cluster::attach);
    cluster.saveAll();
    cluster.changeHubs(added, IntStream.range(0, retired).boxed().toList(), crashes, 1);
    cluster.hubs.subList(0, 2).forEach(ShareCluster.Member::destroy);
    assertThat(cluster.hubs.get(2).node().hasHandedOver()).isFalse();
    assertThat(
            cluster.runUntil(
                () ->
                    cluster.hubs.subList(2, 12).stream()
                        .allMatch(hub -> hub.node().hasHandedOver()),
                600))
        .isTrue();
    cluster.hubs.subList(0, retired + crashes + 1).forEach(ShareCluster.Member::destroy);
    cluster.saved.forEach(this::assertReadable);
  }

  @Test
  void samplingFindsOutHubsThatSignForSharesThatTheyHaveLost() {
    Attached photo = cluster.attach(300_000);
    cluster.saveAll();
    cluster.run(10);
    ShareCluster.Member hub = cluster.hubs.getLast();
    AttachmentNode.Found found = Objects.requireNonNull(cluster.find(hub, photo));
    Supplier<ShareSample.Result> sample =
        () ->
            Objects.requireNonNull(
                cluster.<ShareSample.Result>await(then -> hub.node().sample(found, then)));
    assertThat(sample.get().available()).isTrue();
    cluster
        .hubs
        .subList(0, 9)
        .forEach(other -> other.disk.shares.replaceAll((_, bytes) -> Arrays.copyOf(bytes, 2_000)));
    assertThat(sample.get().available()).isFalse();
  }

  @Test
  void aFileIsShownLostOnlyIfItsHoldersAnswer() {
    Attached photo = cluster.attach(300_000);
    cluster.saveAll();
    cluster.run(10);
    ShareCluster.Member hub = cluster.hubs.getLast();
    AttachmentNode.Found found = Objects.requireNonNull(cluster.find(hub, photo));
    List<ShareCluster.Member> others = cluster.hubs.subList(0, cluster.hubs.size() - 1);
    Supplier<Boolean> isLost =
        () -> {
          hub.start();
          return cluster.<Boolean>await(then -> hub.node().isLost(found.coding(), 0, then));
        };
    assertThat(isLost.get()).isFalse();

    others.forEach(other -> other.lie = _ -> null);
    assertThat(isLost.get()).isFalse();
    others.forEach(ShareCluster.Member::crash);
    assertThat(isLost.get()).isFalse();

    others.forEach(other -> other.lie = message -> message);
    others.forEach(ShareCluster.Member::destroy);
    cluster.startAll();
    assertThat(isLost.get()).isTrue();
  }

  @Test
  void oneUnitsFilesLeaveRoomForAnothersAcrossRestarts() {
    cluster.hubs.forEach(hub -> hub.capacityBytes = (64 << 20) + 1_000_000);
    do {
      cluster.attach(100_000);
    } while (cluster.runUntil(cluster.unsaved::isEmpty, 10));
    assertThat(cluster.uploader.trouble()).contains("no room");
    cluster.hubs.forEach(ShareCluster.Member::start);
    Attached others = cluster.record(cluster.unit + 1, 100_000);
    cluster.unsaved.add(others);
    cluster.run(30);
    assertThat(cluster.unsaved).hasSize(1).doesNotContain(others);
  }

  private void assertReadable(Attached attached) {
    assertThat(cluster.fetch(cluster.hubs.getLast(), attached))
        .isEqualTo(cluster.bytesOf(attached));
  }

  private boolean agrees(ShareCluster.Member asker, AttachmentMessage request) {
    asker.send(1, request);
    assertThat(cluster.runUntil(() -> !asker.heard.isEmpty(), 60)).isTrue();
    return ((Response) asker.heard.removeFirst()).body() != null;
  }
}
