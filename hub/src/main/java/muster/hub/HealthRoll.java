package muster.hub;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import muster.api.ApiJson;
import muster.client.read.HubHealth;
import muster.client.read.HubHealth.Report;
import muster.client.read.HubStatus;
import muster.hub.read.Reads;
import muster.proof.roster.HubInfo;
import muster.proof.roster.ReleaseLevel;
import muster.protocol.Moment;
import muster.protocol.node.Event;
import muster.protocol.view.HubView;
import muster.protocol.wire.ServiceMessage.AskHealth;
import muster.protocol.wire.ServiceMessage.TellHealth;
import org.jspecify.annotations.Nullable;

/** Asks all hubs how they are when an operator wants to know, so that an idle hub sends nothing. */
final class HealthRoll implements AutoCloseable {
  /** Less than Prometheus waits. An answer that comes later serves the next round. */
  private static final long WAIT_MILLIS = 3_000;

  private static final long REUSE_MILLIS = 1_000;
  private static final long KEEP_MILLIS = 60_000;

  private record Heard(Report report, long atMillis) {}

  private record Asked(long id, CompletableFuture<?> answered) {}

  private final RoutedMail mail;
  private final Supplier<Moment> clock;
  private final Supplier<@Nullable HubView> views;
  private final Random random = new SecureRandom();
  private final ExecutorService answerer =
      Executors.newSingleThreadExecutor(Thread.ofVirtual().name("health").factory());
  private final Map<Integer, Long> owed = new ConcurrentHashMap<>();
  private final Map<Integer, Asked> asked = new ConcurrentHashMap<>();
  private final Map<Integer, Heard> heard = new ConcurrentHashMap<>();
  private volatile @Nullable Reads reads;
  private @Nullable Heard own;
  private CompletableFuture<?> round = CompletableFuture.completedFuture(null);
  private long askedAtMillis = Long.MIN_VALUE / 2;

  HealthRoll(RoutedMail mail, Supplier<Moment> clock, Supplier<@Nullable HubView> views) {
    this.mail = mail;
    this.clock = clock;
    this.views = views;
  }

  void start(Reads serving) {
    reads = serving;
  }

  /** Takes the messages that are for it, on the event loop, and passes other events on. */
  Consumer<Event> before(Consumer<Event> next) {
    return event -> {
      switch (event) {
        case Event.FromPeer(int hub, AskHealth(long id)) -> {
          if (owed.put(hub, id) == null) {
            answerer.execute(() -> answer(hub));
          }
        }
        case Event.FromPeer(int hub, TellHealth(long id, String json)) -> {
          Asked question = asked.get(hub);
          if (question != null && question.id == id && asked.remove(hub, question)) {
            answerer.execute(() -> note(hub, json, question));
          }
        }
        default -> next.accept(event);
      }
    };
  }

  /** It waits a few seconds at most. */
  List<HubHealth> call(HubStatus self) {
    HubView view = Objects.requireNonNull(views.get());
    List<HubInfo> hubs =
        view.roster().quorum().hubs().stream().map(view.roster().hubs()::get).toList();
    if (view.roster().allows(ReleaseLevel.V0_5)) {
      askAll(hubs.stream().map(HubInfo::id).filter(mail::reaches).toList()).join();
    }
    List<HubHealth> roll = new ArrayList<>();
    for (HubInfo hub : hubs) {
      String reach =
          self.peers().stream()
              .filter(peer -> peer.name().equals(hub.name()))
              .map(HubStatus.Peer::reach)
              .findAny()
              .orElse(hub.id() == view.hub() ? "self" : "none");
      Heard last =
          hub.id() == view.hub() ? new Heard(Report.of(self), millis()) : heard.get(hub.id());
      boolean holds =
          last != null && millis() - last.atMillis < KEEP_MILLIS && !reach.equals("none");
      roll.add(
          new HubHealth(
              hub.name(), hub.region(), reach, holds ? Objects.requireNonNull(last).report : null));
    }
    return roll;
  }

  @Override
  public void close() {
    answerer.close();
  }

  /** Callers that come meanwhile, or soon after, share the round. */
  private synchronized CompletableFuture<?> askAll(List<Integer> hubs) {
    if (round.isDone() && millis() - askedAtMillis >= REUSE_MILLIS) {
      askedAtMillis = millis();
      List<CompletableFuture<?>> answers = new ArrayList<>();
      for (int hub : hubs) {
        Asked question = new Asked(random.nextLong(), new CompletableFuture<>());
        asked.put(hub, question);
        answers.add(question.answered);
        mail.send(hub, new AskHealth(question.id));
      }
      round =
          CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
              .completeOnTimeout(null, WAIT_MILLIS, TimeUnit.MILLISECONDS);
    }
    return round;
  }

  private void answer(int hub) {
    long id = Objects.requireNonNull(owed.remove(hub));
    try {
      if (reads != null && (own == null || millis() - own.atMillis >= REUSE_MILLIS)) {
        own = new Heard(Report.of(reads.status(false)), millis());
      }
      if (own != null) {
        mail.send(hub, new TellHealth(id, ApiJson.MAPPER.writeValueAsString(own.report)));
      }
    } catch (IOException | InterruptedException _) {
      // The hub is starting or stopping, and shows as one that did not answer.
    }
  }

  private void note(int hub, String json, Asked question) {
    try {
      Report report = ApiJson.MAPPER.readValue(json, Report.class);
      if (report != null && report.disk() != null && report.version() != null) {
        heard.put(hub, new Heard(report, millis()));
      }
    } catch (IOException _) {
      // A liar's nonsense is no answer.
    }
    question.answered.complete(null);
  }

  private long millis() {
    return clock.get().millis();
  }
}
