package muster.hub.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import muster.api.ApiJson;
import muster.client.read.Changes;
import muster.client.read.FeedCursor;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.hub.read.Overview.Feed;
import muster.hub.read.Overview.Start;
import muster.proof.crypto.Hash;
import org.junit.jupiter.api.Test;

class ChangeEventsTest {
  /** After this long, the manual has a follower connect again. */
  private static final Duration SILENCE = Duration.ofSeconds(30);

  @Test
  void aStreamThatCannotBeFreshStillSpeaksInTime() throws Exception {
    Map<String, String> fields =
        Map.of("status", Reading.PROVISIONAL, "cursor", FeedCursor.start(Hash.ZERO).text());
    Reading page = ApiJson.MAPPER.convertValue(fields, Reading.class);
    List<Duration> waits = new ArrayList<>();
    ChangeEvents events =
        new ChangeEvents(
            new Feed() {
              @Override
              public Changes page(Start start, ReadOptions options) {
                return next(options);
              }

              @Override
              public Changes next(ReadOptions options) {
                waits.add(options.fresh());
                return new Changes(page.withPage(List.of(), page.cursor()), true, true);
              }
            },
            new Start.Now(),
            ReadOptions.RECENT.withFresh(ReadOptions.MAX_FRESH),
            () -> {});

    for (int i = 0; i < 3; i++) {
      events.next().release();
    }

    assertThat(waits).hasSize(3).doesNotContainNull();
    assertThat(waits.stream().reduce(Duration.ZERO, Duration::plus)).isLessThan(SILENCE);
  }
}
