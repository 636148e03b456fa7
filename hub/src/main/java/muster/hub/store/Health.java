package muster.hub.store;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import muster.protocol.node.Event;

/** What is wrong with the disk, if anything, and the events that tell the hub. */
final class Health {
  /** Each kind has one cause at a time. */
  enum Trouble {
    COMMIT,
    SPACE,
    READ,
    DELETED,
    UPKEEP,
    WIPE
  }

  private final Map<Trouble, String> troubles = new EnumMap<>(Trouble.class);
  private volatile Consumer<Event> events = _ -> {};

  synchronized void listen(Consumer<Event> listener) {
    events = listener;
    if (!writable()) {
      listener.accept(new Event.DiskState(false));
    }
  }

  void synced(long mark) {
    events.accept(new Event.Synced(mark));
  }

  void damageFound() {
    events.accept(new Event.DamageFound());
  }

  synchronized void set(Trouble trouble, String cause) {
    boolean was = writable();
    troubles.put(trouble, cause);
    announce(was);
  }

  synchronized void clear(Trouble trouble) {
    boolean was = writable();
    troubles.remove(trouble);
    announce(was);
  }

  /** Derived files can wait: only the segments decide this. */
  synchronized boolean writable() {
    return troubles.keySet().stream()
        .allMatch(each -> each == Trouble.UPKEEP || each == Trouble.WIPE);
  }

  synchronized DiskTrouble trouble() {
    if (troubles.containsKey(Trouble.READ) || troubles.containsKey(Trouble.DELETED)) {
      return DiskTrouble.FAILING;
    }
    if (troubles.containsKey(Trouble.SPACE)) {
      return DiskTrouble.FULL;
    }
    return writable() ? DiskTrouble.NONE : DiskTrouble.FAILING;
  }

  synchronized List<String> causes() {
    return List.copyOf(troubles.values());
  }

  // Under the lock, so that the changes that two threads make are heard in order.
  private void announce(boolean was) {
    if (writable() != was) {
      events.accept(new Event.DiskState(!was));
    }
  }
}
