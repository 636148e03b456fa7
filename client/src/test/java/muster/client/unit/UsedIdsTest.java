package muster.client.unit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import muster.client.input.RecordJson;
import muster.client.outbox.IdInUseException;
import muster.client.outbox.Outbox;
import muster.proof.log.FieldRecord;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;

/** An outbox refuses a different record under a used id, and no other, whatever befalls it. */
class UsedIdsTest {
  private static final long UNIT = 7;
  private static final long KEEP_ALL = Long.MAX_VALUE;

  private final MemoryDisk disk = new MemoryDisk(1);

  @Test
  void anIdOutlivesItsRecordInTheOutbox() throws IOException {
    try (Outbox outbox = Outbox.open(disk, UNIT, 0)) {
      append(outbox, records(0, 20_000, 1));
      append(outbox, Records.of("large", 5, 1_000_000));
      outbox.markSaved(outbox.queued().size());
    }
    assertThat(disk.list()).doesNotContain("outbox-" + "0".repeat(18));
    Outbox again = Outbox.open(disk.afterPowerCut(), UNIT, 0);
    for (int id = 0; id < 20_000; id += 97) {
      requireRefused(again, id);
    }
    append(again, records(0, 20_000, 1));
  }

  @Test
  void aRefusedAppendUsesUpNoId() throws IOException {
    Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL);
    append(outbox, records(0, 1, 1));
    assertThatThrownBy(() -> append(outbox, records(0, 5_000, 3).reversed()))
        .isInstanceOf(IdInUseException.class);
    assertThat(outbox.appended().size()).isEqualTo(1);
    append(outbox, records(1, 5_000, 1));
    requireRefused(outbox, 4_999);
  }

  @Test
  void idsAreFoundInAnOutboxThatHasNoTableOfThem() throws IOException {
    try (Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL)) {
      append(outbox, records(0, 10, 1));
    }
    disk.delete("used-ids");
    requireRefused(Outbox.open(disk, UNIT, KEEP_ALL), 9);
  }

  @Test
  void aPowerCutDoesNotTakeANewTableSoThatItsRecordsAreTrimmedUnnoted() throws IOException {
    for (int seed = 0; seed < 8; seed++) {
      MemoryDisk dying = new MemoryDisk(seed);
      append(Outbox.open(dying, UNIT, 0), records(0, 1, 1));
      MemoryDisk found = dying.afterPowerCut();
      try (Outbox outbox = Outbox.open(found, UNIT, 0)) {
        append(outbox, Records.of("large", 4, 1_000_000));
        outbox.markSaved(outbox.queued().size());
      }
      requireRefused(Outbox.open(found, UNIT, 0), 0);
    }
  }

  @Test
  void everyQueuedIdIsKnownAfterAPowerCutAtAnyStep() throws IOException {
    for (int call = 0; call < 150; call++) {
      MemoryDisk dying = new MemoryDisk(call);
      dying.dieAtCall(call);
      for (int session = 0; session < 2; session++) {
        try (Outbox outbox = Outbox.open(dying, UNIT, KEEP_ALL)) {
          int size = (int) outbox.queued().size();
          append(outbox, records(size, size + 3, 1));
          append(outbox, records(size + 3, size + 6, 1));
        } catch (IOException powerCut) {
          break;
        }
      }
      Outbox outbox = Outbox.open(dying.afterPowerCut(), UNIT, KEEP_ALL);
      int size = (int) outbox.queued().size();
      for (int id = 0; id < size; id++) {
        requireRefused(outbox, id);
      }
      append(outbox, records(0, 12, 1));
    }
  }

  @Test
  void rotInTheTableNeverRefusesARetry() throws IOException {
    try (Outbox outbox = Outbox.open(disk, UNIT, KEEP_ALL)) {
      append(outbox, records(0, 1, 1));
    }
    int size = disk.readAll("used-ids").length;
    disk.replace("used-ids", disk.readAll("used-ids"));
    for (int fromEdge = 0; fromEdge < 32; fromEdge++) {
      for (int offset : List.of(fromEdge, size - 1 - fromEdge)) {
        MemoryDisk rotten = disk.afterPowerCut();
        rotten.rot("used-ids", offset);
        Outbox outbox = Outbox.open(rotten, UNIT, KEEP_ALL);
        append(outbox, records(0, 1, 1));
        assertThat(outbox.queued().size()).isEqualTo(2);
      }
    }
  }

  private static void requireRefused(Outbox outbox, int id) {
    assertThatThrownBy(() -> append(outbox, records(id, id + 1, 2)))
        .isInstanceOf(IdInUseException.class)
        .hasMessageContaining("seq " + id + ",");
  }

  private static List<FieldRecord> records(int fromId, int toId, int amount) {
    return IntStream.range(fromId, toId)
        .mapToObj(id ->
            RecordJson.parse(
                "{\"kind\":\"n\",\"key\":\"k\",\"op\":\"add\",\"value\":%d,\"id\":%d}"
                    .formatted(amount, id)))
        .toList();
  }

  private static void append(Outbox outbox, List<FieldRecord> records) throws IOException {
    outbox.append(records.iterator(), null);
    outbox.sync();
  }
}
