package muster.proof.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  private record Successor(long unit, Hash undoBlob) {}

  private final Predicate<BatchStart> superseded;
  private final Map<Role, List<BatchStart>> byRole;
  private final Map<Named, BatchStart> undos = new HashMap<>();

  /** The corrections that supersede each record. */
  private final Map<Spot, Set<BatchStart>> corrected = new HashMap<>();

  private final Set<BatchStart> doubted = new HashSet<>();

  private DoubleCounts(Collection<BatchStart> starts, Predicate<BatchStart> superseded) {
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

  /** The doubted ones among the counted starts of one sum. Some may be superseded. */
  public static Set<BatchStart> among(
      Collection<BatchStart> starts, Predicate<BatchStart> superseded) {
    DoubleCounts counts = new DoubleCounts(starts, superseded);
    List<BatchStart> imports =
        counts.all(Role.IMPORT).stream().filter(rows -> !counts.isUndone(rows)).toList();
    if (hasTwoUnits(imports)) {
      counts.findSameSheets(imports);
      counts.findUnnamedSheets(imports);
    }
    counts.findCorrectedTwice();
    counts.all(Role.CORRECTION).stream()
        .filter(correction -> correction.seen() != null)
        .forEach(counts::findUnseenBy);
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
        replaced
            .computeIfAbsent(new Successor(rows.unit(), undo.blobHash()), _ -> new ArrayList<>())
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
      Successor as = new Successor(next.unit(), Hash.of(undoBlob(next.batch().name())));
      replaced.getOrDefault(as, List.of()).stream()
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
    corrected.values().stream().filter(both -> both.size() > 1).forEach(doubted::addAll);
    all(Role.CORRECTION).stream()
        .collect(Collectors.groupingBy(correction -> correction.batch().content()))
        .values()
        .forEach(same -> doubtIfTwoUnits(same, _ -> true));
    for (BatchStart rows : all(Role.IMPORT)) {
      BatchStart undo = undos.get(named(rows));
      for (BatchStart correction : corrected.getOrDefault(spot(rows), Set.of())) {
        // 0.2 doubted rows that 0.1 had taken back, and a correction of 0 was the way out.
        if (undo != null && !(undo.isBareUndo() && correction.amount().equals("0"))) {
          doubted.addAll(List.of(undo, correction));
        }
      }
    }
  }

  /**
   * A correction has made up for all that was wrong with the sum as it saw it. Whatever else makes
   * up for some of that does so again.
   */
  private void findUnseenBy(BatchStart correction) {
    Stream<BatchStart> corrections =
        all(Role.CORRECTION).stream()
            .filter(other -> !other.equals(correction) && !other.saw(correction));
    Stream<BatchStart> undosOfSeenRows =
        all(Role.IMPORT).stream()
            .filter(correction::saw)
            .flatMap(rows -> Stream.ofNullable(undos.get(named(rows))));
    Stream.concat(corrections, undosOfSeenRows)
        .filter(other -> !correction.saw(other))
        .forEach(other -> doubted.addAll(List.of(correction, other)));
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
