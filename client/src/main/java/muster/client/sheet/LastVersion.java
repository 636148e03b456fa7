package muster.client.sheet;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import muster.client.outbox.KeptRecords;
import muster.client.sheet.ImportPlan.Write;
import muster.proof.crypto.Hash;
import muster.proof.log.SheetVersion;
import muster.proof.merge.Keys;
import org.jspecify.annotations.Nullable;

/**
 * The version of a ledger from which a new one takes the names or times of its rows.
 *
 * @param identity that of its sheet record
 * @param shared whether it follows a version that another unit imported
 * @param rowsByVersion how many rows each known version of the ledger has
 * @param oldestMillis the time of the oldest of those
 */
record LastVersion(
    String kind,
    String sheet,
    String identity,
    Hash version,
    Description about,
    Set<Hash> parts,
    boolean shared,
    Map<String, Long> rowsByVersion,
    long oldestMillis) {
  /**
   * The newest known version that has rows. Null if there is none, or it is not of adds without
   * times.
   */
  static @Nullable LastVersion of(
      String kind, Write plan, KnownImports known, OwnRecords own, @Nullable SavedRecords hub)
      throws IOException {
    List<KnownImport> versions = new ArrayList<>(known.versionsSinceRenaming(kind, plan.sheet()));
    KnownImport replaced = plan.replaced();
    if (replaced != null && !replaced.old()) {
      versions.addAll(known.versionsSinceRenaming(kind, replaced.sheet()));
    }
    List<KnownImport> heads = known.headsOf(kind, plan.sheet());
    boolean undone =
        !heads.isEmpty()
            && heads.stream().allMatch(head -> head.undoes() && head.about().renamedTo() == null);
    if (undone && hub != null) {
      // Another unit may have imported what was undone.
      hub.visitHistory(
          Keys.one(kind, plan.sheet()),
          report -> {
            if (report.details().sheet() != null) {
              versions.add(KnownImport.of(report.toRecord(), report.id(), 0));
            }
          });
    }
    versions.removeIf(KnownImport::undoes);
    versions.sort(
        Comparator.comparing((KnownImport one) -> !undone && one.replacedBy() == null)
            .thenComparingLong(KnownImport::timeMillis));
    if (versions.isEmpty() || !versions.getLast().about().addsWithoutTimes()) {
      return null;
    }
    // Of several imports of one version, the oldest gives the rows that count.
    KnownImport last =
        versions.stream()
            .filter(one ->
                !undone
                    && one.replacedBy() == null
                    && one.version().equals(versions.getLast().version()))
            .findFirst()
            .orElse(versions.getLast());
    return of(last, versions, own);
  }

  static LastVersion of(KnownImport last, List<KnownImport> versions, OwnRecords own)
      throws IOException {
    return new LastVersion(
        last.kind(),
        last.sheet(),
        last.identity(),
        Hash.fromHex(last.version()),
        last.about(),
        partsOf(last, own),
        followsOthers(last, versions),
        versions.stream()
            .collect(Collectors.toMap(KnownImport::version, one -> one.about().rows(), Math::max)),
        versions.stream().mapToLong(one -> one.about().firstMillis()).min().orElseThrow());
  }

  private static boolean followsOthers(KnownImport last, List<KnownImport> versions) {
    List<String> own =
        versions.stream().filter(one -> one.end() > 0).map(KnownImport::version).toList();
    return last.encoded() != null
        && !last.content().earlier().stream()
            .limit(KnownImports.MAX_EARLIER - 1)
            .map(Hash::hex)
            .allMatch(own::contains);
  }

  /** The notes do not have those of a version that was undone. */
  static Set<Hash> partsOf(KnownImport version, OwnRecords own) throws IOException {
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
