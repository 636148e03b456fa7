package muster.client.unit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import muster.api.secret.Encrypter;
import muster.client.outbox.Outbox;
import muster.proof.crypto.Hash;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange.ProtectKind;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;

/** The copies of an import that 0.4.1 queued, in a cluster that is still at its level. */
class LateCopiesTest {
  private static final String ABOUT =
      "{\"op\":\"log\",\"file\":\"ward.csv\",\"content\":\"0123456789abcdef\",\"some_rows\":[1],\"written\":2}";

  /** If the import replaced another, its own record does not show what this is a hash of. */
  private static final String NAME = "import-fedcba9876543210";

  private static final Hash PART = Hash.of(new byte[] {1});
  private static final Roster ROSTER =
      Roster.of(ScriptedHubs.PLAN.withRelease(ReleaseLevel.V0_4).signedRoster().records())
          .apply(ProtectKind.erasable("casualty", List.of()).toRecord(0));

  @Test
  void anOriginIsMaskedAtEveryLevel() throws IOException {
    assertThat(copiesFrom(0)).allMatch(copy -> copy.details().origin().isMasked());
  }

  @Test
  void aSheetLosesTheNameThatWasMadeOfItsRows() throws IOException {
    List<FieldRecord> copies = copiesFrom(0);

    FieldRecord sheet = copies.getLast();
    assertThat(sheet.key()).isNotEqualTo(NAME).matches("import-[0-9a-f]{16}");
    Hash part = sheet.details().sheet().parts().getFirst();
    assertThat(part).isNotEqualTo(PART);
    assertThat(copies.subList(0, 2))
        .allMatch(row -> row.details().row().equals(new SheetRow(sheet.key(), part)));
  }

  @Test
  void butKeepsItOnceARowHasLeft() throws IOException {
    List<FieldRecord> copies = copiesFrom(1);

    assertThat(copies.getLast().key()).isEqualTo(NAME);
    assertThat(copies.getFirst().details().row()).isEqualTo(new SheetRow(NAME, PART));
  }

  @Test
  void orIfItIsKeyedOrWasGiven() throws IOException {
    var writer = new Encrypter(ScriptedHubs.PLAN.keyOf("u0"));
    for (String name :
        List.of(RowHashes.madeName("0123456789abcdef", false, "", writer), "import-monday")) {
      assertThat(copiesFrom(0, name).getLast().key()).isEqualTo(name);
    }
  }

  private static List<FieldRecord> copiesFrom(int from) throws IOException {
    return copiesFrom(from, NAME);
  }

  private static List<FieldRecord> copiesFrom(int from, String name) throws IOException {
    Details row = Details.NONE.withRow(new SheetRow(name, PART));
    var version = new SheetVersion(PART, List.of(PART), List.of(), List.of(), true, List.of());
    List<FieldRecord> log =
        List.of(
            record("C-1", Op.LOG, "", row.withName("a")),
            record("C-2", Op.LOG, "", row.withName("b")),
            record(name, Op.SHEET, ABOUT, Details.NONE.withSheet(version)));
    MemoryDisk disk = new MemoryDisk(1);
    List<RecordId> ids = new ArrayList<>();
    try (Outbox outbox = Outbox.open(disk, ScriptedHubs.UNIT, Long.MAX_VALUE)) {
      outbox.append(log.iterator(), ids::add);
    }
    var key = ScriptedHubs.PLAN.keyOf("u0");
    var copier = new ProtectedCopier(disk, from, from, key, key, ROSTER);
    List<FieldRecord> copies = new ArrayList<>();
    for (int i = from; i < log.size(); i++) {
      copies.add(copier.copy(log.get(i), ids.get(i)));
    }
    return copies;
  }

  private static FieldRecord record(String key, Op op, String blob, Details details) {
    byte[] value = (op == Op.SHEET ? "null" : "\"a name\"").getBytes(UTF_8);
    return FieldRecord.of(
        "casualty", key, op, 0, "", List.of(), value, blob.getBytes(UTF_8), details);
  }
}
