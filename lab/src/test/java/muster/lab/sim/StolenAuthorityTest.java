package muster.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import muster.io.transfer.SignedRoster;
import muster.lab.sim.Simulation.Extra;
import muster.proof.crypto.SigningKey;
import muster.proof.log.FieldRecord;
import muster.proof.log.Rotation;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Among all other faults: no node that knows of a rotation takes a change from the replaced key,
 * and after a recovery every hub proves the owner's roster with all that was saved. {@code
 * -Dthief.first} and {@code -Dthief.seeds} choose other seeds, and one seed alone is traced.
 */
class StolenAuthorityTest {
  private static final long FIRST = Long.getLong("thief.first", 0);
  private static final long SEEDS = Long.getLong("thief.seeds", 8);

  static LongStream seeds() {
    // In these, a hub waited for ever to get back a thief's branch that damage had cut off.
    LongStream found = FIRST == 0 ? LongStream.of(68, 96, 229) : LongStream.empty();
    return LongStream.concat(LongStream.range(FIRST, FIRST + SEEDS), found);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aReplacedKeyChangesNothingAndARecoveryWins(long seed) {
    Set<Extra> extras =
        seed % 2 == 0 ? EnumSet.of(Extra.ERASING, Extra.GRANTING) : EnumSet.noneOf(Extra.class);
    Map<SimWorld, SimThief> thief = new HashMap<>();
    Consumer<String> trace = SEEDS == 1 ? System.out::println : _ -> {};
    Simulation.Outcome outcome =
        Simulation.run(
            seed, extras, world -> thief.computeIfAbsent(world, SimThief::new).begin(), trace);
    assertThat(outcome.failure()).as("seed " + seed).isNull();
  }

  @Test
  void aRecoveryThatComesInManyPartsReachesHubsAndAUnitOnALongerBranch() {
    ScriptedCluster cluster = new ScriptedCluster(4, 1, 0);
    SimAuthority owner = cluster.world.authority;
    SigningKey recovery = SigningKey.generate(cluster.world.random);
    owner.rotate(owner.keyOf(owner.roster()), recovery.verifyingKey(), List.of());
    Roster shared = owner.roster();
    SigningKey own = SigningKey.generate(cluster.world.random);
    Rotation theft =
        shared
            .keyChain()
            .sign(
                shared.cluster(), owner.keyOf(shared), own.verifyingKey(), recovery.verifyingKey());
    List<FieldRecord> edits =
        Collections.nCopies(20, new RosterChange.SetMaxAge(9_000).toRecord(0));
    Roster stolen = shared.apply(new RosterChange.Rotate(theft).toRecord(0)).applyAll(edits);
    cluster.hub(0).ingest(List.of(SignedRoster.sign(stolen, own, 0).whole()));
    SimUnit unit = cluster.unit(0);
    cluster.add(unit, 1);
    cluster.until(() -> unit.roster().equals(stolen) && cluster.view(3).roster().equals(stolen));

    for (long part = 0; part < 6; part++) {
      List<Long> ids = LongStream.range(part << 16, (part + 1) << 16).boxed().toList();
      owner.change(new RosterChange.RevokeTokens(ids, 0));
    }
    owner.rotate(recovery, recovery.verifyingKey(), List.of());

    for (int hub : List.of(0, 1, 2, 3)) {
      cluster.until(
          () -> cluster.view(hub).roster().equals(owner.roster()) && cluster.isComplete(hub));
    }
    cluster.add(unit, 2);
    cluster.awaitSaved(unit);
    assertThat(unit.roster()).isEqualTo(owner.roster());
  }
}
