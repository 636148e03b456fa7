package muster.protocol.intake;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import muster.proof.log.Run;
import muster.protocol.node.Turn;

/**
 * Runs from peers that start beyond a gap. They wait in memory, unchecked, and what is dropped is
 * pulled later.
 */
final class ReorderBuffer {
  private static final long MAX_BYTES = 64 << 20;
  private static final long PUSHED_WAIT_MILLIS = 20_000;

  /** What comes before a pulled run has been asked for too, and may take a thin link this long. */
  private static final long PULLED_WAIT_MILLIS = 1_800_000;

  /** Twice what a busy unit sends in that time. It bounds the cost of keeping them in order. */
  private static final int MAX_RUNS_OF_A_UNIT = 2_048;

  private record Parked(Run run, long bytes, long untilMillis) {}

  private final Turn turn;

  /** For each unit, in order of start. */
  private final Map<Long, List<Parked>> byUnit = new LinkedHashMap<>();

  private long bytes;

  ReorderBuffer(Turn turn) {
    this.turn = turn;
  }

  List<Run> of(long unit) {
    return byUnit.getOrDefault(unit, List.of()).stream().map(Parked::run).toList();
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
    while (index > 0 && waiting.get(index - 1).run().start() > run.start()) {
      index--;
    }
    waiting.add(
        index,
        new Parked(run, size, turn.millis() + (pulled ? PULLED_WAIT_MILLIS : PUSHED_WAIT_MILLIS)));
    bytes += size;
  }

  /** Hands over each run that the log reaches as it grows. */
  void release(long unit, LongSupplier logSize, Consumer<Run> log) {
    List<Parked> waiting = byUnit.get(unit);
    if (waiting != null) {
      int reached = 0;
      while (reached < waiting.size()
          && waiting.get(reached).run().start() <= logSize.getAsLong()) {
        Parked parked = waiting.get(reached++);
        bytes -= parked.bytes();
        log.accept(parked.run());
      }
      waiting.subList(0, reached).clear();
      if (waiting.isEmpty()) {
        byUnit.remove(unit);
      }
    }
  }

  void expire() {
    for (List<Parked> waiting : byUnit.values()) {
      bytes -= waiting.stream().filter(this::isStale).mapToLong(Parked::bytes).sum();
      waiting.removeIf(this::isStale);
    }
    byUnit.values().removeIf(List::isEmpty);
  }

  private boolean isStale(Parked parked) {
    return turn.millis() > parked.untilMillis();
  }
}
