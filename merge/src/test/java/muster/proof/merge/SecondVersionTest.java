package muster.proof.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Count;
import muster.proof.log.Details;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.OldImport;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.RecordRole;
import muster.proof.log.SheetRow;
import muster.proof.log.SheetVersion;
import org.junit.jupiter.api.Test;

/** The format of a version 2 record. */
class SecondVersionTest {
  private static final Hash HASH = Hash.of(new byte[1]);
  private static final RecordId ID = new RecordId(-1, Long.MAX_VALUE, HASH);
  private static final String HEADER = "0201" + "016b" + "0178" + "0000000000000005" + "00" + "00";

  @Test
  void everyFieldSurvivesARecordAndAnAnswer() {
    List<Entry> logs = List.of(new Entry(3, 4, HASH));
    Details row = Details.NONE.withName("WB-1").withRow(new SheetRow("ledger", HASH));
    List<Hash> hashes = List.of(HASH);
    List<OldImport> old = List.of(new OldImport(3, "a".repeat(16)));
    for (FieldRecord record :
        List.of(
            record(Op.ADD, row.withOrigin(ID).withRole(RecordRole.TAKE)),
            record(Op.COUNT, row.withCount(new Count(logs, List.of("WB-2"), List.of(ID), logs))),
            record(
                Op.SHEET,
                Details.NONE.withSheet(
                    new SheetVersion(HASH, hashes, hashes, old, true, List.of(-7, 7)))))) {
      assertThat(FieldRecord.fromBytes(record.toArray()).with(record.details())).isEqualTo(record);
      Report report = Report.of(ID, record, true, Report.Status.VOID, true);
      Answer answer = new Answer(List.of(new Result.Doubt(Cause.REUSED_ID, report)), null);
      assertThat(Answer.decode(answer.encode())).isEqualTo(answer);
      assertThat(report.toRecord()).isEqualTo(record);
    }
  }

  @Test
  void theBytesAreThoseOfTheManual() {
    assertThat(HexFormat.of().formatHex(record(Op.ADD, Details.NONE.withName("n")).toArray()))
        .isEqualTo(HEADER + "01016e" + "00" + "0137" + "00");
  }

  @Test
  void eachRecordHasOneEncoding() {
    for (String fields : List.of("0100", "0400", "040101016e", "01016e01016f", "07", "0403")) {
      byte[] bytes = HexFormat.of().parseHex(HEADER + fields + "00" + "0137" + "00");
      assertThatThrownBy(() -> FieldRecord.fromBytes(bytes), fields)
          .isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void aCountOrASheetNeedsItsField() {
    for (Op op : List.of(Op.COUNT, Op.SHEET)) {
      assertThatThrownBy(() -> record(op, Details.NONE)).isInstanceOf(MalformedException.class);
      assertThatThrownBy(() -> first(op, 0)).isInstanceOf(MalformedException.class);
    }
  }

  @Test
  void aFullRecordCanBeCopiedAndKeepsItsMeaning() {
    int room = (1 << 20) - first(Op.ADD, 0).encodedSize() - 2;
    FieldRecord full = first(Op.ADD, room);
    assertThat(full.encodedSize()).isEqualTo(1 << 20);
    assertThatThrownBy(() -> first(Op.ADD, room + 1)).hasMessageContaining("1 MiB");

    assertThat(full.copyOf(ID).hasSpelledId()).isTrue();
    assertThat(full.withVersion(2).copyOf(ID).hasSpelledId()).isFalse();
    assertThat(full.copyOf(ID).copyOf(new RecordId(1, 1, HASH)).details().origin()).isEqualTo(ID);
  }

  @Test
  void aRetryMayCrossFromOneVersionToTheOther() {
    FieldRecord first = first(Op.ADD, 0);
    assertThat(Retries.digest(first.withVersion(2))).isEqualTo(Retries.digest(first));
    assertThat(first.withVersion(2).withVersion(1)).isEqualTo(first);
    assertThatThrownBy(() -> record(Op.ADD, Details.NONE.withName("n")).withVersion(1))
        .hasMessageContaining("version 2");
  }

  private static FieldRecord record(Op op, Details details) {
    return FieldRecord.of(
        "k", "x", op, 5, "", List.of(), "7".getBytes(UTF_8), new byte[0], details);
  }

  private static FieldRecord first(Op op, int blobBytes) {
    return FieldRecord.of("k", "x", op, 5, "", List.of(), "7".getBytes(UTF_8), new byte[blobBytes]);
  }
}
