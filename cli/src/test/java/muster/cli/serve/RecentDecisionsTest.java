package muster.cli.serve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import muster.api.ApiJson;
import muster.client.decision.Decision;
import muster.client.decision.Dispatcher;
import muster.client.decision.Ruling;
import muster.client.decision.Terms;
import muster.client.outbox.IdInUseException;
import muster.proof.roster.Erasures;
import org.junit.jupiter.api.Test;

class RecentDecisionsTest {
  private final AtomicLong decided = new AtomicLong();
  private Instant now = Instant.EPOCH;
  private Erasures erasures = Erasures.NONE;
  private final RecentDecisions recent = new RecentDecisions(() -> now, () -> erasures);

  private static Terms terms(String ref) {
    return Terms.parse(ref, List.of("road:R12:state=open"), List.of(), List.of(), null);
  }

  private Dispatcher.Recorded decide() throws IOException {
    Decision go =
        ApiJson.MAPPER.readValue("{\"verdict\":\"go\",\"one_hub\":false}", Decision.class);
    long position = decided.getAndIncrement();
    return new Dispatcher.Recorded(
        new Ruling(go, 0, null, List.of(TextNode.valueOf("Secret")), List.of(), List.of()),
        position,
        position + 1);
  }

  @Test
  void requestsWithOneIdAreDecidedOnce() throws Exception {
    Callable<Long> ask = () -> recent.once("a", terms("T"), this::decide).from();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(threads.invokeAll(Collections.nCopies(50, ask)))
          .allMatch(one -> one.resultNow() == 0);
    }
    assertThatThrownBy(() -> recent.once("a", terms("U"), this::decide))
        .isInstanceOf(IdInUseException.class);
    assertThat(recent.once("b", terms("T"), this::decide).from()).isEqualTo(1);
    assertThat(recent.once(null, terms("T"), this::decide).from()).isEqualTo(2);
    assertThat(recent.once(null, terms("T"), this::decide).from()).isEqualTo(3);
  }

  @Test
  void noIdIsForgottenEarlyHoweverManyFollow() throws IOException {
    RecentDecisions.Made first = recent.once("a", terms("T"), this::decide);

    assertThatThrownBy(
            () -> {
              for (int id = 0; id < RecentDecisions.MAX_CHARS / 100; id++) {
                recent.once("other " + id, terms("T"), this::decide);
              }
            })
        .hasMessageContaining("Nothing was decided");

    assertThat(decided.get()).isGreaterThan(10_000);
    assertThat(recent.once("a", terms("T"), this::decide)).isEqualTo(first);
    now = now.plus(RecentDecisions.LIFE);
    assertThat(recent.once("b", terms("T"), this::decide).from()).isEqualTo(decided.get() - 1);
  }

  @Test
  void whatWasReadIsNotGivenAgainAfterAnErasure() throws IOException {
    RecentDecisions.Made made = recent.once("a", terms("T"), this::decide);
    assertThat(recent.ruling(made).toString()).contains("go", "Secret");

    erasures = new Erasures(Set.of(), Map.of("road", 1L));

    assertThat(recent.ruling(made).toString()).contains("go").doesNotContain("Secret");
  }

  @Test
  void neitherAFailureNorAnOldGoIsGivenAgain() throws IOException {
    RecentDecisions.Deciding failing =
        () -> {
          throw new IOException("full");
        };
    assertThatThrownBy(() -> recent.once("a", terms("T"), failing)).hasMessage("full");
    assertThat(recent.find("a")).isNull();
    assertThat(recent.once("a", terms("T"), this::decide)).isEqualTo(recent.find("a"));

    now = now.plus(RecentDecisions.LIFE);

    assertThat(recent.find("a")).isNull();
    assertThat(recent.once("a", terms("T"), this::decide).from()).isEqualTo(1);
  }
}
