package muster.merge;

import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import muster.proof.log.Device;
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
