package muster.lab.lean;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import muster.io.folder.ClusterPlan;
import muster.lab.load.ObservationSink;
import muster.lab.load.Script;
import muster.lab.load.UnitDevice;
import muster.lab.load.UnitDevices;
import muster.proof.roster.Roster;
import muster.protocol.unit.SharedChecks;
import muster.transport.circuit.NativeTls;
import org.jspecify.annotations.Nullable;

/** What the lean units of one process share. */
public final class LeanUnits implements UnitDevices {
  private static final int MAX_LOOPS = 8;

  /** The rest of the process's open files are left to its readers. */
  private static final double SHARE_OF_FILES = 0.8;

  final Roster roster;
  final Script script;
  final ObservationSink notebook;
  final SharedChecks checks = new SharedChecks();
  final UnitDialler dials;
  private final ClusterPlan cluster;
  private final EventLoopGroup threads;
  private final List<UnitLoop> loops;
  private final AtomicInteger dealt = new AtomicInteger();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  public LeanUnits(ClusterPlan cluster, Script script, ObservationSink notebook) {
    this.roster = cluster.roster();
    this.cluster = cluster;
    this.script = script;
    this.notebook = notebook;
    checks.remember(roster);
    NativeTls.install();
    int count = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, MAX_LOOPS);
    this.dials =
        new UnitDialler((int) Math.min(Integer.MAX_VALUE, SHARE_OF_FILES * maxFiles()), count);
    this.threads =
        new MultiThreadIoEventLoopGroup(
            count, new DefaultThreadFactory("lean-units", true), NioIoHandler.newFactory());
    this.loops = Stream.generate(threads::next).limit(count).map(UnitLoop::new).toList();
  }

  private static long maxFiles() {
    return ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getMaxFileDescriptorCount();
  }

  /** Loops are dealt in turn. A machine's units may all have even numbers. */
  @Override
  public UnitDevice device(int unit) {
    UnitLoop loop = loops.get(dealt.getAndIncrement() % loops.size());
    return new LeanDevice(unit, cluster.keyOf("u" + unit), loop, this);
  }

  @Override
  public long delayedDials() {
    return dials.delayed.sum();
  }

  /** A loop would only log a bug, and the run would go on with a unit that has stopped. */
  void fail(Throwable bug) {
    failure.compareAndSet(null, bug);
  }

  void throwIfFailed() {
    if (failure.get() != null) {
      throw new IllegalStateException("A lean unit has failed", failure.get());
    }
  }

  @Override
  public void close() {
    dials.close();
    threads.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
