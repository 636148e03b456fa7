package muster.client.unit;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import muster.client.attach.FileState;
import muster.proof.roster.Erasures;
import muster.protocol.share.Attached;

/** Gathers the evidence from which {@link WriteState#of} says what a writer may be told. */
final class Outcomes {
  /** A writer whose wait is over is still owed a ruling on records that are saved. */
  private static final Duration LEAST_WAIT = Duration.ofMillis(1);

  private static final Duration TURN = Duration.ofMillis(500);

  private final Unit unit;
  private final LogReader log;

  Outcomes(Unit unit, LogReader log) {
    this.unit = unit;
    this.log = log;
  }

  /** See {@link Unit#awaitOutcome}. */
  WriteOutcome await(Collection<Long> positions, Deadline deadline) throws IOException {
    long end = positions.stream().mapToLong(position -> position + 1).max().orElse(0);
    while (unit.awaitSaved(end, deadline.leftUpTo(TURN).plus(LEAST_WAIT)).saved() < end) {
      if (deadline.isOver() || unit.status().revoked()) {
        break;
      }
    }
    UnitStatus before = unit.status();
    boolean mayCount =
        !before.revoked() && worst(positions, before, _ -> FileState.SAVED) != WriteState.DENIED;
    Map<Long, FileState> files =
        awaitFiles(positions, mayCount ? deadline : Deadline.after(Duration.ZERO));
    return new WriteOutcome(
        worst(positions, unit.status(), position -> files.getOrDefault(position, FileState.SAVED)),
        files.keySet().stream().filter(position -> files.get(position) == FileState.LOST).toList());
  }

  /** The worst state among the files of each of those records that has any, or may have. */
  Map<Long, FileState> awaitFiles(Collection<Long> positions, Deadline deadline)
      throws IOException {
    Map<Long, FileState> states = new TreeMap<>();
    List<Attached> files = new ArrayList<>();
    for (long position : new TreeSet<>(positions)) {
      try {
        files.addAll(filesAt(position, deadline));
      } catch (LogUnreadException _) {
        states.put(position, FileState.UNSAVED);
      }
    }
    Erasures orders = unit.roster().erasures();
    files.removeIf(file -> file.isErasedBy(orders));
    unit.attachments()
        .awaitStates(files, deadline.left())
        .forEach((file, state) ->
            states.merge(file.position(), state, BinaryOperator.minBy(Comparator.naturalOrder())));
    return states;
  }

  List<Attached> filesAt(long position, Deadline deadline) throws IOException {
    List<Attached> files = new ArrayList<>();
    log.read(
        position,
        position + 1,
        deadline,
        (record, id) ->
            record
                .details()
                .attachments()
                .forEach(file -> files.add(Attached.of(id.unit(), position, record, file))));
    return files;
  }

  private static WriteState worst(
      Collection<Long> positions, UnitStatus status, Function<Long, FileState> files) {
    return positions.stream()
        .map(position -> WriteState.of(status, position, position + 1, files.apply(position)))
        .min(Comparator.naturalOrder())
        .orElse(WriteState.SAVED);
  }
}
