package muster.protocol.unit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import muster.proof.claim.Copies;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.HubInfo;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.proof.tree.Peaks;
import muster.protocol.Moment;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.HubMessage.Accepted;
import muster.protocol.wire.HubMessage.Fill;
import muster.protocol.wire.HubMessage.Receipts;
import muster.protocol.wire.HubMessage.Refused;
import muster.protocol.wire.HubMessage.RosterUpdate;
import muster.protocol.wire.HubMessage.Welcome;
import muster.protocol.wire.Message;
import muster.protocol.wire.UnitMessage;
import muster.protocol.wire.UnitMessage.Hello;
import muster.transport.rate.RateMeter;
import org.jspecify.annotations.Nullable;

/**
 * A field unit as a state machine: events in, effects out, one thread at a time. It signs only what
 * its log has synced, and calls a record saved only on receipts that it has checked itself.
 */
public final class UnitNode {
  /** A batch of this many costs little more than its records, so it waits for no others. */
  public static final int AMPLE_RECORDS = 128;

  private static final long RATE_MEMORY_MILLIS = 300;

  private final UnitLog log;
  private final Signer signer;
  private final ShownTips shown;
  private final SharedChecks checks;
  private final RosterFollower rosters;
  private final ReceiptBook book;
  private final Failover failover;
  private final WriteRate writing;
  private final RateMeter deliveries = new RateMeter(RATE_MEMORY_MILLIS, -SendWindow.NEVER);

  private final List<UnitEffect> effects = new ArrayList<>();

  /** The hubs that the caller chose, or null for the unit's homes and then all the others. */
  private @Nullable List<Integer> chosenHubs;

  private boolean hubsStale = true;
  private @Nullable Ahead ahead;
  private boolean everWelcomed;

  /**
   * Until when the first hub that was reached, or one with a newer roster, may still welcome it.
   */
  private long welcomeDueMillis = -SendWindow.NEVER;

  /**
   * For hubs that lack an order by which this unit has wiped keys, how much of its roster they
   * have.
   */
  private final Map<Integer, Long> lackOrder = new HashMap<>();

  private long links;
  private long accepted;
  private @Nullable HubInfo acceptedBy;

  private @Nullable Settling settling;
  private long inquiries;

  private Hash savedRoot;
  private Copies copies;
  private @Nullable Progress reported;
  private String trouble = "";
  private String refusal = "";

  /**
   * A head that this unit signed before it was restored, beyond its log of {@code fromSize}. The
   * unit lacks the records between. It moves up only once they are saved, because if their only hub
   * were lost, nothing could fill the gap and no later record could ever be saved.
   */
  private record Ahead(long fromSize, Peaks tip, ReceiptBook book) {}

  /** The key must be a unit's on the roster. */
  public UnitNode(SigningKey key, Roster roster, UnitLog log, SharedChecks checks) {
    UnitInfo self = Objects.requireNonNull(roster.unitWithKey(key.verifyingKey()), "not enrolled");
    this.log = log;
    this.checks = checks;
    this.signer = new Signer(roster.cluster(), self.id(), key);
    this.shown = new ShownTips(log, signer);
    this.rosters = new RosterFollower(roster, checks);
    this.book = new ReceiptBook(checks);
    this.writing = new WriteRate(log.queued().size());
    this.failover = new Failover(new Dials(), writing, self.id());
    this.savedRoot = Objects.requireNonNull(log.peaksAt(log.saved()), "unreadable log").root();
    this.copies = book.copies(log.saved() + 1, roster);
  }

  /** Takes one event, and returns what to do about it, in order. */
  public List<UnitEffect> handle(UnitEvent event, Moment now) {
    writing.queued(log.queued().size(), now.millis());
    switch (event) {
      case UnitEvent.Tick _ -> {}
      case UnitEvent.UseHubs(List<Integer> hubs) -> {
        chosenHubs = List.copyOf(hubs);
        hubsStale = true;
      }
      case UnitEvent.Settle(long forMillis) -> settle(now.millis() + forMillis);
      case UnitEvent.Carried carried -> take(carried, now);
      case UnitEvent.Closed(long link, String reason) -> fail(failover.session(link), reason, now);
      case UnitEvent.Uploaded(long link, long bytes) -> failover.uploaded(link, bytes);
      case UnitEvent.Reached(long link) -> {
        HubSession session = failover.session(link);
        if (session != null && !session.isReached()) {
          session.reached(now.millis());
          failover.reached(session);
          if (welcomeDueMillis == -SendWindow.NEVER) {
            welcomeDueMillis = OtherLinks.dialTimeoutMillis(session);
          }
        }
      }
      case UnitEvent.Moved totals -> {
        HubSession session = failover.session(totals.link());
        if (session != null) {
          session.moved(totals, now.millis());
        }
      }
      case UnitEvent.Received(long link, Message message) -> {
        HubSession session = failover.session(link);
        if (session != null) {
          session.heard();
          receive(session, message, now);
        }
      }
    }
    advance(now);
    List<UnitEffect> due = List.copyOf(effects);
    effects.clear();
    return due;
  }

  /** Gives the authority's signature over its first roster, so that it can show that to hubs. */
  public void rosterSealedBy(@Nullable Seal seal) {
    rosters.resume(seal, List.of());
  }

  /** Gives the branches that {@link #keptBranches} had when the unit last ran. */
  public void keepBranches(List<OtherBranch> others) {
    rosters.resume(null, others);
  }

  /** The other branches that must be on the unit's disk before its roster is. */
  public List<OtherBranch> keptBranches() {
    return rosters.kept();
  }

  public Roster roster() {
    return rosters.roster();
  }

  public Progress progress() {
    long queued = log.queued().size();
    long saved = log.saved();
    int have = saved == queued ? copies.need() : copies.have();
    return new Progress(queued, Math.max(accepted, saved), saved, savedRoot, have, copies.need());
  }

  /** The receipts that count for the first {@code size} records, if they are not yet saved. */
  public Copies copies(long size) {
    return book.copies(size, roster());
  }

  /** How soon records that nobody waits for should have been synced, so as to be in their batch. */
  public long syncSlackMillis(Moment now) {
    HubSession active = failover.active();
    return active == null ? 0 : active.syncSlackMillis(now.millis());
  }

  /** The link in use once its hub has answered, or else -1. */
  public long link() {
    HubSession active = failover.active();
    return active == null ? -1 : active.link;
  }

  /** The hub in use. */
  public @Nullable HubInfo hub() {
    HubSession active = failover.active();
    return active == null ? null : active.hub;
  }

  /** The last refusal since a record was saved, or else why the last link failed, or nothing. */
  public String trouble() {
    if (!refusal.isEmpty()) {
      return refusal;
    }
    return trouble.isEmpty() && hub() == null ? "no hub has answered" : trouble;
  }

  /** Whether a hub has shown a longer log of this unit, whose receipts are still awaited. */
  public boolean isBehind() {
    return ahead != null;
  }

  /**
   * Why the unit is not known to stand at the end of its saved log, as of the last {@link
   * UnitEvent.Settle}. It is null if it is.
   */
  public @Nullable String unsettled() {
    if (ahead != null) {
      return "a hub holds %d of its records, and too few have signed for those to go on from them"
          .formatted(ahead.tip.size());
    }
    return settling == null ? "no hub has been asked" : settling.obstacle();
  }

  /** Whether a hub has said where the unit's log ends, or every hub has failed to. */
  public boolean hasAskedHubs() {
    return everWelcomed || (!hubsStale && failover.exhausted());
  }

  /**
   * Whether a hub in reach is sending a newer roster, or has yet to say if it has one. New records
   * must wait meanwhile, since that roster may protect their kind.
   */
  public boolean awaitsRoster(Moment now) {
    return failover.isGettingRoster(now.millis())
        || (!hasAskedHubs() && now.millis() < welcomeDueMillis);
  }

  /** The branches that it has seen and does not follow, whose protections hold all the same. */
  public List<Roster> otherBranches() {
    return rosters.otherBranches();
  }

  private void advance(Moment now) {
    writing.saved(log.saved(), now.millis());
    if (hubsStale) {
      List<HubInfo> hubs = HubOrder.of(roster(), signer.unit(), chosenHubs);
      failover.use(hubs, HubOrder.beforeMoves(roster(), hubs), now.millis());
      hubsStale = false;
    }
    if (ahead != null && ahead.fromSize != log.queued().size()) {
      ahead = null;
    }
    long wakeAtMillis = pumpSettling(now);
    HubSession active = failover.active();
    wakeAtMillis = Math.min(wakeAtMillis, active == null ? SendWindow.NEVER : active.pump(now));
    wakeAtMillis = Math.min(wakeAtMillis, failover.advance(log.saved(), now));
    Progress progress = progress();
    if (!progress.equals(reported)) {
      reported = progress;
      effects.add(new UnitEffect.Report(progress));
    }
    effects.add(new UnitEffect.WakeAt(Math.min(wakeAtMillis, now.millis() + 60_000)));
  }

  /** Whoever still waits for an earlier attempt is served by this one. */
  private void settle(long untilMillis) {
    long latest = settling == null ? untilMillis : Math.max(untilMillis, settling.untilMillis());
    settling = new Settling(log, signer, checks, () -> ++inquiries, latest);
  }

  private long pumpSettling(Moment now) {
    HubSession active = failover.active();
    if (settling == null || active == null) {
      return SendWindow.NEVER;
    }
    if (settling.givesUpOn(active, now)) {
      fail(active, "did not show where this unit's saved log ends", now);
      return SendWindow.NEVER;
    }
    return settling.pump(active, ahead != null, now);
  }

  private final class Dials implements OtherLinks.Dialler {
    @Override
    public HubSession dial(HubInfo hub) {
      effects.add(new UnitEffect.Dial(++links, hub));
      long link = links;
      SendWindow window =
          new SendWindow(
              deliveries,
              (awaited, tookMillis, nowMillis) ->
                  failover.waited(link, awaited, tookMillis, nowMillis));
      return new HubSession(link, hub, window, writing, log, signer, effects::add);
    }

    @Override
    public void greet(HubSession session, Moment now) {
      if (failover.active() == null && writing.hasBacklog(now.millis())) {
        session.window.bringsBacklog(log.queued().size());
      }
      boolean roaming =
          copies.have() > 0
              || (accepted > log.saved() && !session.hub.equals(acceptedBy))
              || failover.isHeard(now.millis());
      Entry own = signer.entry(log.queued());
      ReleaseLevel level =
          roster().allows(ReleaseLevel.V0_5) ? ReleaseLevel.V0_5 : ReleaseLevel.V0_4;
      session.greet(
          new Hello(roster().entry(), own, roaming, writing.bytesPerSecond(now.millis()), level),
          now.millis());
    }

    @Override
    public void hangUp(HubSession session) {
      effects.add(new UnitEffect.HangUp(session.link));
    }
  }

  private void receive(HubSession session, Message message, Moment now) {
    switch (message) {
      case Message.Ping _ -> {}
      case Message.StandingBody body -> session.learn(body.standing());
      case RosterUpdate update -> follow(session, update.run(), now);
      case Welcome _ when roster().isExcerpt() ->
          fail(session, "has a roster that is forked or incomplete", now);
      case Welcome welcome -> welcome(session, welcome, now);
      case HubMessage.Finding finding -> find(session, finding, now);
      case Accepted answer -> {
        session.window.answered(answer.entry().size(), now.millis());
        accept(session, answer.entry().size());
      }
      case Receipts receipts -> count(session, receipts, now);
      case HubMessage.Credit credit -> {
        session.window.credit(credit);
        failover.credited(session, now.millis());
      }
      case Fill fill -> fill(session, fill, now);
      case HubMessage.Reserved(long bytes) -> session.reserved(bytes, now);
      case HubMessage.PartsHeld held -> session.partsHeld = held;
      case Refused refused -> {
        if (refused.equals(Refused.LACKS_ORDER) && !roster().orders().isEmpty()) {
          lackOrder.put(session.hub.id(), session.sharedRosterSize);
        }
        refusal =
            failover.matters(session)
                ? session.hub.name() + " refused: " + refused.text()
                : refusal;
        failover.failed(session, now.millis());
      }
      default -> fail(session, "sent a message that is not for a unit", now);
    }
  }

  private void fail(@Nullable HubSession session, String reason, Moment now) {
    if (session != null) {
      trouble = failover.matters(session) ? session.hub.name() + " " + reason : trouble;
      failover.failed(session, now.millis());
    }
  }

  private void fill(HubSession session, Fill fill, Moment now) {
    if (fill.from() >= log.keptFrom(fill.from())) {
      session.fill(fill, now.millis());
    } else if (roster().lastForcedEpoch() > 0) {
      // Part of a fill closes no gap and takes its room twice, but may now be the only copy.
      session.fill(fill, now.millis());
      refusal =
          session.hub.name()
              + " lacks earlier records that this unit no longer keeps; if the forced change of"
              + " hubs left them behind, start a retired hub or ingest a backup that has them, or"
              + " else run `muster carry` on this folder alone";
    }
  }

  private void follow(HubSession session, Run run, Moment now) {
    if (run.records().isEmpty() && rosters.isBehind(run.head())) {
      failover.bringsRoster(session, run.head().size(), now.millis());
      welcomeDueMillis = SendWindow.NEVER;
    }
    if (roster().hasPrefix(run.head().entry())) {
      session.sharedRosterSize = Math.max(1, run.end());
    }
    if (adopt(run, now)) {
      session.download.reached(roster().size(), now.millis());
      showKeys(session);
    }
  }

  private void showKeys(HubSession session) {
    rosters.runsWithKeys().forEach(run -> session.send(new UnitMessage.ShowRoster(run)));
  }

  private void take(UnitEvent.Carried carried, Moment now) {
    carried.rosters().forEach(run -> adopt(run, now));
    for (CarriedReceipts some : carried.receipts()) {
      Peaks own = some.head().size() > log.saved() ? log.peaksAt(some.head().size()) : null;
      if (own != null && signer.entry(own).equals(some.head().entry())) {
        some.addTo(book, roster(), _ -> {});
        tally(own, null, now);
      }
    }
  }

  /** Says whether the roster has moved. */
  private boolean adopt(Run run, Moment now) {
    Run whole = rosters.offer(run);
    if (whole != null) {
      effects.add(new UnitEffect.StoreRoster(whole));
      hubsStale = true;
      if (settling != null
          && now.millis() < settling.untilMillis()
          && settling.obstacle() != null) {
        settle(settling.untilMillis());
      }
      // Receipts that came before their roster count only now, and would be no news if sent again.
      tally(null, null, now);
      if (ahead != null) {
        tallyAhead(ahead, now);
      }
    }
    return whole != null;
  }

  private void welcome(HubSession session, Welcome welcome, Moment now) {
    long heldSize = welcome.tips().stream().mapToLong(Entry::size).max().orElse(0);
    BooleanSupplier trial =
        () -> {
          Peaks held = shown.longestPrefix(welcome.tips());
          return session.beginTrial(held == null ? 0 : held.size(), accepted, now);
        };
    if (!failover.welcomed(session, heldSize < session.savedWhenGreeted, trial, now.millis())) {
      return;
    }
    everWelcomed = true;
    Long sharedSize = lackOrder.remove(session.hub.id());
    if (sharedSize != null) {
      rosters.runsFrom(sharedSize).forEach(run -> session.send(new UnitMessage.ShowRoster(run)));
    }
    showKeys(session);
    shown.noteOtherCopies(welcome.tips());
    Peaks queued = log.queued();
    Peaks tip = shown.tipAhead(welcome.ahead(), queued);
    Peaks held = tip != null ? queued : shown.longestPrefix(welcome.tips());
    accepted = Math.max(accepted, held == null ? 0 : held.size());
    session.begin(
        held == null ? 0 : held.size(), shown.keptStretches(welcome.kept()), accepted, now);
    if (tip != null) {
      aimAt(tip, session, now);
      if (settling != null) {
        settling.inquireAgain();
      }
    }
  }

  /** A tip that a current hub lacks was never saved, so there is no need to go on from it. */
  private void find(HubSession session, HubMessage.Finding finding, Moment now) {
    if (settling == null || !settling.awaits(finding)) {
      return;
    }
    Peaks tip = shown.tipAhead(finding.ahead(), log.queued());
    if (tip == null) {
      ahead = null;
      settling.foundEnd();
    } else {
      aimAt(tip, session, now);
    }
  }

  private void aimAt(Peaks tip, HubSession session, Moment now) {
    if (ahead == null || !ahead.tip.equals(tip)) {
      ahead = new Ahead(log.queued().size(), tip, new ReceiptBook(checks));
    }
    session.sendHead(tip, true, now);
  }

  private void accept(HubSession session, long size) {
    if (size <= session.sent()) {
      accepted = Math.max(accepted, size);
      acceptedBy = session.hub;
    }
  }

  private void count(HubSession session, Receipts receipts, Moment now) {
    if (ahead != null && receipts.size() == ahead.tip.size()) {
      countAhead(ahead, session, receipts, now);
      return;
    }
    if (settling != null && receipts.size() == log.saved()) {
      countAgain(settling, session, receipts, now);
      return;
    }
    Peaks own = receipts.size() > log.saved() ? log.peaksAt(receipts.size()) : null;
    if (own == null || !check(receipts, own, book, session, now)) {
      return;
    }
    session.window.signedFor(own.size(), now.millis());
    accept(session, own.size());
    tally(own, session, now);
  }

  /** A hub passes receipts on unchecked, so it is told of bad ones, and asked for others. */
  private boolean check(
      Receipts receipts, Peaks own, ReceiptBook into, HubSession session, Moment now) {
    List<Integer> bad = new ArrayList<>(0);
    Entry entry = signer.entry(own);
    Hash leaf = signer.manifestLeaf(entry, receipts.headTimeMillis());
    boolean added = into.add(receipts, entry, leaf, session.standings(), roster(), bad::add);
    if (session.doubt(bad)) {
      // Receipts that are on their way for later batches will have the same fault.
      Peaks newest = session.sent() > own.size() ? log.peaksAt(session.sent()) : null;
      session.sendHead(newest == null ? own : newest, true, now);
    }
    return added;
  }

  /** Marks what the receipts so far have saved. Peaks that are at hand spare a read of the log. */
  private void tally(@Nullable Peaks atHand, @Nullable HubSession through, Moment now) {
    long size = book.saved(log.saved(), roster());
    boolean known = atHand != null && atHand.size() == size;
    Peaks saved = known ? atHand : size > log.saved() ? log.peaksAt(size) : null;
    if (saved != null) {
      log.markSaved(size);
      noteSaved(saved, through, now);
    }
    copies = copies(log.saved() + 1);
  }

  private void countAgain(Settling attempt, HubSession session, Receipts receipts, Moment now) {
    Peaks own = log.peaksAt(receipts.size());
    if (own != null
        && check(receipts, own, attempt.book, session, now)
        && attempt.book.copies(own.size(), roster()).saved()) {
      noteSaved(own, session, now);
    }
  }

  private void countAhead(Ahead known, HubSession session, Receipts receipts, Moment now) {
    check(receipts, known.tip, known.book, session, now);
    tallyAhead(known, now);
  }

  private void tallyAhead(Ahead known, Moment now) {
    if (known.book.copies(known.tip.size(), roster()).saved()) {
      ahead = null;
      if (settling != null) {
        settling.inquireAgain();
      }
      if (log.moveUp(known.fromSize, known.tip)) {
        noteSaved(known.tip, null, now);
        copies = copies(log.saved() + 1);
      }
    }
  }

  private void noteSaved(Peaks saved, @Nullable HubSession through, Moment now) {
    if (settling != null) {
      settling.saved(saved.size());
    }
    savedRoot = saved.root();
    trouble = "";
    refusal = "";
    failover.saved(saved.size(), through, now.millis());
    HubSession active = failover.active();
    if (active != null) {
      active.saved(saved.size(), now.millis());
    }
  }
}
