package muster.client.count;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import muster.client.MemoryCluster;
import muster.client.MemoryUnit;
import muster.client.decision.Decision;
import muster.client.input.RefusedException;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.Cause;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Result;
import muster.proof.roster.KeyArea;
import muster.proof.roster.WriteGrant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResolverTest {
  private static final Keys WATER = Keys.one("supply", "water");
  private static final Keys R12 = Keys.one("road", "R12");
  private static final String ROAD = "{'kind':'road','key':'%s','op':'set','value':'%s'}";
  private static final String SUPPLY = "{'kind':'supply','key':'%s','op':'%s','value':%s}";
  private static final String OPEN = "\"open\"";

  @TempDir private Path temp;
  private MemoryCluster cluster;
  private MemoryUnit desk;
  private MemoryUnit team;

  @BeforeEach
  void start() throws IOException {
    cluster = new MemoryCluster(temp);
    desk = cluster.enrol("desk");
    team = cluster.enrol("team");
  }

  @Test
  void aResolutionBuriesNoUnseenReportOrLookAlike() throws IOException {
    RecordId slow = team.save(ROAD.formatted("R12", "slow"));
    RecordId alike = team.save(ROAD.formatted("r12", "closed"));
    RecordId own = desk.queue(ROAD.formatted("R12", "closed"));

    assertThatThrownBy(() -> desk.resolve(R12, OPEN, slow, own)).hasMessageContaining(alike.text());
    assertThatThrownBy(() -> desk.resolve(R12, OPEN, slow, alike)).hasMessageContaining(own.text());
    assertThat(desk.resolve(R12, OPEN, slow, alike, own).superseded()).hasSize(3);
    assertThat(verdict("road:R12:=open")).isEqualTo(Decision.GO);
  }

  @Test
  void aLookAlikeLogOfSeveralPagesIsEndedWhole() throws IOException {
    String entry = "{'kind':'road','key':'r12','op':'log','value':1}";
    team.save(ROAD.formatted("R12", "open"));
    team.save(Collections.nCopies(Page.MAX_LIMIT + 1, entry).toArray(String[]::new));

    Settled settled = desk.resolve(R12, OPEN);

    assertThat(settled.to())
        .isEqualTo(Math.ceilDiv(Page.MAX_LIMIT + 2, FieldRecord.MAX_SUPERSEDES));
    assertThat(cluster.hub.view().doubts(R12)).isEmpty();
  }

  @Test
  void aSumIsCountedOnlyAsItWasSeenAndWithTheUnitsQueuedRecords() throws IOException {
    RecordId seen = team.save(add("water", 100));
    team.save(add("water", -60));
    assertThatThrownBy(() -> desk.resolve(WATER, 100, seen)).hasMessageContaining("team #1");

    desk.queue(add("water", -30));
    desk.resolve(WATER, 10);

    requireSum(10);
  }

  @Test
  void aRetryThatWasSeenVouchesForItsUnitAndNoRecordDoesForAnotherBranch() throws IOException {
    MemoryUnit restored = desk.backup();
    RecordId first = desk.save(add("water", 20));
    RecordId second = desk.save(add("water", 30));
    team.save(add("water", "5,'id':'waybill'"));
    RecordId retry = team.save(add("water", "5,'id':'waybill'"));
    RecordId branch = restored.save(add("water", 1000));

    assertThatThrownBy(() -> team.resolve(WATER, 55, first, second, retry))
        .hasMessageContaining("those seen: desk #0. Nothing");
    team.resolve(WATER, 1055, first, second, retry, branch);
    requireSum(1055);
  }

  @Test
  void aLookAlikeSumIsCountedAsZeroAndWhatMovesUnderItMeanwhileIsKept() throws IOException {
    team.save(add("water", 100), add("Water", 50));
    cluster.hub.duringNextRead(() -> team.save(add("water", -60), add("Water", 5)));

    desk.resolve(WATER, 150);

    requireSum(95);
    assertThat(cluster.hub.view().sum(Keys.one("supply", "Water"))).isZero();
  }

  @Test
  void aNumberSettlesASumBesideARemarkAndLeavesTheRemark() throws IOException {
    team.save(add("water", 100), add("Water", 50), SUPPLY.formatted("water", "set", "'some'"));

    desk.resolve(WATER, 150);

    requireSum(150);
    assertThat(values()).hasSize(2);
  }

  @Test
  void aDoubledSumBesideAStocktakeIsCountedOrStaysInDoubt() throws IOException {
    team.save(add("water", "100,'id':'WB-1'"), SUPPLY.formatted("water", "set", 100));
    desk.save(add("water", "100,'id':'WB-1'"));

    desk.resolve(WATER, "\"plenty\"");
    assertThat(cluster.hub.view().doubts(WATER)).containsExactly(Cause.ENTERED_TWICE);

    desk.resolve(WATER, 100);
    requireSum(100);
  }

  @Test
  void aNumberSettlesAStocktakeIfItsSumIsBackAtZero() throws IOException {
    team.save(SUPPLY.formatted("water", "set", 500), add("water", -100), add("water", 100));

    desk.resolve(WATER, 400);

    assertThat(verdict("supply:water:>=400")).isEqualTo(Decision.GO);
  }

  @Test
  void aKeyWithNothingToSettleAndASumWithNoNumberAreRefused() throws IOException {
    team.save(add("water", 100));

    assertThatThrownBy(() -> desk.resolve(R12, OPEN)).isInstanceOf(RefusedException.class);
    assertThatThrownBy(() -> desk.resolve(WATER, OPEN)).hasMessageContaining("whole number");
    assertThat(desk.log().size()).isZero();
  }

  @Test
  void aLookAlikeOutsideTheGrantIsRefused() throws IOException {
    team.save(ROAD.formatted("R12", "slow"), ROAD.formatted("r12", "closed"));
    List<KeyArea> upperCase = List.of(new KeyArea("road", "R"));
    cluster.grant(desk, new WriteGrant(upperCase, upperCase, List.of(), WriteGrant.NO_QUOTA));

    assertThatThrownBy(() -> desk.resolve(R12, OPEN))
        .hasMessageContaining("road:r12 (--supersedes)");
    assertThat(desk.log().size()).isZero();
  }

  @Test
  void aCountReplacesANumberThatWasSetOnlyWithTheRightToSupersedeIt() throws IOException {
    team.save(SUPPLY.formatted("water", "set", 70));
    List<KeyArea> supply = List.of(new KeyArea("supply", ""));
    cluster.grant(desk, new WriteGrant(supply, List.of(), supply, WriteGrant.NO_QUOTA));

    assertThatThrownBy(() -> desk.count(WATER, 50))
        .hasMessageContaining("supply:water (--supersedes)");
    assertThat(desk.log().size()).isZero();

    cluster.grant(desk, new WriteGrant(supply, supply, supply, WriteGrant.NO_QUOTA));
    desk.count(WATER, 50);
    desk.flush();
    requireSum(50);
  }

  private static String add(String key, Object value) {
    return SUPPLY.formatted(key, "add", value);
  }

  private String verdict(String requirement) throws IOException {
    return desk.decide("T", List.of(requirement), List.of()).verdict();
  }

  private List<Result> values() {
    return cluster.hub.view().answer(new Query.Values(WATER, Page.FIRST)).results();
  }

  private void requireSum(long sum) {
    assertThat(cluster.hub.view().doubts(WATER)).isEmpty();
    assertThat(cluster.hub.view().sum(WATER)).isEqualTo(sum);
  }
}
