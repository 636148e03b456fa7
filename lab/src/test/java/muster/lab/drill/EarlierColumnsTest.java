package muster.lab.drill;

import static muster.protocol.sample.StripeFinding.Verdict.AVAILABLE;
import static muster.protocol.sample.StripeFinding.Verdict.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import muster.lab.drill.SamplingRig.RigHub;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.RosterChange.ChangeHubs;
import muster.protocol.sample.StoppingRule;
import muster.protocol.sample.Survey;
import muster.protocol.stripe.Custody;
import muster.protocol.stripe.Stripe;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Columns that were made before the hubs changed. Any three of the nine rebuild a stripe. */
class EarlierColumnsTest {
  private static final int SMALL = 100_000;

  private final SamplingRig rig = new SamplingRig(9, 1, StoppingRule.DEFAULT);
  private final List<RigHub> hubs = rig.hubs;
  private final List<RigHub> staying = hubs.subList(1, 9);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyRebuildEveryBranch(boolean forced) {
    MadeLog shorter = MadeLog.of(rig.plan, 0, SMALL, 99);
    hubs.forEach(hub -> shorter.writeTo(hub.store));
    MadeLog longest = rig.preload(0, Stripe.FULL_BYTES + SMALL, hubs);
    MadeLog unforked = rig.preload(1, SMALL, hubs);
    List<MadeLog> logs = List.of(shorter, longest, unforked);
    start(hubs);
    logs.forEach(log -> awaitCoded(hubs, log, 0));

    loseEveryReplicaAndRetireOneHub(forced);

    rig.runUntil(() -> staying.stream().allMatch(hub -> logs.stream().allMatch(hub::holds)));
    logs.forEach(log -> awaitCoded(staying, log, 1));
  }

  @Test
  void tooFewOfThemShowALoss() {
    MadeLog log = codedAtTwoHubs();

    loseEveryReplicaAndRetireOneHub(false);
    rig.run(30_000);

    assertThat(rig.sample(hubs.getLast(), log).verdict()).isEqualTo(UNAVAILABLE);
  }

  @Test
  void aLossThatHasBeenDeclaredIsNotReportedAgain() {
    MadeLog log = codedAtTwoHubs();

    loseEveryReplicaAndRetireOneHub(true);
    rig.run(30_000);

    List<Survey.Result> results = new ArrayList<>();
    hubs.getLast().sampler().survey(log.entry().unit(), 1, results::add);
    rig.runUntil(() -> !results.isEmpty());
    assertThat(results.getFirst().findings()).isEmpty();
    assertThat(staying).allMatch(hub -> hub.sampler().status().findings().isEmpty());
  }

  /** The kept branch has an epoch 1 too, with one more hub or with as many. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thoseOfAnAbandonedEpochAreMadeAgain(boolean asManyHubs) {
    MadeLog log = rig.preload(0, SMALL, hubs);
    start(hubs);
    Roster abandoned = rig.change(hubs.get(1), retire(List.of(0), false));
    awaitCoded(staying, log, 1);

    List<RigHub> kept = asManyHubs ? hubs.subList(0, 8) : hubs;
    hubs.forEach(hub ->
        rig.change(
            hub,
            retire(asManyHubs ? List.of(8) : List.of(), true),
            new RosterChange.ResolveFork(List.of(abandoned.entry()))));
    rig.run(120_000);

    for (RigHub hub : kept) {
      Custody custody = hub.shelf.last(log);
      assertThat(custody.certificate().isCertified(hub.view.roster())).isTrue();
      assertThat(custody.column().root()).isEqualTo(custody.certificate().columns().get(hub.id));
    }
    assertThat(rig.sample(hubs.get(1), log).verdict()).isEqualTo(AVAILABLE);
  }

  private MadeLog codedAtTwoHubs() {
    MadeLog log = rig.preload(0, SMALL, hubs);
    start(hubs);
    awaitCoded(hubs, log, 0);
    hubs.subList(0, 7).forEach(hub -> hub.shelf.clear());
    return log;
  }

  /** Each hub has the change before it looks at its columns. */
  private void loseEveryReplicaAndRetireOneHub(boolean forced) {
    hubs.forEach(RigHub::wipe);
    for (RigHub hub : staying) {
      hub.start(Conduct.HONEST);
      rig.change(hub, retire(List.of(0), forced));
    }
  }

  private static ChangeHubs retire(List<Integer> ids, boolean forced) {
    return new ChangeHubs(List.of(), ids, 1, 1, forced);
  }

  private void awaitCoded(List<RigHub> some, MadeLog log, int epoch) {
    rig.runUntil(() ->
        some.stream()
            .map(hub -> hub.shelf.last(log))
            .allMatch(custody -> custody != null && custody.certificate().epoch() == epoch));
  }

  private static void start(List<RigHub> some) {
    some.forEach(hub -> hub.start(Conduct.HONEST));
  }
}
