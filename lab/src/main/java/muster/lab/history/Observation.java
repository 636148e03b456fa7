package muster.lab.history;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import muster.proof.log.Entry;

/**
 * One thing that a client saw. A record is named by its unit and its <i>serial</i>, which counts
 * the records that the generator planned for that unit. A <i>life</i> runs from one {@link Opened}
 * of a unit to the next, and observations within it may come in any order.
 */
public sealed interface Observation
    permits Observation.OfUnit,
        Observation.Proved,
        Observation.Audited,
        Observation.OfFile,
        Observation.Decided,
        Observation.Mirrored,
        Observation.Started,
        Observation.Usage,
        Observation.Metered,
        Observation.MachineUse,
        Observation.Alive,
        Read {
  long atMillis();

  /** Part of what one unit wrote. */
  sealed interface OfUnit extends Observation {
    int unit();
  }

  /**
   * The unit started, with a log of this size and root.
   *
   * @param restored whether it started from a backup or an empty disk, and so may fork
   */
  record Opened(long atMillis, int unit, int size, long mark, boolean restored) implements OfUnit {}

  /**
   * The unit put this serial at this position, and the following serials at the following ones.
   *
   * @param mark of the log's root just after that first record
   */
  record Began(long atMillis, int unit, int serial, int position, long mark) implements OfUnit {}

  /** The unit's latest {@link Began} ran up to this serial, which it leaves out. */
  record Ended(long atMillis, int unit, int serial) implements OfUnit {}

  /**
   * The first {@code size} records of the unit's log have reached a stage.
   *
   * @param mark of the root at that size; without it, the branch that the unit is writing
   */
  record Reached(long atMillis, int unit, Stage stage, int size, long mark) implements OfUnit {}

  /** One entry of a frontier, with the mark of its root. */
  record Tip(int unit, int size, long mark) {}

  /**
   * The frontier of a proof that the proof checker accepted.
   *
   * @param id names it within one history
   * @param unwatched the entries of the logs that no history has: the roster's and dispatchers'
   * @param sizes the size of each log, for every unit on the roster; 0 for those in {@code named}
   * @param named every entry of each unit that may have forked
   */
  @SuppressWarnings("ArrayRecordComponent") // There are tens of millions of sizes; never compared.
  record Proved(
      long atMillis,
      int id,
      List<Entry> unwatched,
      int[] sizes,
      List<Tip> named,
      long rootMark,
      int proofBytes,
      int checkMicros)
      implements Observation {

    /** The sum of the sizes of its entries. */
    public long records() {
      long records = 0;
      for (int size : sizes) {
        records += size;
      }
      return records + named.stream().mapToLong(Tip::size).sum();
    }
  }

  /**
   * A hub was asked for the records under its last proof: all of them, or a sample.
   *
   * @param failure empty if it passed
   */
  record Audited(long atMillis, int hub, boolean full, String failure) implements Observation {}

  /** A truck was due at a dispatcher, which had a verdict on its disk so much later. */
  record Decided(long atMillis, int unit, long tookMillis, Outcome outcome) implements Observation {
    /** All but the first and the last are overrides for want of a proof. */
    public enum Outcome {
      ON_ITS_MERITS,
      UNCONFIRMED,
      PROVISIONAL,
      UNREAD,
      UNRECORDED
    }
  }

  /**
   * A depot set out to renew its mirror.
   *
   * @param bytes those of the patch that it got; 0 if it got no edition
   * @param first whether it had none before
   */
  record Mirrored(long atMillis, int unit, long tookMillis, int bytes, boolean first)
      implements Observation {}

  /** What became of the attachment of one record. */
  record OfFile(long atMillis, int unit, int serial, Step step) implements Observation {
    /** A file is read back at the end of the run, and its hash is checked. */
    public enum Step {
      ATTACHED,
      SAVED,
      READ_BACK
    }
  }

  /**
   * A hub began to listen, on this hardware.
   *
   * @param cores how many it has, or its even part of those that it shares
   * @param speed of a core, where 1 is that of the machines on which Muster was measured
   */
  record Started(
      long atMillis,
      int hub,
      double cores,
      double speed,
      double syncMillis,
      double diskBytesPerSecond)
      implements Observation {
    /** A real disk is taken to be no limit, unless the scenario slows it. */
    public static Started onRealMachine(long atMillis, int hub, double cores) {
      return new Started(atMillis, hub, cores, 1, 0, Double.POSITIVE_INFINITY);
    }
  }

  /** What a hub's processes have used so far, and the memory that it holds now. */
  record Usage(long atMillis, int hub, long cpuMicros, long rssBytes, long wireBytesIn)
      implements Observation {}

  /**
   * What one hub's links and threads did in the second that has just ended, by name. A figure is a
   * level, such as a queue, or else an amount.
   */
  record Metered(long atMillis, int hub, Map<String, Long> figures) implements Observation {
    /** Ends the names of times. */
    public static final String MICROS = "_us";

    /** Starts the name of the CPU time of each kind of thread. */
    public static final String THREAD = "thread_";

    /** For how long threads were ready to run and had no core, in real time. */
    public static final String CORE_WAIT = "core_wait_us";

    /** For how long the collector stopped the hub, in the scenario's time. */
    public static final String PAUSED = "paused_us";

    public static final String ALLOCATED = "allocated_bytes";

    /** How often a thread was given a core. */
    public static final String WAKE_UPS = "wake_ups";

    /** The kind of thread whose CPU time has this name. */
    public static String threadOf(String name) {
      return name.substring(THREAD.length(), name.length() - MICROS.length());
    }

    public static boolean isOfLinks(String name) {
      return !name.endsWith(MICROS) && !name.equals(ALLOCATED) && !name.equals(WAKE_UPS);
    }

    public static boolean isLevel(String name) {
      return Stream.of("_ms", "_records", "_per_s", "feeding", "window_bytes")
          .anyMatch(name::endsWith);
    }
  }

  /**
   * What the whole machine has done so far. Its CPU times are real.
   *
   * @param slow how many real seconds each second of the scenario takes
   * @param stolenMicros what the host of a virtual machine has given to others
   * @param loadCpuMicros of the process that runs the units and readers
   */
  record MachineUse(
      long atMillis,
      double slow,
      boolean lean,
      Cores all,
      Cores ofHubs,
      Cores ofLoad,
      long stolenMicros,
      long loadCpuMicros,
      long droppedDatagrams,
      long delayedDials)
      implements Observation {
    /** Some cores, and for how long they have run any program. */
    public record Cores(int count, long busyMicros) {}
  }

  /**
   * The machine was still running.
   *
   * @param finished whether it had done all of its part
   */
  record Alive(long atMillis, boolean finished) implements Observation {}
}
