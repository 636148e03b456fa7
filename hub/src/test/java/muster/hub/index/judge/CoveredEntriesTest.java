package muster.hub.index.judge;

import static java.util.Objects.requireNonNull;
import static muster.hub.index.CoveredNotes.LOGS;
import static muster.hub.index.CoveredNotes.ROSTER;
import static muster.hub.index.CoveredNotes.hub;
import static org.assertj.core.api.Assertions.assertThat;

import muster.client.read.FeedCursor;
import muster.hub.index.Index;
import muster.hub.index.IndexTest;
import muster.hub.index.RandomLogs.Cut;
import muster.hub.index.feed.ChangeScan;
import muster.hub.index.feed.Interest;
import muster.hub.index.feed.Outlines;
import muster.hub.index.kv.MemoryHome;
import org.junit.jupiter.api.Test;

class CoveredEntriesTest {
  @Test
  void onlyTheRecordThatCompletesTheEntryHasTheSumsFollowersReadAgain() {
    assertThat(page("supply", at(hub(0, true)), hub(1, true)).readAgain()).isFalse();
    assertThat(page("supply", at(hub(1, true)), hub(2, true)).readAgain()).isTrue();
    assertThat(page("supply", at(hub(0, true)), hub(3, true)).readAgain()).isTrue();
    assertThat(page("supply", at(hub(2, true)), hub(3, true)).readAgain()).isFalse();
    assertThat(page("road", at(hub(1, true)), hub(2, true)).readAgain()).isFalse();
    assertThat(page("supply", at(hub(1, false)), hub(2, false)).readAgain()).isFalse();
  }

  @Test
  void anEntryThatWasCompletedAtAHubWithoutTheCountIsToldOnceTheCountIsThere() {
    ChangeScan.Found behind = page("supply", at(hub(1, true)), hub(2, false));
    assertThat(behind.heldBack()).isNotEmpty();
    FeedCursor moved = FeedCursor.parse(page("supply", behind.next(), hub(2, false)).next().text());

    ChangeScan.Found whole = page("supply", moved, hub(2, true));
    assertThat(whole.readAgain()).isTrue();
    assertThat(page("supply", whole.next(), hub(3, true)).readAgain()).isFalse();
    assertThat(page("road", moved, hub(2, true)).readAgain()).isFalse();
  }

  private FeedCursor at(Cut hub) {
    return FeedCursor.at(ROSTER.cluster(), hub.frontier());
  }

  /** The index is ahead of the frontier. */
  private ChangeScan.Found page(String kind, FeedCursor from, Cut hub) {
    Interest interest = new Interest(kind::equals, null, _ -> true);
    try (Index index = LOGS.index(new MemoryHome())) {
      IndexTest.catchUp(index, LOGS.holdings(hub(3, true)));
      var lookback =
          new ChangeScan.Lookback(
              _ -> false,
              _ -> false,
              _ -> false,
              growths ->
                  requireNonNull(
                      index.read(
                          hub.frontier(),
                          ROSTER,
                          source ->
                              CoveredEntries.anyEndsIn(
                                  source, growths, kind::equals, (_, _) -> true))),
              (_, _) -> false);
      return new ChangeScan(LOGS.holdings(hub), new Outlines(), from, interest, 100)
          .upTo(hub.frontier(), ROSTER, lookback);
    }
  }
}
