package muster.protocol.intake;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import muster.proof.log.Run;
import muster.protocol.node.Turn;

/**
 * Runs from peers that start beyond a gap. They wait in memory, unchecked, and what is dropped is
 * pulled later.
 */
final class ReorderBuffer {
  private static final long MAX_BYTES = 64 << 20;
  private static final long PUSHED_WAIT_MILLIS = 20_000;

  /** A lost push is missed, sent again and listed, and on a long path each step takes seconds. */
  private static final int PUSHED_WAIT_ROUND_TRIPS = 25;

  /** What comes before a pulled run has been asked for too, and may take a thin link this long. */
  private static final long PULLED_WAIT_MILLIS = 1_800_000;

  /** Twice what a busy unit sends in that time. It bounds the cost of keeping them in order. */
  private static final int MAX_RUNS_OF_A_UNIT = 2_048;

  private static final class Parked {
    final Run run;
    final long bytes;
    final boolean pulled;
    final long atMillis;

    /** Another run of its log has proved spoiled. */
    boolean doubted;

    Parked(Run run, long bytes, boolean pulled, long atMillis) {
      this.run = run;
      this.bytes = bytes;
      this.pulled = pulled;
      this.atMillis = atMillis;
    }
  }

  private final Turn turn;

  /** For each unit, in order of start. */
  private final Map<Long, List<Parked>> byUnit = new LinkedHashMap<>();

  /** By unit, until its runs change. The puller asks for each peer that lists the log. */
  private final Map<Long, List<Intake.Span>> spans = new HashMap<>();

  private long bytes;

  ReorderBuffer(Turn turn) {
    this.turn = turn;
  }

  boolean has(long unit) {
    return bytes > 0 && byUnit.containsKey(unit);
  }

  /** What need not be pulled, in order, with runs that meet joined. */
  List<Intake.Span> spansOf(long unit) {
    return has(unit) ? spans.computeIfAbsent(unit, this::join) : List.of();
  }

  private List<Intake.Span> join(long unit) {
    List<Intake.Span> joined = new ArrayList<>();
    for (Parked each : byUnit.getOrDefault(unit, List.of())) {
      if (!each.doubted) {
        boolean meets = !joined.isEmpty() && joined.getLast().to() == each.run.start();
        long from = meets ? joined.removeLast().from() : each.run.start();
        joined.add(new Intake.Span(from, each.run.end()));
      }
    }
    return joined;
  }

  /**
   * Whether pulled runs of that log would still find room, after so many more bytes of the heap.
   */
  boolean hasRoom(long unit, long moreBytes) {
    return bytes + moreBytes <= MAX_BYTES
        && byUnit.getOrDefault(unit, List.of()).size() <= MAX_RUNS_OF_A_UNIT / 2;
  }

  /** Pushed runs get half the room, so that a hub far behind still has room for what it pulls. */
  void park(Run run, boolean pulled) {
    int divisor = pulled ? 1 : 2;
    long size = run.heapBytes();
    if (bytes + size > MAX_BYTES / divisor
        || byUnit.getOrDefault(run.unit(), List.of()).size() >= MAX_RUNS_OF_A_UNIT / divisor) {
      return;
    }
    List<Parked> waiting = byUnit.computeIfAbsent(run.unit(), _ -> new ArrayList<>());
    int index = waiting.size();
    while (index > 0 && waiting.get(index - 1).run.start() > run.start()) {
      index--;
    }
    waiting.add(index, new Parked(pulled ? run : run.detached(), size, pulled, turn.millis()));
    bytes += size;
    spans.remove(run.unit());
  }

  /**
   * Hands over each run that the log reaches as it grows. Once the log refuses one, the others are
   * pulled as well, or each that is spoiled would cost a wait of its own.
   */
  void release(long unit, LongSupplier logSize, Predicate<Run> logTakes) {
    List<Parked> waiting = byUnit.get(unit);
    if (waiting != null) {
      int reached = 0;
      boolean refused = false;
      while (reached < waiting.size() && waiting.get(reached).run.start() <= logSize.getAsLong()) {
        Parked parked = waiting.get(reached++);
        bytes -= parked.bytes;
        refused |= !logTakes.test(parked.run);
      }
      waiting.subList(0, reached).clear();
      spans.remove(unit);
      if (refused) {
        waiting.forEach(each -> each.doubted = true);
      }
      if (waiting.isEmpty()) {
        byUnit.remove(unit);
      }
    }
  }

  void expire(long roundTripMillis) {
    long pushedWaitMillis = PUSHED_WAIT_MILLIS + PUSHED_WAIT_ROUND_TRIPS * roundTripMillis;
    Predicate<Parked> stale =
        each ->
            turn.millis() - each.atMillis > (each.pulled ? PULLED_WAIT_MILLIS : pushedWaitMillis);
    for (List<Parked> waiting : byUnit.values()) {
      bytes -= waiting.stream().filter(stale).mapToLong(each -> each.bytes).sum();
      waiting.removeIf(stale);
    }
    byUnit.values().removeIf(List::isEmpty);
    spans.clear();
  }
}
