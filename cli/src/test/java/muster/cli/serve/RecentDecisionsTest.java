package muster.cli.serve;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import muster.api.ApiJson;
import muster.client.decision.Decision;
import muster.client.decision.Dispatcher;
import muster.client.decision.Ruling;
import muster.client.decision.Terms;
import muster.client.outbox.IdInUseException;
import org.junit.jupiter.api.Test;

class RecentDecisionsTest {
  private final AtomicLong decided = new AtomicLong();
  private Instant now = Instant.EPOCH;
  private final RecentDecisions recent = new RecentDecisions(() -> now);

  private static Terms terms(String ref) {
    return Terms.parse(ref, List.of("road:R12:state=open"), List.of(), List.of(), null);
  }

  private Dispatcher.Recorded decide() throws IOException {
    Decision go =
        ApiJson.MAPPER.readValue("{\"verdict\":\"go\",\"one_hub\":false}", Decision.class);
    long position = decided.getAndIncrement();
    return new Dispatcher.Recorded(
        new Ruling(go, 0, null, List.of(), List.of(), List.of()), position, position + 1);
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
