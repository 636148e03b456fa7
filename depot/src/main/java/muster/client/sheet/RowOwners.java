package muster.client.sheet;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.SheetRow;

/** Tells which of some imports a record is a row of. */
final class RowOwners {
  private final Map<Hash, Integer> byPart = new HashMap<>();
  private final Map<String, Integer> byOldId = new HashMap<>();

  /** None of them may have been replaced. */
  RowOwners(List<KnownImport> imports) {
    for (int i = 0; i < imports.size(); i++) {
      if (imports.get(i).old()) {
        byOldId.put(imports.get(i).id(), i);
      } else {
        for (Hash part : imports.get(i).content().parts()) {
          byPart.put(part, i);
        }
      }
    }
  }

  static boolean isRow(FieldRecord record) {
    return record.details().row() != null || OldRowId.of(record) != null;
  }

  /** The index of its import, or -1. */
  int indexOf(FieldRecord record) {
    SheetRow row = record.details().row();
    if (row != null) {
      return byPart.getOrDefault(row.part(), -1);
    }
    OldRowId id = byOldId.isEmpty() ? null : OldRowId.of(record);
    return id == null || id.undoes() ? -1 : byOldId.getOrDefault(id.importId(), -1);
  }
}
