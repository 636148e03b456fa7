package muster.protocol.attach;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import muster.proof.crypto.SigningKey;
import muster.protocol.share.Attached;
import muster.protocol.share.Coding;
import muster.protocol.share.ShareName;
import muster.protocol.stripe.Grid;
import muster.protocol.wire.AttachmentMessage.SendColumn;
import org.jspecify.annotations.Nullable;

/** The files that this hub is spreading: units' uploads, and old ones that it codes again. */
final class Dispersals {
  private static final int MAX_RUNNING = 64;

  private record Running(Dispersal dispersal, Consumer<Dispersal.End> then) {}

  private final ShareContext context;
  private final StripeSupply supply;
  private final ShareRoom room;
  private final SigningKey key;
  private final Map<ShareName, Running> running = new LinkedHashMap<>();

  Dispersals(ShareContext context, StripeSupply supply, ShareRoom room, SigningKey key) {
    this.context = context;
    this.supply = supply;
    this.room = room;
    this.key = key;
  }

  /** False, and nothing is called, if it must be tried later. */
  boolean start(
      Attached attached, String draft, Runnable enoughKeep, Consumer<Dispersal.End> then) {
    ShareName name = attached.name(context.roster);
    if (running.size() >= MAX_RUNNING || running.containsKey(name)) {
      return false;
    }
    running.put(name, new Running(new Dispersal(context, key, attached, draft, enoughKeep), then));
    return true;
  }

  /**
   * Rebuilds a file from an old coding, spreads it among today's hubs, and tells if that worked.
   */
  void recode(Coding old, Consumer<Boolean> then) {
    String draft = "recode-" + Long.toHexString(context.random.nextLong());
    copy(
        old,
        0,
        draft,
        spread -> {
          context.disk.delete(draft);
          then.accept(spread);
        });
  }

  @Nullable Grid serve(int hub, SendColumn request) {
    Running one = running.get(request.name());
    return one == null ? null : one.dispersal.serve(hub, request, supply);
  }

  void tick() {
    for (Iterator<Running> all = running.values().iterator(); all.hasNext(); ) {
      Running one = all.next();
      Dispersal.End end = one.dispersal.advance();
      if (end != null) {
        all.remove();
        context.later(() -> one.then.accept(end));
      }
    }
  }

  private void copy(Coding old, int stripe, String draft, Consumer<Boolean> then) {
    context.use(draft);
    if (stripe < old.stripes()) {
      supply.rebuild(
          old,
          stripe,
          grid -> {
            if (grid != null
                && room.admits(old.attached().unit(), grid.stripe().bytes())
                && context.disk.append(draft, grid.content())) {
              copy(old, stripe + 1, draft, then);
            } else {
              then.accept(false);
            }
          });
    } else if (!start(
        old.attached(), draft, () -> {}, end -> then.accept(end == Dispersal.End.SPREAD))) {
      then.accept(false);
    }
  }
}
