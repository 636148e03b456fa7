package muster.io.ed25519;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SignatureBatch;
import muster.proof.crypto.SignatureBatch.Signed;
import muster.proof.crypto.SigningKey;

/**
 * Gives {@link SignatureBatch} a {@link LaneVerifier}, once that has proved faster than the library
 * here. Vector code crawls until it is compiled, and for ever on some processors.
 */
public final class FastSignatures {
  /** The heads of fewer cost next to nothing anyway. */
  private static final int MIN_UNITS = 200;

  /** Their tables take 92 MB. Further keys are left to the library. */
  private static final int MAX_KEYS = 20_000;

  /** So that the tables take about a tenth of a small heap. */
  private static final int HEAP_BYTES_FOR_A_KEY = 48 << 10;

  /** A lane's signature takes about as long as this many doublings. */
  private static final int DOUBLINGS_FOR_A_CHECK = 200;

  private static final int TIMED_DOUBLINGS = 4;
  private static final Duration WARM_UP = Duration.ofMinutes(2);

  /** By then the compiler has been asked, and it remains to wait for it. */
  private static final Duration EAGER_WARM_UP = Duration.ofSeconds(1);

  private static final int REST_FOR_WORK = 30;
  private static final AtomicBoolean STARTED = new AtomicBoolean();

  private FastSignatures() {}

  /**
   * Returns at once, and affects the whole JVM. It costs up to a second of CPU, so it is for
   * programs that go on checking heads. It does nothing unless Java was started with {@code
   * --add-modules jdk.incubator.vector} or with Muster's {@code conf/common.options}.
   */
  public static void startFor(int units) {
    if (units >= MIN_UNITS && !STARTED.getAndSet(true)) {
      Thread.ofPlatform().name("keys").daemon().start(FastSignatures::install);
    }
  }

  static boolean install() {
    SigningKey key = SigningKey.fromSeed(new byte[SigningKey.SEED_BYTES]);
    Signed sound = new Signed(key.verifyingKey(), new byte[1], key.sign(new byte[1]));
    if (!loadVectors() || !becomesFaster(sound)) {
      return false;
    }
    LaneVerifier verifier =
        new LaneVerifier(
            (int) Math.min(MAX_KEYS, Runtime.getRuntime().maxMemory() / HEAP_BYTES_FOR_A_KEY));
    Signed forged = new Signed(sound.key(), new byte[2], sound.signature());
    boolean right = verifier.passing(List.of(sound, forged)).length() == 1;
    if (right) {
      SignatureBatch.install(verifier);
    }
    return right;
  }

  /**
   * Naming an incubating module on the command line would print a warning, and turn the start-up
   * archive off. So it is loaded later, in the way that the JDK loads its own agents.
   */
  static boolean loadVectors() {
    String module = "jdk.incubator.vector";
    try {
      if (ModuleLayer.boot().findModule(module).isEmpty()) {
        Class.forName("jdk.internal.module.Modules")
            .getMethod("loadModule", String.class)
            .invoke(null, module);
      }
      return true;
    } catch (ReflectiveOperationException _) {
      return false;
    }
  }

  private static boolean becomesFaster(Signed sample) {
    long startNanos = System.nanoTime();
    long libraryNanos = Long.MAX_VALUE;
    int usedLanes = Math.min(FieldLanes.LANES, SignatureBatch.MIN_SIGNATURES);
    PointLanes points = new PointLanes();
    while (System.nanoTime() - startNanos < WARM_UP.toNanos()) {
      Signature unchecked = Signature.of(sample.signature().toArray());
      libraryNanos =
          Math.min(
              libraryNanos, nanosFor(() -> sample.key().verifies(sample.message(), unchecked)));
      long tookNanos =
          nanosFor(() -> {
            for (int done = 0; done < TIMED_DOUBLINGS; done++) {
              points.twice();
            }
          });
      if (tookNanos * DOUBLINGS_FOR_A_CHECK / TIMED_DOUBLINGS / usedLanes < libraryNanos) {
        return true;
      }
      if (System.nanoTime() - startNanos > EAGER_WARM_UP.toNanos()) {
        LockSupport.parkNanos(Math.min(EAGER_WARM_UP.toNanos(), REST_FOR_WORK * tookNanos));
      }
    }
    return false;
  }

  private static long nanosFor(Runnable work) {
    long startNanos = System.nanoTime();
    work.run();
    return System.nanoTime() - startNanos;
  }
}
