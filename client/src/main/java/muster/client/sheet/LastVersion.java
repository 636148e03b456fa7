package muster.client.sheet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import muster.client.outbox.KeptRecords;
import muster.client.sheet.ImportPlan.Write;
import muster.merge.Keys;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import org.jspecify.annotations.Nullable;

/**
 * The version of a ledger from which a new one takes the names or times of its rows.
 *
 * @param identity that of its sheet record
 * @param shared whether it follows a version that another unit imported
 * @param hub where to read the rows that the outbox lacks
 */
record LastVersion(
    String kind,
    String sheet,
    String identity,
    long rows,
    Set<Hash> parts,
    boolean shared,
    @Nullable SavedRecords hub) {
  /** Takes a row of any version of the sheet, and whether this version lists it. */
  interface Visitor {
    void visit(TableRow row, boolean listed);
  }

  /**
   * The newest known version that has rows. Null if there is none, or it is not of adds without
   * times.
   */
  static @Nullable LastVersion of(
      String kind, Write plan, KnownImports known, OwnRecords own, @Nullable SavedRecords hub)
      throws IOException {
    List<KnownImport> versions = new ArrayList<>(known.versionsOf(kind, plan.sheet()));
    KnownImport replaced = plan.replaced();
    if (replaced != null && !replaced.old()) {
      versions.addAll(known.versionsOf(kind, replaced.sheet()));
    }
    versions.removeIf(KnownImport::undoes);
    versions.sort(
        Comparator.comparing((KnownImport one) -> one.replacedBy() == null)
            .thenComparingLong(KnownImport::timeMillis));
    if (versions.isEmpty() || !versions.getLast().about().addsWithoutTimes()) {
      return null;
    }
    // Of several imports of one version, the oldest gives the rows that count.
    KnownImport last =
        versions.stream()
            .filter(one ->
                one.replacedBy() == null && one.version().equals(versions.getLast().version()))
            .findFirst()
            .orElse(versions.getLast());
    return new LastVersion(
        kind,
        last.sheet(),
        last.identity(),
        last.about().written(),
        partsOf(last, own),
        followsOthers(last, versions),
        hub);
  }

  void visitKept(OwnRecords own, Visitor visitor) throws IOException {
    own.visitKept((record, _) -> offer(record, visitor));
  }

  void visitSaved(Visitor visitor) throws IOException {
    if (hub != null) {
      hub.visitHistory(Keys.all(kind), report -> offer(report.toRecord(), visitor));
    }
  }

  private void offer(FieldRecord record, Visitor visitor) {
    SheetRow of = record.details().row();
    if (of != null && of.sheet().equals(sheet) && record.kind().equals(kind)) {
      visitor.visit(TableRow.of(record, record.timeMillis(), 0), parts.contains(of.part()));
    }
  }

  private static boolean followsOthers(KnownImport last, List<KnownImport> versions) {
    List<String> own =
        versions.stream().filter(one -> one.end() > 0).map(KnownImport::version).toList();
    return last.encoded() != null
        && !last.content().follows().stream()
            .limit(KnownImports.MAX_EARLIER - 1)
            .map(Hash::hex)
            .allMatch(own::contains);
  }

  /** The notes do not have those of a version that was undone. */
  private static Set<Hash> partsOf(KnownImport version, OwnRecords own) throws IOException {
    if (version.encoded() != null) {
      return Set.copyOf(version.content().parts());
    }
    Set<Hash> parts = new HashSet<>();
    KeptRecords.visit(
        own.unit().disk(),
        Math.max(0, version.end() - 1),
        version.end(),
        (record, _) -> {
          SheetVersion content = record.details().sheet();
          if (content != null) {
            parts.addAll(content.parts());
          }
        });
    return parts;
  }
}
