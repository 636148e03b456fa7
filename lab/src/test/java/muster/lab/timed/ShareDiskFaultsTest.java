package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.lab.timed.ShareCluster.Member;
import muster.proof.claim.ErasureNotice;
import muster.proof.codec.Bytes;
import muster.proof.log.UnitId;
import muster.proof.roster.ErasedKey;
import muster.proof.roster.RosterChange;
import muster.protocol.attach.AttachmentNode;
import muster.protocol.share.Attached;
import muster.protocol.share.Coding;
import muster.protocol.wire.AttachmentMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Shares on disks that fail or fill up. */
class ShareDiskFaultsTest {
  private static final long NO_ROOM_FOR_NEW_FILES = (1L << 40) - (100 << 20);

  private final ShareCluster cluster = new ShareCluster(1, 3, 1, 0);
  private final Member hub = cluster.hubs.getFirst();
  private final List<Member> others = cluster.hubs.subList(1, 3);

  @Test
  void theLastShareOutlastsASpellOfReadErrorsAndIsNotCalledAbsent() {
    Attached photo = save(cluster.attach(50_000));
    others.forEach(Member::destroy);
    hub.disk.readsFail = true;
    assertThat(cluster.search(hub, photo)).isEqualTo(new AttachmentNode.Search(null, false));
    cluster.run(30);
    hub.disk.readsFail = false;
    assertThat(cluster.fetch(hub, photo)).isEqualTo(cluster.bytesOf(photo));
    assertThat(cluster.search(hub, cluster.record(cluster.unit, 9)))
        .isEqualTo(new AttachmentNode.Search(null, true));
  }

  @Test
  void sharesThatHaveRottedInDifferentStripesMendEachOther() {
    Attached photo = save(cluster.attach(500_000));
    cluster.hubs.forEach(
        each -> each.disk.shares.firstEntry().getValue()[9_000 + each.id * 140_000] ^= 1);
    cluster.run(60);
    others.forEach(Member::destroy);
    hub.start();
    assertThat(cluster.fetch(hub, photo)).isEqualTo(cluster.bytesOf(photo));
  }

  @Test
  void sharesThatRotWhileAHubRunsAreAllMendedInOnePass() {
    IntStream.range(0, 200).forEach(_ -> cluster.attach(100));
    cluster.saveAll();
    cluster.run(20);
    List<Bytes> sound =
        hub.disk.shares.values().stream().map(share -> Bytes.of(share.clone())).toList();
    hub.disk.shares.values().forEach(share -> share[share.length - 1] ^= 1);

    cluster.run(240);

    assertThat(hub.disk.shares.values().stream().map(Bytes::of)).isEqualTo(sound);
  }

  @Test
  void anOfferThatANodeHasBegunIsMadeAgainToTheNext() {
    others.getLast().crash();
    Member taker = others.getFirst();
    cluster.attach(2_000_000);
    assertThat(cluster.runUntil(() -> !taker.disk.drafts.isEmpty(), 60)).isTrue();

    taker.replaceNode();

    assertThat(cluster.runUntil(cluster.unsaved::isEmpty, 10)).isTrue();
  }

  @Test
  void aHubThatKeepsOfferingAShareDoesNotPutOffItsRepair() {
    Attached photo = save(cluster.attach(100));
    Coding coding = Objects.requireNonNull(cluster.find(hub, photo)).coding();
    others.getFirst().lie = _ -> null;
    others.getLast().disk.shares.clear();
    for (int i = 0; i < 12; i++) {
      hub.node()
          .fromHub(
              1,
              new AttachmentMessage.KeepShare(i, coding, AttachmentMessage.KeepShare.Purpose.NEW));
      cluster.run(5);
    }
    assertThat(others.getLast().disk.shares).hasSize(1);
  }

  @Test
  void emptiedPeersCannotStandInUntilEveryFileIsSavedAgain() {
    IntStream.range(0, 200).forEach(_ -> cluster.attach(100));
    cluster.saveAll();
    cluster.run(20);
    assertThat(hub.node().refillingHubs()).isEmpty();

    others.forEach(Member::destroy);
    cluster.startAll();
    assertThat(hub.node().refillingHubs()).containsExactlyInAnyOrder(1, 2);
    assertThat(cluster.runUntil(() -> hub.node().refillingHubs().isEmpty(), 120)).isTrue();

    hub.destroy();
    assertThat(others.stream().flatMap(other -> other.disk.shares.keySet().stream()).distinct())
        .hasSize(200);
  }

  @Test
  void aSilentHolderDoesNotMakeASavedFilePassForABrokenUpload() {
    ShareCluster six = new ShareCluster(1, 6, 1, 0);
    six.hubs.subList(3, 6).forEach(Member::crash);
    six.attach(300_000);
    six.saveAll();
    six.hubs.get(0).destroy();
    six.hubs.get(1).crash();
    Stream.of(0, 3, 4, 5).map(six.hubs::get).forEach(Member::start);
    six.run(30);
    Member holder = six.hubs.get(2);
    assertThat(holder.node().refillingHubs()).contains(0, 3, 4, 5);

    six.startAll();

    assertThat(six.runUntil(() -> holder.node().refillingHubs().isEmpty(), 120)).isTrue();
  }

  @Test
  void aPeerThatOnlyRestartedIsClearedWhileUploadsGoOn() {
    IntStream.range(0, 3_000).forEach(_ -> cluster.attach(100));
    assertThat(cluster.runUntil(() -> cluster.saved.size() > 150, 120)).isTrue();

    others.getLast().start();

    assertThat(cluster.runUntil(() -> hub.node().refillingHubs().isEmpty(), 15)).isTrue();
    assertThat(cluster.unsaved).isNotEmpty();
  }

  @Test
  void anIdleHubRereadsALargeShareSlowly() {
    save(cluster.attach(6_000_000));
    cluster.run(20);
    hub.disk.bytesRead = 0;

    cluster.run(10);

    assertThat(hub.disk.bytesRead).isBetween(6_000_000L, 15_000_000L);
  }

  @Test
  void aStatusCountsMoreSharesThanSaveTheFile() {
    Attached photo = save(cluster.attach(100));
    assertThat(Objects.requireNonNull(cluster.find(hub, photo)).signers().count()).isEqualTo(3);
  }

  @Test
  void emptiedHubsTakeSavedSharesBackBeyondTheUnitsLimit() {
    Attached photo = save(cluster.attach(50_000));
    cluster.hubs.forEach(each -> each.recordBytes = NO_ROOM_FOR_NEW_FILES);
    for (Member each : cluster.hubs) {
      each.destroy();
      each.start();
      cluster.run(30);
    }
    assertThat(cluster.fetch(hub, photo)).isEqualTo(cluster.bytesOf(photo));
  }

  @Test
  void oneRoomyHubDoesNotLetNewFilesPastTheLimitsOfTheOthers() {
    others.forEach(each -> each.recordBytes = NO_ROOM_FOR_NEW_FILES);
    for (int i = 0; i < 10; i++) {
      cluster.attach(50_000);
      cluster.run(60);
    }
    assertThat(others).allSatisfy(each -> assertThat(each.disk.shares).hasSizeLessThan(2));
    others.forEach(each -> each.recordBytes = 0);
    cluster.saveAll();
  }

  @Test
  void anIngestIsHeldToNoUnitsLimitAtAnyHub() {
    cluster.hubs.forEach(each -> each.recordBytes = NO_ROOM_FOR_NEW_FILES);
    Attached photo = cluster.record(cluster.unit, 5_000);
    List<AttachmentMessage> replies = new ArrayList<>();
    hub.node().fromUnit(UnitId.ROSTER, new AttachmentMessage.Upload(1, photo), replies::add);
    hub.node()
        .fromUnit(
            UnitId.ROSTER,
            new AttachmentMessage.UploadPart(1, 0, Bytes.of(cluster.bytesOf(photo))),
            replies::add);
    cluster.run(5);
    assertThat(replies).last().isInstanceOf(AttachmentMessage.UploadSaved.class);
  }

  static Stream<BiConsumer<MemoryShareDisk, Boolean>> faults() {
    return Stream.of(
        (disk, on) -> disk.readsFail = on,
        (disk, on) -> disk.listingsFail = on,
        (disk, on) -> disk.writesFail = on);
  }

  @ParameterizedTest
  @MethodSource("faults")
  void anErasureIsNotDoneWhileAShareMayBeLeft(BiConsumer<MemoryShareDisk, Boolean> fault) {
    save(attachErasable("C-17", 5_000));
    Attached kept = save(attachErasable("C-18", 5_000));
    fault.accept(hub.disk, true);
    erase("C-17");
    cluster.run(30);
    assertThat(doneOrders()).isZero();
    fault.accept(hub.disk, false);
    cluster.run(5);
    assertThat(doneOrders()).isOne();
    assertThat(hub.disk.shares).containsOnlyKeys(kept.name(cluster.roster));
  }

  @Test
  void anErasureTakesHalfSentFilesAndLeavesOthersToResumeAcrossARestart() {
    Attached erased = attachErasable("C-17", 4_000_000);
    Attached kept = attachErasable("C-18", 4_000_000);
    cluster.unsaved.clear();
    for (Attached each : List.of(erased, kept)) {
      long id = each.position();
      hub.node().fromUnit(cluster.unit, new AttachmentMessage.Upload(id, each), _ -> {});
      hub.node()
          .fromUnit(
              cluster.unit,
              new AttachmentMessage.UploadPart(id, 0, Bytes.of(new byte[9_000])),
              _ -> {});
    }
    hub.start();
    erase("C-17");
    cluster.run(1);
    assertThat(doneOrders()).isOne();
    assertThat(hub.disk.drafts.keySet()).allMatch(name -> name.contains(kept.file().hash().hex()));
    assertThat(hub.disk.drafts.values()).anyMatch(bytes -> bytes.length == 9_000);
  }

  private Attached save(Attached attached) {
    cluster.saveAll();
    cluster.run(5);
    return attached;
  }

  private Attached attachErasable(String key, int size) {
    Attached plain = cluster.record(cluster.unit, size);
    Attached.Erasable erasable = new Attached.Erasable(ErasedKey.of(plain.kind(), key), 0);
    Attached attached =
        new Attached(plain.unit(), plain.position(), plain.kind(), plain.file(), erasable);
    cluster.records.add(attached);
    cluster.unsaved.add(attached);
    return attached;
  }

  private void erase(String key) {
    cluster.change(new RosterChange.Erase(List.of(ErasedKey.of("photo", key)), List.of()));
  }

  private int doneOrders() {
    return Objects.requireNonNull(
            cluster.<List<ErasureNotice>>await(then -> hub.node().erasureReports(1, then)))
        .stream()
        .filter(report -> report.hub() == hub.id)
        .findAny()
        .orElseThrow()
        .orders();
  }
}
