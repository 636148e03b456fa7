package muster.lab.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import muster.io.folder.ClusterPlan;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Result;
import muster.proof.roster.ReleaseLevel;
import muster.protocol.prove.Prover;
import muster.protocol.view.Holdings;
import muster.protocol.view.HubView;
import muster.testkit.MemoryDisk;

/**
 * A simulated cluster whose faults a test scripts. The checker of promises watches it as it does
 * any run.
 */
final class ScriptedCluster {
  static final long MAX_AGE_MILLIS = 5_000;
  private static final long PATIENCE_MILLIS = 300_000;
  private static final int UNITS = 3;

  final SimWorld world;

  ScriptedCluster(int hubs, int crashes, int liars) {
    this(hubs, crashes, liars, 1);
  }

  ScriptedCluster(int hubs, int crashes, int liars, long seed) {
    this(hubs, crashes, liars, seed, ReleaseLevel.NEWEST);
  }

  /** Starts with every hub complete, and unit {@code i} at hub {@code i}. */
  ScriptedCluster(int hubs, int crashes, int liars, long seed, ReleaseLevel level) {
    this(hubs, crashes, liars, seed, level, UNITS);
  }

  ScriptedCluster(int hubs, int crashes, int liars, long seed, ReleaseLevel level, int units) {
    SplittableRandom random = new SplittableRandom(seed);
    ClusterPlan plan =
        ClusterPlan.of(ClusterPlan.loopback(hubs, 1), units, crashes, liars)
            .withRelease(level)
            .withMaxAgeMillis(MAX_AGE_MILLIS)
            .withSecret(Hash.random(random), SimWorld.EPOCH_MILLIS);
    world = new SimWorld(plan, random, _ -> {});
    for (int i = 0; i < UNITS; i++) {
      unit(i).move(List.of(i));
    }
    until(() -> world.hubs.stream().allMatch(world.promises::read));
  }

  SimHub hub(int id) {
    return world.hubs.get(id);
  }

  SimUnit unit(int index) {
    return world.units.get(index);
  }

  HubView view(int hub) {
    return hub(hub).view();
  }

  void run(long millis) {
    world.scheduler.runFor(millis);
  }

  void until(BooleanSupplier condition) {
    long deadline = world.scheduler.millis() + PATIENCE_MILLIS;
    while (!condition.getAsBoolean()) {
      assertThat(world.scheduler.millis()).as("simulated time").isLessThan(deadline);
      run(50);
    }
  }

  /** Shows that something stays so for longer than any evidence lasts. */
  void throughout(BooleanSupplier condition) {
    for (long waited = 0; waited < 3 * MAX_AGE_MILLIS; waited += 250) {
      assertThat(condition.getAsBoolean()).as("after %d ms", waited).isTrue();
      run(250);
    }
  }

  /** Cuts a unit and some hubs off from all else, and has the unit use the first of them. */
  void isolate(SimUnit unit, int... hubs) {
    List<Machine> side = new ArrayList<>(List.of(unit));
    Arrays.stream(hubs).forEach(id -> side.add(hub(id)));
    world.network.isolate(side, world.machines());
    unit.move(List.of(hubs[0]));
  }

  void wipe(int hub) {
    assertThat(world.mayBeHarmed(hub(hub))).isTrue();
    hub(hub).replaceDisk(new SimHub.Copy(new MemoryDisk(hub), false), false);
    hub(hub).start();
  }

  /** Appends one record for each amount, in one batch. */
  List<FieldRecord> add(SimUnit unit, int... amounts) {
    List<FieldRecord> records =
        Arrays.stream(amounts).mapToObj(n -> record(unit, Op.ADD, "" + n, "", 16)).toList();
    unit.append(records);
    return records;
  }

  FieldRecord record(SimUnit unit, Op op, String value, String requestId, int blobBytes) {
    byte[] blob = new byte[blobBytes];
    world.random.nextBytes(blob);
    long time = unit.now().wallMillis();
    return FieldRecord.of(
        "kind", "key", op, time, requestId, List.of(), value.getBytes(UTF_8), blob);
  }

  void awaitSaved(SimUnit unit) {
    until(() -> unit.unsaved() == 0);
  }

  void awaitAccepted(SimUnit unit, long size) {
    until(() -> unit.progress().accepted() >= size);
  }

  /** Reads at a hub, and has the checker of promises check all that it claims. */
  boolean isComplete(int hub) {
    return world.promises.read(hub(hub));
  }

  /** The size of the proof that a hub gives now, which must be a complete one. */
  int proofBytes(int hub) {
    assertThat(isComplete(hub)).isTrue();
    return Prover.prove(view(hub), hub(hub).now(), MAX_AGE_MILLIS).proof().size();
  }

  long held(int hub, SimUnit unit) {
    Holdings held = view(hub).holdings();
    return held.sizeAt(held.ordinalOf(unit.id));
  }

  List<Result> results(int hub, Query query) {
    Holdings held = view(hub).holdings();
    return hub(hub).answer(query, held.frontier(), held.roster()).results();
  }

  List<Result> values(int hub) {
    return results(hub, new Query.Values(Keys.one("kind", "key"), Page.FIRST));
  }

  long total(int hub) {
    List<Result> values = values(hub);
    return values.isEmpty() ? 0 : ((Result.Sum) values.getFirst()).total().longValueExact();
  }

  /** Heals the network, and waits until all is saved and every hub proves one root. */
  void settle() {
    world.network.heal();
    new Convergence(world).settle();
  }
}
