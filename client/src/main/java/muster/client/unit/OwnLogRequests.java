package muster.client.unit;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import muster.proof.log.Entry;
import muster.proof.log.Run;
import muster.proof.roster.Grants;
import muster.proof.tree.Peaks;
import muster.protocol.grant.Denials;
import muster.protocol.unit.Progress;
import muster.protocol.unit.Signer;
import muster.protocol.unit.UnitEvent;
import muster.protocol.unit.UnitNode;
import muster.protocol.wire.OwnLogMessage;
import muster.protocol.wire.OwnLogMessage.AskRecords;
import muster.protocol.wire.OwnLogMessage.TellRecords;
import org.jspecify.annotations.Nullable;

/** Asks the hub in use for records of the unit's own log, one question at a time. Thread-safe. */
final class OwnLogRequests implements LogReader.Hubs {
  private static final Duration ASK_AGAIN = Duration.ofMillis(250);

  /** A hub that is catching up has this many tries, before the unit goes to another. */
  private static final int MAX_USELESS_ANSWERS = 8;

  private final long unit;
  private final Driver driver;
  private final ReentrantLock asking = new ReentrantLock(true);
  private volatile @Nullable OwnLogMessage told;

  OwnLogRequests(long unit, Driver driver) {
    this.unit = unit;
    this.driver = driver;
  }

  void receive(OwnLogMessage answer) {
    told = answer;
  }

  @Override
  public Entry saved() {
    Progress progress = driver.ask(UnitNode::progress);
    return new Entry(unit, progress.saved(), progress.savedRoot());
  }

  /** It waits for a link only in a unit that has just opened, or when it has itself left a hub. */
  @Override
  public @Nullable TellRecords ask(AskRecords question, Deadline deadline) throws IOException {
    driver.await(UnitNode::hasAskedHubs, deadline.left());
    for (int tries = 1; !deadline.isOver(); tries++) {
      long link = driver.link();
      TellRecords answer =
          askOnce(
              link,
              question,
              deadline,
              () ->
                  told instanceof TellRecords last && last.asked().equals(question) ? last : null);
      if (answer == null || answer.isProved()) {
        return answer;
      }
      if (tries % MAX_USELESS_ANSWERS == 0) {
        driver.handle(new UnitEvent.Closed(link, "did not show this unit's records"));
        driver.await(node -> node.link() >= 0, deadline.left());
      } else {
        driver.await(_ -> false, deadline.leftUpTo(ASK_AGAIN));
      }
    }
    return null;
  }

  /**
   * The end of a branch at the hub in use that stops short of its head, or null if none is shown.
   */
  @Nullable Peaks endShortOfHead(Signer signer, Deadline deadline) throws IOException {
    return Objects.requireNonNullElse(ends(signer, deadline), List.<End>of()).stream()
        .filter(End::isShortOfHead)
        .map(End::log)
        .findFirst()
        .orElse(null);
  }

  /** Where a hub's copy of a branch ends. The unit has signed a head that covers it. */
  record End(Peaks log, boolean isShortOfHead) {}

  /** Of each branch at the hub in use, or null if no hub tells. */
  @Nullable List<End> ends(Signer signer, Deadline deadline) throws IOException {
    OwnLogMessage.TellEnds answer =
        askOnce(
            driver.link(),
            new OwnLogMessage.AskEnds(unit),
            deadline,
            () -> told instanceof OwnLogMessage.TellEnds last ? last : null);
    if (answer == null) {
      return null;
    }
    List<End> ends = new ArrayList<>();
    for (Run run : answer.ends()) {
      Peaks end = run.before();
      if (end != null && run.seal().seals(end) && signer.signed(run.head())) {
        ends.add(new End(end, end.size() < run.head().size()));
      }
    }
    return ends;
  }

  /** Whether a hub has judged so many records in this run, and by the unit's newest roster. */
  boolean hasJudged(long size) {
    return driver.denials().covers(size, driver.roster().size());
  }

  /** See {@link KnownDenials#rejects}. */
  boolean rejects(UnitStatus status, long from, long to) {
    Grants grants = driver.roster().grants(unit);
    return grants != null
        && status.grant() != null
        && driver.denials().rejects(status.grant(), from, to, grants);
  }

  /** The denials of an earlier state of the saved log, or null if the hub in use does not tell. */
  @Nullable Denials denialsAt(Entry log, Deadline deadline) throws IOException {
    OwnLogMessage.TellEarlierDenials answer =
        askOnce(
            driver.link(),
            new OwnLogMessage.AskEarlierDenials(log),
            deadline,
            () ->
                told instanceof OwnLogMessage.TellEarlierDenials last && last.log().equals(log)
                    ? last
                    : null);
    return answer == null ? null : answer.denials();
  }

  private <T> @Nullable T askOnce(
      long link, OwnLogMessage question, Deadline deadline, Supplier<@Nullable T> answer)
      throws IOException {
    if (link < 0) {
      return null;
    }
    asking.lock();
    try {
      told = null;
      driver.send(link, question);
      driver.await(node -> answer.get() != null || node.link() != link, deadline.left());
      return answer.get();
    } finally {
      asking.unlock();
    }
  }
}
