package muster.client.count;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import muster.client.MemoryCluster;
import muster.client.MemoryUnit;
import muster.client.read.Evidence;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.proof.crypto.Hash;
import muster.proof.file.ProofFile;
import muster.proof.merge.Cause;
import muster.proof.merge.Keys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdoptionTest {
  private static final String ADD = "{'kind':'supply','key':'%s','op':'add','value':%s}";
  private static final String OF_02 = "5,'id':'resolve:%016x:0'";
  private static final String OF_03 = OF_02 + ",'blob':'BA=='";

  @Test
  void onlySumsThatWereSureAndAreNowInDoubtForTheirAgeAreCounted(@TempDir Path temp)
      throws IOException {
    MemoryCluster cluster = new MemoryCluster(temp);
    MemoryUnit desk = cluster.enrol("desk");
    desk.saveInVersion1(
        ADD.formatted("plain", 1),
        ADD.formatted("water", 100),
        ADD.formatted("water", OF_03.formatted(1)),
        ADD.formatted("rice", OF_02.formatted(2)),
        ADD.formatted("salt", OF_03.formatted(3)),
        ADD.formatted("oil", OF_03.formatted(4)));
    cluster.pass(Duration.ofDays(1).toMillis());
    Evidence values =
        cluster.hub.query(Question.ofPrefix("supply", ""), ReadOptions.RECENT).evidence();
    ReadOptions same = ReadOptions.RECENT.citing(Hash.fromHex(values.proofHash()));
    Evidence doubts =
        cluster.hub.query(Question.of(new Question.DoubtsOn("supply", "salt")), same).evidence();
    ProofFile before = Evidence.toFile(List.of(values, doubts));
    desk.saveInVersion1(ADD.formatted("water", 20), ADD.formatted("oil", OF_03.formatted(5)));

    Adoption.Adopted adopted = new Adoption(before).adopt(desk, cluster.hub, Duration.ZERO);
    desk.flush();

    assertThat(adopted.to() - adopted.from()).isEqualTo(1);
    assertThat(adopted.leftOut()).extracting(Keys::text).containsExactly("oil", "rice", "salt");
    assertThat(cluster.hub.view().doubts(Keys.one("supply", "water"))).isEmpty();
    assertThat(cluster.hub.view().sum(Keys.one("supply", "water"))).isEqualTo(125);
    assertThat(cluster.hub.view().doubts(Keys.all("supply"))).containsExactly(Cause.OLD_CORRECTION);
    assertThat(desk.log().records().getLast().timeMillis())
        .as("the sum is no younger than it was")
        .isEqualTo(desk.log().records().get(2).timeMillis());
    Adoption.Adopted again = new Adoption(before).adopt(desk, cluster.hub, Duration.ZERO);
    assertThat(again.to()).isEqualTo(again.from());
  }

  @Test
  void aSumThatHasLostARecordOrHasAnotherDoubtIsLeftOut(@TempDir Path temp) throws IOException {
    MemoryCluster cluster = new MemoryCluster(temp);
    MemoryUnit desk = cluster.enrol("desk");
    MemoryUnit stolen = cluster.enrol("stolen");
    String waybill = ADD.formatted("rice", "500,'id':'WB-1'");
    desk.saveInVersion1(
        ADD.formatted("water", OF_03.formatted(1)),
        ADD.formatted("rice", OF_03.formatted(2)),
        waybill);
    stolen.saveInVersion1(waybill, ADD.formatted("water", 5000));
    Evidence values =
        cluster.hub.query(Question.ofPrefix("supply", ""), ReadOptions.RECENT).evidence();
    cluster.revoke(stolen, 1);

    Adoption.Adopted adopted =
        new Adoption(Evidence.toFile(List.of(values))).adopt(desk, cluster.hub, Duration.ZERO);

    assertThat(adopted.leftOut()).extracting(Keys::text).containsExactly("rice", "water");
  }
}
