package muster.cli.admin;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import muster.client.authority.ListedUnit;
import muster.client.carry.CarriedSheets;
import muster.proof.crypto.Hash;
import muster.proof.log.Details;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import muster.proof.merge.Report;
import muster.proof.roster.UnitInfo;
import org.junit.jupiter.api.Test;

class CarriedSheetsTest {
  private static final long OLD = 1;
  private static final FieldRecord ROW =
      record("water", Op.ADD, Details.NONE.withRow(new SheetRow("ledger", Hash.ZERO)));
  private static final FieldRecord SHEET = sheetOf(List.of(Hash.ZERO));

  private record Listing(long id, List<FieldRecord> log) implements ListedUnit {
    @Override
    public void forEach(long from, long to, Consumer<Report> action) {
      for (int at = (int) from; at < Math.min(to, log.size()); at++) {
        action.accept(
            Report.of(
                new RecordId(id, at, Hash.ZERO), log.get(at), false, Report.Status.COUNTED, false));
      }
    }

    @Override
    public long from() {
      return 0;
    }

    @Override
    public List<Entry> branches() {
      return List.of(new Entry(id, log.size(), Hash.ZERO));
    }

    @Override
    public UnitInfo unit() {
      throw new UnsupportedOperationException("The guard reads only records");
    }
  }

  @Test
  void aCutOffStaysAboveTheRowsThatACarryCouldNotCopy() {
    assertThatThrownBy(() -> lowerBeside(SHEET)).hasMessageContaining("supply:ledger");
  }

  @Test
  void itMayPassRowsThatWereCopiedOrWhoseSheetIsUndone() {
    assertThatCode(() -> lowerBeside(ROW.copyOf(new RecordId(OLD, 0, Hash.ZERO)), SHEET))
        .doesNotThrowAnyException();
    assertThatCode(() -> lowerBeside(SHEET, sheetOf(List.of()))).doesNotThrowAnyException();
  }

  private static void lowerBeside(FieldRecord... carried) throws IOException {
    CarriedSheets.requireWhole(
        new Listing(OLD, List.of(ROW)), 0, 1, new Listing(2, List.of(carried)));
  }

  private static FieldRecord sheetOf(List<Hash> parts) {
    var version = new SheetVersion(Hash.ZERO, parts, List.of(), List.of(), false, List.of());
    return record("ledger", Op.SHEET, Details.NONE.withSheet(version));
  }

  private static FieldRecord record(String key, Op op, Details details) {
    return FieldRecord.of(
        "supply", key, op, 0, "", List.of(), new byte[] {'1'}, new byte[0], details);
  }
}
