package muster.transport.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One hub of ten, with no queue on any link, while 3,000 records are made in a second. */
class FeedingChoiceTest {
  private static final int MADE_PER_SECOND = 3_000;
  private static final HubLoad IDLE = LinkState.UNMEASURED.own();
  private static final Map<Integer, HubLoad> PEERS =
      IntStream.range(1, 10).boxed().collect(Collectors.toMap(hub -> hub, _ -> IDLE));
  private static final LinkState LINKS = new LinkState(1e9, IDLE, PEERS);

  private final FeedingChoice choice = new FeedingChoice(0);
  private long nowMillis;
  private long stored;
  private long behind;

  @Test
  void aHubThatReturnsAndGainsGoesOnTakingPushes() {
    behind = 30_000;

    assertThat(feedingAfter(5_000, 4_000)).isEqualTo(Feeding.PUSHED);
  }

  @Test
  void aHubThatCanUseFewOfItsPushesStopsThem() {
    behind = 30_000;

    assertThat(feedingAfter(2_100, 300)).isEqualTo(Feeding.OUTRUN);
  }

  @Test
  void aHubThatIsMinutesBehindStopsPushesHoweverFewRecordsThatIs() {
    for (long second = 1; second <= 5; second++) {
      stored += 50;
      choice.review(
          LINKS, 1, 80, new FeedingChoice.Progress(stored, 20_000 - stored, true, 1_000 * second));
    }

    assertThat(choice.feeding()).isEqualTo(Feeding.CATCHING_UP);
  }

  @Test
  void pushesBeginAgainOnlyWhenPullsHaveDoneWhatTheyCan() {
    behind = 70_000;

    assertThat(feedingAfter(10_000, 9_000)).isEqualTo(Feeding.CATCHING_UP);
    assertThat(behind).isEqualTo(10_000);
    assertThat(feedingAfter(1_300, 9_000)).isEqualTo(Feeding.PUSHED);
  }

  @Test
  void aHubThatPullsKeepTwoSecondsBehindTakesPushesAgain() {
    behind = 70_000;
    assertThat(feedingAfter(3_000, 3_000)).isEqualTo(Feeding.CATCHING_UP);

    behind = 2 * MADE_PER_SECOND;
    assertThat(feedingAfter(2_500, MADE_PER_SECOND)).isEqualTo(Feeding.PUSHED);
  }

  @Test
  void aHubThatLagsWheneverItIsPushedToTriesThatSeldom() {
    LinkState lagging = new LinkState(1e9, new HubLoad(Feeding.PUSHED, 1e9, 0, 0, 2_000), PEERS);
    long pushedMillis = 0;
    for (nowMillis = 100; nowMillis <= 100_000; nowMillis += 100) {
      boolean pushed = choice.feeding() == Feeding.PUSHED;
      pushedMillis += pushed ? 100 : 0;
      stored += MADE_PER_SECOND / 10;
      choice.review(
          pushed ? lagging : LINKS, 1, 80, new FeedingChoice.Progress(stored, 0, true, nowMillis));
    }

    assertThat(pushedMillis).isBetween(10_000L, 20_000L);
  }

  @Test
  void aFewHundredRecordsAreFarWhilePullsFillAThinLink() {
    LinkState full = new LinkState(1e9, new HubLoad(Feeding.PUSHED, 1e9, 0, 200, 0), PEERS);
    for (long second = 1; second <= 20; second++) {
      choice.review(
          full, 1, 80, new FeedingChoice.Progress(20 * second, 500 - second, true, 1_000 * second));

      assertThat(choice.feeding()).isEqualTo(second > 1 ? Feeding.OUTRUN : Feeding.PUSHED);
    }
  }

  private Feeding feedingAfter(long millis, long storedPerSecond) {
    for (long endMillis = nowMillis + millis; nowMillis < endMillis; ) {
      nowMillis += 100;
      stored += storedPerSecond / 10;
      behind += (MADE_PER_SECOND - storedPerSecond) / 10;
      choice.review(LINKS, 1, 80, new FeedingChoice.Progress(stored, behind, true, nowMillis));
    }
    return choice.feeding();
  }
}
