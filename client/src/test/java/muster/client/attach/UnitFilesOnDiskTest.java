package muster.client.attach;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import muster.client.outbox.Outbox;
import muster.proof.log.Attachment;
import muster.protocol.share.Attached;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnitFilesOnDiskTest {
  private static final long UNIT = 1L << 32;

  @TempDir private Path folder;

  @Test
  void theNoteOfAnAppendThatACrashCutShortIsDropped() throws IOException {
    try (Outbox outbox = Outbox.open(new MemoryDisk(1), UNIT, Long.MAX_VALUE)) {
      Attachments before = new Attachments(folder, UNIT, outbox);
      Attachment file = add(before);
      assertThat(before.note(new Attached(UNIT, 0, "road", file))).isTrue();
      assertThat(new Attachments(folder, UNIT, null).unsaved()).isEqualTo(1);
      assertThat(new Attachments(folder, UNIT, outbox).unsaved()).isZero();
    }
  }

  @Test
  void aFileStaysUntilItIsSavedForEveryKindAndRecordThatNamesIt() throws IOException {
    Attachments attachments = new Attachments(folder, UNIT, null);
    Attachment file = add(attachments);
    List<Attached> named =
        List.of(
            new Attached(UNIT, 0, "road", file),
            new Attached(UNIT, 1, "damage", file),
            new Attached(UNIT, 2, "road", file));
    for (Attached each : named) {
      assertThat(attachments.note(each)).isTrue();
    }
    for (Attached each : named) {
      assertThat(attachments.isSaved(file)).isFalse();
      assertThat(attachments.pathOf(file)).hasContent("pixels");
      attachments.saved(each, Math.max(2, each.position() + 1));
    }
    assertThat(attachments.isSaved(file)).isTrue();
    assertThat(folder.resolve(AttachmentFolder.NAME)).isEmptyDirectory();
  }

  @Test
  void aFileThatTheDiskRefusesIsWrittenOnceRoomIsMade() throws IOException {
    Attachments attachments = new Attachments(folder, UNIT, null);
    Path inTheWay = Files.createFile(folder.resolve(AttachmentFolder.NAME));
    attachments.whenDiskIsFull(() -> Files.delete(inTheWay));

    assertThat(attachments.note(new Attached(UNIT, 0, "road", add(attachments)))).isTrue();
  }

  private static Attachment add(Attachments attachments) throws IOException {
    return attachments.add(new ByteArrayInputStream("pixels".getBytes(UTF_8)), "image/png");
  }
}
