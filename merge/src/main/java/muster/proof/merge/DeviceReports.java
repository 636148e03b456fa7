package muster.proof.merge;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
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
  /** Only so many of a phone's last reports can be candidates for not being ended. */
  public static final int MAX_SEARCHED = 16;

  /**
   * So many of its edits, and of its other reports, are compared with the value. It bounds a read.
   */
  public static final int MAX_COMPARED = 128;

  /** A report with its place in the log, and when it was made and last changed. */
  public record Sent<T>(
      T report, long position, long madeMillis, long changedMillis, boolean isEdit) {
    public static <T> Sent<T> of(T report, long position, Device device) {
      long madeMillis = device.clockMillis();
      return new Sent<>(
          report,
          position,
          madeMillis,
          Math.max(madeMillis, Objects.requireNonNullElse(device.editedMillis(), madeMillis)),
          device.editedMillis() != null);
    }
  }

  /** Of its last few reports, those that nothing has ended. */
  public static <T> List<T> unended(List<Sent<T>> ofOnePhone) {
    return unendedAmong(lastFirst(ofOnePhone.stream()).limit(MAX_SEARCHED));
  }

  /**
   * The reports that put the value in doubt. Past those that it compares, one that may be unended
   * stands for all.
   *
   * @param isHidden whether the value may not show an unended report
   */
  public static <T> Stream<T> inDoubt(
      List<Sent<T>> ofOnePhone, QueryVersion version, Predicate<T> isHidden) {
    if (!version.isAtLeast(QueryVersion.V3)) {
      return unended(ofOnePhone).stream().filter(isHidden);
    }
    List<Sent<T>> edits = lastFirst(ofOnePhone.stream().filter(Sent::isEdit)).toList();
    List<Sent<T>> others = lastFirst(ofOnePhone.stream().filter(one -> !one.isEdit)).toList();
    long comparedMillis =
        others.stream().limit(MAX_COMPARED).mapToLong(Sent::madeMillis).max().orElse(0);
    Stream<Sent<T>> uncompared =
        Stream.concat(
            edits.stream().skip(MAX_COMPARED).limit(1),
            others.stream()
                .skip(MAX_COMPARED)
                .max(
                    Comparator.<Sent<T>>comparingLong(Sent::madeMillis)
                        .thenComparingLong(Sent::position))
                .filter(highest -> highest.madeMillis >= comparedMillis)
                .stream());
    Stream<Sent<T>> compared =
        Stream.concat(edits.stream().limit(MAX_COMPARED), others.stream().limit(MAX_COMPARED));
    return Stream.concat(
        unendedAmong(lastFirst(compared)).stream().filter(isHidden), uncompared.map(Sent::report));
  }

  /** A report is ended only by one that arrived later, and was made after its last change. */
  private static <T> List<T> unendedAmong(Stream<Sent<T>> lastFirst) {
    List<T> unended = new ArrayList<>();
    long laterMillis = Long.MIN_VALUE;
    for (Sent<T> one : lastFirst.toList()) {
      if (one.changedMillis >= laterMillis) {
        unended.add(one.report);
      }
      laterMillis = Math.max(laterMillis, one.madeMillis);
    }
    return unended;
  }

  private static <T> Stream<Sent<T>> lastFirst(Stream<Sent<T>> some) {
    return some.sorted(Comparator.<Sent<T>>comparingLong(Sent::position).reversed());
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
