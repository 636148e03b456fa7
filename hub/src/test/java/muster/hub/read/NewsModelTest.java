package muster.hub.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import muster.client.read.ChangeFilter;
import muster.client.read.FeedCursor;
import muster.hub.index.FeedQuestions;
import muster.hub.index.QueryIndex;
import muster.hub.index.RandomLogs;
import muster.hub.index.RandomLogs.Cut;
import muster.hub.index.feed.ChangeScan;
import muster.hub.index.feed.Interest;
import muster.hub.index.feed.Outlines;
import muster.hub.index.kv.MemoryHome;
import muster.proof.log.Frontier;
import muster.proof.log.UnitId;
import muster.proof.roster.Roster;
import muster.protocol.view.Holdings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A stream that reads only the logs with news for it gets the page that a scan of all would give.
 */
class NewsModelTest {
  private static final int SEEDS = Integer.getInteger("muster.seeds", 40);
  private static final int STEPS = 150;
  private static final List<ChangeFilter> FILTERS =
      List.of(
          ChangeFilter.ALL,
          ChangeFilter.ofKind("road"),
          ChangeFilter.ofKind("roads"),
          new ChangeFilter("road", "a", null, null, 0, false),
          new ChangeFilter("road", null, "b", null, 0, false));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void underForksRevocationsAndRecordsOfBothVersions(boolean withGrants) {
    int unconcerned = 0;
    int listed = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      RandomLogs logs = seed % 2 == 0 ? new RandomLogs(seed) : RandomLogs.withDetails(seed);
      List<Roster> rosters =
          withGrants ? logs.revocationsAndGrants(seed % 3) : logs.revocations(seed % 3);
      Outlines outlines = new Outlines();
      NewsSources sources = new NewsSources();
      Cut before = new Cut(logs.upTo(0).logs(), rosters.getFirst());
      try (QueryIndex index = QueryIndex.start(new MemoryHome())) {
        for (int look = 1; look < STEPS; look++) {
          Cut now =
              new Cut(
                  logs.grown(logs.grown(before)).logs(),
                  rosters.get(look * rosters.size() / STEPS));
          Holdings held = logs.holdings(now);
          Frontier from = before.frontier();
          Frontier to = now.frontier();
          index.follow(held);
          assertThat(index.reaches(to, now.roster(), Duration.ofMinutes(1))).isTrue();
          News news =
              News.between(from, to, now.roster(), held, outlines)
                  .withCompletedCovers(index, to, now.roster());
          news.addTo(sources, look);
          for (ChangeFilter filter : FILTERS) {
            Subscription follower = new Subscription("t", null, filter);
            boolean concerned = news.concerns(follower);
            Set<Long> units =
                new HashSet<>(concerned ? sources.after(look - 1, follower, 99) : Set.of());
            units.add(UnitId.ROSTER);

            var whole = scan(index, held, new Outlines(), follower, from, to, now.roster());
            var part =
                scan(
                    index,
                    held,
                    outlines,
                    follower,
                    FeedPages.partOf(from, units),
                    FeedPages.partOf(to, units),
                    now.roster());

            assertThat(part.records())
                .as("seed %d, look %d", seed, look)
                .isEqualTo(whole.records());
            assertThat(part.readAgain())
                .as("seed %d, look %d", seed, look)
                .isEqualTo(whole.readAgain());
            assertThat(concerned || !whole.readAgain()).isTrue();
            unconcerned += concerned ? 0 : 1;
            listed += whole.records().size();
          }
          before = now;
        }
      }
    }
    assertThat(unconcerned).isGreaterThan(SEEDS);
    assertThat(listed).isGreaterThan(SEEDS);
  }

  private static ChangeScan.Found scan(
      QueryIndex index,
      Holdings held,
      Outlines outlines,
      Subscription follower,
      Frontier from,
      Frontier to,
      Roster roster) {
    var interest = new Interest(follower::hasKind, follower.filter()::hasKey, _ -> true);
    var lookback =
        new ChangeScan.Lookback(
            ids -> !ids.isEmpty(),
            _ -> false,
            _ -> false,
            growths ->
                new FeedQuestions(index, held.frontier(), roster)
                    .anyCoverEndsIn(
                        growths,
                        interest.kinds(),
                        (_, sum) -> interest.matches(sum.kind(), sum.key())),
            (_, _) -> false);
    return new ChangeScan(held, outlines, FeedCursor.at(roster.cluster(), from), interest, 1_000)
        .upTo(to, roster, lookback);
  }
}
