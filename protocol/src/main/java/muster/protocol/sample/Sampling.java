package muster.protocol.sample;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import muster.protocol.stripe.Certificate;

/**
 * One sampling of one stripe. A roll call fixes who is asked before any cell is named, so hubs that
 * are down cost no samples. One stage of samples is enough if every hub passes. Otherwise each
 * stage doubles the samples of the hubs that are left, until the odds are met or too few are.
 */
final class Sampling {
  /** Whether the odds were met, and which hubs answered the roll call. */
  record Outcome(boolean met, List<Integer> present, StripeFinding.Tally tally) {}

  /**
   * With so many more than are needed, one cell from each meets the bound even if one hub fails.
   */
  private static final int EXTRA_HUBS = 26;

  private static final long MOMENT_MILLIS = 20;
  private static final long STRAGGLER_MILLIS = 750;

  private final SampleContext sampleContext;
  private final PendingRequests calls;
  private final StoppingRule odds;
  private final Certificate certificate;
  private final List<Integer> keepers;
  private final Consumer<Outcome> then;
  private final List<Integer> passing = new ArrayList<>();
  private final List<Long> stageCalls = new ArrayList<>();
  private final Deque<Integer> reserves = new ArrayDeque<>();
  private int stage;
  private long stageAtMillis;
  private long giveUpAtMillis = Long.MAX_VALUE;
  private int waiting;
  private List<Integer> present = List.of();
  private int cells;
  private long bytes;

  Sampling(
      SampleContext sampleContext,
      PendingRequests calls,
      StoppingRule odds,
      Certificate certificate,
      Consumer<Outcome> then) {
    this.sampleContext = sampleContext;
    this.calls = calls;
    this.odds = odds;
    this.certificate = certificate;
    this.keepers = certificate.layout(sampleContext.roster()).keepers();
    this.then = then;
  }

  void start() {
    stageAtMillis = sampleContext.millis();
    int needed = certificate.stripe().needed();
    List<Integer> columns =
        new ArrayList<>(
            IntStream.range(0, keepers.size())
                .filter(column -> sampleContext.reaches(keepers.get(column)))
                .boxed()
                .toList());
    Collections.shuffle(columns, sampleContext.random());
    // A data column is the least work for a hub that has yet to compute it.
    columns.sort(Comparator.comparing(column -> column >= needed));
    reserves.addAll(columns);
    callReserves(needed + EXTRA_HUBS);
    calls.after(STRAGGLER_MILLIS, () -> callReserves(reserves.size()));
    if (waiting == 0) {
      endStage();
    }
  }

  /** Adds hubs to the roll call, while that lasts. */
  private void callReserves(int count) {
    for (int called = 0; called < count && !reserves.isEmpty(); called++) {
      ask(reserves.remove(), 0);
    }
  }

  private void ask(int column, int count) {
    List<Integer> secret =
        sampleContext.random().ints(count, 0, certificate.stripe().cells()).boxed().toList();
    waiting++;
    cells += count;
    long id =
        calls.ask(
            keepers.get(column),
            PendingRequests.PATIENT_MILLIS,
            new PendingRequests.Wanted(certificate, column, secret, false),
            answer -> {
              bytes += answer.bytes();
              if (answer.passes()) {
                passing.add(column);
              } else if (!answer.timedOut() || !sampleContext.reaches(keepers.get(column))) {
                callReserves(1);
              }
              if (--waiting == 0) {
                endStage();
              } else {
                hurryStragglers();
              }
            });
    stageCalls.add(id);
  }

  /**
   * To fail a hub early never loosens the bound, but it could make healthy data look at risk. So
   * slow hubs get a moment if they would change nothing, a while if the others can do without them,
   * and otherwise all their time.
   */
  private void hurryStragglers() {
    int needed = certificate.stripe().needed();
    int passed = passing.size();
    if (passed < needed + sampleContext.roster().quorum().liars()) {
      return;
    }
    boolean changeNothing =
        stage == 0
            ? odds.samplesBy(passed, needed, 1) == odds.samplesBy(passed + waiting, needed, 1)
            : odds.isMet(present.size(), passed, needed, stage);
    long tookMillis = sampleContext.millis() - stageAtMillis;
    long graceMillis =
        changeNothing ? MOMENT_MILLIS + tookMillis / 2 : STRAGGLER_MILLIS + 2 * tookMillis;
    if (sampleContext.millis() + graceMillis < giveUpAtMillis) {
      giveUpAtMillis = sampleContext.millis() + graceMillis;
      int hurried = stage;
      calls.after(
          graceMillis,
          () -> {
            if (stage == hurried) {
              List.copyOf(stageCalls).forEach(calls::giveUp);
            }
          });
    }
  }

  private void endStage() {
    int needed = certificate.stripe().needed();
    if (stage == 0) {
      reserves.clear();
      present = passing.stream().map(keepers::get).toList();
    }
    int asked = present.size();
    boolean met = stage > 0 && odds.isMet(asked, passing.size(), needed, stage);
    int more = odds.samplesBy(asked, needed, stage + 1) - odds.samplesBy(asked, needed, stage);
    if (met || passing.size() < needed || more == 0) {
      then.accept(
          new Outcome(met, present, new StripeFinding.Tally(asked, passing.size(), cells, bytes)));
      return;
    }
    stage++;
    stageAtMillis = sampleContext.millis();
    stageCalls.clear();
    giveUpAtMillis = Long.MAX_VALUE;
    List<Integer> next = List.copyOf(passing);
    passing.clear();
    next.forEach(column -> ask(column, more));
  }
}
