package muster.client.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import muster.client.MemoryCluster;
import muster.client.MemoryUnit;
import muster.client.outbox.IdInUseException;
import muster.client.read.HubReads;
import muster.proof.log.RecordId;
import muster.proof.merge.Cause;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.roster.KeyArea;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.WriteGrant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Hubs search by name only from level 0.5. */
@ParameterizedClass
@EnumSource(names = {"V0_4", "V0_5"})
class CancellationTest {
  private static final Keys WATER = Keys.one("supply", "water");
  private static final Keys RICE = Keys.one("supply", "rice");
  private static final String RECEIPT =
      "{'kind':'supply','key':'b/water','op':'add','value':%d,%s}";

  @Parameter private ReleaseLevel level;
  @TempDir private Path temp;
  private MemoryCluster cluster;
  private MemoryUnit desk;
  private MemoryUnit depot;

  @BeforeEach
  void takeForTruck1() throws IOException {
    cluster = new MemoryCluster(temp, level);
    desk = cluster.enrol("desk");
    depot = cluster.enrol("depot");
    String stock = "{'kind':'supply','key':'%s','op':'add','value':500,'time':'2021-03-01'}";
    depot.save(stock.formatted("water"), stock.formatted("rice"));
    desk.decide("T1", List.of(), List.of("supply:water=100", "supply:rice=7"));
    desk.flush();
  }

  @Test
  void stockComesBackOnceHoweverManyUnitsCancel() throws IOException {
    assertThat(desk.cancel("T1").returned())
        .extracting(Take::text)
        .containsExactly("supply:water=100", "supply:rice=7");
    depot.cancel("T1");

    requireSums(500, 500);
    assertThatThrownBy(() -> desk.cancel("T1")).hasMessageContaining("cancelled already");
    assertThatThrownBy(() -> desk.takes("T1", WATER, 1)).isInstanceOf(IdInUseException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"'name':'T1'", "'name':'t 1'", "'name':'T-001'", "'id':'T1'"})
  void goodsThatHaveArrivedComeBackOnlyIfTheirKeyIsNamed(String label) throws IOException {
    depot.save(RECEIPT.formatted(100, label));

    assertThatThrownBy(() -> desk.cancel("T1")).hasMessageContaining("100 at supply:b/water");
    requireSums(400, 493);

    new Cancellation(desk, "T1", List.of(), List.of(Item.parse("supply:b/water")), null)
        .cancel(cluster.hub, Duration.ZERO);
    requireSums(500, 500);
  }

  @Test
  void orOnceTheReceiptIsWithdrawn() throws IOException {
    RecordId receipt = depot.save(RECEIPT.formatted(100, "'name':'T1'"));
    depot.save(RECEIPT.formatted(0, "'name':'T1','supersedes':['" + receipt.text() + "']"));

    assertThat(desk.cancel("T1").receiptsChecked()).isTrue();
    requireSums(500, 500);
  }

  @Test
  void withNoHubAUnitHeedsItsOwnReceipt() throws IOException {
    desk.queue(RECEIPT.formatted(100, "'name':'T1'"));

    assertThatThrownBy(() -> desk.cancelUnseen("T1", null))
        .hasMessageContaining("have been received");
  }

  @Test
  void theDeliveryThatATruckWasToSendOnIsNoReceipt() throws IOException {
    depot.save("{'kind':'supply','key':'water','op':'add','value':9,'name':'WB-9'}");
    desk.takes("WB-9", WATER, 9);

    desk.cancel("WB-9");

    requireSums(409, 493);
  }

  @ParameterizedTest
  @CsvSource({"T1, t1", "t1, T1", "t1, t1", "t1, Ｔ1"})
  void aSecondCancellationInAnotherSpellingSaysThatItWasCancelled(String first, String second)
      throws IOException {
    desk.cancel(first);
    desk.flush();

    assertThatThrownBy(() -> depot.cancel(second)).hasMessageContaining("cancelled already");
  }

  @Test
  void withNoHubAUnitCancelsItsOwnTakeOnlyByAnOverride() throws IOException {
    assertThatThrownBy(() -> new Cancellation(desk, "T1").cancel(null, Duration.ZERO))
        .hasMessageContaining("cannot see whether goods have been received");
    requireSums(400, 493);

    assertThat(desk.cancelUnseen("T1", null).receiptsChecked()).isFalse();

    assertThat(desk.log().records().getLast().blob()).asString().isEqualTo("it never left");
    requireSums(500, 500);
    assertThatThrownBy(() -> new Cancellation(desk, "T1").cancel(null, Duration.ZERO))
        .hasMessageContaining("cancelled already");
    assertThatThrownBy(() -> new Cancellation(depot, "T1").cancel(null, Duration.ZERO))
        .hasMessageContaining("give --hub");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aUnitLearnsThatItsDecisionHasBeenCancelled(boolean byItself) throws IOException {
    long position = desk.log().size() - 3L;
    var asking = new Cancellation(desk, "T1");
    assertThat(asking.hasEnded(position, () -> cluster.hub, Duration.ZERO)).isFalse();

    (byItself ? desk : depot).cancel("t1");
    depot.flush();

    assertThat(asking.hasEnded(position, byItself ? null : () -> cluster.hub, Duration.ZERO))
        .isTrue();
  }

  @Test
  void soItDoesAtAHubThatIsCutOff() throws IOException {
    desk.flush();
    cluster.hub.turnProvisional();

    assertThatThrownBy(() -> desk.cancel("T1")).hasMessageContaining("provisional");
    requireSums(400, 493);

    desk.cancelUnseen("T1", cluster.hub);
    requireSums(500, 500);
  }

  @Test
  void whicheverRequestFailsGoodsThatHaveArrivedStayThere() throws IOException {
    depot.save(RECEIPT.formatted(100, "'name':'T1'"));
    desk.flush();
    int[] left = {-1};
    for (int failing = 0; left[0] < 0; failing++) {
      left[0] = failing;
      InvocationHandler failingOnce =
          (_, method, arguments) -> {
            if (method.getExceptionTypes().length > 0 && left[0]-- == 0) {
              throw new IOException("No answer.");
            }
            return method.invoke(cluster.hub, arguments);
          };
      HubReads hub =
          (HubReads)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(), new Class<?>[] {HubReads.class}, failingOnce);

      assertThatThrownBy(() -> new Cancellation(desk, "T1").cancel(hub, Duration.ZERO))
          .hasMessageContaining("have been received under T1");
      requireSums(400, 493);
    }
  }

  @Test
  void aCancellationFindsATakeThatWasCarried() throws IOException {
    depot.cancel("T1");
    depot.takes("T2", WATER, 1);
    depot.flush();
    desk.takes("T3", WATER, 20);
    cluster.revoke(desk, 0);
    MemoryUnit old = desk;
    desk = cluster.enrol("desk");
    desk.carryFrom(old);

    desk.cancel("T3");

    requireSums(499, 500);
  }

  @Test
  void aRefOfSeveralUnitsIsCancelledOnlyForThoseThatAreNamed() throws IOException {
    depot.takes("T1", WATER, 30);
    depot.flush();
    MemoryUnit third = cluster.enrol("third");

    for (MemoryUnit unit : List.of(desk, depot, third)) {
      assertThatThrownBy(() -> unit.cancel("T1"))
          .hasMessageContainingAll("desk (supply:water=100, ", "depot (supply:water=30)");
    }
    assertThatThrownBy(() -> desk.cancel("T1", "desk", "third"))
        .hasMessageContaining("no stock at third");
    assertThat(desk.cancel("T1", "desk", "depot").returned()).hasSize(3);
    requireSums(500, 500);
    assertThatThrownBy(() -> third.cancel("T1")).hasMessageContaining("has been cancelled already");
  }

  @Test
  void aCancellationThatIsSentAgainLeavesAnotherDepotsTruckAlone() throws IOException {
    desk.takes("T2", WATER, 10);
    depot.takes("T2", RICE, 3);
    depot.flush();

    assertThat(desk.cancel("T2", "desk").standingAt()).containsExactly("depot");

    assertThatThrownBy(() -> desk.cancel("T2")).hasMessageContaining("several units");
    requireSums(400, 490);
  }

  @Test
  void aCancelledRefTakesAtNoUnit() throws IOException {
    depot.cancel("T1");

    for (MemoryUnit unit : List.of(depot, desk, cluster.enrol("third"))) {
      assertThatThrownBy(() -> unit.takes("T1", WATER, 1)).isInstanceOf(IdInUseException.class);
    }
    requireSums(500, 500);
  }

  @Test
  void aRefThatIsSpeltOtherwiseDoesNotTakeAgain() throws IOException {
    MemoryUnit restored = desk.backup();
    desk.takes("Truck-7", WATER, 10);
    for (MemoryUnit unit : List.of(desk, restored)) {
      assertThatThrownBy(() -> unit.takes("TRUCK -7", WATER, 10))
          .isInstanceOf(IdInUseException.class);
    }
    requireSums(390, 493);

    desk.cancel("Truck-7");
    desk.flush();
    assertThatThrownBy(() -> depot.takes("truck-7", RICE, 1)).isInstanceOf(IdInUseException.class);
    requireSums(400, 493);
  }

  @Test
  void aTakeThatTheCancellationCouldNotSeeIsInDoubt() throws IOException {
    depot.takes("T1", WATER, 100);
    desk.cancel("T1");
    desk.flush();
    depot.flush();

    assertThat(cluster.hub.view().doubts(WATER)).containsExactly(Cause.ENTERED_TWICE);
  }

  @Test
  void allThatARefTookOnTwoBranchesComesBack() throws IOException {
    MemoryUnit restored = desk.backup();
    desk.takes("T2", WATER, 10);
    restored.takes("T2", RICE, 3);
    restored.flush();

    assertThat(desk.cancel("T2").returned()).hasSize(2);
    requireSums(400, 493);
  }

  /** Each pair is tried both ways round, so that either take is the one that counts. */
  @ParameterizedTest
  @CsvSource({"Truck-2,truck-2,1", "Truck-2,TRUCK-2,2", "Truck2,truck 2,1"})
  void soDoesAllThatARestoredUnitTookUnderAnotherSpelling(String one, String other, int counted)
      throws IOException {
    int truck = 0;
    for (List<String> spellings : List.of(List.of(one, other), List.of(other, one))) {
      for (String cancelled : spellings) {
        for (int again : List.of(10, 12)) {
          String number = "/" + truck++;
          MemoryUnit unit = cluster.enrol("unit" + truck);
          MemoryUnit restored = unit.backup();
          unit.takes(spellings.getFirst() + number, WATER, 10);
          unit.flush();
          overrideWithNoHub(restored, spellings.getLast() + number, "supply:water=" + again);
          restored.flush();

          assertThat(depot.cancel(cancelled + number).returned()).hasSize(counted);
          requireSums(400, 493);
          assertThatThrownBy(() -> depot.cancel(cancelled + number))
              .hasMessageContaining("cancelled already");
        }
      }
    }
  }

  @Test
  void alsoForAnotherAmountAfterItHasMovedUpItsLog() throws IOException {
    takeTwiceOnOneBranch(12);

    depot.cancel("Truck-2");

    requireSums(400, 493);
  }

  @Test
  void andForTheSameAmount() throws IOException {
    takeTwiceOnOneBranch(10);

    depot.cancel("Truck-2");

    requireSums(400, 493);
  }

  @Test
  void itIsUnderTheLaterSpelling() throws IOException {
    takeTwiceOnOneBranch(10);

    depot.cancel("truck-2");

    requireSums(400, 493);
  }

  @ParameterizedTest
  @ValueSource(strings = {"T2", "Truck-2"})
  void anOrdinaryCancellationReadsNoOtherTakeOfTheSum(String ref) throws IOException {
    assumeThat(level).isEqualTo(ReleaseLevel.V0_5);
    desk.takes(ref, WATER, 10);
    desk.flush();
    List<String> listed = new ArrayList<>();
    cluster.hub.lie((_, answer) -> {
      answer.results().stream()
          .filter(row -> row instanceof Report && row.series().kind().equals(WATER.kind()))
          .forEach(row -> listed.add(((Report) row).content().valueText()));
      return answer;
    });

    depot.cancel(ref);

    assertThat(listed).containsOnly("-10");
    requireSums(400, 493);
  }

  private void takeTwiceOnOneBranch(int again) throws IOException {
    MemoryUnit unit = cluster.enrol("unit");
    MemoryUnit restored = unit.backup();
    unit.takes("Truck-2", WATER, 10);
    unit.flush();
    restored.flush();
    overrideWithNoHub(restored, "truck-2", "supply:water=" + again);
    restored.flush();
  }

  private static void overrideWithNoHub(MemoryUnit unit, String ref, String take)
      throws IOException {
    Terms terms = Terms.parse(ref, List.of(), List.of(), List.of(take), "no hub");
    new Dispatcher(unit.folder().path(), unit)
        .decide(
            terms,
            () -> {
              throw new IOException("No link.");
            },
            Duration.ZERO);
  }

  @Test
  void aTakeIsCancelledThoughItOrItsDecisionIsDenied() throws IOException {
    List<KeyArea> water = List.of(new KeyArea("supply", "water"));
    cluster.grant(desk, new WriteGrant(water, List.of(), List.of(), WriteGrant.NO_QUOTA));
    depot.cancel("T1");
    cluster.grant(desk, WriteGrant.UNLIMITED);

    requireSums(500, 500);
  }

  @Test
  void aProvisionalHubDoesNotShowThatARefTookNothing() throws IOException {
    desk.takes("T2", WATER, 10);
    cluster.hub.turnProvisional();

    assertThatThrownBy(() -> depot.cancel("T2"))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("provisional");
  }

  @Test
  void aNoGoHasNothingToCancel() throws IOException {
    desk.takes("T2", WATER, 9_000);

    assertThatThrownBy(() -> desk.cancel("T2")).hasMessageContaining("has taken no stock");
  }

  @Test
  void aCountBetweenTheTakeAndItsCancellationMayHaveFoundTheGoods() throws IOException {
    desk.count(WATER, 500);
    desk.cancel("T1");
    desk.flush();

    assertThat(cluster.hub.view().doubts(WATER)).containsExactly(Cause.CROSSED_COUNT);
  }

  @Test
  void oneBeforeTheTakeCannotHave() throws IOException {
    desk.count(WATER, 400);
    desk.takes("T2", WATER, 10);

    desk.cancel("T2");

    requireSums(400, 493);
    assertThat(
            cluster
                .hub
                .view()
                .answer(new Query.History(Keys.one("decision", "T2"), Page.FIRST))
                .results())
        .singleElement()
        .matches(row -> ((Report) row).superseded());
  }

  @Test
  void aCancellationLeavesASumAsOldAsItWasAndACountDoesNot() throws IOException {
    List<String> young = List.of("supply:water:@age<=6h");
    desk.cancel("T1");
    assertThat(desk.decide("T2", young, List.of()).verdict()).isEqualTo(Decision.NO_GO);

    desk.count(WATER, 500);
    assertThat(desk.decide("T3", young, List.of()).verdict()).isEqualTo(Decision.GO);
  }

  private void requireSums(long water, long rice) throws IOException {
    desk.flush();
    depot.flush();
    assertThat(cluster.hub.view().doubts(Keys.all("supply"))).isEmpty();
    assertThat(cluster.hub.view().sum(WATER)).isEqualTo(water);
    assertThat(cluster.hub.view().sum(RICE)).isEqualTo(rice);
  }
}
