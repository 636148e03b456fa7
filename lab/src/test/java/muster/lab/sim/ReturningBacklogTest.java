package muster.lab.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import muster.proof.log.Entry;
import muster.proof.roster.RosterChange.ChangeHubs;
import muster.proof.roster.RosterChange.Revoke;
import muster.protocol.Moment;
import muster.protocol.prove.Claim;
import muster.protocol.prove.Prover;
import muster.protocol.prove.Reasons.Fault;
import muster.protocol.prove.Reasons.Range;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.Pulled;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hubs come back over a link that carries their inventories, and none of their records yet. */
class ReturningBacklogTest {
  /** It takes five hubs to save, and four to prove. */
  private final ScriptedCluster stage = new ScriptedCluster(7, 2, 1);

  private final SimUnit far = stage.unit(0);
  private final SimAuthority authority = stage.world.authority;
  private final Range backlog = new Range(far.id, 1, 4);
  private Entry saved;

  @BeforeEach
  void saveOneRecord() {
    stage.add(far, 1);
    stage.settle();
    saved = tipAt(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void theOthersStayCompleteAndNameTheBacklogUntilItHasCome(int hubs) {
    returnWithBacklog(IntStream.range(7 - hubs, 7).toArray());

    stage.throughout(() -> IntStream.range(0, 4).allMatch(this::isCompleteAndNamesBacklog));
    assertThat(confirmable(0).reasons().unoffered()).containsExactly(backlog);

    stage.world.network.tamper((_, frame) -> List.of(frame));
    stage.until(() -> stage.held(0, far) == 4);
    assertThat(plain(0).reasons().unoffered()).isEmpty();
  }

  @Test
  void aHolderNamesWhatItsConfirmableProofLeavesOut() {
    returnWithBacklog(6);

    assertThat(plain(6).reasons().unoffered()).isEmpty();
    assertThat(confirmable(6).proof().frontier().sizeOf(far.id)).isEqualTo(1);
    assertThat(confirmable(6).reasons().unoffered()).containsExactly(backlog);
  }

  @Test
  void anotherBranchIsNamedWhole() {
    var backup = far.disk().afterPowerCut();
    returnWithBacklog(5, 6);
    far.restore(backup);
    far.start();
    far.move(List.of(0));
    stage.add(far, 5, 6, 7, 8);
    stage.awaitSaved(far);
    stage.run(10_000);

    assertThat(stage.isComplete(1)).isTrue();
    assertThat(plain(1).reasons().unoffered()).containsExactly(new Range(far.id, 0, 4));
  }

  @Test
  void soItIsAfterAForcedChange() {
    returnWithBacklog(5, 6);
    authority.changeHubs(new ChangeHubs(List.of(), List.of(), 2, 1, true));
    submit(0);

    assertThat(stage.view(0).standing().settledEpoch()).isEqualTo(1);
    stage.throughout(() -> isCompleteAndNamesBacklog(0));
  }

  @Test
  void andWhenACutOffMovesUpIntoTheBacklog() {
    returnWithBacklog(5, 6);
    authority.change(new Revoke(saved));
    submit(0);
    authority.change(new Revoke(tipAt(6)));
    submit(0);

    assertThat(stage.view(0).holdings().cutOff(far.id)).isEqualTo(tipAt(6));
    stage.throughout(() -> isCompleteAndNamesBacklog(0));
  }

  @Test
  void aCutOffThatMovesUpOverSavedRecordsStopsAHubThatLacksThem() {
    cutOff(2, 3, 4, 5, 6);
    stage.add(far, 2, 3, 4);
    stage.awaitSaved(far);
    comeBack(2, 3, 4, 5, 6);
    authority.change(new Revoke(saved));
    authority.change(new Revoke(tipAt(6)));
    submit(0);

    stage.throughout(() -> !stage.isComplete(0));
    assertThat(plain(0).reasons().missing()).containsExactly(backlog);
  }

  @Test
  void savedRecordsStopTheOthersThoughTwoOfTheirHoldersHaveLostTheirDisks() {
    cutOff(2, 3, 4, 5, 6);
    stage.add(far, 2, 3, 4);
    stage.awaitSaved(far);
    comeBack(2, 3, 4, 5, 6);
    stage.wipe(2);
    stage.wipe(3);

    stage.throughout(() -> IntStream.range(0, 4).noneMatch(stage::isComplete));
  }

  @Test
  void anUnsavedChangeOfTheRosterIsWaitedFor() {
    cutOff(5, 6);
    authority.changeAt(stage.hub(6), new Revoke(saved));
    stage.run(10_000);
    comeBack(5, 6);

    assertThat(plain(0).reasons().faults()).containsExactly(Fault.ROSTER_BEHIND);
  }

  private void returnWithBacklog(int... hubs) {
    cutOff(hubs);
    stage.add(far, 2, 3, 4);
    stage.awaitAccepted(far, 4);
    stage.run(10_000);
    // Alone, a hub lists its unit's records only after a restart.
    stage.hub(hubs[0]).cutPower();
    stage.hub(hubs[0]).start();
    comeBack(hubs);
  }

  /** Waits for the links to end, so that they keep nothing to deliver later. */
  private void cutOff(int... hubs) {
    stage.isolate(far, hubs);
    stage.run(30_000);
  }

  private void comeBack(int... hubs) {
    far.cutPower();
    List<Machine> thin = new ArrayList<>();
    IntStream.of(hubs).forEach(hub -> thin.add(stage.hub(hub)));
    stage.world.network.tamper((from, frame) ->
        thin.contains(from) && hasRecords(Wire.decode(frame)) ? List.of() : List.of(frame));
    stage.world.network.heal();
    stage.run(20_000);
  }

  private static boolean hasRecords(Message message) {
    return message instanceof Pulled
        || (message instanceof Bundle bundle && bundle.carriesRecords());
  }

  private void submit(int hub) {
    authority.submit(authority.roster(), stage.hub(hub));
    stage.run(10_000);
  }

  private boolean isCompleteAndNamesBacklog(int hub) {
    return stage.isComplete(hub) && plain(hub).reasons().unoffered().equals(List.of(backlog));
  }

  private Claim plain(int hub) {
    return Prover.prove(stage.view(hub), stage.hub(hub).now(), ScriptedCluster.MAX_AGE_MILLIS);
  }

  private Claim confirmable(int hub) {
    Moment now = stage.hub(hub).now();
    Moment since = requireNonNull(plain(hub).asOf());
    return requireNonNull(new Prover().proveLean(stage.view(hub), now, since, now, null));
  }

  private Entry tipAt(int hub) {
    return stage.view(hub).holdings().branches(far.id).getFirst().entry();
  }
}
