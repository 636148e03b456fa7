package muster.protocol.attach;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.Quorum;
import muster.proof.roster.ReleaseLevel;
import muster.protocol.wire.AttachmentMessage.AskHandOver;
import muster.protocol.wire.AttachmentMessage.RelayHandOver;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether all that was saved before the last change of hubs is saved by today's hubs.
 *
 * <p>More than {@code f + b} honest hubs of its epoch have a share of a saved file. So once all but
 * {@code f + b} of them say that their files are saved today, every saved file is. The hubs to wait
 * for come from the roster, and one that says nothing has not said yes. Nor does the yes of an
 * emptied hub make up for a silent one.
 *
 * <p>A declared loss may leave a saved file with too few shares to rebuild, until a silent hub
 * returns. Any one hub may be needed for such a file, and no other may know of it. So until every
 * hub has said that it has none, only a forced change passes over a hub that it retires.
 */
final class ShareHandOver {
  private static final long ASK_MILLIS = 300;

  /** While nothing waits for the answer, which a hub that is down may never give. */
  private static final long IDLE_ASK_MILLIS = 3_000;

  /**
   * For so long after a start or a forced change, a hub that is out of reach may only have yet to
   * be dialled.
   */
  private static final long LINKING_MILLIS = 3_000;

  private final ShareContext context;
  private final SigningKey key;
  private final OwnRefill refill;
  private final Set<Integer> owing = new TreeSet<>();
  private HandOverNotices notices;
  private @Nullable HandOverNote written;
  private List<Integer> awaited;
  private boolean noteIsUnread = true;
  private int doneEpoch;
  private int sweptEpoch;
  private int allSweptEpoch;
  private int excusedEpoch;
  private long linkedAtMillis = Long.MAX_VALUE;
  private long askAtMillis = Long.MIN_VALUE;
  private long idleAskAtMillis = Long.MIN_VALUE;

  ShareHandOver(ShareContext context, SigningKey key) {
    this.context = context;
    this.key = key;
    awaited = context.roster.quorum().hubs();
    refill = new OwnRefill(context);
    notices = new HandOverNotices(context, key, refill, this::heard);
    excusedEpoch = context.roster.lastForcedEpoch();
    readNote();
  }

  /** The hubs whose word is still needed. With none, the hand-over is done. */
  List<Integer> awaited() {
    Quorum present = context.roster.quorum();
    return notices.epoch == present.epoch() ? awaited : present.hubs();
  }

  boolean isUnderWay() {
    return doneEpoch < context.roster.quorum().epoch();
  }

  /** So it may be after the hand-over too, if such a hub returns with shares. */
  boolean awaitsRetiredHub() {
    return !awaited().stream().allMatch(context::serves);
  }

  /**
   * Whether a file may have been saved in that epoch or since, although the hubs that were heard
   * are so many shares short of rebuilding it.
   */
  boolean silenceMayHide(int lackedShares, int firstEpoch, Set<Integer> heard) {
    return holdingSince(firstEpoch)
        .anyMatch(quorum ->
            silentOf(Stream.of(quorum), heard).size()
                >= lackedShares + (quorum.epoch() < excusedEpoch ? 0 : quorum.crashes()));
  }

  /**
   * Whether a declared loss may have left a saved file of that epoch so short. That stays possible
   * after the hand-over, until this hub has itself been through its shares and found none such.
   */
  boolean lossMayHide(int lackedShares, int firstEpoch, Set<Integer> heard) {
    return Math.max(firstEpoch, sweptEpoch) < excusedEpoch
        && silentOf(quorumsFrom(Math.max(firstEpoch, doneEpoch)), heard).size() >= lackedShares;
  }

  /**
   * Whether all hubs that have or may have a share of such a file stay, and the silent are down.
   */
  boolean needsOnlyHubsThatStay(Set<Integer> holders, int firstEpoch, Set<Integer> heard) {
    return context.serves(context.self)
        && holders.stream().allMatch(context::serves)
        && silentSince(firstEpoch, heard).stream()
            .allMatch(hub -> context.serves(hub) && !mayRun(hub));
  }

  /** A lap in that epoch has found each file of this hub saved, or left over from an upload. */
  void sweptIn(int epoch) {
    sweptEpoch = Math.max(sweptEpoch, epoch);
  }

  /** The hubs that were not heard, of those that may have a share of such a file. */
  List<Integer> silentSince(int firstEpoch, Set<Integer> heard) {
    return silentOf(holdingSince(firstEpoch), heard);
  }

  /** How many hubs were not heard, of those that serve or have yet to hand over. */
  int silentHolders(Set<Integer> heard) {
    return silentOf(quorumsFrom(doneEpoch), heard).size();
  }

  private List<Integer> silentOf(Stream<Quorum> quorums, Set<Integer> heard) {
    return quorums
        .flatMap(quorum -> quorum.hubs().stream().filter(hub -> !isGivenUp(quorum, hub)))
        .filter(hub -> !heard.contains(hub))
        .distinct()
        .toList();
  }

  private Stream<Quorum> holdingSince(int firstEpoch) {
    int lastRetired = context.roster.quorum().epoch() - 1;
    return quorumsFrom(Math.max(firstEpoch, Math.min(doneEpoch, lastRetired)));
  }

  private Stream<Quorum> quorumsFrom(int firstEpoch) {
    return IntStream.rangeClosed(firstEpoch, context.roster.quorum().epoch())
        .mapToObj(context.roster::quorum);
  }

  void answer(int hub, AskHandOver request, @Nullable Unheard ofCleanLap, boolean clearsAsker) {
    followRoster();
    notices.answer(
        hub, request, ofCleanLap, written == null ? 0 : written.doneEpoch(), clearsAsker);
  }

  void relay(int hub, RelayHandOver request) {
    notices.relay(hub, request);
  }

  /** A retired hub is still going through its shares, perhaps after it was given up. */
  void sawAtWork(int hub) {
    if (!notices.hasSaidYes(hub)) {
      owing.add(hub);
    }
  }

  /** Whether this hub has just been found to have its shares back. */
  boolean pollRefilled() {
    return refill.pollEnded(doneEpoch);
  }

  void tick() {
    followRoster();
    if (noteIsUnread) {
      readNote();
    }
    refill.noticeLosses();
    linkedAtMillis = Math.min(linkedAtMillis, context.millis + LINKING_MILLIS);
    judge();
    if (context.millis >= askAtMillis
        && (!awaited.isEmpty()
            || (refill.isPending() && context.roster.allows(ReleaseLevel.V0_4)))) {
      askAtMillis = context.millis + ASK_MILLIS;
      if (awaited.stream()
          .anyMatch(
              hub -> !context.serves(hub) && (owing.contains(hub) || !context.reaches(hub)))) {
        context.host.callRetiredHubs();
      }
      notices.ask();
    } else if (awaited.isEmpty() && mayHaveShortFiles() && context.millis >= idleAskAtMillis) {
      idleAskAtMillis = context.millis + IDLE_ASK_MILLIS;
      notices.ask();
    }
  }

  private void readNote() {
    HandOverNote note = HandOverNote.load(context);
    if (note != null) {
      noteIsUnread = false;
      doneEpoch = Math.max(doneEpoch, note.doneEpoch());
      sweptIn(note.sweptEpoch());
      allSweptEpoch = Math.max(allSweptEpoch, note.allSweptEpoch());
      excusedEpoch = Math.max(excusedEpoch, note.excusedEpoch());
      note.owing().forEach(this::sawAtWork);
      refill.recall(note);
    }
  }

  /** A note that cannot be read may be the last to know, so only one that knows all replaces it. */
  private void writeNote() {
    if (noteIsUnread && (isUnderWay() || refill.isPending())) {
      return;
    }
    HandOverNote note =
        new HandOverNote(
            doneEpoch,
            sweptEpoch,
            allSweptEpoch,
            excusedEpoch,
            refill.mendedLosses(),
            List.copyOf(owing));
    if (!note.equals(written) && context.disk.writeNote(note.toBytes(context.roster))) {
      written = note;
      noteIsUnread = false;
    }
  }

  private void followRoster() {
    if (notices.epoch != context.roster.quorum().epoch()) {
      notices = new HandOverNotices(context, key, refill, this::heard);
      awaited = context.roster.quorum().hubs();
      if (context.roster.lastForcedEpoch() > excusedEpoch) {
        excusedEpoch = context.roster.lastForcedEpoch();
        owing.clear();
        linkedAtMillis = context.millis + LINKING_MILLIS;
      }
    }
  }

  private void heard(HandOverNotice.Claim claim) {
    if (claim.allSaved()) {
      owing.remove(claim.hub());
    } else {
      sawAtWork(claim.hub());
    }
  }

  private void judge() {
    int epoch = notices.epoch;
    // Until the release is on there are no attachments, and peers may not know the question.
    boolean needless = epoch == 0 || !context.roster.allows(ReleaseLevel.V0_4);
    doneEpoch = needless ? epoch : Math.max(doneEpoch, vouchedEpoch());
    awaited =
        IntStream.range(doneEpoch, epoch)
            .mapToObj(context.roster::quorum)
            .flatMap(quorum -> awaitedOf(quorum).stream())
            .distinct()
            .sorted()
            .toList();
    doneEpoch = awaited.isEmpty() ? epoch : doneEpoch;
    if (needless
        || (awaited.isEmpty()
            && returned().isEmpty()
            && notices.leaveNothingOpen(context.roster.quorum().hubs()))) {
      allSweptEpoch = epoch;
    }
    writeNote();
    if (awaited.isEmpty() && !needless) {
      List<Integer> returned = returned();
      awaited = returned.isEmpty() ? yetToNote() : returned;
    }
  }

  /** Retired hubs that were passed over, and now say that they have more. Some of them may lie. */
  private List<Integer> returned() {
    List<Integer> all =
        owing.stream().filter(hub -> context.reaches(hub) && !context.serves(hub)).toList();
    return all.size() > context.roster.quorum().liars()
        ? all
        : all.stream().filter(this::wasForcedOut).toList();
  }

  /** The last epoch that more hubs call done than may lie, of those of that or a later epoch. */
  private int vouchedEpoch() {
    return IntStream.rangeClosed(doneEpoch + 1, notices.epoch)
        .mapToObj(context.roster::quorum)
        .flatMap(quorum ->
            quorum.hubs().stream()
                .map(hub -> Math.min(quorum.epoch(), notices.notedEpoch(hub)))
                .sorted(Comparator.reverseOrder())
                .skip(quorum.liars())
                .limit(1))
        .reduce(0, Math::max);
  }

  /** A hub that runs and has not said yes is passed over only as a liar would be. */
  private List<Integer> awaitedOf(Quorum quorum) {
    FinishedHubs finished = FinishedHubs.of(quorum, notices.yeses(), this::mayRun);
    List<Integer> left =
        quorum.hubs().stream().filter(hub -> !finished.all().contains(hub)).toList();
    long unvouched = quorum.hubs().stream().filter(hub -> !finished.whole().contains(hub)).count();
    if (unvouched <= quorum.crashes() + quorum.liars()
        && left.stream().filter(this::mayRun).count() <= quorum.liars()) {
      return mayNeedEveryHubOf(quorum)
          ? left.stream().filter(hub -> !context.serves(hub)).toList()
          : List.of();
    }
    List<Integer> rest = left.stream().filter(hub -> !isGivenUp(quorum, hub)).toList();
    // After a declared loss too, f of the hubs that stay may be down. Nobody is told to stop those.
    boolean onlyDown =
        quorum.epoch() < excusedEpoch
            && rest.size() <= context.roster.quorum().crashes()
            && rest.stream().allMatch(hub -> context.serves(hub) && !mayBeInReach(hub));
    return onlyDown ? List.of() : rest;
  }

  private boolean mayHaveShortFiles() {
    return allSweptEpoch < context.roster.lastForcedEpoch();
  }

  /** A new hub has no note of the time before it, and goes by those of the hubs that have one. */
  private boolean mayNeedEveryHubOf(Quorum quorum) {
    return mayHaveShortFiles()
        && quorum.epoch() >= context.roster.lastForcedEpoch()
        && quorum.hubs().stream().filter(hub -> notices.notedEpoch(hub) > quorum.epoch()).count()
            <= quorum.liars();
  }

  /** Once retired hubs are gone only the notes can tell, so those must outlast the fault budget. */
  private List<Integer> yetToNote() {
    Quorum present = context.roster.quorum();
    List<Integer> left =
        present.hubs().stream().filter(hub -> notices.notedEpoch(hub) < present.epoch()).toList();
    return present.hubs().size() - left.size() >= present.receipts() ? List.of() : left;
  }

  private boolean isGivenUp(Quorum quorum, int hub) {
    return quorum.epoch() < excusedEpoch
        && !context.serves(hub)
        && !mayBeInReach(hub)
        && !owing.contains(hub);
  }

  private boolean wasForcedOut(int hub) {
    return IntStream.range(0, Math.min(excusedEpoch, notices.epoch))
        .anyMatch(each -> context.roster.quorum(each).contains(hub));
  }

  boolean mayRun(int hub) {
    return mayBeInReach(hub) || notices.isSeenRunning(hub);
  }

  private boolean mayBeInReach(int hub) {
    return context.reaches(hub) || context.millis < linkedAtMillis;
  }
}
