package muster.client.carry;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import muster.client.authority.ListedUnit;
import muster.client.input.RefusedException;
import muster.proof.crypto.Hash;
import muster.proof.log.RecordId;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import muster.proof.merge.Report;
import muster.proof.merge.Series;
import org.jspecify.annotations.Nullable;

/**
 * Guards the lowering of a cut-off. A sheet that a successor has carried may rest on rows of the
 * old log that it could not copy. A hub that lacks those would count the rest with no doubt.
 */
public final class CarriedSheets {
  private CarriedSheets() {}

  /**
   * Throws if excluding the old log's records {@code [from, to)} would leave such a sheet in part.
   */
  public static void requireWhole(
      ListedUnit old, long from, long to, @Nullable ListedUnit successor) throws IOException {
    Map<RecordId, Hash> uncopied = new HashMap<>();
    old.forEach(
        from,
        to,
        report -> {
          SheetRow row = report.details().row();
          if (row != null && report.status() == Report.Status.COUNTED) {
            uncopied.put(report.identity(), row.part());
          }
        });
    if (uncopied.isEmpty()) {
      return;
    }
    if (successor == null || successor.from() > 0) {
      throw new RefusedException(
          "That would exclude rows of a sheet that a later unit may have carried. Nothing was signed.",
          "Give --hub, or another --seen with all the later unit's records.");
    }
    Map<Series, List<Hash>> lastParts = new HashMap<>();
    successor.forEach(
        0,
        Long.MAX_VALUE,
        report -> {
          SheetVersion sheet = report.details().sheet();
          if (report.status().stands()) {
            uncopied.remove(report.identity());
            if (sheet != null) {
              lastParts.put(report.series(), sheet.parts());
            }
          }
        });
    Set<Hash> broken = new HashSet<>(uncopied.values());
    lastParts.forEach((sheet, parts) -> {
      if (parts.stream().anyMatch(broken::contains)) {
        throw new RefusedException(
            "That would exclude rows of the carried sheet %s:%s, while its other rows count. Nothing was signed."
                .formatted(sheet.kind(), sheet.key()),
            "First, at the later unit, undo that sheet or import its file with --hub and --new-version.");
      }
    });
  }
}
