package muster.protocol.attach;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import muster.proof.crypto.Hash;
import muster.proof.roster.HubInfo;
import muster.protocol.attach.ShareCensus.Holders;
import muster.protocol.attach.ShareOffers.Reason;
import muster.protocol.share.Keepers;
import muster.protocol.share.ShareName;
import org.jspecify.annotations.Nullable;

/**
 * Goes round this hub's shares a page at a time, and learns which hubs have theirs. It offers those
 * that are lacking, codes again what today's hubs cannot keep safe, and drops what that replaces.
 */
final class ShareSweep {
  private static final int MAX_REPAIRS = 4;

  /** In one epoch, so that the loss of many files does not fill the log. */
  private static final int MAX_WARNINGS = 100;

  /** The rest between pages, for each hub that is asked, while there is nothing to mend. */
  private static final long REST_MILLIS = 200;

  /** A repair that takes longer goes on, but holds up no others. */
  private static final long REPAIR_MILLIS = 5_000;

  /** In place of a hub to offer a share to: the file is to be coded again. */
  private static final int RECODE = -1;

  /** It is {@code needed} if the file is not saved without it. */
  private record Repair(ShareName name, int hub, boolean needed) {}

  private final ShareContext context;
  private final OwnShares own;
  private final Dispersals dispersals;
  private final ShareOffers offers;
  private final ShareHandOver handOver;
  private final List<Repair> queued = new ArrayList<>();
  private final Map<Repair, Long> begunAtMillis = new HashMap<>();
  private final Set<Hash> warnedOf = new HashSet<>();
  private ShareName after;
  private int epoch = -1;
  private boolean counting;
  private long nextAtMillis;
  private boolean lapIsClean;

  /** Whether the lap has met a file that may have been saved, and waits for a hub that stays. */
  private boolean lapHasShortFile;

  private Unheard unheardInLap = Unheard.NOBODY;

  /** Null until a lap in this epoch has been clean. */
  private @Nullable Unheard ofCleanLap;

  private boolean outdated;

  ShareSweep(
      ShareContext context,
      OwnShares own,
      Dispersals dispersals,
      ShareOffers offers,
      ShareHandOver handOver) {
    this.offers = offers;
    this.handOver = handOver;
    this.context = context;
    this.own = own;
    this.dispersals = dispersals;
    this.after = ShareName.before(Hash.random(context.random));
  }

  /**
   * Null unless one lap in this epoch has listed every share, and found each earlier file saved, or
   * beyond rebuilding by the hubs that it heard.
   */
  @Nullable Unheard ofCleanLap() {
    return !outdated && epoch == context.roster.quorum().epoch() ? ofCleanLap : null;
  }

  /** Forgets what laps have found, since there are more shares now. */
  void beginAgain() {
    outdated = true;
  }

  void tick() {
    if ((outdated || epoch != context.roster.quorum().epoch()) && !counting) {
      outdated = false;
      epoch = context.roster.quorum().epoch();
      nextAtMillis = context.millis;
      ofCleanLap = null;
      warnedOf.clear();
      unheardInLap = Unheard.NOBODY;
      lapHasShortFile = false;
      lapIsClean = isAwaited();
      after = lapIsClean ? ShareName.LEAST : after;
    }
    repair();
    if (!counting
        && queued.isEmpty()
        && context.millis >= nextAtMillis
        && (context.serves(context.self) || isAwaited())) {
      nextPage();
    }
  }

  /** Whether somebody waits for a clean lap, or for one that hears more hubs. */
  private boolean isAwaited() {
    return ofCleanLap == null
        ? handOver.isUnderWay() || !context.serves(context.self)
        : !ofCleanLap.isEmpty() && !handOver.awaited().isEmpty();
  }

  private void nextPage() {
    ShareDisk.Listing listing = context.disk.shares(after, ShareCensus.PAGE);
    List<ShareName> page = listing.names();
    lapIsClean &= listing.whole();
    if (page.isEmpty()) {
      if (lapIsClean && (ofCleanLap == null || !unheardInLap.includes(ofCleanLap))) {
        ofCleanLap = unheardInLap;
      }
      if (lapIsClean && !lapHasShortFile) {
        handOver.sweptIn(epoch);
      }
      unheardInLap = Unheard.NOBODY;
      lapHasShortFile = false;
      nextAtMillis = context.millis + (after.equals(ShareName.LEAST) ? 1_000 : 0);
      lapIsClean = true;
      after = ShareName.LEAST;
      return;
    }
    after = page.getLast();
    counting = true;
    page.forEach(own::retry);
    ShareCensus.take(
        context,
        own,
        page,
        census -> {
          counting = false;
          page.forEach(name -> judge(name, census.of(name.hash())));
          Collections.shuffle(queued, context.random);
          nextAtMillis = context.millis + restMillis() + context.fullLinkRestMillis();
          own.scrubNext();
        });
  }

  private long restMillis() {
    if (isAwaited()) {
      return lapIsClean && ofCleanLap == null ? 0 : REST_MILLIS;
    }
    return REST_MILLIS * context.hubsInReach().size();
  }

  private void judge(ShareName name, Holders holders) {
    int savedInEpoch = holders.savedEpoch(name, context);
    // Only a later epoch replaces a coding, or hubs on two branches could each drop the other's.
    if (savedInEpoch > name.epoch()) {
      boolean _ = own.delete(name);
    } else if (name.isOn(context.roster)) {
      if (savedInEpoch < 0 && name.epoch() < epoch) {
        noteUnsaved(name, holders, context.keepers(name).needed(), name.epoch());
      }
      mend(name, holders, savedInEpoch < 0);
    } else if (savedInEpoch < 0) {
      rescue(name, holders);
    }
  }

  /** An upload that broke off leaves a few shares that nobody needs. Any other is waited for. */
  private void noteUnsaved(ShareName name, Holders holders, int needed, int firstEpoch) {
    int lacked = needed - holders.of(name).size();
    if (name.hash().equals(ShareCensus.EMPTY_FILE)) {
      return;
    }
    if (lacked <= 0 || own.isUnreadable(name)) {
      spoilLap();
    } else if (handOver.lossMayHide(lacked, firstEpoch, holders.certain())) {
      lapHasShortFile = true;
      List<Integer> silent = handOver.silentSince(firstEpoch, holders.certain());
      if (handOver.needsOnlyHubsThatStay(holders.of(name), firstEpoch, holders.certain())) {
        unheardInLap = unheardInLap.and(Unheard.staying(silent));
      } else {
        warnOfShortFile(name.hash(), silent);
        spoilLap();
      }
    } else if (handOver.silenceMayHide(lacked, firstEpoch, holders.certain())) {
      spoilLap();
    } else {
      noteLeftOver(lacked, handOver.silentSince(firstEpoch, holders.certain()));
    }
  }

  private void warnOfShortFile(Hash file, List<Integer> silent) {
    if (handOver.isUnderWay()
        && silent.stream().noneMatch(handOver::mayRun)
        && warnedOf.size() < MAX_WARNINGS
        && warnedOf.add(file)) {
      context.host.warn(
          ("The hand-over waits for the attachment %s, which has too few shares without %s."
                  + " Start what is stopped, or give the file up with a forced change of hubs.")
              .formatted(
                  file.hex(),
                  context.roster.hubs().stream()
                      .filter(hub -> silent.contains(hub.id()))
                      .map(HubInfo::name)
                      .collect(Collectors.joining(", "))));
    }
  }

  private void spoilLap() {
    lapIsClean = false;
    context.host.callRetiredHubs();
  }

  private void noteLeftOver(int lacked, List<Integer> silent) {
    if (silent.size() >= lacked) {
      unheardInLap = unheardInLap.and(new Unheard(silent, lacked));
      if (!handOver.awaited().isEmpty()) {
        context.host.callRetiredHubs();
      }
    }
  }

  /** A coding for the hubs of another branch has no keepers, so any holder codes the file again. */
  private void rescue(ShareName name, Holders holders) {
    OwnShares.Header header = own.header(name);
    if (header == null) {
      lapIsClean &= !own.isUnreadable(name);
      return;
    }
    noteUnsaved(name, holders, header.coding().needed(), 0);
    int have = holders.of(name).size();
    if (have >= header.coding().needed() && context.random.nextInt(have) == 0) {
      queued.add(new Repair(name, RECODE, true));
    }
  }

  private void mend(ShareName name, Holders holders, boolean unsaved) {
    Keepers keepers = context.keepers(name);
    Set<Integer> have = holders.of(name);
    // Shares that are damaged in different stripes can still mend each other.
    if (keepers.columnOf(context.self) >= 0 && (own.isDamaged(name) || hasOthersColumn(name))) {
      queued.add(new Repair(name, context.self, true));
    }
    if (have.size() < keepers.needed()) {
      return;
    }
    boolean recodes = !keepers.canSave() || (unsaved && lacksSpareKeepers(keepers, holders));
    long serving = have.stream().filter(context::serves).count();
    if (recodes && context.serves(context.self) && isPicked(serving)) {
      queued.add(new Repair(name, RECODE, true));
    }
    if (!context.serves(context.self) || (keepers.canSave() && !own.isSpreading(name))) {
      keepers.hubs().stream()
          .filter(hub -> hub != context.self && holders.heard().contains(hub))
          .filter(hub -> !have.contains(hub))
          .forEach(hub -> queued.add(new Repair(name, hub, unsaved)));
    }
  }

  private boolean isPicked(long amongHubs) {
    return context.random.nextLong(Math.max(1, amongHubs)) == 0;
  }

  /**
   * A hand-over does not wait for keepers that are down or lie, if a new coding needs them less.
   */
  private boolean lacksSpareKeepers(Keepers keepers, Holders holders) {
    long spare =
        keepers.hubs().stream().filter(holders.heard()::contains).count() - keepers.receipts();
    long spareIfRecoded =
        holders.heard().stream().filter(context::serves).count()
            - Keepers.of(context.roster, epoch).receipts();
    return (handOver.isUnderWay() || handOver.awaitsRetiredHub())
        && spare < context.roster.quorum().liars()
        && spare < spareIfRecoded
        && spareIfRecoded >= 0;
  }

  /** Another branch of the roster may have given this hub another retired hub's column. */
  private boolean hasOthersColumn(ShareName name) {
    return !context.roster.quorum(name.epoch()).contains(context.self) && !own.keeps(name);
  }

  private void repair() {
    while (!queued.isEmpty()
        && begunAtMillis.values().stream().filter(at -> !isSlow(at)).count() < MAX_REPAIRS) {
      Repair next = queued.removeLast();
      OwnShares.Header header = own.header(next.name);
      if (header == null
          || begunAtMillis.containsKey(next)
          || begunAtMillis.entrySet().stream()
              .anyMatch(other -> other.getKey().hub == next.hub && isSlow(other.getValue()))) {
        continue;
      }
      Consumer<Boolean> then =
          mended -> {
            begunAtMillis.remove(next);
            nextAtMillis =
                mended ? Math.min(nextAtMillis, context.millis + REST_MILLIS) : nextAtMillis;
            context.later(this::repair);
          };
      if (next.hub == RECODE) {
        dispersals.recode(header.coding(), then);
      } else if (!offers.offer(
          next.hub, header.coding(), next.needed ? Reason.NEEDED : Reason.SPARE, then)) {
        // Another hub's may be next at the next tick, and be worth a trial.
        queued.addFirst(next);
        return;
      }
      begunAtMillis.put(next, context.millis);
    }
  }

  private boolean isSlow(long begunMillis) {
    return context.millis - begunMillis > REPAIR_MILLIS;
  }
}
