package muster.proof.legacy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.proof.legacy.AlikeImports.Sampled;
import muster.proof.log.RecordId;
import muster.proof.merge.BatchName.Role;
import muster.proof.merge.SheetSample;

/** Finds the batches of one sum that may add, or take back, the same thing as another. */
public final class DoubleCounts {
  private record Spot(long unit, long position) {}

  private final Predicate<BatchStart> superseded;
  private final Predicate<BatchStart> afterCarry;
  private final Function<BatchStart, List<Integer>> branches;
  private final Function<BatchStart, BatchEnd> ends;
  private final Succession succession;
  private final Map<Role, List<BatchStart>> byRole;
  private final Sheets sheets;

  /** Excluded starts that stood when a counted import was carried, and so tell what it replaced. */
  private final List<BatchStart> preceding;

  private final SumPieces pieces;

  /** The corrections that supersede each record. */
  private final Map<Spot, Set<BatchStart>> corrected = new HashMap<>();

  /** For each correction that says what it saw. */
  private final Map<BatchStart, CorrectionBasis> bases = new HashMap<>();

  private final Set<BatchStart> doubted = new HashSet<>();

  private DoubleCounts(
      Collection<BatchStart> starts,
      Collection<BatchStart> firsts,
      Predicate<BatchStart> superseded,
      Predicate<BatchStart> afterCarry,
      Function<BatchStart, List<Integer>> branches,
      Function<BatchStart, BatchEnd> ends,
      Consumer<SumPieces> records,
      Succession succession) {
    this.superseded = superseded;
    this.afterCarry = afterCarry;
    this.branches = branches;
    this.ends = ends;
    this.succession = succession;
    byRole = starts.stream().collect(Collectors.groupingBy(start -> start.batch().role()));
    List<Long> importers = all(Role.IMPORT).stream().map(BatchStart::unit).distinct().toList();
    preceding =
        firsts.stream()
            .filter(first -> succession.isLostPreceding(first.unit(), first.position(), importers))
            .toList();
    sheets = new Sheets(all(Role.IMPORT), all(Role.UNDO), preceding, ends, succession);
    Map<BatchStart, SeenSum> seenBy = new HashMap<>();
    for (BatchStart correction : all(Role.CORRECTION)) {
      for (RecordId id : correction.supersedes()) {
        corrected
            .computeIfAbsent(new Spot(id.unit(), id.position()), _ -> new HashSet<>())
            .add(correction);
      }
      SeenSum seen = correction.seen();
      if (seen != null) {
        seenBy.put(correction, seen);
      }
    }
    pieces = new SumPieces(succession, seenBy);
    if (!all(Role.CORRECTION).isEmpty()) {
      records.accept(pieces);
    }
    seenBy.forEach((correction, seen) ->
        bases.put(correction, new CorrectionBasis(correction, seen, pieces, succession)));
  }

  /**
   * The doubted ones among the counted starts of one sum. Some may be superseded.
   *
   * @param firsts each unit's lowest record of each batch in the sum, counted or not
   * @param afterCarry whether a start's own branch begins with a carry; asked only if some branch
   *     does
   * @param branches the indexes of its unit's standing branches that have a start
   * @param ends asked only about imports and undos
   * @param records adds the sum's records; called only if it has corrections
   */
  public static Set<BatchStart> among(
      Collection<BatchStart> starts,
      Collection<BatchStart> firsts,
      Predicate<BatchStart> superseded,
      Predicate<BatchStart> afterCarry,
      Function<BatchStart, List<Integer>> branches,
      Function<BatchStart, BatchEnd> ends,
      Consumer<SumPieces> records,
      Succession succession) {
    DoubleCounts counts =
        new DoubleCounts(
            starts, firsts, superseded, afterCarry, branches, ends, records, succession);
    if (counts.areApart(counts.all(Role.IMPORT))) {
      List<BatchStart> imports = counts.sheets.live();
      counts.findSameSheets(imports);
      counts.findUnnamedSheets(imports);
    }
    counts.findCorrectedTwice();
    counts.bases.forEach(counts::findUnseenBy);
    starts.stream().filter(counts::isStale).forEach(counts.doubted::add);
    counts.doubted.removeIf(counts::isSettledCopy);
    return counts.doubted;
  }

  /** The blob of each record that takes rows back in favour of this import. */
  public static byte[] undoBlob(String successorId) {
    return ("for import " + successorId).getBytes(UTF_8);
  }

  private void findSameSheets(List<BatchStart> imports) {
    Map<String, Set<SheetSample>> samples = new HashMap<>();
    for (BatchStart rows : Stream.concat(all(Role.IMPORT).stream(), preceding.stream()).toList()) {
      if (rows.sample() != null) {
        samples.computeIfAbsent(rows.batch().content(), _ -> new HashSet<>()).add(rows.sample());
      }
    }
    Map<String, List<BatchStart>> byContent = new HashMap<>();
    List<Sampled> sampled = new ArrayList<>();
    for (BatchStart rows : imports) {
      for (String content : sheets.versionsOf(rows)) {
        byContent.computeIfAbsent(content, _ -> new ArrayList<>()).add(rows);
        samples
            .getOrDefault(content, Set.of())
            .forEach(sample -> sampled.add(new Sampled(rows, writerOf(rows), sample)));
      }
    }
    byContent.values().forEach(same -> doubtIfApart(same, this::stillCounts));
    // As in doubtIfApart, only those that could be in doubt are tested.
    List<Sampled> counting =
        AlikeImports.among(sampled).stream().filter(sheet -> stillCounts(sheet.rows())).toList();
    AlikeImports.among(counting).forEach(sheet -> doubted.add(sheet.rows()));
    imports.stream().filter(doubted::contains).map(sheets::undosOf).forEach(doubted::addAll);
  }

  /**
   * Rows still count if a correction or an unfinished undo supersedes their start. Whoever else
   * does that takes them back.
   */
  private boolean stillCounts(BatchStart rows) {
    return corrected.containsKey(spot(rows))
        || !sheets.undosOf(rows).isEmpty()
        || !superseded.test(rows);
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
          .filter(rows -> imports.contains(rows) && !superseded.test(rows))
          .ifPresent(rows ->
              doubtIfApart(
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
        .forEach(same -> doubtIfApart(same, _ -> true));
    for (BatchStart undo : all(Role.UNDO)) {
      BatchStart rows = sheets.rowsOf(undo);
      if (rows != null) {
        corrected.getOrDefault(spot(rows), Set.of()).stream()
            .filter(correction -> takesBackAgain(undo, correction))
            .forEach(correction -> doubted.addAll(List.of(undo, correction)));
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
  private void findUnseenBy(BatchStart correction, CorrectionBasis basis) {
    for (BatchStart other : all(Role.CORRECTION)) {
      if (!other.equals(correction) && !saw(other, correction) && !saw(correction, other)) {
        doubted.addAll(List.of(correction, other));
      }
    }
    for (BatchStart undo : all(Role.UNDO)) {
      BatchStart rows = sheets.rowsOf(undo);
      if (rows != null && basis.reaches(rows) && !saw(correction, undo)) {
        doubted.addAll(List.of(correction, undo));
      }
    }
  }

  /**
   * A correction, an undo or a replacement is right only while what it met counts as it did. The
   * last correction must also have met all that is older than its count.
   */
  private boolean isStale(BatchStart start) {
    CorrectionBasis basis = bases.get(start);
    if (basis != null) {
      return !basis.holds()
          || (basis.missedOlder() && isLast(start))
          || sheets.batches().anyMatch(batch -> sawOnlyPartOf(batch, basis))
          || bases.entrySet().stream()
              .anyMatch(
                  other -> surelySaw(basis, other.getKey()) && basis.missed(other.getValue()));
    }
    return switch (start.batch().role()) {
      case CORRECTION -> supersedesExcluded(start) || (mayHaveLostBasis(start) && isLast(start));
      case UNDO -> supersedesExcluded(start) || mayLackRows(start);
      case IMPORT -> isCarriedReplacement(start) && succession.lacksPreceding(start.unit());
      case TAKE -> false;
    };
  }

  /** A correction of Muster 0.2 does not say what it saw. */
  private boolean mayHaveLostBasis(BatchStart correction) {
    return pieces.hasExcluded()
        || all(Role.UNDO).stream()
            .filter(undo -> !undo.isBareUndo() && correctionsOver(undo).isEmpty())
            .filter(undo -> !precedes(undo, correction))
            .map(sheets::rowsOf)
            .anyMatch(rows -> rows != null && mayHaveSeen(correction, rows));
  }

  /** Had it seen one more copy of a sheet whose doubt it ended, it would supersede that too. */
  private boolean mayHaveSeen(BatchStart correction, BatchStart rows) {
    boolean laterCopy =
        !corrected.containsKey(spot(rows))
            && all(Role.IMPORT).stream()
                .filter(other -> other.batch().content().equals(rows.batch().content()))
                .anyMatch(same -> correctionsOver(same).contains(correction));
    return rows.sample() == null || !(laterCopy || precedes(correction, rows));
  }

  /** On a fork, what they supersede may be another record in the start's place. */
  private Set<BatchStart> correctionsOver(BatchStart start) {
    Set<BatchStart> atSpot = corrected.get(spot(start));
    return atSpot != null && superseded.test(start) ? atSpot : Set.of();
  }

  private boolean precedes(BatchStart one, BatchStart other) {
    return one.unit() == other.unit()
        && one.position() < other.position()
        && branches.apply(one).containsAll(branches.apply(other));
  }

  private boolean sawOnlyPartOf(List<BatchStart> batch, CorrectionBasis basis) {
    return batch.stream().anyMatch(basis::reaches)
        && !batch.stream()
            .allMatch(start -> basis.reaches(start.unit(), ends.apply(start).position()));
  }

  private boolean supersedesExcluded(BatchStart start) {
    return start.supersedes().stream()
        .anyMatch(id -> succession.isCutOff(id.unit(), id.position()));
  }

  /** A cut-off that is lowered after a carry may fall among rows that an undo has left behind. */
  private boolean mayLackRows(BatchStart undo) {
    BatchStart rows = sheets.rowsOf(undo);
    if (rows == null) {
      return !undo.supersedes().isEmpty() || !undo.amount().equals("0");
    }
    return rows.unit() != undo.unit() && succession.lacksPreceding(undo.unit());
  }

  private boolean isCarriedReplacement(BatchStart start) {
    return !start.batch().suffix().isEmpty() && isCopy(start);
  }

  private boolean isCopy(BatchStart start) {
    return succession.isCopy(start.unit(), start.position())
        && afterCarry.test(start)
        && !sheets.startsAnew(start);
  }

  /** A correction supersedes the doubts that it ends, but cannot name their later copies. */
  private boolean isSettledCopy(BatchStart start) {
    return isCopy(start) && correctionsAfter(start).anyMatch(other -> !isStale(other));
  }

  private boolean isLast(BatchStart correction) {
    return correctionsAfter(correction).findAny().isEmpty();
  }

  /** The other corrections that surely saw a start. */
  private Stream<BatchStart> correctionsAfter(BatchStart start) {
    return bases.entrySet().stream()
        .filter(other -> !other.getKey().equals(start) && surelySaw(other.getValue(), start))
        .map(Map.Entry::getKey);
  }

  /**
   * On a fork, a record that is no further along may still have come since. If it is superseded,
   * whoever did that answers for it.
   */
  private boolean saw(BatchStart correction, BatchStart other) {
    CorrectionBasis basis = bases.get(correction);
    return basis != null
        && basis.reaches(other)
        && (surelySaw(basis, other) || superseded.test(other));
  }

  private boolean surelySaw(CorrectionBasis basis, BatchStart start) {
    return basis.surelySaw(start, branches.apply(start));
  }

  /** The test is the dearer step, so it is made only if it can matter. */
  private void doubtIfApart(List<BatchStart> starts, Predicate<BatchStart> counts) {
    List<BatchStart> counting =
        areApart(starts) ? starts.stream().filter(counts).toList() : List.of();
    if (areApart(counting)) {
      doubted.addAll(counting);
    }
  }

  private boolean areApart(List<BatchStart> starts) {
    return starts.size() > 1 && BatchWriter.areApart(starts.stream().map(this::writerOf).toList());
  }

  private BatchWriter writerOf(BatchStart start) {
    return new BatchWriter(
        start.unit(), branches.apply(start), isCopy(start), isCarriedReplacement(start));
  }

  private List<BatchStart> all(Role role) {
    return byRole.getOrDefault(role, List.of());
  }

  private static Spot spot(BatchStart start) {
    return new Spot(start.unit(), start.position());
  }
}
