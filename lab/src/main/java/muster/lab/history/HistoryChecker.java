package muster.lab.history;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Judges what clients sent and got back. It looks inside no hub, and does no I/O. */
public final class HistoryChecker {
  /** How far the clocks of two machines may differ. Times from one machine get no tolerance. */
  public static final long CLOCK_TOLERANCE_MILLIS = 100;

  private HistoryChecker() {}

  /**
   * Checks every promise.
   *
   * @param histories at least one; those that mention the same unit must be in order of time
   */
  public static Judgement check(
      List<History> histories, RecordSource source, Conditions conditions) {
    Violations violations = new Violations();
    WrittenLogs truth = WrittenLogs.replay(histories, source, keysAsked(histories), violations);
    ClusterFacts cluster = histories.getFirst().origin().cluster();
    ReadChecks reads = new ReadChecks(cluster, truth, source, conditions, violations);
    histories.forEach(reads::check);
    long lost = new EndChecks(histories, truth, source, conditions, violations).check();
    FileFates files =
        new FileFates(
            all(histories, Observation.OfFile.class), all(histories, Observation.Opened.class));
    files.checkSaved(conditions, violations);
    if (!histories.getFirst().origin().links().equals("simulated")) {
      files.checkReadBack(conditions, violations);
    }
    return new Judgement(violations.list(), lost, reads.tally(histories), truth);
  }

  private static Set<Read.Key> keysAsked(List<History> histories) {
    Set<Read.Key> keys = new HashSet<>();
    for (History history : histories) {
      for (Read read : history.all(Read.class)) {
        if (read.subject() instanceof Read.Key key) {
          keys.add(key);
        }
      }
    }
    return keys;
  }

  private static <T extends Observation> List<T> all(List<History> histories, Class<T> type) {
    return histories.stream().flatMap(history -> history.all(type).stream()).toList();
  }
}
