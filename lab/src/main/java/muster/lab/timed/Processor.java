package muster.lab.timed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SignatureMemo;

/** A computer's cores. Threads that are busy at once share them evenly. */
final class Processor implements SignatureMemo.Observer {
  /** Tasks that wait together run at one instant, up to this much work. */
  private static final long SLICE_NANOS = 200_000;

  /** A hub remembers that a signature has passed for as long as it keeps the message. */
  private static final int RECENT_CHECKS = 1 << 15;

  /** A sleeping thread of a busy virtual machine runs this long after it is woken, on average. */
  private static final long MEAN_WAKE_NANOS = 500_000;

  /** The collector stops every thread, once for about this many records. */
  private static final int RECORDS_FOR_EACH_PAUSE = 10_000;

  private static final long LEAST_PAUSE_NANOS = 7 * Computer.MILLI;
  private static final long MEAN_EXTRA_PAUSE_NANOS = 10 * Computer.MILLI;

  /** A hub's new JVM interprets. This extra cost fades as its compiler works. */
  private static final double COLD_SLOWDOWN = 3;

  /** All that the compiler has to do. It follows the code that is run, at some times its cost. */
  private static final long COMPILING_NANOS = 8 * Computer.SECOND;

  private static final int COMPILING_FOR_EACH_NANO = 2;
  private static final long COMPILE_SLICE_NANOS = 10 * Computer.MILLI;

  /** A thread of the running program. It does its tasks in order, each for what it is charged. */
  final class Worker {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final ArrayDeque<Runnable> first = new ArrayDeque<>(0);
    private final Runnable work = this::work;
    private long freeNanos = Long.MIN_VALUE;
    private boolean scheduled;

    void run(Runnable task) {
      tasks.add(task);
      wake();
    }

    private void wake() {
      if (!scheduled) {
        scheduled = true;
        boolean asleep = freeNanos < computer.nanos();
        computer.later(asleep ? computer.nanos() + around(MEAN_WAKE_NANOS) : freeNanos, work);
      }
    }

    /** For the running task: what follows once it has taken its time, ahead of other tasks. */
    void then(Runnable task) {
      first.addFirst(task);
    }

    private void work() {
      long runsFromNanos = Math.max(pausedUntilNanos, quota.runsFromNanos());
      if (computer.nanos() < runsFromNanos) {
        computer.later(runsFromNanos, work);
        return;
      }
      working = true;

      if (freeNanos < computer.nanos()) {
        charge(Cost.WAKE, 1);
      }
      do {
        (first.isEmpty() ? tasks : first).remove().run();
      } while (hasTasks() && taskNanos < SLICE_NANOS);
      freeNanos = computer.nanos() + taskNanos * Math.max(cores, 1 + busyWorkers()) / cores;
      quota.spend(taskNanos);
      taskNanos = 0;
      working = false;
      scheduled = hasTasks();
      if (scheduled) {
        computer.later(freeNanos, work);
      }
    }

    private boolean hasTasks() {
      return !first.isEmpty() || !tasks.isEmpty();
    }

    private int busyWorkers() {
      int busy = 0;
      for (Worker other : workers) {
        if (!other.equals(this) && other.freeNanos >= computer.nanos()) {
          busy++;
        }
      }
      return busy;
    }
  }

  private final Computer computer;
  private final int cores;
  private final double factor;
  private final List<Worker> workers = new ArrayList<>();
  private final int[] recentChecks;
  private final CpuQuota quota;
  private boolean working;
  private long taskNanos;
  private long usedNanos;
  private long hotNanos;
  private long compiledNanos;
  private double coldness;
  private long pausedUntilNanos = Long.MIN_VALUE;

  Processor(Computer computer, int cores, double factor) {
    this.computer = computer;
    this.cores = cores;
    this.factor = factor;
    this.quota = new CpuQuota(computer);
    this.recentChecks = new int[computer.id.isHub() ? RECENT_CHECKS : 0];
  }

  int cores() {
    return cores;
  }

  Worker newWorker() {
    workers.add(new Worker());
    return workers.getLast();
  }

  void reset() {
    workers.clear();
    hotNanos = 0;
    compiledNanos = 0;
    coldness = 1;
    if (computer.id.isHub() && factor > 0) {
      coldness += COLD_SLOWDOWN;
      Worker compiler = newWorker();
      compiler.run(() -> compile(compiler));
    }
  }

  private void compile(Worker compiler) {
    long nanos = Math.min(COMPILE_SLICE_NANOS, COMPILING_FOR_EACH_NANO * hotNanos - compiledNanos);
    compiledNanos += nanos;
    spend(nanos);
    coldness = 1 + COLD_SLOWDOWN * Math.max(0, 1 - (double) compiledNanos / COMPILING_NANOS);
    if (compiledNanos < COMPILING_NANOS) {
      compiler.then(() ->
          computer.later(
              computer.nanos() + COMPILE_SLICE_NANOS - nanos,
              () -> compiler.run(() -> compile(compiler))));
    }
  }

  private void spend(long nanos) {
    taskNanos += nanos;
    usedNanos += nanos;
  }

  /** Charges the running task. What is done outside any task is the simulator's own, and free. */
  void charge(Cost cost, long times) {
    if (working) {
      spend((long) ((double) (cost.nanos * times) * factor * coldness));
      hotNanos += cost.nanos * times;
    }
  }

  /** The garbage of this many records may set the collector off. */
  void discard(long records) {
    if (computer.random.nextInt(RECORDS_FOR_EACH_PAUSE) < records) {
      pausedUntilNanos =
          computer.nanos()
              + (long) (LEAST_PAUSE_NANOS * Math.min(1, factor))
              + around(MEAN_EXTRA_PAUSE_NANOS);
    }
  }

  private long around(long meanNanos) {
    return (long) (computer.random.nextExponential() * (double) meanNanos * Math.min(1, factor));
  }

  /** How long the running task has taken so far. */
  long taskNanos() {
    return taskNanos;
  }

  long usedNanos() {
    return usedNanos;
  }

  @Override
  public void signing() {
    charge(Cost.SIGN, 1);
  }

  @Override
  public void checking(Signature signature) {
    int hash = signature.hashCode();
    int slot = hash & (recentChecks.length - 1);
    if (working && recentChecks[slot] != hash) {
      recentChecks[slot] = hash;
      charge(Cost.VERIFY, 1);
    }
  }
}
