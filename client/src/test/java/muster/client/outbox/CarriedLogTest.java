package muster.client.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import muster.io.disk.Disk;
import muster.io.disk.FolderDisk;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Carry;
import muster.proof.merge.Restatement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CarriedLogTest {
  private static final long UNIT = 7;

  @Test
  @ExpectedToFail("journal/bugs/full-first-copy-shifts-keep.md")
  void keepingOneRecordKeepsTheFirstCopyHoweverLarge(@TempDir Path folder) throws IOException {
    FieldRecord full = record(0, 1_048_550);

    assertThat(carry(full, folder).getFirst().withoutMarks()).isEqualTo(full);
  }

  @ParameterizedTest
  @CsvSource({"4095, 0, 1", "4096, 0, 2", "0, 1048500, 1", "0, 1048550, 2"})
  void onlyAFirstCopyWithNoRoomForTheMarksIsMovedAlong(
      int superseded, int blobBytes, int records, @TempDir Path folder) throws IOException {
    FieldRecord full = record(superseded, blobBytes);

    List<FieldRecord> copies = carry(full, folder);

    assertThat(copies).hasSize(records);
    assertThat(copies.getLast().withoutMarks()).isEqualTo(full);
    assertThat(Carry.of(copies.getFirst()))
        .isEqualTo(new Carry(List.of(new Carry.Step(UNIT, 0, records))));
  }

  @Test
  void aRestatementOfAnotherBranchsRowNamesTheCopyOfItsTwin(@TempDir Path folder)
      throws IOException {
    String restating = Restatement.requestId("b".repeat(16), new RecordId(UNIT, 5, Hash.ZERO));

    List<FieldRecord> copies = carry(List.of(report("row"), report(restating)), folder);

    assertThat(Restatement.originalOf(copies.getLast()))
        .extracting(RecordId::unit, RecordId::position)
        .containsExactly(8L, 0L);
  }

  private static FieldRecord report(String requestId) {
    return FieldRecord.of(
        "road", "R1", Op.SET, 9, requestId, List.of(), new byte[] {'1'}, new byte[0]);
  }

  private static FieldRecord record(int superseded, int blobBytes) {
    List<RecordId> ids = Collections.nCopies(superseded, new RecordId(9, 0, Hash.ZERO));
    return FieldRecord.of("k", "k", Op.ADD, 0, "", ids, new byte[] {'1'}, new byte[blobBytes]);
  }

  private static List<FieldRecord> carry(FieldRecord only, Path folder) throws IOException {
    return carry(List.of(only), folder);
  }

  private static List<FieldRecord> carry(List<FieldRecord> log, Path folder) throws IOException {
    Disk disk = FolderDisk.at(folder);
    List<FieldRecord> copies = new ArrayList<>();
    try (Outbox outbox = Outbox.open(disk, UNIT, Long.MAX_VALUE)) {
      outbox.append(log.iterator(), null);
      outbox.sync();
      new CarriedLog(disk, outbox, Entry.empty(UNIT), _ -> {}).copyTo(copies::add, 8, _ -> {});
    }
    return copies;
  }
}
