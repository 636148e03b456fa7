package muster.lab.sim;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import muster.io.folder.ClusterPlan;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SignatureMemo;
import muster.proof.roster.Quorum;
import org.jspecify.annotations.Nullable;

/**
 * One run: faults under load, then calm, in which everything must be saved and proved. A third of
 * runs have several short rounds of that, each with changes of the roster.
 */
public final class Simulation {
  private static final long FAULTS_MILLIS = 14_000;
  private static final int ROUNDS = 3;
  private static final long ROUND_MILLIS = 3_000;

  /** When the disks are copied from which retired hubs may return at the end. */
  private static final long IMAGE_MILLIS = 2_000;

  /** How a run ended: {@code failure} is null if every promise held. */
  public record Outcome(long seed, @Nullable String failure, RarePaths rarePaths, long endMillis) {}

  /** What a run may have besides plain records. */
  public enum Extra {
    /** Half of the records are protected, and the authority erases some. */
    ERASING,
    /** The authority limits what units may write. */
    GRANTING,
    /** Files are sent to the hubs, and the disks of shares fail. */
    ATTACHING
  }

  private final SimWorld world;
  private final RandomGenerator random;
  private final boolean granting;
  private boolean chained;

  private Simulation(long seed, boolean granting, Consumer<String> trace) {
    SplittableRandom seeded = new SplittableRandom(seed);
    this.world = new SimWorld(plan(seed, seeded), seeded, trace);
    this.random = seeded;
    this.granting = granting;
  }

  /** Runs a seed. Seeds that end in 999 have 60 hubs, and others that end in 99 have 20. */
  public static Outcome run(long seed, Consumer<String> trace) {
    return run(seed, Set.of(), trace);
  }

  public static Outcome run(long seed, Set<Extra> extras, Consumer<String> trace) {
    return run(seed, extras, _ -> () -> {}, trace);
  }

  /** {@code mischief} is called as each storm of faults begins, and what it gives as that ends. */
  static Outcome run(
      long seed, Set<Extra> extras, Function<SimWorld, Runnable> mischief, Consumer<String> trace) {
    return SignatureMemo.during(() -> outcome(seed, extras, mischief, trace));
  }

  private static Outcome outcome(
      long seed, Set<Extra> extras, Function<SimWorld, Runnable> mischief, Consumer<String> trace) {
    Simulation simulation = new Simulation(seed, extras.contains(Extra.GRANTING), trace);
    if (extras.contains(Extra.ERASING)) {
      simulation.world.erasures.turnOn();
    }
    if (extras.contains(Extra.ATTACHING)) {
      simulation.world.attachments.turnOn();
    }
    String failure = null;
    try {
      simulation.run(mischief);
    } catch (BrokenPromise e) {
      failure = e.getMessage();
    } catch (RuntimeException e) {
      failure = e + " at " + Arrays.stream(e.getStackTrace()).limit(6).toList();
    }
    SimWorld world = simulation.world;
    world.log(null, "the run ends, and its messages hash to " + world.network.fingerprint());
    return new Outcome(seed, failure, world.rarePaths, world.scheduler.millis());
  }

  private static ClusterPlan plan(long seed, RandomGenerator random) {
    int hubs = seed % 1000 == 999 ? 60 : seed % 100 == 99 ? 20 : random.nextInt(3, 9);
    int liars = hubs >= 20 ? 1 : hubs >= 4 ? random.nextInt(2) : 0;
    int crashes = hubs >= 20 ? Quorum.defaultCrashes(hubs) : random.nextInt(1, hubs - 2 * liars);
    return ClusterPlan.of(ClusterPlan.loopback(hubs, 1), random.nextInt(2, 7), crashes, liars)
        .withMaxAgeMillis(random.nextLong(5_000, 12_000))
        .withSecret(Hash.random(random), SimWorld.EPOCH_MILLIS);
  }

  private void run(Function<SimWorld, Runnable> mischief) {
    world.log(null, world.authority.roster().quorum().toString());
    if (random.nextInt(6) == 0 && world.hubs.size() < 20) {
      world.keepOnlyAChain();
      chained = true;
    }
    RosterFaults roster = new RosterFaults(world);
    Faults faults = new Faults(world, roster);
    Convergence convergence = new Convergence(world);
    Map<SimHub, SimHub.Copy> images = new HashMap<>();
    world.scheduler.after(
        IMAGE_MILLIS, () -> world.hubs.forEach(hub -> images.put(hub, hub.copy())));
    if (random.nextInt(3) == 0 && world.hubs.size() < 20) {
      for (int round = 0; round < ROUNDS; round++) {
        Runnable calm = mischief.apply(world);
        roster.beginRound();
        storm(faults, calm, ROUND_MILLIS);
        convergence.finish();
      }
    } else {
      storm(faults, mischief.apply(world), FAULTS_MILLIS);
      convergence.finish();
    }
    convergence.exposeAnOldDisk();
    new Disasters(world, convergence).strike();
    if (random.nextInt(3) == 0) {
      convergence.bringBackRetiredHubs(images);
    }
  }

  private void storm(Faults faults, Runnable calm, long millis) {
    long endMillis = world.scheduler.millis() + millis;
    repeat(random.nextInt(60, 400), endMillis, () -> world.work.append(world.anyUnit()));
    repeat(150, endMillis, () -> read(world.anyHub()));
    repeat(random.nextInt(200, 1_500), endMillis, faults::strike);
    if (granting) {
      repeat(2_000, endMillis, () -> SimGrants.changeAny(world));
    }
    if (world.erasures.isOn()) {
      repeat(2_500, endMillis, world.erasures::orderAny);
    }
    // Shares need direct links. With no files, a chain of hubs must still finish its hand-overs.
    if (world.attachments.isOn() && !chained) {
      repeat(500, endMillis, world.attachments::attachAny);
      repeat(2_000, endMillis, world.attachments::failAnyDisk);
    }
    world.scheduler.runFor(millis + 1_100);
    world.log(null, "the faults end");
    faults.end();
    calm.run();
  }

  private void repeat(int meanMillis, long endMillis, Runnable action) {
    world.scheduler.after(
        (long) (random.nextExponential() * meanMillis),
        () -> {
          if (world.scheduler.millis() <= endMillis) {
            action.run();
            repeat(meanMillis, endMillis, action);
          }
        });
  }

  private void read(SimHub hub) {
    if (!world.isDishonest(hub)) {
      world.promises.read(hub);
    }
  }
}
