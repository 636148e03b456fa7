package muster.client.carry;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.client.outbox.CarriedLog.Original;
import muster.client.sheet.Importer;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;

/** Keeps a carry from making a part of an import count. */
final class WholeVersions {
  private final List<Original> sheets = new ArrayList<>();

  /** The identities of each part's rows, saved or to be copied. */
  private final Map<Hash, Set<RecordId>> rows = new HashMap<>();

  /** Takes each record that is to be copied, in order. */
  void survey(Original original) {
    noteRow(original);
    if (original.record().op() == Op.SHEET) {
      sheets.add(original);
    }
  }

  /** Whether this is a row that was not yet known. */
  boolean noteRow(Original saved) {
    SheetRow row = saved.record().details().row();
    return row != null
        && rows.computeIfAbsent(row.part(), _ -> new HashSet<>()).add(saved.identity());
  }

  /** Forgets the sheet records that will not be copied after all. */
  void forget(Predicate<Original> leftOut) {
    sheets.removeIf(leftOut);
  }

  /** The parts of every version of which some rows have not been noted. */
  Set<Hash> partsOfIncomplete() {
    return sheets.stream()
        .filter(sheet -> !isWhole(sheet))
        .flatMap(sheet -> versionOf(sheet).parts().stream())
        .collect(Collectors.toSet());
  }

  /**
   * Leaves out and names each version that lacks rows. If a later copy replaces it, it stays with
   * no rows at all, or what it replaced in turn would count again.
   */
  Stream<Original> wholeOnly(Stream<Original> originals, Consumer<String> notes) {
    Set<RecordId> replaced = new HashSet<>();
    for (Original sheet : sheets.reversed()) {
      if (isWhole(sheet) || replaced.contains(sheet.identity())) {
        replaced.addAll(sheet.record().supersedes());
      }
    }
    return originals.mapMulti((original, kept) -> {
      if (original.record().op() != Op.SHEET || isWhole(original)) {
        kept.accept(original);
      } else if (replaced.contains(original.identity())) {
        kept.accept(withoutRows(original));
      } else {
        notes.accept(
            original.notCarried(
                "some rows of that sheet are lost. Import its file again with --hub."));
      }
    });
  }

  private boolean isWhole(Original sheet) {
    return versionOf(sheet).parts().stream()
            .mapToLong(part -> rows.getOrDefault(part, Set.of()).size())
            .sum()
        >= Importer.rowsWrittenFor(sheet.record());
  }

  private static Original withoutRows(Original sheet) {
    SheetVersion full = versionOf(sheet);
    SheetVersion empty =
        new SheetVersion(
            full.version(),
            List.of(),
            full.follows(),
            full.replaces(),
            full.unnamed(),
            full.sample());
    FieldRecord record = sheet.record();
    return new Original(sheet.id(), record.with(record.details().withSheet(empty)));
  }

  private static SheetVersion versionOf(Original sheet) {
    return Objects.requireNonNull(sheet.record().details().sheet());
  }
}
