package muster.protocol.attach;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import muster.proof.crypto.SigningKey;
import muster.protocol.attach.ShareOffers.Reason;
import muster.protocol.share.Attached;
import muster.protocol.share.Coding;
import muster.protocol.share.ShareName;
import muster.protocol.stripe.Grid;
import muster.protocol.wire.AttachmentMessage.SendColumn;
import org.jspecify.annotations.Nullable;

/** The files that this hub is spreading: units' uploads, and old ones that it codes again. */
final class Dispersals {
  private static final int MAX_RUNNING = 64;

  private record Running(
      Dispersal dispersal, Attached attached, String draft, Consumer<Dispersal.End> then) {}

  private final ShareContext context;
  private final StripeSupply supply;
  private final ShareRoom room;
  private final ShareOffers offers;
  private final Drafts drafts;
  private final SigningKey key;
  private final Map<ShareName, Running> running = new LinkedHashMap<>();

  Dispersals(
      ShareContext context,
      StripeSupply supply,
      ShareRoom room,
      ShareOffers offers,
      Drafts drafts,
      SigningKey key) {
    this.offers = offers;
    this.drafts = drafts;
    this.context = context;
    this.supply = supply;
    this.room = room;
    this.key = key;
  }

  /** False, and nothing is called, if it must be tried later. */
  boolean start(
      Attached attached,
      String draft,
      Reason reason,
      Runnable enoughKeep,
      Consumer<Dispersal.End> then) {
    ShareName name = attached.name(context.roster);
    if (running.size() >= MAX_RUNNING || running.containsKey(name)) {
      return false;
    }
    Dispersal.Offer offer = (hub, coding, kept) -> offers.offer(hub, coding, reason, kept);
    running.put(
        name,
        new Running(
            new Dispersal(context, key, attached, draft, offer, enoughKeep),
            attached,
            draft,
            then));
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
          drafts.delete(draft);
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
      drafts.use(one.draft, one.attached);
      Dispersal.End end = one.dispersal.advance();
      if (end != null) {
        all.remove();
        context.later(() -> one.then.accept(end));
      }
    }
  }

  private void copy(Coding old, int stripe, String draft, Consumer<Boolean> then) {
    if (stripe < old.stripes()) {
      supply.rebuild(
          old,
          stripe,
          grid -> {
            if (grid != null
                && room.fits(grid.stripe().bytes())
                && drafts.append(draft, old.attached(), grid.content())) {
              copy(old, stripe + 1, draft, then);
            } else {
              then.accept(false);
            }
          });
    } else if (!start(
        old.attached(),
        draft,
        Reason.NEEDED,
        () -> {},
        end -> then.accept(end == Dispersal.End.SPREAD))) {
      then.accept(false);
    }
  }
}
