package muster.client.decision;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.stream.Stream;
import muster.api.Words;
import muster.proof.merge.Mention;
import muster.proof.merge.Part;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import org.jspecify.annotations.Nullable;

/** Judges how old a value is, by the time that its newest report gives. */
final class ReportAge {
  /** A report dated further ahead than this has a wrong clock, and may be of any age. */
  static final Duration MAX_AHEAD = Duration.ofMinutes(5);

  private ReportAge() {}

  /** Why a report, a sum or an uncontested {@code set} value is not that recent; null if it is. */
  static @Nullable String objection(Result value, Duration maxAge, long nowMillis) {
    Instant now = Instant.ofEpochMilli(nowMillis);
    Instant newest = newest(value, nowMillis);
    if (newest == null) {
      return "it has no report, or one that is dated in the future, so its age is unknown";
    }
    if (!newest.isBefore(now.minus(maxAge))) {
      return null;
    }
    return newest.isBefore(Instant.EPOCH)
        ? "it was last reported at " + newest
        : "it was last reported " + Words.ago(Duration.between(newest, now).toMillis());
  }

  /** The time of the value's newest report that is not dated ahead, or null if there is none. */
  private static @Nullable Instant newest(Result value, long nowMillis) {
    Stream<Long> times =
        switch (value) {
          case Result.Latest latest -> latest.mentions().stream().map(Mention::timeMillis);
          case Result.Sum sum -> sum.parts().stream().map(Part::timeMillis);
          case Report report -> Stream.of(report.timeMillis());
          default -> Stream.empty();
        };
    Instant latest = Instant.ofEpochMilli(nowMillis).plus(MAX_AHEAD);
    return times
        .map(Instant::ofEpochMilli)
        .filter(time -> !time.isAfter(latest))
        .max(Comparator.naturalOrder())
        .orElse(null);
  }
}
