package muster.client.outbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.MaskedOrigin;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Retries;
import muster.testkit.KeyedRecords;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnsentRewriteTest {
  private static final long UNIT = 1L << 32;
  private static final int FROM = 2;
  private static final int RECORDS = 6;

  private final MemoryDisk disk = new MemoryDisk(1);
  private final List<FieldRecord> before = new ArrayList<>();
  private final List<FieldRecord> after = new ArrayList<>();
  private final List<RecordId> ids = new ArrayList<>();

  @BeforeEach
  void fillTwoFiles() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    try (Outbox outbox = open(disk)) {
      for (int n = 0; n < RECORDS; n++) {
        FieldRecord record = KeyedRecords.entry("casualty", "p1", n, n < 4 ? 550_000 : 9, random);
        outbox.append(List.of(record).iterator(), ids::add);
        before.add(record);
        after.add(n < FROM ? record : copy(record, ids.getLast()));
      }
      outbox.sync();
      outbox.markSaved(1);
    }
    assertThat(Segment.starts(disk)).hasSize(2);
  }

  @Test
  void theLogGoesOnFromTheCopiesAndKnowsTheOldEntries() throws IOException {
    try (Outbox outbox = open(disk)) {
      Entry oldEnd = Entry.of(UNIT, outbox.queued());
      replace(outbox);
      outbox.append(oldEnd, List.of(before.getLast()).iterator(), null);
      outbox.sync();
      after.add(before.getLast());

      assertThat(all(outbox)).isEqualTo(after);
      for (RecordId id : ids) {
        assertThat(outbox.place(new Entry(UNIT, id.position() + 1, id.root())))
            .isEqualTo(Lineage.ON_LOG);
        assertThat(outbox.place(new Entry(UNIT, id.position() + 2, id.root())))
            .isEqualTo(Lineage.OFF_LOG);
      }
    }
    try (Outbox again = open(disk.afterPowerCut())) {
      assertThat(all(again)).isEqualTo(after);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPowerCutOrAnErrorAtAnyCallLeavesOneLogOrTheOther(boolean cut) throws IOException {
    Set<Boolean> outcomes = new HashSet<>();
    for (int call = 0; ; call++) {
      MemoryDisk failing = disk.afterPowerCut();
      Outbox outbox = open(failing);
      long failAt = failing.calls() + call;
      if (cut) {
        failing.dieAtCall(failAt);
      } else {
        failing.failCall(failAt);
      }
      boolean done = replaces(outbox);
      boolean struck = failing.calls() >= failAt;
      if (!cut) {
        outbox.abort();
        failing.failCalls();
      }
      MemoryDisk left = cut || !struck ? failing.afterPowerCut() : failing;

      OutboxInspector.Sizes peeked = OutboxInspector.peek(left, UNIT);
      try (Outbox again = open(left)) {
        List<FieldRecord> log = all(again);
        assertThat(log).isIn(after, done ? after : before);
        assertThat(peeked).isEqualTo(new OutboxInspector.Sizes(RECORDS, 1, again.queued().root()));
        outcomes.add(log.equals(after));
        assertThat(ReplacedIds.read(left).current(ids.getLast()).isMasked())
            .isEqualTo(log.equals(after));
      }
      assertThat(left.list()).noneMatch(UnsentRewrite::owns);
      if (!struck) {
        break;
      }
    }
    assertThat(outcomes).hasSize(2);
  }

  @Test
  void aRequestIdHasTheDigestOfWhicheverRecordAPowerCutLeaves() throws IOException {
    FieldRecord plain =
        FieldRecord.of("casualty", "p1", Op.LOG, 0, "r1", List.of(), new byte[] {'1'}, new byte[0]);
    try (Outbox outbox = open(disk)) {
      outbox.append(List.of(plain).iterator(), null);
    }
    for (int call = 0; ; call++) {
      MemoryDisk failing = disk.afterPowerCut();
      Outbox outbox = open(failing);
      long failAt = failing.calls() + call;
      failing.dieAtCall(failAt);
      try {
        outbox.replaceFrom(
            RECORDS,
            (record, id) -> record.copyOf(id).withBlob(new byte[1]),
            ReplacedIds.read(failing));
        assertThat(outbox.digestOf("r1")).isNotEqualTo(Retries.digest(plain));
      } catch (IOException _) {
        // Either log may stand.
      }
      boolean struck = failing.calls() >= failAt;

      try (Outbox again = open(failing.afterPowerCut())) {
        assertThat(again.digestOf("r1")).isEqualTo(Retries.digest(all(again).getLast()));
      }
      if (!struck) {
        break;
      }
    }
  }

  private void replace(Outbox outbox) throws IOException {
    ReplacedIds replaced = ReplacedIds.read(disk);
    outbox.replaceFrom(
        FROM,
        (record, id) -> {
          replaced.add(id, copy(record, id).details().origin());
          return copy(record, id);
        },
        replaced);
  }

  private static FieldRecord copy(FieldRecord record, RecordId id) {
    return record.copyOf(MaskedOrigin.of(id, record, 1, 2));
  }

  private boolean replaces(Outbox outbox) {
    try {
      replace(outbox);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static List<FieldRecord> all(Outbox outbox) {
    List<FieldRecord> records = new ArrayList<>();
    while (records.size() < outbox.queued().size()) {
      records.addAll(outbox.read(records.size(), Long.MAX_VALUE, 8 << 20).records());
    }
    return records;
  }

  private static Outbox open(MemoryDisk disk) throws IOException {
    return Outbox.open(disk, UNIT, Long.MAX_VALUE);
  }
}
