package muster.hub.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import muster.client.read.ChangeFilter;
import org.junit.jupiter.api.Test;

class NewsTest {
  private final News news = new News();

  @Test
  void itWakesOnlyTheFollowersOfItsKindsAndKeys() {
    news.listener().keys().test("supply", "depot-3/water");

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
      news.listener().keys().test("supply", "" + key);
    }
    assertThat(concerns("supply", "4999", null)).isTrue();
    assertThat(concerns("road", null, null)).isFalse();
  }

  private boolean concerns(String kind, String key, String prefix) {
    var filter = new ChangeFilter(kind, key, prefix, null, 0, false);
    return news.concerns(new Subscription("t", null, filter));
  }
}
