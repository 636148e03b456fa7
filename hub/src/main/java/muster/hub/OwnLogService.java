package muster.hub;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import muster.proof.roster.UnitInfo;
import muster.protocol.node.Event;
import muster.protocol.view.HubView;
import muster.protocol.wire.Message;
import muster.protocol.wire.OwnLogMessage.OfUnit;
import org.jspecify.annotations.Nullable;

/** Shows a unit records of its own log, from a thread that may wait for the disk. */
final class OwnLogService implements AutoCloseable {
  private final Supplier<@Nullable HubView> views;
  private final BiConsumer<Long, Message> toSession;
  private final ExecutorService reader =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("own-logs").daemon().factory());

  /** A session's newest question takes the place of one that still waits. */
  private final Map<Long, OfUnit> askedBySession = new ConcurrentHashMap<>();

  OwnLogService(Supplier<@Nullable HubView> views, BiConsumer<Long, Message> toSession) {
    this.views = views;
    this.toSession = toSession;
  }

  /** Takes the messages that are for it, on the event loop, and passes other events on. */
  Consumer<Event> before(Consumer<Event> next) {
    Map<Long, Long> unitBySession = new HashMap<>();
    return event -> {
      switch (event) {
        case Event.FromUnit(long session, OfUnit asked) -> {
          if (Objects.equals(unitBySession.get(session), asked.unit())
              && askedBySession.put(session, asked) == null) {
            reader.execute(() -> answer(session));
          }
          return;
        }
        case Event.UnitUp(long session, long unit) -> unitBySession.put(session, unit);
        case Event.UnitDown(long session) -> unitBySession.remove(session);
        default -> {}
      }
      next.accept(event);
    };
  }

  @Override
  public void close() {
    reader.close();
  }

  private void answer(long session) {
    OfUnit asked = Objects.requireNonNull(askedBySession.remove(session));
    HubView view = views.get();
    if (view != null && !mayBeRevoked(asked.unit(), view)) {
      toSession.accept(session, asked.answerFrom(view.holdings()));
    }
  }

  /** A hub that is lost may have lost the revocation too, and one that is retired hears of none. */
  private static boolean mayBeRevoked(long id, HubView view) {
    UnitInfo unit = view.roster().unit(id);
    if (unit == null
        || unit.revoked()
        || view.standing().lost()
        || !view.roster().quorum().contains(view.hub())) {
      return true;
    }
    return view.holdings().rosterForked()
        && view.holdings().rosterBranches().stream()
            .map(branch -> branch.unitWithKey(unit.key()))
            .anyMatch(same -> same != null && same.revoked());
  }
}
