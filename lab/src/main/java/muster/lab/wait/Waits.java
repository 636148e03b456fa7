package muster.lab.wait;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the judge of waits found. Times are in seconds.
 *
 * @param worst of each kind that the run had, the wait that was longest for its limit
 * @param hangovers those that took any time, or had a backlog to clear
 * @param overload the longest, if the load outran the links or the cores for five seconds
 */
public record Waits(List<Worst> worst, List<Hangover> hangovers, @Nullable Overload overload) {
  /** What was waited for. */
  public enum Kind {
    /** A unit that could be served had a record waiting, and none saved. */
    STALL,
    /** From the end of a fault or a surge until latency was normal again. */
    HANGOVER,
    /** For a hub with room to accept a record. */
    ACCEPTING,
    /** For the first save, once units could be served again. */
    FIRST_SAVE,
    /** The p99 of the units within their fair share, while others had backlogs. */
    FAIR_SHARE;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * One wait.
   *
   * @param unit one that waited so long
   */
  public record Worst(Kind kind, double seconds, double limitSeconds, double fromS, int unit) {
    @JsonProperty
    public boolean tooLong() {
      return seconds > limitSeconds;
    }

    @Override
    public String toString() {
      return String.format(
          Locale.ROOT,
          "%s %.1f s, limit %.1f (u%d from second %.1f)",
          kind,
          seconds,
          limitSeconds,
          unit,
          fromS);
    }
  }

  /** How long latency took to be normal again, and what the fluid scheduler took. */
  public record Hangover(double fromS, double seconds, double idealSeconds) {
    @JsonProperty
    public boolean metGoal() {
      return 1e3 * seconds <= WaitLimits.hangoverGoal(1e3 * idealSeconds);
    }
  }

  /** The records saved in a second while the fluid scheduler's backlog grew, and its own. */
  public record Overload(
      double fromS, double toS, double savedPerS, double worstFiveSecondsPerS, double idealPerS) {}

  public List<Worst> tooLong() {
    return worst.stream().filter(Worst::tooLong).toList();
  }

  public boolean failed(Kind kind) {
    return tooLong().stream().anyMatch(wait -> wait.kind == kind);
  }

  /** One line, which names each wait that was too long. */
  public String verdict() {
    return tooLong().isEmpty()
        ? "in time"
        : tooLong().stream()
            .map(Worst::toString)
            .collect(Collectors.joining("; ", "TOO LONG: ", ""));
  }
}
