package muster.lab.load;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.lab.history.Read;
import muster.lab.load.EvidenceChecker.Checked;
import muster.lab.load.HubReader.Attempt;
import muster.lab.load.ReadPlan.Planned;
import muster.lab.scenario.NodeId;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import muster.proof.merge.Report;

/** Makes each planned read when it is due, on a thread of its own, however slow the last one is. */
public final class Readers {
  /** After this long without a proof, a cover read counts as infinite. */
  public static final long COVER_LIMIT_MILLIS = 30_000;

  public static final long LONGEST_WAIT_MILLIS = 10_000;
  public static final long RETRY_MILLIS = 20;
  private static final int MAX_READS_UNDER_WAY = 8_192;
  private static final int AUTHOR_RECORDS = 100;

  private final Script script;
  private final RunClock clock;
  private final Map<Integer, HubReader> hubs;
  private final Recorder recorder;
  private final TaskGroup crew;

  Readers(
      Script script,
      RunClock clock,
      Map<Integer, HubReader> hubs,
      Recorder recorder,
      TaskGroup crew) {
    this.script = script;
    this.clock = clock;
    this.hubs = hubs;
    this.recorder = recorder;
    this.crew = crew;
  }

  void play(List<Planned> plan) throws InterruptedException {
    for (Planned read : plan) {
      clock.sleepUntil(read.startMillis());
      if (script.isPointless(read)) {
        notSent(read, new Read.Skipped());
      } else if (crew.size() >= MAX_READS_UNDER_WAY + script.scenario().units()) {
        notSent(
            read, new Read.Failed("the reader has " + MAX_READS_UNDER_WAY + " reads under way"));
      } else {
        crew.start(() -> make(read));
      }
    }
  }

  private void notSent(Planned read, Read.Reply reply) {
    long due = read.dueMillis();
    recorder.add(new Read(read.purpose(), read.hub(), read.subject(), due, due, 0, reply));
  }

  private void make(Planned read) throws InterruptedException {
    switch (read.subject()) {
      case Read.Covering record -> cover(read, record);
      case Read.Key key when read.purpose() == Read.Purpose.COMPARE -> compare(read, key);
      case Read.Key key -> note(read, key, hub(read.hub()).ask(question(key), ReadOptions.RECENT));
      case Read.Log(int unit, int _) -> author(read, unit);
      case Read.Nothing nothing -> note(read, nothing, hub(read.hub()).sample());
    }
  }

  private void cover(Planned read, Read.Covering record) throws InterruptedException {
    HubReader hub = hub(read.hub());
    long byMillis = Math.min(read.dueMillis() + COVER_LIMIT_MILLIS, script.scenario().endMillis());
    boolean placed = script.isAtItsSerial(record.unit(), read.dueMillis());
    while (true) {
      long waitMillis = Math.clamp(byMillis - clock.nowMillis(), 1, LONGEST_WAIT_MILLIS);
      ReadOptions fresh = ReadOptions.RECENT.withFresh(Duration.ofMillis(waitMillis));
      Attempt attempt =
          hub.ask(null, placed ? fresh.covering(name(record.unit()), record.serial() + 1L) : fresh);
      boolean again =
          attempt.provisional()
              || (attempt.complete()
                  && !placed
                  && !reaches(hub, requireNonNull(attempt.checked()), record));
      if (!again || clock.nowMillis() >= byMillis) {
        note(read, record, attempt);
        return;
      }
      Thread.sleep(RETRY_MILLIS);
    }
  }

  /** Whether any branch of the frontier ends with this record or a later one. */
  private boolean reaches(HubReader hub, Checked proof, Read.Covering record)
      throws InterruptedException {
    Frontier frontier = proof.verdict().frontier();
    for (Entry tip : frontier.entriesOf(script.cluster().unitIds().get(record.unit()))) {
      Question last = Question.ofUnit(name(record.unit()), Math.max(0, tip.size() - 1));
      if (hub.ask(last, ReadOptions.RECENT.at(frontier)).results().stream()
          .anyMatch(result ->
              result instanceof Report report
                  && Workload.serialOf(report.content().valueText()) >= record.serial())) {
        return true;
      }
    }
    return false;
  }

  private void author(Planned read, int unit) throws InterruptedException {
    Attempt attempt =
        hub(read.hub()).ask(Question.lastOfUnit(name(unit), AUTHOR_RECORDS), ReadOptions.RECENT);
    Checked checked = attempt.checked();
    if (checked == null) {
      note(read, read.subject(), attempt);
      return;
    }
    long id = script.cluster().unitIds().get(unit);
    long size =
        checked.verdict().frontier().entriesOf(id).stream().mapToLong(Entry::size).max().orElse(0);
    // The checker then demands exactly the written records from here on, with no gap.
    note(read, new Read.Log(unit, (int) Math.max(0, size - AUTHOR_RECORDS)), attempt);
  }

  private void compare(Planned read, Read.Key key) throws InterruptedException {
    Attempt proved = hub(read.hub()).ask(null, ReadOptions.RECENT);
    hub(read.hub()).note(read.purpose(), new Read.Nothing(), read.startMillis(), proved);
    Checked checked = proved.checked();
    if (checked == null) {
      return;
    }
    ReadOptions then = ReadOptions.RECENT.at(checked.verdict().frontier());
    long dueMillis = Math.max(read.dueMillis(), clock.nowMillis());
    clock.sleepUntil(dueMillis);
    for (int index : IntStream.of(read.hub(), read.otherHub()).distinct().toArray()) {
      HubReader hub = hub(index);
      crew.start(() -> hub.note(read.purpose(), key, dueMillis, hub.ask(question(key), then)));
    }
  }

  private void note(Planned read, Read.Subject subject, Attempt attempt) {
    hub(read.hub()).note(read.purpose(), subject, read.dueMillis(), attempt);
  }

  private HubReader hub(int index) {
    return requireNonNull(hubs.get(index));
  }

  private static Question question(Read.Key key) {
    // Only the signed form of an answer is checked, so its rendering would go unread.
    return Question.ofKey(key.kind(), key.key()).canonicalOnly();
  }

  private static String name(int unit) {
    return NodeId.unit(unit).toString();
  }
}
