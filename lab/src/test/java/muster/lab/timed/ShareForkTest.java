package muster.lab.timed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import muster.proof.codec.Bytes;
import muster.proof.roster.Roster;
import muster.protocol.attach.Signers;
import muster.protocol.share.Attached;
import muster.protocol.wire.AttachmentMessage.Response;
import muster.protocol.wire.AttachmentMessage.SignShares;
import org.junit.jupiter.api.Test;

/** Files that were saved under a branch of the roster that is then abandoned. */
class ShareForkTest {
  private final ShareCluster cluster = new ShareCluster(1, 12, 2, 1);
  private final Roster first = cluster.roster;

  @Test
  void aFileOfAnEpochThatIsGoneIsReadAtOnceAndSavedAgain() {
    cluster.changeHubs(3, List.of(), 2, 1);
    Attached photo = save();
    cluster.abandonAfter(first);

    assertThat(cluster.fetch(cluster.hubs.get(4), photo)).isEqualTo(cluster.bytesOf(photo));
    assertEveryKeeperSignsFor(photo);
  }

  @Test
  void anotherEpochOfTheSameNumberIsNotTakenForIt() {
    cluster.changeHubs(1, List.of(0), 2, 1);
    Attached photo = save();
    cluster.abandonAfter(first);
    cluster.changeHubs(1, List.of(11), 2, 1);

    assertEveryKeeperSignsFor(photo);
  }

  @Test
  void anOlderFileSurvivesThoughTheOtherBranchDroppedItsFirstCoding() {
    Attached photo = save();
    cluster.changeHubs(0, List.of(0, 1, 2, 3, 4, 5, 6), 1, 1);
    cluster.run(240);
    assertThat(cluster.serving()).noneMatch(hub -> hub.disk.shares.containsKey(photo.name(first)));
    cluster.abandonAfter(first);

    assertEveryKeeperSignsFor(photo);
  }

  @Test
  void retiredHubsHandOverWhatOnlyTheyHave() {
    cluster.changeHubs(3, List.of(), 2, 1);
    Attached photo = save();
    cluster.abandonAfter(first);
    cluster.changeHubs(7, first.quorum().hubs(), 2, 1);
    List<ShareCluster.Member> retired = cluster.hubs.subList(0, 12);

    assertThat(
            cluster.runUntil(
                () -> retired.stream().allMatch(hub -> hub.node().hasHandedOver()), 240))
        .isTrue();
    retired.forEach(ShareCluster.Member::destroy);
    assertEveryKeeperSignsFor(photo);
  }

  @Test
  void aHubThatTookOneColumnOnTheOtherBranchGetsItsOwn() {
    Attached photo = save();
    cluster.changeHubs(1, List.of(), 2, 1);
    Roster common = cluster.roster;
    cluster.changeHubs(0, List.of(3), 2, 1);
    assertEveryKeeperSignsFor(photo);
    cluster.abandonAfter(common);
    cluster.changeHubs(0, List.of(5), 2, 1);

    assertEveryKeeperSignsFor(photo);
  }

  private Attached save() {
    Attached photo = cluster.attach(700_000);
    cluster.saveAll();
    cluster.run(10);
    return photo;
  }

  private void assertEveryKeeperSignsFor(Attached photo) {
    cluster.run(240);
    ShareCluster.Member reader = cluster.serving().getLast();
    Signers signers = Objects.requireNonNull(cluster.find(reader, photo)).signers();
    assertThat(signers.save()).isTrue();
    for (int keeper : signers.keepers().hubs()) {
      ShareCluster.Member asker = keeper == reader.id ? cluster.serving().getFirst() : reader;
      asker.heard.clear();
      cluster
          .hubs
          .get(keeper)
          .node()
          .fromHub(asker.id, new SignShares(0, photo.file().hash(), 1, true));
      cluster.run(1);
      Bytes signatures = Objects.requireNonNull(((Response) asker.heard.getFirst()).body());
      assertThat(signatures.toArray()[0]).as("codings that hub %d signs for", keeper).isPositive();
    }
    assertThat(cluster.fetch(reader, photo)).isEqualTo(cluster.bytesOf(photo));
  }
}
