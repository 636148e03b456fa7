package muster.proof.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.log.RecordId;
import muster.proof.merge.BatchName.Role;

/** Finds the batches of one sum that may add, or take back, the same thing as another. */
public final class DoubleCounts {
  private record Spot(long unit, long position) {}

  private record Named(long unit, String name) {}

  /** A unit's import, by the hash of its undo blob or, from Muster 0.2, by the end of its name. */
  private record Successor(long unit, String mark) {}

  private final Predicate<BatchStart> superseded;
  private final LongFunction<List<Long>> forked;
  private final Map<Role, List<BatchStart>> byRole;
  private final Map<Named, BatchStart> undos = new HashMap<>();

  /** The corrections that supersede each record. */
  private final Map<Spot, Set<BatchStart>> corrected = new HashMap<>();

  private final Set<BatchStart> doubted = new HashSet<>();

  private DoubleCounts(
      Collection<BatchStart> starts,
      Predicate<BatchStart> superseded,
      LongFunction<List<Long>> forked) {
    this.forked = forked;
    this.superseded = superseded;
    byRole = starts.stream().collect(Collectors.groupingBy(start -> start.batch().role()));
    all(Role.UNDO).forEach(undo -> undos.put(named(undo), undo));
    for (BatchStart correction : all(Role.CORRECTION)) {
      for (RecordId id : correction.supersedes()) {
        corrected
            .computeIfAbsent(new Spot(id.unit(), id.position()), _ -> new HashSet<>())
            .add(correction);
      }
    }
  }

  /**
   * The doubted ones among the counted starts of one sum. Some may be superseded.
   *
   * @param forked the positions of a unit's counted records in the sum, or none unless it has
   *     several standing branches or is revoked
   */
  public static Set<BatchStart> among(
      Collection<BatchStart> starts,
      Predicate<BatchStart> superseded,
      LongFunction<List<Long>> forked,
      LongPredicate revoked) {
    DoubleCounts counts = new DoubleCounts(starts, superseded, forked);
    List<BatchStart> imports =
        counts.all(Role.IMPORT).stream().filter(rows -> !counts.isUndone(rows)).toList();
    if (hasTwoUnits(imports)) {
      counts.findSameSheets(imports);
      counts.findUnnamedSheets(imports);
    }
    counts.findCorrectedTwice();
    counts.all(Role.CORRECTION).forEach(counts::findUnseenBy);
    counts
        .all(Role.CORRECTION)
        .forEach(correction -> counts.findExcludedSince(correction, revoked));
    return counts.doubted;
  }

  /** The blob of each record that takes rows back in favour of this import. */
  public static byte[] undoBlob(String successorId) {
    return ("for import " + successorId).getBytes(UTF_8);
  }

  /**
   * Rows that a correction supersedes still count. Whoever else supersedes them takes them back.
   */
  private void findSameSheets(List<BatchStart> imports) {
    Map<Successor, List<BatchStart>> replaced = new HashMap<>();
    for (BatchStart rows : all(Role.IMPORT)) {
      BatchStart undo = undos.get(named(rows));
      if (undo != null) {
        String mark =
            undo.blobHash().equals(Hash.ZERO)
                ? SharedIds.suffixOf(rows.batch().name())
                : undo.blobHash().hex();
        replaced
            .computeIfAbsent(new Successor(rows.unit(), mark), _ -> new ArrayList<>())
            .add(rows);
      }
    }
    Map<String, List<BatchStart>> byContent = new HashMap<>();
    for (BatchStart rows : imports) {
      for (String content : versionsOf(rows, replaced)) {
        byContent.computeIfAbsent(content, _ -> new ArrayList<>()).add(rows);
      }
    }
    for (List<BatchStart> same : byContent.values()) {
      doubtIfTwoUnits(same, rows -> corrected.containsKey(spot(rows)) || !superseded.test(rows));
    }
  }

  /** The content of these rows, and of each sheet that they replaced, directly or not. */
  private static Set<String> versionsOf(
      BatchStart rows, Map<Successor, List<BatchStart>> replaced) {
    Set<String> contents = new HashSet<>();
    Deque<BatchStart> open = new ArrayDeque<>(List.of(rows));
    while (!open.isEmpty()) {
      BatchStart next = open.remove();
      contents.add(next.batch().content());
      Stream.of(Hash.of(undoBlob(next.batch().name())).hex(), next.batch().suffix())
          .flatMap(
              mark -> replaced.getOrDefault(new Successor(next.unit(), mark), List.of()).stream())
          .filter(earlier -> earlier.position() < next.position())
          .forEach(open::add);
    }
    return contents;
  }

  /**
   * Muster 0.1 named a replacement otherwise than the same rows elsewhere, so only its amount can
   * tell. Its rows come just before the undo.
   */
  private void findUnnamedSheets(List<BatchStart> imports) {
    for (BatchStart undo : all(Role.UNDO).stream().filter(BatchStart::isBareUndo).toList()) {
      all(Role.IMPORT).stream()
          .filter(rows -> rows.unit() == undo.unit() && rows.position() < undo.position())
          .max(Comparator.comparingLong(BatchStart::position).thenComparing(r -> r.batch().name()))
          .filter(rows -> !isUndone(rows) && !superseded.test(rows))
          .ifPresent(rows ->
              doubtIfTwoUnits(
                  imports.stream()
                      .filter(other -> other.unit() != rows.unit() || other.equals(rows))
                      .filter(other -> other.amount().equals(rows.amount()))
                      .toList(),
                  superseded.negate()));
    }
  }

  /**
   * No correction supersedes what it saw superseded, so of two that overlap neither saw the other.
   */
  private void findCorrectedTwice() {
    Map<RecordId, BatchStart> firstOver = new HashMap<>();
    for (BatchStart correction : all(Role.CORRECTION)) {
      for (RecordId id : correction.supersedes()) {
        BatchStart other = firstOver.computeIfAbsent(id, _ -> correction);
        if (!other.equals(correction)) {
          doubted.addAll(List.of(other, correction));
        }
      }
    }
    all(Role.CORRECTION).stream()
        .collect(Collectors.groupingBy(correction -> correction.batch().content()))
        .values()
        .forEach(same -> doubtIfTwoUnits(same, _ -> true));
    for (BatchStart rows : all(Role.IMPORT)) {
      BatchStart undo = undos.get(named(rows));
      for (BatchStart correction : corrected.getOrDefault(spot(rows), Set.of())) {
        if (undo != null && takesBackAgain(undo, correction)) {
          doubted.addAll(List.of(undo, correction));
        }
      }
    }
  }

  /** 0.2 doubted rows that 0.1 had taken back, and a correction of 0 was the way out. */
  private static boolean takesBackAgain(BatchStart undo, BatchStart correction) {
    return undo.isBareUndo()
        ? !correction.amount().equals("0")
        : !Collections.disjoint(undo.supersedes(), correction.supersedes());
  }

  /**
   * A correction has made up for all that was wrong with the sum as it saw it. Whatever else makes
   * up for some of that does so again.
   */
  private void findUnseenBy(BatchStart correction) {
    SeenSum seen = correction.seen();
    if (seen == null) {
      return;
    }
    Stream<BatchStart> corrections =
        all(Role.CORRECTION).stream()
            .filter(other -> !other.equals(correction) && !saw(other, correction));
    Stream<BatchStart> undosOfSeenRows =
        all(Role.IMPORT).stream()
            .filter(seen::reaches)
            .flatMap(rows -> Stream.ofNullable(undos.get(named(rows))));
    Stream.concat(corrections, undosOfSeenRows)
        .filter(other -> !saw(correction, other))
        .forEach(other -> doubted.addAll(List.of(correction, other)));
  }

  /** A revocation also makes up for what it excludes. */
  private void findExcludedSince(BatchStart correction, LongPredicate revoked) {
    SeenSum seen = correction.seen();
    if (seen != null
        && seen.byUnit().keySet().stream()
            .anyMatch(unit -> revoked.test(unit) && seen.surplus(unit, forked.apply(unit)) < 0)) {
      doubted.add(correction);
    }
  }

  /**
   * On a fork, a record that is no further along may still have come since. If it is superseded,
   * whoever did that answers for it.
   */
  private boolean saw(BatchStart correction, BatchStart other) {
    SeenSum seen = correction.seen();
    if (seen == null || !seen.reaches(other)) {
      return false;
    }
    int itself = correction.unit() == other.unit() && seen.reaches(correction) ? 1 : 0;
    return seen.surplus(other.unit(), forked.apply(other.unit())) <= itself
        || superseded.test(other);
  }

  /** The test is the dearer step, so it is made only if it can matter. */
  private void doubtIfTwoUnits(List<BatchStart> starts, Predicate<BatchStart> counts) {
    List<BatchStart> counting =
        hasTwoUnits(starts) ? starts.stream().filter(counts).toList() : List.of();
    if (hasTwoUnits(counting)) {
      doubted.addAll(counting);
    }
  }

  private static boolean hasTwoUnits(List<BatchStart> starts) {
    return starts.stream().anyMatch(start -> start.unit() != starts.getFirst().unit());
  }

  private boolean isUndone(BatchStart rows) {
    return undos.containsKey(named(rows));
  }

  private List<BatchStart> all(Role role) {
    return byRole.getOrDefault(role, List.of());
  }

  private static Named named(BatchStart start) {
    return new Named(start.unit(), start.batch().name());
  }

  private static Spot spot(BatchStart start) {
    return new Spot(start.unit(), start.position());
  }
}
