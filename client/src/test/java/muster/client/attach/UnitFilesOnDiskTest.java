package muster.client.attach;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import muster.client.outbox.Outbox;
import muster.proof.codec.Encoder;
import muster.proof.log.Attachment;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.roster.ErasedKey;
import muster.protocol.share.Attached;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
      attachments.saved(each, Math.max(2, each.position() + 1), 0);
    }
    assertThat(attachments.isSaved(file)).isTrue();
    assertThat(folder.resolve(AttachmentFolder.NAME)).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource({"road, 0, SAVED", "road, 7, UNSAVED", "damage, 0, UNSAVED"})
  void receiptsCountOnlyForTheirKindAndUntilALossIsDeclared(
      String kind, long lastLoss, FileState state) throws IOException {
    Attachments attachments = new Attachments(folder, UNIT, null);
    Attachment file = add(attachments);
    attachments.saved(new Attached(UNIT, 0, "road", file), 1, 0);

    attachments.setLastLoss(() -> lastLoss);

    List<Attached> asked = List.of(new Attached(UNIT, 0, kind, file));
    assertThat(attachments.isSaved(file)).isEqualTo(lastLoss == 0);
    assertThat(attachments.awaitStates(asked, Duration.ZERO).values()).containsExactly(state);
    assertThat(attachments.addAgain(asked, new ByteArrayInputStream("pixels".getBytes(UTF_8))))
        .isTrue();
    assertThat(Files.exists(attachments.pathOf(file))).isEqualTo(state == FileState.UNSAVED);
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
    assertThat(files.unsaved().files()).containsExactly(new Attached(UNIT, 0, "road", photo));
    noteAs040(photo, true);
    Attached.Erasable erasable = new Attached.Erasable(new ErasedKey(1, 2), 3);
    assertThat(files.unsaved().files())
        .containsExactly(new Attached(UNIT, 0, "road", photo, erasable));
    noteAs040(empty, true);
    assertThat(files.unsaved().files()).contains(new Attached(UNIT, 0, "road", empty));
  }

  @Test
  void aNoteIsMendedFromItsRecordWhicheverByteIsDamaged() throws IOException {
    try (Outbox outbox = Outbox.open(new MemoryDisk(1), UNIT, Long.MAX_VALUE)) {
      Attachments before = new Attachments(folder, UNIT, outbox);
      Attached noted = new Attached(UNIT, 0, "road", add(before));
      assertThat(before.note(noted)).isTrue();
      FieldRecord record =
          FieldRecord.of("road", "R", Op.SET, 0, "", List.of(), new byte[] {'1'}, new byte[0])
              .with(Details.NONE.withAttachments(List.of(noted.file())));
      outbox.append(List.of(record).iterator(), null);
      outbox.sync();

      Path note = folder.resolve(AttachmentFolder.NAME, NoteName.of(noted).text());
      byte[] sound = Files.readAllBytes(note);
      for (int at = 0; at < sound.length; at++) {
        byte[] damaged = sound.clone();
        damaged[at] ^= 1;
        Files.write(note, damaged);

        assertThat(new Attachments(folder, UNIT, null).unsaved(0, 2)).isOne();
        assertThat(new Attachments(folder, UNIT, outbox).ready(1)).containsExactly(noted);
        assertThat(note).hasBinaryContent(sound);
      }
    }
  }

  @Test
  void aNoteThatCannotBeExaminedDoesNotPassForSaved() throws IOException {
    Attached noted = new Attached(UNIT, 0, "road", add(new Attachments(folder, UNIT, null)));
    Path note = folder.resolve(AttachmentFolder.NAME, NoteName.of(noted).text());
    Files.createSymbolicLink(note, note);

    Attachments attachments = new Attachments(folder, UNIT, null);

    assertThat(attachments.unsaved()).isOne();
    assertThat(attachments.trouble()).contains("is damaged");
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
