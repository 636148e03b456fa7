package muster.lab.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import muster.protocol.Moment;
import muster.protocol.prove.Prover;
import muster.protocol.view.HubView;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.WitnessLog;
import org.junit.jupiter.api.Test;

/** A witness that is far behind swells a proof, so it is used only where it gains something. */
class StragglerWitnessTest {
  private static final long MAX_AGE_MILLIS = ScriptedCluster.MAX_AGE_MILLIS;

  private final ScriptedCluster stage = new ScriptedCluster(4, 1, 0);
  private final HubView behind = afterSaving(1);
  private final HubView held = afterSaving(20_001);
  private final HubView ahead = afterSaving(1);
  private final Moment now = stage.hub(0).now();

  @Test
  void aProofIsALittleOlderToDoWithoutOneUnlessAReaderAskedSince() {
    Moment freshest = ago(500);
    Moment earlier = ago(500 + MAX_AGE_MILLIS / 10);
    Moment muchEarlier = ago(501 + MAX_AGE_MILLIS / 10);

    assertThat(provedAsOf(earlier, freshest)).isEqualTo(earlier);
    assertThat(provedAsOf(earlier, freshest, earlier, now)).isEqualTo(earlier);
    assertThat(provedAsOf(earlier, freshest, earlier, ago(501))).isEqualTo(freshest);
    assertThat(provedAsOf(muchEarlier, freshest)).isEqualTo(freshest);
  }

  /** Three hubs that keep up vouch for the first moment. For the second, h3 must replace h2. */
  private Moment provedAsOf(Moment first, Moment second, Moment... asked) {
    List<WitnessLog> witnesses =
        List.of(
            new WitnessLog(List.of(listing(held, 0, second, now))),
            new WitnessLog(List.of(listing(held, 1, second, now))),
            new WitnessLog(List.of(listing(held, 2, first, first), listing(ahead, 2, second, now))),
            new WitnessLog(List.of(listing(behind, 3, second, second))));
    HubView view =
        new HubView(
            0,
            true,
            false,
            held.holdings(),
            held.standing(),
            true,
            witnesses,
            held.own(),
            held.heard(),
            held.sync());
    return requireNonNull(
        new Prover()
            .proveOver(view, now, MAX_AGE_MILLIS, held.holdings().sizes(), List.of(asked))
            .asOf());
  }

  private static ReceivedInventory listing(HubView view, int hub, Moment after, Moment arrived) {
    ReceivedInventory real = requireNonNull(view.witnesses().get(hub).newest());
    return new ReceivedInventory(
        real.statement(), real.sizes(), Map.of(), real.echo(), null, after, arrived);
  }

  private Moment ago(long millis) {
    return new Moment(now.monotonicNanos() - millis * 1_000_000, now.wallMillis() - millis);
  }

  private HubView afterSaving(int records) {
    stage.add(stage.unit(0), new int[records]);
    stage.awaitSaved(stage.unit(0));
    stage.run(2_000);
    return stage.view(0);
  }
}
