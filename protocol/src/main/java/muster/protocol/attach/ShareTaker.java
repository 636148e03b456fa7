package muster.protocol.attach;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import muster.protocol.share.Coding;
import muster.protocol.share.ShareName;
import muster.protocol.wire.AttachmentMessage.KeepShare;

/** Fetches this hub's share of a certified coding from the hub that offers it, and syncs it. */
final class ShareTaker {
  private static final int MAX_FROM_A_HUB = 8;

  /**
   * A hub that broke off waits this long, so that it cannot keep others from offering the share.
   */
  private static final long PENALTY_MILLIS = 5_000;

  private final ShareContext context;
  private final OwnShares own;
  private final ShareRoom room;
  private final StripeSupply supply;
  private final Drafts drafts;
  private final Map<ShareName, Integer> takingFrom = new HashMap<>();
  private final Map<Integer, Long> barredUntilMillis = new HashMap<>();

  ShareTaker(
      ShareContext context, OwnShares own, ShareRoom room, StripeSupply supply, Drafts drafts) {
    this.drafts = drafts;
    this.context = context;
    this.own = own;
    this.room = room;
    this.supply = supply;
  }

  void offered(int hub, KeepShare offer) {
    Coding coding = offer.coding();
    ShareName name = coding.name();
    if (own.keepsSound(name)) {
      context.answer(hub, offer, _ -> {});
      return;
    }
    int column = name.isOn(context.roster) ? context.keepers(name).columnOf(context.self) : -1;
    OwnShares.Header header = new OwnShares.Header(column, coding);
    if (column < 0
        || context.hasErased(coding.attached())
        || takingFrom.containsKey(name)
        || Collections.frequency(takingFrom.values(), hub) >= MAX_FROM_A_HUB
        || context.millis < barredUntilMillis.getOrDefault(hub, Long.MIN_VALUE)
        || !room.fits(header.diskBytes() - context.disk.size(name.text()))
        || !coding.isCertified(context.roster)) {
      context.decline(hub, offer);
      return;
    }
    if (isLimited(offer) && !room.admits(coding.attached().unit(), header.diskBytes())) {
      context.answer(hub, offer, out -> out.u8(ShareOffers.OVER_LIMIT));
      return;
    }
    takingFrom.put(name, hub);
    int stripe = resume(header);
    if (stripe < 0) {
      end(hub, offer, false);
    } else {
      take(hub, offer, header, stripe);
    }
  }

  private boolean isLimited(KeepShare offer) {
    return offer.purpose() != KeepShare.Purpose.RESTORE && !own.isDamaged(offer.coding().name());
  }

  /** How many stripes an earlier attempt has left sound, or -1 if the draft cannot be written. */
  private int resume(OwnShares.Header header) {
    Coding coding = header.coding();
    String draft = coding.name().text();
    byte[] start = header.toBytes();
    long offset = start.length;
    int stripe = 0;
    boolean sound = Arrays.equals(start, context.disk.read(draft, 0, start.length));
    for (; sound && stripe < coding.stripes() && offset < context.disk.size(draft); stripe++) {
      byte[] column = context.disk.read(draft, offset, coding.stripe(stripe).columnBytes());
      sound = column != null && coding.hasColumn(stripe, header.column(), column);
      offset += coding.stripe(stripe).columnBytes();
    }
    if (sound) {
      return stripe;
    }
    return context.disk.delete(draft) && drafts.append(draft, coding.attached(), start) ? 0 : -1;
  }

  private void take(int hub, KeepShare offer, OwnShares.Header header, int stripe) {
    Coding coding = header.coding();
    String draft = coding.name().text();
    drafts.use(draft, coding.attached());
    if (stripe == coding.stripes()) {
      boolean isNew = isLimited(offer) && offer.purpose() == KeepShare.Purpose.NEW;
      boolean kept = !context.hasErased(coding.attached()) && own.commit(draft, header);
      if (kept && isNew) {
        context.host.keptNewShare(header.diskBytes());
      }
      end(hub, offer, kept);
      return;
    }
    supply.fetch(
        hub,
        coding,
        stripe,
        header.column(),
        column -> {
          if (column == null && hub != context.self) {
            barredUntilMillis.put(hub, context.millis + PENALTY_MILLIS);
          }
          if (column == null
              || !room.fits(column.getValue().length)
              || !drafts.append(draft, coding.attached(), column.getValue())) {
            end(hub, offer, false);
            return;
          }
          if (!context.serves(hub)) {
            context.host.callRetiredHubs();
          }
          take(hub, offer, header, stripe + 1);
        });
  }

  private void end(int hub, KeepShare offer, boolean kept) {
    takingFrom.remove(offer.coding().name());
    if (kept) {
      context.answer(hub, offer, _ -> {});
    } else {
      context.decline(hub, offer);
    }
  }
}
