package muster.proof.merge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import muster.proof.log.Device;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/**
 * Of some reports of one phone on one branch, those that may be its latest. A phone may send them
 * out of order, and its clock may be set back, so neither their order nor their times can choose.
 *
 * @param last the last to arrive
 * @param newest the last of those with the highest {@link Device#clockMillis}
 * @param lastEdit the last edit to arrive
 */
public record DeviceReports<T>(T last, T newest, long newestMillis, @Nullable T lastEdit) {
  /** Only so many of a phone's last reports are searched for unended ones, which bounds a read. */
  public static final int MAX_SEARCHED = 16;

  /** A report with its place in the log, and when it was made and last changed. */
  public record Sent<T>(T report, long position, long madeMillis, long changedMillis) {
    public static <T> Sent<T> of(T report, long position, Device device) {
      long madeMillis = device.clockMillis();
      return new Sent<>(
          report,
          position,
          madeMillis,
          Math.max(madeMillis, Objects.requireNonNullElse(device.editedMillis(), madeMillis)));
    }
  }

  /** A report is ended only by one that arrived later, and was made after its last change. */
  public static <T> List<T> unended(List<Sent<T>> ofOnePhone) {
    List<T> unended = new ArrayList<>();
    long laterMillis = Long.MIN_VALUE;
    for (Sent<T> one :
        ofOnePhone.stream()
            .sorted(Comparator.<Sent<T>>comparingLong(Sent::position).reversed())
            .limit(MAX_SEARCHED)
            .toList()) {
      if (one.changedMillis >= laterMillis) {
        unended.add(one.report);
      }
      laterMillis = Math.max(laterMillis, one.madeMillis);
    }
    return unended;
  }

  /** Whether a record that supersedes a report on this key also ends that phone's earlier ones. */
  public static boolean resolves(Keys key, Series by, boolean isEdit) {
    return !isEdit && by.op() == Op.SET && key.isLike(by, DoubtRules.THIRD);
  }

  /** With other reports of the same phone and branch. */
  public DeviceReports<T> plus(DeviceReports<T> other, ToLongFunction<T> position) {
    T newer =
        newestMillis == other.newestMillis
            ? later(newest, other.newest, position)
            : (newestMillis > other.newestMillis ? newest : other.newest);
    return new DeviceReports<>(
        later(last, other.last, position),
        newer,
        Math.max(newestMillis, other.newestMillis),
        lastEdit == null ? other.lastEdit : later(lastEdit, other.lastEdit, position));
  }

  /** An edit keeps its original's time, so only a report that was made after it ends it. */
  public List<T> candidates(Function<T, Long> editedMillis) {
    Stream<T> edit =
        Stream.ofNullable(lastEdit).filter(one -> editedMillis.apply(one) >= newestMillis);
    return Stream.concat(Stream.of(last, newest), edit).distinct().toList();
  }

  private static <T> T later(T one, @Nullable T other, ToLongFunction<T> position) {
    return other == null || position.applyAsLong(one) > position.applyAsLong(other) ? one : other;
  }
}
