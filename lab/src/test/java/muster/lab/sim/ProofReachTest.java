package muster.lab.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import muster.proof.log.Entry;
import muster.proof.log.Sizes;
import muster.protocol.Moment;
import muster.protocol.prove.Claim;
import muster.protocol.prove.Prover;
import muster.protocol.view.HubView;
import muster.protocol.view.OwnInventory;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.WitnessLog;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How far a proof reaches when it may leave out what no witness lists. */
class ProofReachTest {
  private final ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
  private HubView withOne;
  private HubView withTwo;

  @BeforeEach
  void saveTwoRecordsApart() {
    withOne = saveOne();
    withTwo = saveOne();
  }

  @Test
  void itStopsAtItsWitnessesUnlessItsFloorIsHigher() {
    assertThat(provedSize(withOne.witnesses(), 0)).isEqualTo(1);
    assertThat(provedSize(withOne.witnesses(), 2)).isEqualTo(2);
    assertThat(provedSize(withTwo.witnesses(), 0)).isEqualTo(2);
  }

  @Test
  void itHasWhatAWitnessSpellsOutWhateverSizeThatOneGives() {
    List<WitnessLog> understated =
        withTwo.witnesses().stream()
            .map(log -> new WitnessLog(List.of(understated(requireNonNull(log.newest())))))
            .toList();

    assertThat(provedSize(understated, 0)).isEqualTo(2);
  }

  @Test
  void itHasWhatAHubHasListedForLongerThanTheMaximumAge() {
    ReceivedInventory ahead = requireNonNull(withTwo.witnesses().get(3).newest());
    Moment longAgo = new Moment(ahead.arrivedAt().monotonicNanos() - 60_000_000_000L, 0);
    ReceivedInventory aged =
        new ReceivedInventory(
            ahead.statement(), ahead.sizes(), Map.of(), ahead.echo(), null, null, longAgo);
    List<WitnessLog> witnesses = new ArrayList<>(withOne.witnesses());
    witnesses.set(3, new WitnessLog(List.of(aged)));

    assertThat(provedSize(witnesses, 0)).isEqualTo(2);
  }

  private HubView saveOne() {
    stage.add(stage.unit(0), 1);
    stage.awaitSaved(stage.unit(0));
    stage.run(1_000);
    return stage.view(0);
  }

  private ReceivedInventory understated(ReceivedInventory honest) {
    long[] sizes = honest.sizes().toArray();
    sizes[1] = 1;
    OwnInventory echoed =
        withTwo.own().stream()
            .filter(own -> own.inventory().counter() == honest.echo().counter())
            .findFirst()
            .orElseThrow();
    Map<Integer, List<Entry>> spelled = Map.of(1, withTwo.holdings().entriesAt(1));
    return new ReceivedInventory(
        honest.statement(),
        Sizes.of(sizes),
        spelled,
        honest.echo(),
        echoed,
        honest.after(),
        honest.arrivedAt());
  }

  /** The unit's size in a current proof, by the hub that holds both records. */
  private long provedSize(List<WitnessLog> witnesses, long floorSize) {
    HubView view =
        new HubView(
            0,
            true,
            false,
            withTwo.holdings(),
            withTwo.standing(),
            true,
            witnesses,
            withTwo.own(),
            withTwo.heard(),
            withTwo.sync());
    long[] floor = new long[view.holdings().count()];
    floor[1] = floorSize;
    Claim claim =
        new Prover()
            .proveOver(
                view,
                stage.hub(0).now(),
                ScriptedCluster.MAX_AGE_MILLIS,
                Sizes.of(floor),
                List.of());

    assertThat(claim.asOf()).isNotNull();
    return claim.proof().frontier().entriesOf(view.holdings().unitAt(1)).getFirst().size();
  }
}
