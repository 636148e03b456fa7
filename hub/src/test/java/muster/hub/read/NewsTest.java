package muster.hub.read;

import static muster.hub.index.CoveredNotes.LOGS;
import static muster.hub.index.CoveredNotes.ROSTER;
import static muster.hub.index.CoveredNotes.hub;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import muster.client.read.ChangeFilter;
import muster.hub.index.QueryIndex;
import muster.hub.index.feed.Outlines;
import muster.hub.index.kv.MemoryHome;
import muster.proof.log.Frontier;
import muster.protocol.view.Holdings;
import org.junit.jupiter.api.Test;

class NewsTest {
  private final News news = new News();

  @Test
  void itWakesOnlyTheFollowersOfItsKindsAndKeys() {
    news.note(1, "supply", "depot-3/water");

    assertThat(concerns(null, null, null)).isTrue();
    assertThat(concerns("supply", null, null)).isTrue();
    assertThat(concerns("supply", "depot-3/water", null)).isTrue();
    assertThat(concerns("supply", null, "depot-3/")).isTrue();
    assertThat(concerns("road", null, null)).isFalse();
    assertThat(concerns("supply", "depot-3/", null)).isFalse();
    assertThat(concerns("supply", null, "depot-2/")).isFalse();
    assertThat(news.concerns(new Subscription("t", List.of("road"), ChangeFilter.ALL))).isFalse();
  }

  @Test
  void keysThatItHasNoRoomForStillWakeTheirFollowers() {
    for (int key = 0; key < 5_000; key++) {
      news.note(1, "supply", "" + key);
    }
    assertThat(concerns("supply", "4999", null)).isTrue();
    assertThat(concerns("road", null, null)).isFalse();
  }

  @Test
  void itsSourcesAreTheLogsWithNewsOfAKindOrOfAny() {
    Subscription roads = new Subscription("t", null, ChangeFilter.ofKind("road"));
    NewsSources sources = new NewsSources();
    news.note(1, "supply", "water");
    news.note(2, "road", null);
    news.note(3, null, null);
    news.addTo(sources, 7);

    assertThat(sources.after(6, roads, 10)).containsExactlyInAnyOrder(2L, 3L);
    assertThat(sources.after(7, roads, 10)).isEmpty();
    assertThat(sources.after(6, roads, 1)).isNull();
    sources.forgetUpTo(8);
    assertThat(sources.after(7, roads, 10)).as("a look was missed").isNull();
    assertThat(sources.after(8, roads, 10)).isEmpty();
  }

  @Test
  void aNoteThatCompletesWhatACountCoversIsNewsOfThatSumAlone() {
    Holdings held = LOGS.holdings(hub(2, true));
    Frontier now = hub(2, true).frontier();
    try (QueryIndex index = QueryIndex.start(new MemoryHome())) {
      index.follow(held);
      assertThat(index.reaches(now, ROSTER, Duration.ofMinutes(1))).isTrue();
      News found =
          News.between(hub(1, true).frontier(), now, ROSTER, held, new Outlines())
              .withCompletedCovers(index, now, ROSTER);
      NewsSources sources = new NewsSources();
      found.addTo(sources, 1);

      Subscription supplies = new Subscription("t", null, ChangeFilter.ofKind("supply"));
      assertThat(found.concerns(supplies)).isTrue();
      assertThat(sources.after(0, supplies, 10)).containsExactly(ROSTER.units().getFirst().id());
      assertThat(found.concerns(new Subscription("t", null, ChangeFilter.ofKind("road"))))
          .isFalse();
    }
  }

  private boolean concerns(String kind, String key, String prefix) {
    var filter = new ChangeFilter(kind, key, prefix, null, 0, false);
    return news.concerns(new Subscription("t", null, filter));
  }
}
