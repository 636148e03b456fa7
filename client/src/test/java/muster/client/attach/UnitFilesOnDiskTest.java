package muster.client.attach;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import muster.client.outbox.Outbox;
import muster.proof.codec.Encoder;
import muster.proof.log.Attachment;
import muster.proof.roster.ErasedKey;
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

  @Test
  void theNotesOfRelease040AreRead() throws IOException {
    AttachmentFolder files = new AttachmentFolder(folder);
    Attachment photo = files.add(new ByteArrayInputStream(new byte[9]), "image/png");
    Attachment empty = files.add(new ByteArrayInputStream(new byte[0]), "image/png");

    noteAs040(photo, false);
    assertThat(files.unsaved()).containsExactly(new Attached(UNIT, 0, "road", photo));
    noteAs040(photo, true);
    Attached.Erasable erasable = new Attached.Erasable(new ErasedKey(1, 2), 3);
    assertThat(files.unsaved()).containsExactly(new Attached(UNIT, 0, "road", photo, erasable));
    noteAs040(empty, true);
    assertThat(files.unsaved()).contains(new Attached(UNIT, 0, "road", empty));
  }

  private void noteAs040(Attachment file, boolean erasable) throws IOException {
    Encoder out = new Encoder().i64(UNIT).varint(0).text("road");
    file.write(out);
    out.u8(erasable ? 1 : 0);
    if (erasable) {
      out.i64(1).i64(2).i64(3);
    }
    Files.write(
        folder.resolve(AttachmentFolder.NAME).resolve(file.hash() + ".100000000-0.note"),
        out.toByteArray());
  }

  private static Attachment add(Attachments attachments) throws IOException {
    return attachments.add(new ByteArrayInputStream("pixels".getBytes(UTF_8)), "image/png");
  }
}
