package muster.protocol.attach;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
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
      Dispersal dispersal, Attached attached, String draft, Consumer<Dispersal.Outcome> then) {}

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
      Consumer<Dispersal.Outcome> then) {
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
   * Rebuilds a file from an old coding, spreads it among today's hubs, and tells if that worked. It
   * goes on from the stripes that an earlier attempt has left.
   */
  void recode(Coding old, Consumer<Boolean> then) {
    String draft = "recode-" + old.name().text();
    long size = context.disk.size(draft);
    boolean resumes = size == old.file().size() || size % old.offset(1) == 0;
    if (!resumes) {
      drafts.delete(draft);
    }
    copy(old, resumes ? (int) Math.ceilDiv(size, old.offset(1)) : 0, draft, then);
  }

  @Nullable Grid serve(int hub, SendColumn request) {
    Running one = running.get(request.name());
    return one == null ? null : one.dispersal.serve(hub, request, supply);
  }

  /** The uplink goes to the oldest file that is not saved yet. */
  void tick() {
    List<Map.Entry<ShareName, Running>> all =
        running.entrySet().stream()
            .sorted(Comparator.comparing(each -> each.getValue().dispersal.isSaved()))
            .toList();
    for (Map.Entry<ShareName, Running> each : all) {
      Running one = each.getValue();
      drafts.use(one.draft, one.attached);
      Dispersal.Outcome outcome = one.dispersal.advance();
      if (outcome != null) {
        context.later(() -> one.then.accept(outcome));
      }
      if (outcome != null && outcome != Dispersal.Outcome.STALLED) {
        running.remove(each.getKey());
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
              if (grid != null) {
                drafts.delete(draft);
              }
              then.accept(false);
            }
          });
    } else if (!start(
        old.attached(),
        draft,
        Reason.NEEDED,
        () -> {},
        outcome -> {
          if (outcome != Dispersal.Outcome.STALLED) {
            drafts.delete(draft);
            then.accept(outcome == Dispersal.Outcome.SPREAD);
          }
        })) {
      drafts.delete(draft);
      then.accept(false);
    }
  }
}
