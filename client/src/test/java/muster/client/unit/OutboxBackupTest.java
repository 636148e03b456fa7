package muster.client.unit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import muster.client.input.RecordJson;
import muster.client.outbox.IdInUseException;
import muster.client.outbox.Outbox;
import muster.client.outbox.OutboxBackup;
import muster.client.outbox.OutboxInspector;
import muster.io.disk.Disk;
import muster.io.disk.FolderDisk;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutboxBackupTest {
  private static final long UNIT = 7;
  private static final int BACKUPS = 25;
  private static final int APPENDS_FOR_A_BACKUP = 4;

  @Test
  void eachBackupOfAnOutboxThatIsWrittenAndTrimmedHasAllThatWasQueued(@TempDir Path temp)
      throws Exception {
    Disk disk = FolderDisk.at(temp.resolve("live"));
    Semaphore turns = new Semaphore(0);
    try (Outbox live = Outbox.open(disk, UNIT, 8 << 20)) {
      FutureTask<?> writer =
          new FutureTask<>(() -> {
            for (int i = 0; i < BACKUPS * APPENDS_FOR_A_BACKUP; i++) {
              turns.acquire();
              long before = live.queued().size();
              live.append(Records.of("k" + i, 1 + i % 4, i % 3 * 200_000).iterator(), null);
              live.sync();
              live.markSaved(before);
            }
            return null;
          });
      new Thread(writer).start();

      for (int i = 0; i < BACKUPS; i++) {
        turns.release(APPENDS_FOR_A_BACKUP);
        Entry queued = Entry.of(UNIT, live.queued());
        Disk copy = new MemoryDisk(i);
        OutboxInspector.Sizes sizes = OutboxBackup.copy(disk, copy, UNIT);

        try (Outbox restored = Outbox.open(copy, UNIT, Long.MAX_VALUE)) {
          assertThat(restored.queued().size()).isEqualTo(sizes.queued());
          assertThat(restored.place(queued).isLost()).isFalse();
        }
      }
      writer.get();
    }
  }

  @Test
  void aBackupSurvivesAPowerCutAndKnowsWhichIdsAreUsed() throws IOException {
    MemoryDisk disk = new MemoryDisk(1);
    Outbox live = Outbox.open(disk, UNIT, Long.MAX_VALUE);
    live.append(List.of(delivery(5)).iterator(), null);
    live.sync();
    MemoryDisk copy = new MemoryDisk(2);
    OutboxBackup.copy(disk, copy, UNIT);

    Outbox restored = Outbox.open(copy.afterPowerCut(), UNIT, Long.MAX_VALUE);
    assertThat(restored.queued()).isEqualTo(live.queued());
    assertThatThrownBy(() -> restored.append(List.of(delivery(6)).iterator(), null))
        .isInstanceOf(IdInUseException.class);
  }

  @Test
  void anUnsavedRecordThatHasRottedInAnEarlierFileFailsTheBackup() throws IOException {
    MemoryDisk disk = new MemoryDisk(1);
    try (Outbox live = Outbox.open(disk, UNIT, Long.MAX_VALUE)) {
      for (int i = 0; i < 8; i++) {
        live.append(Records.of("k" + i, 1, 1_000_000).iterator(), null);
        live.sync();
      }
    }
    String first = disk.list().stream().filter(name -> name.startsWith("outbox-")).toList().get(0);
    byte[] rotten = disk.readAll(first);
    rotten[1_500_000] ^= 1;
    disk.replace(first, rotten);

    assertThatThrownBy(() -> OutboxBackup.copy(disk, new MemoryDisk(2), UNIT))
        .hasMessageContaining("damaged");
  }

  private static FieldRecord delivery(int amount) {
    return RecordJson.parse(
        "{\"kind\":\"n\",\"key\":\"k\",\"op\":\"add\",\"id\":\"a\",\"value\":" + amount + "}");
  }
}
