package muster.client.outbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import muster.client.outbox.Frame.Watermarks;
import muster.io.disk.Disk;
import muster.io.disk.FolderDisk;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.tree.Peaks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Outboxes of 0.1 and 0.2, whose headers do not say what they follow. */
class OldOutboxTest {
  private static final long UNIT = 7;
  private static final FieldRecord RECORD =
      FieldRecord.of("k", "k", Op.ADD, 0, "", List.of(), new byte[] {'1'}, new byte[0]);

  @TempDir private Path folder;

  @Test
  void oneThatARestoreMovedUpPastUnsavedRecordsOpensWhole() throws IOException {
    Disk disk = FolderDisk.at(folder);
    writeOld(disk, 0, Watermarks.NONE);
    writeOld(disk, 5, new Watermarks(5, 5));

    try (Outbox outbox = Outbox.open(disk, UNIT, Long.MAX_VALUE)) {
      assertThat(outbox.queued()).isEqualTo(log(6));
      assertThat(outbox.saved()).isEqualTo(5);
      assertThat(outbox.keptFrom(1)).isEqualTo(5);
      assertThat(outbox.moveUp(6, log(9))).isTrue();
    }
    assertThat(OutboxInspector.peek(disk, UNIT).root()).isEqualTo(log(9).root());
  }

  @Test
  void anOldFileBesideANewOutboxIsNoJump() throws IOException {
    Disk disk = FolderDisk.at(folder);
    try (Outbox outbox = Outbox.open(disk, UNIT, Long.MAX_VALUE)) {
      outbox.append(List.of(RECORD).iterator(), null);
    }
    writeOld(disk, 5, new Watermarks(5, 5));

    assertThatThrownBy(() -> OutboxInspector.peek(disk, UNIT))
        .hasMessageContaining(Segment.name(5));
  }

  @Test
  void queuedRecordsThatAStrayFilePassesOffAsSavedAreSentAgainOnce() throws IOException {
    Disk disk = FolderDisk.at(folder);
    FieldRecord queued =
        FieldRecord.of("k", "k", Op.ADD, 0, "", List.of(), new byte[] {'2'}, new byte[0]);
    try (Segment segment = Segment.create(disk, 0)) {
      long offset = segment.write(0, new Frame.Header(UNIT, Watermarks.NONE, Peaks.EMPTY, null));
      segment.write(offset, new Frame.Body(Watermarks.NONE, true, List.of(queued)));
    }
    writeOld(disk, 5, new Watermarks(5, 5));
    RecordId id = new RecordId(UNIT, 0, Peaks.EMPTY.append(queued.leafHash()).root());

    assertThat(UnprovenRecords.mayExist(disk)).isTrue();
    assertThat(UnprovenRecords.copies(disk, UNIT)).containsExactly(queued.copyOf(id));
    UnprovenRecords.noteChecked(disk);
    assertThat(UnprovenRecords.mayExist(disk)).isFalse();
  }

  @Test
  void filesThatLeadToEachOtherHaveNothingToSendAgain() throws IOException {
    Disk disk = FolderDisk.at(folder);
    writeOld(disk, 0, Watermarks.NONE);
    writeOld(disk, 1, new Watermarks(1, 1));

    assertThat(UnprovenRecords.copies(disk, UNIT)).isEmpty();
  }

  private static void writeOld(Disk disk, int start, Watermarks watermarks) throws IOException {
    try (Segment segment = Segment.create(disk, start)) {
      long offset = segment.write(0, new Frame.Header(UNIT, watermarks, log(start), null));
      segment.write(offset, new Frame.Body(watermarks, true, List.of(RECORD)));
    }
  }

  private static Peaks log(int size) {
    return Peaks.EMPTY.appendAll(FieldRecord.leafHashes(Collections.nCopies(size, RECORD)));
  }
}
