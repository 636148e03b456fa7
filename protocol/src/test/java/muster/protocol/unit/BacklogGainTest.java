package muster.protocol.unit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogGainTest {
  private static final int RECORD_BYTES = 700;

  @Test
  void aBusyUnitCatchesUpThoughItsHubCanSpareNothing() {
    Backlog backlog = new Backlog();
    backlog.setPace(0, 60, 0);
    long queued = 5_000;
    long sent = 0;
    for (long millis = 0; millis < 12_000; millis += 20) {
      queued += 20;
      backlog.note(queued, sent, millis);
      long allowed = Math.min(queued - sent, backlog.allowedRecords(millis));
      int records = (int) Math.min(allowed, backlog.allowedBytes(64 << 10, millis) / RECORD_BYTES);
      var _ = backlog.sent(records, records * RECORD_BYTES, millis);
      sent += records;
      backlog.note(queued, sent, millis);
      if (millis == 4_000) {
        assertThat(queued - sent).as("it is paced").isGreaterThan(2_000);
      }
    }

    assertThat(queued - sent).isZero();
  }
}
