package muster.proof.legacy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.log.RecordId;
import muster.proof.merge.BatchName;
import org.jspecify.annotations.Nullable;

/** Pairs the imports of one sum with their undos, also where a carry has come between them. */
final class Sheets {
  private record Named(long unit, String name) {}

  /** An import, by the hash of its undo blob or, from Muster 0.2, by the end of its name. */
  private record Successor(long firstHolder, String mark) {}

  private final Succession succession;
  private final Function<BatchStart, BatchEnd> ends;
  private final Map<Named, BatchStart> byUnit = new HashMap<>();

  /** A cut-off inside an import leaves it a start in each of two logs. The older comes first. */
  private final Map<Named, List<BatchStart>> byOrigin = new HashMap<>();

  private final Map<Named, List<BatchStart>> undosOf = new HashMap<>();
  private final Map<Successor, List<BatchName>> replaced = new HashMap<>();

  Sheets(
      List<BatchStart> imports,
      List<BatchStart> undos,
      List<BatchStart> preceding,
      Function<BatchStart, BatchEnd> ends,
      Succession succession) {
    this.succession = succession;
    this.ends = ends;
    imports.forEach(rows -> byUnit.put(new Named(rows.unit(), rows.batch().name()), rows));
    imports.stream()
        .sorted(Comparator.comparingLong(BatchStart::unit))
        .forEach(rows -> byOrigin.computeIfAbsent(origin(rows), _ -> new ArrayList<>()).add(rows));
    for (BatchStart undo : undos) {
      BatchStart rows = rowsOf(undo);
      if (rows != null) {
        undosOf.computeIfAbsent(origin(rows), _ -> new ArrayList<>()).add(undo);
      }
    }
    Stream.concat(undos.stream(), preceding.stream())
        .filter(start -> start.batch().role() == BatchName.Role.UNDO)
        .forEach(this::noteSuccessor);
  }

  private void noteSuccessor(BatchStart undo) {
    String mark =
        undo.blobHash().equals(Hash.ZERO)
            ? SharedIds.suffixOf(undo.batch().name())
            : undo.blobHash().hex();
    replaced
        .computeIfAbsent(
            new Successor(succession.firstHolder(undo.unit()), mark), _ -> new ArrayList<>())
        .add(undo.batch());
  }

  /** The first start of each import whose last row has no opposite. */
  List<BatchStart> live() {
    return byOrigin.values().stream()
        .filter(one -> lastRow(undosOf(one.getFirst())) < lastRow(one))
        .map(List::getFirst)
        .toList();
  }

  /**
   * Whether an import has rows again that stand at its origin. A carry leaves those out, so it is
   * no copy: a restore has cut the carry short, and the unit has written on.
   */
  boolean startsAnew(BatchStart start) {
    long origin = succession.origin(start.unit(), start.position());
    BatchStart standing = byUnit.get(new Named(origin, start.batch().name()));
    return start.batch().role() == BatchName.Role.IMPORT
        && origin != start.unit()
        && standing != null
        && start.row() <= ends.apply(standing).row();
  }

  List<BatchStart> undosOf(BatchStart rows) {
    return undosOf.getOrDefault(origin(rows), List.of());
  }

  /** The starts of each import, and of the undo of each. */
  Stream<List<BatchStart>> batches() {
    return Stream.concat(byOrigin.values().stream(), undosOf.values().stream());
  }

  private long lastRow(List<BatchStart> starts) {
    return starts.stream().map(ends).mapToLong(BatchEnd::row).max().orElse(-1);
  }

  /** The start of the import that an undo takes back, or null if none counts. */
  @Nullable BatchStart rowsOf(BatchStart undo) {
    String name = undo.batch().name();
    Stream<Long> origins =
        undo.supersedes().isEmpty()
            ? Stream.of(origin(undo).unit())
            : Stream.of(undo.supersedes().getFirst())
                .map(row -> origin(row.unit(), row.position(), name));
    Stream<Long> writers =
        Stream.concat(
            Stream.of(undo.unit()),
            undo.isBareUndo()
                ? succession.predecessors(undo.unit()).reversed().stream()
                : undo.supersedes().stream().limit(1).map(RecordId::unit));
    return Stream.concat(
            origins.flatMap(
                unit -> byOrigin.getOrDefault(new Named(unit, name), List.of()).stream()),
            writers.map(unit -> byUnit.get(new Named(unit, name))))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** The content of these rows, and of each sheet that they replaced, directly or not. */
  List<String> versionsOf(BatchStart rows) {
    long holder = succession.firstHolder(rows.unit());
    Set<BatchName> versions = new HashSet<>(Set.of(rows.batch()));
    Deque<BatchName> open = new ArrayDeque<>(versions);
    while (!open.isEmpty()) {
      BatchName next = open.remove();
      Stream.of(Hash.of(DoubleCounts.undoBlob(next.name())).hex(), next.suffix())
          .flatMap(mark -> replaced.getOrDefault(new Successor(holder, mark), List.of()).stream())
          .filter(versions::add)
          .forEach(open::add);
    }
    return versions.stream().map(BatchName::content).distinct().toList();
  }

  private Named origin(BatchStart start) {
    String name = start.batch().name();
    return new Named(origin(start.unit(), start.position(), name), name);
  }

  /** Of a record of the import of this name, or of its undo. */
  private long origin(long unit, long position, String name) {
    BatchStart own = byUnit.get(new Named(unit, name));
    return own != null && own.position() <= position && startsAnew(own)
        ? unit
        : succession.origin(unit, position);
  }
}
