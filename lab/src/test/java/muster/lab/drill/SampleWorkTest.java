package muster.lab.drill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.lab.drill.SamplingRig.RigHub;
import muster.proof.crypto.Hash;
import muster.protocol.replica.Branch;
import muster.protocol.sample.StoppingRule;
import muster.protocol.sample.StripeFinding;
import muster.protocol.stripe.Column;
import muster.protocol.stripe.Grid;
import muster.protocol.stripe.Stripe;
import muster.protocol.wire.SampleMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The ways in which a sample spares hubs work. */
class SampleWorkTest {
  @ParameterizedTest
  @CsvSource({"0, 1, 20", "0, 3, 1", "7, 9, 20", "255, 256, 85", "3, 150, 4", "100, 6000, 20"})
  void aColumnFromTheRecordsIsThatOfTheWholeStripe(int from, int limit, int needed) {
    SamplingRig rig = new SamplingRig(4, 0, StoppingRule.DEFAULT);
    MadeLog log = rig.preload(0, 1_000 * limit + 1_000, rig.hubs.subList(0, 1));
    Branch branch = rig.hubs.getFirst().store.branches(log.entry().unit()).getFirst();
    Grid grid = Grid.cut(branch, from, limit, needed);
    Stripe stripe = grid.stripe();

    List<Hash> roots = grid.columnRoots(needed + 3);
    for (int index = 0; index < roots.size(); index++) {
      assertThat(Column.of(branch, stripe, index).root()).isEqualTo(roots.get(index));
    }
    for (int bytes : List.of(stripe.bytes() - 1, stripe.bytes() + 1)) {
      Stripe other = new Stripe(stripe.unit(), from, stripe.to(), stripe.root(), bytes, needed);
      assertThat(Column.of(branch, other, 0)).isNull();
    }
  }

  @Test
  void onlyAsManyHubsAreAskedAsOneCellEachNeedsAndOthersStandInForAnyThatFail() {
    SamplingRig rig = new SamplingRig(60, 18, StoppingRule.DEFAULT);
    List<RigHub> hubs = rig.hubs;
    MadeLog log = rig.preload(0, 20_000, hubs);
    hubs.forEach(hub -> hub.start(Conduct.HONEST));
    rig.run(2_000);
    rig.samplersOnly = true;
    assertThat(rig.sample(hubs.getFirst(), log).tally().cells()).isEqualTo(46);

    for (RigHub hub : hubs.subList(1, 11)) {
      hub.outgoing =
          told ->
              told instanceof SampleMessage.Cells cells
                  ? new SampleMessage.Declined(cells.id())
                  : told;
    }
    assertThat(rig.sample(hubs.getFirst(), log).tally().passed()).isEqualTo(46);

    hubs.subList(1, 40).forEach(hub -> hub.outgoing = _ -> null);
    StripeFinding found = rig.sample(hubs.getFirst(), log);
    assertThat(found.verdict()).isEqualTo(StripeFinding.Verdict.AVAILABLE);
    assertThat(found.tally().passed()).isEqualTo(21);
  }
}
