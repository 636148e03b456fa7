package muster.client.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No request is sent: each call stands in for a hub's answer. */
class HubRaceTest {
  private static final Duration NEVER = Duration.ofHours(1);

  private final List<HubConnection> hubs = new ArrayList<>();

  @BeforeEach
  void listSixtyHubs() throws IOException {
    while (hubs.size() < 60) {
      hubs.add(new HubConnection(new ApiAccess("http://hub.invalid", "", null), NEVER));
    }
  }

  @Test
  void theLastHubIsFoundIfAllOthersFail() throws IOException {
    var race =
        race(hub -> {
          if (hub.equals(hubs.getLast())) {
            return "complete";
          }
          throw hubs.indexOf(hub) % 2 == 0
              ? new IOException("down")
              : new ApiException(503, "busy");
        });

    assertThat(race.run().hub()).isSameAs(hubs.getLast());
  }

  @Test
  void aRefusedTokenIsNotTakenToOtherHubs() {
    var race =
        race(_ -> {
          throw new ApiException(401, "revoked");
        });

    assertThatThrownBy(race::run).hasMessage("revoked");
    assertThat(race.asked()).hasSize(1);
  }

  @Test
  void ifAFewMoreHubsAreNoBetterTheFirstKeepsItsReader() throws IOException {
    var race = race(_ -> "provisional");

    assertThat(race.run().hub()).isSameAs(hubs.getFirst());
    assertThat(race.asked()).hasSize(5);
  }

  @Test
  void aHubThatFailsItsProbeLosesAndItsLateAnswerIsClosed() throws IOException {
    var raceOver = new CompletableFuture<Closeable>();
    var closed = new CompletableFuture<Boolean>();
    var probes = new AtomicInteger();
    ReadConnection.Call<Boolean> probe =
        _ -> {
          if (probes.incrementAndGet() == 3) {
            throw new ApiException(503, "its disk hangs");
          }
          return true;
        };
    var race =
        new HubRace<Closeable>(
            hubs,
            new HubRace.Rules<>(_ -> true, probe, Duration.ofMillis(1), NEVER),
            hub -> hub.equals(hubs.getFirst()) ? raceOver.join() : () -> {});

    assertThat(race.run().hub()).isNotSameAs(hubs.getFirst());
    raceOver.complete(() -> closed.complete(true));
    assertThat(closed).succeedsWithin(Duration.ofMinutes(1));
  }

  @Test
  void anUnavailableHubIsAskedAgainWhileTheOthersAreSilent() throws IOException {
    var silence = new CompletableFuture<String>();
    var requests = new AtomicInteger();
    ReadConnection.Call<Boolean> probe =
        _ -> {
          throw new IOException("no answer");
        };
    var race =
        new HubRace<String>(
            hubs.subList(0, 2),
            new HubRace.Rules<>(_ -> true, probe, Duration.ofMillis(1), NEVER),
            hub -> {
              if (!hub.equals(hubs.getFirst())) {
                return silence.completeOnTimeout("too late", 1, TimeUnit.MINUTES).join();
              }
              if (requests.incrementAndGet() == 1) {
                throw new ApiException(503, "starting");
              }
              return "started";
            });

    assertThat(race.run().answer()).isEqualTo("started");
    silence.complete("too late");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/override-waits-a-minute-for-frozen-hubs.md",
      withExceptions = AssertionError.class)
  void silentHubsAreAwaitedSideBySide() throws IOException {
    var silence = new CompletableFuture<Integer>();
    var waits = new AtomicInteger();
    ReadConnection.Call<Boolean> probe =
        _ -> {
          waits.incrementAndGet();
          throw new IOException("no answer");
        };
    var race =
        new HubRace<Integer>(
            hubs.subList(0, 5),
            new HubRace.Rules<>(_ -> true, probe, Duration.ofMillis(100), NEVER),
            hub -> hub.equals(hubs.get(4)) ? waits.get() : silence.join());

    int waitsBeforeTheLastHub = race.run().answer();
    silence.complete(0);

    assertThat(waitsBeforeTheLastHub).isLessThanOrEqualTo(2);
  }

  @Test
  void aReplyThatBreaksOffGoesOnWhereItWas() throws IOException {
    byte[] whole = {1, 2, 3, 4, 5, 6, 7, 8};

    assertThat(breakingAfter(whole, 5, 2, 6, 9).readAllBytes()).isEqualTo(whole);
    assertThatThrownBy(breakingAfter(whole, 1, 2, 3, 4, 9)::readAllBytes)
        .isInstanceOf(BrokenReplyException.class);
  }

  private static ResumedReply breakingAfter(byte[] whole, Integer... lengths) throws IOException {
    Iterator<Integer> next = List.of(lengths).iterator();
    return new ResumedReply(() ->
        new ReplyStream(new ByteArrayInputStream(whole)) {
          private int left = next.next();

          @Override
          public int read(byte[] into, int offset, int length) throws IOException {
            if (left-- == 0) {
              throw new BrokenReplyException("reset", new IOException());
            }
            return in.read(into, offset, Math.min(1, length));
          }
        });
  }

  private HubRace<String> race(ReadConnection.Call<String> call) {
    return new HubRace<>(
        hubs, new HubRace.Rules<>("complete"::equals, _ -> true, NEVER, NEVER), call);
  }
}
