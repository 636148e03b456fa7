package muster.hub.datagram;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Polls the lines that have news or whose time has come, and no others. Nearly every line has a
 * timer running, and looking at them all would cost more than a round's packets do.
 */
final class Agenda {
  /** One line's place. */
  static final class Item {
    private final LongSupplier poll;
    private boolean stirred;
    private long alarmAtMillis = Long.MAX_VALUE;

    /**
     * @param poll does what is due, and returns when more will be. An early call does no harm.
     */
    Item(LongSupplier poll) {
      this.poll = poll;
    }
  }

  private record Alarm(long atMillis, Item item) {}

  private final Queue<Item> stirred = new ArrayDeque<>();

  /** One that an earlier alarm has replaced stays until its time, and is then passed over. */
  private final Queue<Alarm> alarms =
      new PriorityQueue<>(Comparator.comparingLong(Alarm::atMillis));

  void stir(Item item) {
    if (!item.stirred) {
      item.stirred = true;
      stirred.add(item);
    }
  }

  /** Returns when it should next be called, if nothing is stirred before that. */
  long work(long nowMillis) {
    while (nextAlarmMillis() <= nowMillis) {
      Alarm alarm = alarms.remove();
      if (alarm.item().alarmAtMillis == alarm.atMillis()) {
        alarm.item().alarmAtMillis = Long.MAX_VALUE;
        stir(alarm.item());
      }
    }
    for (Item item = stirred.poll(); item != null; item = stirred.poll()) {
      item.stirred = false;
      long dueAtMillis = item.poll.getAsLong();
      if (dueAtMillis < item.alarmAtMillis) {
        item.alarmAtMillis = dueAtMillis;
        alarms.add(new Alarm(dueAtMillis, item));
      }
    }
    return nextAlarmMillis();
  }

  private long nextAlarmMillis() {
    Alarm next = alarms.peek();
    return next == null ? Long.MAX_VALUE : next.atMillis();
  }
}
