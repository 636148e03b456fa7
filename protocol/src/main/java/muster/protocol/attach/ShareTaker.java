package muster.protocol.attach;

import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import muster.protocol.share.Coding;
import muster.protocol.share.ShareName;
import muster.protocol.wire.AttachmentMessage.KeepShare;
import org.jspecify.annotations.Nullable;

/**
 * Fetches this hub's shares of certified codings from the hubs that offer them, as many at a time
 * as its downlink has room for, and syncs them.
 */
final class ShareTaker {
  private static final int MAX_FROM_A_HUB = 8;

  /** A hub that takes longer over a column makes way for another, which then has twice as long. */
  private static final long FIRST_TENURE_MILLIS = 20_000;

  private final ShareContext context;
  private final OwnShares own;
  private final ShareRoom room;
  private final ColumnFetcher fetcher;
  private final Drafts drafts;
  private final SequencedMap<ShareName, Taking> takings = new LinkedHashMap<>();

  ShareTaker(
      ShareContext context, OwnShares own, ShareRoom room, ColumnFetcher fetcher, Drafts drafts) {
    this.drafts = drafts;
    this.context = context;
    this.own = own;
    this.room = room;
    this.fetcher = fetcher;
  }

  void offered(int hub, KeepShare offer) {
    Coding coding = offer.coding();
    ShareName name = coding.name();
    if (own.keepsSound(name)) {
      context.answer(hub, offer, _ -> {});
      return;
    }
    Taking known = takings.get(name);
    int column = name.isOn(context.roster) ? context.keepers(name).columnOf(context.self) : -1;
    OwnShares.Header header = new OwnShares.Header(column, coding);
    if (takings.values().stream().filter(it -> it != known && it.offers.containsKey(hub)).count()
        >= MAX_FROM_A_HUB) {
      context.decline(hub, offer);
    } else if (known != null) {
      known.add(hub, offer);
    } else if (column < 0
        || context.hasErased(coding.attached())
        || !room.fits(header.diskBytes() - context.disk.size(name.text()))
        || !coding.isCertified(context.roster)) {
      context.decline(hub, offer);
    } else if (isLimited(offer) && !room.admits(coding.attached().unit(), header.diskBytes())) {
      context.answer(hub, offer, out -> out.u8(ShareOffers.OVER_LIMIT));
    } else {
      Taking taking =
          new Taking(header, isLimited(offer) && offer.purpose() == KeepShare.Purpose.NEW);
      taking.add(hub, offer);
      takings.put(name, taking);
      tick();
    }
  }

  /** A unit waits for the shares of a new file, so those go first. */
  void tick() {
    List<Taking> all =
        takings.values().stream().sorted(Comparator.comparing(it -> !it.isNew)).toList();
    all.forEach(Taking::advance);
  }

  private boolean isLimited(KeepShare offer) {
    return offer.purpose() != KeepShare.Purpose.RESTORE && !own.isDamaged(offer.coding().name());
  }

  private final class Taking {
    final OwnShares.Header header;
    final Coding coding;
    final String draft;
    final boolean isNew;

    /** By hub. The first is the one that is being read. */
    final SequencedMap<Integer, KeepShare> offers = new LinkedHashMap<>();

    LinkTurns.@Nullable Turn turn;
    ColumnFetcher.@Nullable Fetch fetch;
    int stripe;
    long tenureMillis = FIRST_TENURE_MILLIS;
    long askedAtMillis;

    Taking(OwnShares.Header header, boolean isNew) {
      this.header = header;
      this.coding = header.coding();
      this.draft = coding.name().text();
      this.isNew = isNew;
    }

    void add(int hub, KeepShare offer) {
      KeepShare earlier = offers.put(hub, offer);
      if (earlier != null) {
        context.supersede(hub, earlier, offer);
      }
    }

    int source() {
      return offers.firstEntry().getKey();
    }

    void advance() {
      boolean isSlow = turn != null && context.millis - askedAtMillis > tenureMillis;
      if ((isSlow || !context.reaches(source()))
          && offers.keySet().stream().skip(1).anyMatch(context::reaches)) {
        do {
          offers.putLast(source(), offers.firstEntry().getValue());
        } while (!context.reaches(source()));
        tenureMillis *= isSlow ? 2 : 1;
        if (turn != null) {
          take(turn);
        }
      } else if (turn == null && context.reaches(source())) {
        turn = context.downlink.take(source(), coding.shareBytes(), !isNew);
        if (turn != null && (fetch != null || resume())) {
          take(turn);
        } else if (turn != null) {
          end(turn, false);
        }
      }
    }

    /** Goes past the stripes that an earlier attempt has left sound. False if it cannot write. */
    boolean resume() {
      byte[] start = header.toBytes();
      long offset = start.length;
      boolean sound = Arrays.equals(start, context.disk.read(draft, 0, start.length));
      for (; sound && stripe < coding.stripes() && offset < context.disk.size(draft); stripe++) {
        byte[] column = context.disk.read(draft, offset, coding.stripe(stripe).columnBytes());
        sound = column != null && coding.hasColumn(stripe, header.column(), column);
        offset += coding.stripe(stripe).columnBytes();
      }
      stripe = sound ? stripe : 0;
      return sound
          || (context.disk.delete(draft) && drafts.append(draft, coding.attached(), start));
    }

    void take(LinkTurns.Turn taken) {
      drafts.use(draft, coding.attached());
      if (stripe == coding.stripes()) {
        end(taken, !context.hasErased(coding.attached()) && own.commit(draft, header));
        return;
      }
      askedAtMillis = context.millis;
      ColumnFetcher.Fetch going =
          fetch != null ? fetch : fetcher.of(coding, stripe, header.column());
      fetch = going;
      going.from(source(), have -> moved(taken, going, have), column -> heard(taken, column));
    }

    void moved(LinkTurns.Turn taken, ColumnFetcher.Fetch going, int have) {
      if (!context.serves(source())) {
        context.host.callRetiredHubs();
      }
      taken.reach(coding.shareOffset(stripe) + have);
      if (taken.givesWay()) {
        going.stop();
        turn = null;
        takings.putLast(coding.name(), this);
      }
    }

    void heard(LinkTurns.Turn taken, ColumnFetcher.@Nullable Part column) {
      if (column == null && offers.size() > 1) {
        Map.Entry<Integer, KeepShare> failed = offers.pollFirstEntry();
        context.decline(failed.getKey(), failed.getValue());
        take(taken);
      } else if (column != null
          && room.fits(column.bytes().length)
          && drafts.append(draft, coding.attached(), column.bytes())) {
        stripe++;
        fetch = null;
        take(taken);
      } else {
        end(taken, false);
      }
    }

    void end(LinkTurns.Turn taken, boolean kept) {
      takings.remove(coding.name());
      taken.end(kept);
      if (kept && isNew) {
        context.host.keptNewShare(header.diskBytes());
      }
      offers.forEach((hub, offer) -> {
        if (kept) {
          context.answer(hub, offer, _ -> {});
        } else {
          context.decline(hub, offer);
        }
      });
      context.later(ShareTaker.this::tick);
    }
  }
}
