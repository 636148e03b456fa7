package muster.client.unit;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import muster.client.attach.FileState;
import muster.proof.log.Entry;
import muster.proof.roster.Erasures;
import muster.protocol.grant.Denials;
import muster.protocol.share.Attached;

/** Gathers the evidence from which {@link WriteState#of} says what a writer may be told. */
record Outcomes(Unit unit, LogReader log, OwnLogRequests hub) {
  /** A writer whose wait is over is still owed a ruling on records that are saved. */
  private static final Duration LEAST_WAIT = Duration.ofMillis(1);

  private static final Duration RULING_WAIT = Duration.ofSeconds(5);
  private static final Duration TURN = Duration.ofMillis(500);

  /** See {@link Unit#awaitOutcome}. */
  WriteOutcome await(Collection<Long> positions, Deadline deadline) throws IOException {
    long end = positions.stream().mapToLong(position -> position + 1).max().orElse(0);
    while (unit.awaitSaved(end, deadline.leftUpTo(TURN).plus(LEAST_WAIT)).saved() < end) {
      if (deadline.isOver() || unit.status().revoked()) {
        break;
      }
    }
    Map<Long, UnitStatus> statuses = statusesOf(positions, deadline);
    boolean mayCount =
        worst(statuses, Map.of()).compareTo(WriteState.DENIED) > 0 && !unit.status().revoked();
    Map<Long, FileState> files =
        awaitFiles(positions, mayCount ? deadline : Deadline.after(Duration.ZERO));
    // The roster may have changed while the files were sent.
    return new WriteOutcome(
        worst(files.isEmpty() ? statuses : statusesOf(positions, deadline), files),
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
        (record, id) -> files.addAll(Attached.allOf(id.unit(), position, record)));
    return files;
  }

  /** The same, but none if neither the outbox nor a hub shows that record. */
  List<Attached> knownFilesAt(long position) throws IOException {
    try {
      return position < unit.progress().queued()
          ? filesAt(position, Deadline.after(RULING_WAIT))
          : List.of();
    } catch (LogUnreadException _) {
      return List.of();
    }
  }

  /** For each position, a status that lists the denials around it, if a hub tells them. */
  private Map<Long, UnitStatus> statusesOf(Collection<Long> positions, Deadline writers)
      throws IOException {
    Map<Long, UnitStatus> statuses = new HashMap<>();
    UnitStatus status = checkedStatus(positions);
    Deadline deadline = Deadline.after(writers.left().plus(RULING_WAIT));
    for (long position : new TreeSet<>(positions).reversed()) {
      UnitStatus.Limits grant = status.grant();
      if (grant != null
          && position < Math.min(grant.judged(), status.saved())
          && !grant.hasJudged(position, position + 1)) {
        Entry upTo = log.entryAt(position + 1, deadline);
        Denials earlier = upTo == null ? null : hub.denialsAt(upTo, deadline);
        if (earlier != null) {
          UnitStatus then = status.judgedBy(earlier);
          long from = Math.max(Collections.min(positions), earlier.denied().listedFrom());
          status = hub.rejects(then, from, position + 1) ? status : then;
        }
      }
      statuses.put(position, status);
    }
    return statuses;
  }

  /** With no word on denials that is stale, or that the unit can tell to be wrong about these. */
  private UnitStatus checkedStatus(Collection<Long> positions) throws IOException {
    if (positions.isEmpty()) {
      return unit.status();
    }
    long from = Collections.min(positions);
    long to = Collections.max(positions) + 1;
    for (boolean askedAgain = false; ; askedAgain = true) {
      boolean isFresh = hub.hasJudged(to);
      UnitStatus status = unit.status();
      if (status.grant() == null
          || status.revoked()
          || (isFresh && !hub.rejects(status, from, to))) {
        return status;
      }
      if (!isFresh || askedAgain) {
        return status.judgedBy(Denials.ofEmptyLog(unit.id()));
      }
      unit.awaitSaved(to, LEAST_WAIT);
    }
  }

  private static WriteState worst(Map<Long, UnitStatus> statuses, Map<Long, FileState> files) {
    return statuses.entrySet().stream()
        .map(at ->
            WriteState.of(
                at.getValue(),
                at.getKey(),
                at.getKey() + 1,
                files.getOrDefault(at.getKey(), FileState.SAVED)))
        .min(Comparator.naturalOrder())
        .orElse(WriteState.SAVED);
  }
}
