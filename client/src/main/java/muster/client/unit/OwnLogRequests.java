package muster.client.unit;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.ReentrantLock;
import muster.proof.log.Entry;
import muster.protocol.unit.Progress;
import muster.protocol.unit.UnitEvent;
import muster.protocol.unit.UnitNode;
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
  private volatile @Nullable TellRecords told;

  OwnLogRequests(long unit, Driver driver) {
    this.unit = unit;
    this.driver = driver;
  }

  void receive(TellRecords answer) {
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
      TellRecords answer = link < 0 ? null : askOnce(link, question, deadline);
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

  private @Nullable TellRecords askOnce(long link, AskRecords question, Deadline deadline)
      throws IOException {
    asking.lock();
    try {
      told = null;
      driver.send(link, question);
      driver.await(node -> answerTo(question) != null || node.link() != link, deadline.left());
      return answerTo(question);
    } finally {
      asking.unlock();
    }
  }

  private @Nullable TellRecords answerTo(AskRecords question) {
    TellRecords last = told;
    return last != null && last.asked().equals(question) ? last : null;
  }
}
