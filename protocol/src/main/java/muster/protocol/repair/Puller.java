package muster.protocol.repair;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import muster.proof.log.Entry;
import muster.proof.log.Run;
import muster.proof.log.UnitId;
import muster.proof.tree.Peaks;
import muster.protocol.intake.Intake;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.intake.Outcome;
import muster.protocol.inventory.Witnesses;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Turn;
import muster.protocol.replica.Branch;
import muster.protocol.replica.Damage;
import muster.protocol.replica.Replica;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.wire.Lane;
import muster.protocol.wire.PeerMessage.Offer;
import muster.protocol.wire.PeerMessage.Pull;
import muster.protocol.wire.PeerMessage.Pulled;
import muster.protocol.wire.PreviousRelease;
import muster.protocol.wire.RecordPart;
import muster.protocol.wire.Want;
import muster.protocol.wire.Wire;
import muster.transport.flow.PullWindow;
import org.jspecify.annotations.Nullable;

/**
 * Pulls what peers' inventories list and this hub lacks: disjoint ranges, from many peers at once.
 * It keeps nothing on disk, so after a crash it simply goes on from what the replica holds.
 */
public final class Puller {

  private static final int MAX_LIVE_BYTES = 32 << 10;
  private static final int MAX_GIVEN_UP = 256;

  private static final int FEW_PULLS = 16;
  private static final long REPLAN_MILLIS = 10;

  /** A round compares every log with each peer's, so it waits as long again for so many more. */
  private static final int LOGS_FOR_A_REPLAN = 4_096;

  /** Beyond the round trips and queues that a push and one resend of it take. */
  private static final long LEAST_GRACE_MILLIS = 80;

  private static final long CRAWL_MEMORY_MILLIS = 5_000;
  private static final double MAX_PRESSURE = 0.4;

  /** At less, one check of a stripe would take the link for seconds. */
  private static final double THIN_BYTES_PER_SECOND = 400e3;

  /** Longer than a hub leaves between its requests for one receipt. */
  private static final long AWAITED_MILLIS = 10_000;

  /** One more large record is pulled at a time for each such rate at which answers arrive. */
  private static final double BYTES_PER_SECOND_FOR_A_RECORD = 32e3;

  private final Replica replica;
  private final LogsOnDisk onDisk;
  private final Intake intake;
  private final Peers peers;
  private final Witnesses witnesses;
  private final LinkMonitor monitor;
  private final RandomGenerator random;
  private final Turn turn;
  private final ForkQuota forks;
  private final RecordSize recordSize = new RecordSize();
  private final Needs needs;
  private final PullWindow window;
  private final Sweep sweep;
  private final PullTimeout patience;
  private final LargeRecords large;

  private final Map<Integer, PullSource> sources = new HashMap<>();
  private final Map<Long, OpenPull> open = new LinkedHashMap<>();
  private final SequencedMap<Long, OpenPull> givenUp = new LinkedHashMap<>();
  private final BitSet awaited = new BitSet();
  private long awaitedSinceMillis;

  private long crawledAtMillis = Long.MIN_VALUE / 2;
  private long lastId;
  private long plannedAtMillis;
  private boolean tookPushes = true;
  private long pulledRecords;
  private long pulledBytes;

  public Puller(
      Replica replica,
      LogsOnDisk onDisk,
      Intake intake,
      Peers peers,
      Witnesses witnesses,
      LinkMonitor monitor,
      RandomGenerator random,
      Turn turn) {
    this.replica = replica;
    this.onDisk = onDisk;
    this.intake = intake;
    this.peers = peers;
    this.witnesses = witnesses;
    this.monitor = monitor;
    // The hub's own generator is a secure one, and too slow for a draw for each log.
    this.random = new SplittableRandom(random.nextLong());
    this.turn = turn;
    this.forks = new ForkQuota(onDisk, witnesses, this.random);
    this.needs = new Needs(replica, onDisk, intake, forks, recordSize);
    this.window = new PullWindow(turn.millis());
    this.sweep = new Sweep(turn.millis());
    this.patience = new PullTimeout(sources.values(), window, witnesses, turn);
    this.large = new LargeRecords(onDisk);
    this.lastId = random.nextLong(1L << 34);
  }

  public long pulledRecords() {
    return pulledRecords;
  }

  public long pulledBytes() {
    return pulledBytes;
  }

  public boolean isBusy() {
    return !open.isEmpty();
  }

  /** Whether answers have lately been arriving, but slowly. */
  public boolean isCrawling() {
    return turn.millis() - crawledAtMillis < CRAWL_MEMORY_MILLIS;
  }

  /** Another hub has had to ask for receipts, so these logs are pulled before any backlog. */
  public void hurry(List<Entry> asks) {
    for (Entry ask : asks) {
      int ordinal = onDisk.holdings().ordinalOf(ask.unit());
      if (ordinal >= 0) {
        awaited.set(ordinal);
      }
    }
  }

  public void offered(Peer peer, Offer offer) {
    long size = onDisk.writtenSize(offer.unit());
    if (peer.direct() && onDisk.holdings().ordinalOf(offer.unit()) >= 0 && size < offer.size()) {
      sourceOf(peer).offered(offer, turn.millis());
      large.note(offer.unit(), size);
    }
  }

  private PullSource sourceOf(Peer peer) {
    return sources.computeIfAbsent(peer.hub(), _ -> new PullSource(peer, turn.millis()));
  }

  public void tick() {
    if (turn.millis() - awaitedSinceMillis > AWAITED_MILLIS) {
      awaited.clear();
      awaitedSinceMillis = turn.millis();
    }
    for (PullSource source : sources.values()) {
      source.follow(monitor.pathTo(source.peer), monitor.loadOf(source.peer), turn.millis());
    }
    PullWindow.Measures measures = measures();
    window.review(measures, turn.millis());
    patience.tick(measures.isClear() && !monitor.isDownlinkThin());
    monitor.pulling(isPullingInBulk(), patience.bytesPerSecond());
    crawledAtMillis = isThinFlow() || monitor.isDownlinkThin() ? turn.millis() : crawledAtMillis;
    if (tookPushes && !monitor.takesPushes()) {
      double perSecond =
          Math.max(2 * monitor.clusterBytesPerSecond(), monitor.links().arrivingBytesPerSecond());
      window.takeOver(perSecond * monitor.roundTripMillis() / 1000);
    }
    tookPushes = monitor.takesPushes();

    forks.review(turn.millis());
    expire();
    plan();
  }

  private PullWindow.Measures measures() {

    // Packets that wait for a busy processor look as if they had waited in the link.
    return new PullWindow.Measures(
        monitor.distanceMillis(),
        monitor.links().own().downlinkMillis() - monitor.lateMillis(),
        monitor.lateMillis(),
        sources.values().stream().mapToLong(PullSource::arrivedBytes).sum());
  }

  public void receive(Peer peer, Pulled pulled) {
    boolean late = !open.containsKey(pulled.id());
    Map<Long, OpenPull> list = late ? givenUp : open;
    OpenPull asked = list.get(pulled.id());
    if (asked == null || asked.source().peer.hub() != peer.hub()) {
      return;
    }
    list.remove(pulled.id());
    RecordPart part = pulled.part();
    long bytes =
        pulled.runs().stream().mapToLong(Run::byteSize).sum()
            + (part == null ? 0 : part.bytes().length());
    if (!late) {
      close(asked);
    }
    if (!late || !asked.source().wasOutrun(asked)) {
      time(asked, bytes, late);
    }
    if (intake.room().mendsOnly()
        || intake.room().pullsWhileFull()
        || asked.pull().wants().stream().allMatch(want -> intake.room().hasRoomFor(want.unit()))) {
      take(asked, pulled, bytes);
    }
    if (asked.pull().lane() == Lane.BULK
        && (open.size() < FEW_PULLS || turn.millis() - plannedAtMillis >= replanMillis())) {
      plan();
    }
  }

  private long replanMillis() {
    return REPLAN_MILLIS * Math.ceilDiv(onDisk.stored().count(), LOGS_FOR_A_REPLAN);
  }

  /** Learns the pace of the link and of the donor from an answer. */
  private void time(OpenPull asked, long bytes, boolean late) {
    long tookMillis = patience.waitedMillis(asked);
    if (asked.pull().lane() == Lane.BULK && bytes > 0) {
      asked.source().answered(asked.pull().id(), bytes, tookMillis, turn.millis());
      patience.answeredInBulk(tookMillis);
      crawledAtMillis = tookMillis > PullTimeout.LEAST_MILLIS ? turn.millis() : crawledAtMillis;
    }
    if (late) {
      window.late(tookMillis);
    } else {
      window.answered(asked.bytes(), bytes, tookMillis);
    }
    if (bytes > 0) {
      asked.source().timed(tookMillis, turn.millis());
      asked.source().fitParts(bytes, tookMillis);
    }
  }

  private void take(OpenPull asked, Pulled pulled, long bytes) {
    Pull pull = asked.pull();
    RecordPart part = pulled.part();
    if (part == null
        || (pull.start() == null && part.recordBytes() <= pull.partBytes())
        || pull.wants().stream().noneMatch(want -> want.unit() == part.unit())) {
      if (pull.start() != null) {
        large.gaveNoPart(asked.source(), pull.wants().getFirst().unit(), !pulled.runs().isEmpty());
      }
      take(asked, pulled.runs(), bytes >= Math.min(pull.maxBytes(), PullServer.MIN_ANSWER_BYTES));
      return;
    }
    Run joined = large.add(asked.source(), pull, part);
    if (joined != null || !pulled.runs().isEmpty()) {
      take(asked, joined != null ? List.of(joined) : pulled.runs(), true);
    } else if (bytes > 0) {
      asked.source().served(asked);
    } else if (pull.start() != null) {
      asked.source().failed(turn.millis());
    }
  }

  /** A donor stops where its answer is full, and has declined nothing beyond that. */
  private void take(OpenPull asked, List<Run> runs, boolean mayBeFull) {
    PullSource source = asked.source();
    long before = intake.addedRecords();
    long bytesBefore = intake.addedBytes();
    boolean bulk = asked.pull().lane() == Lane.BULK;
    boolean helpful = false;
    int index = 0;
    for (Want want : asked.pull().wants()) {
      if (index < runs.size() && runs.get(index).unit() == want.unit()) {
        helpful |= take(source, want, runs.get(index++));
      } else if (bulk && (index < runs.size() || !mayBeFull)) {
        source.declinedLogs(turn.millis()).set(UnitId.ordinal(want.unit()));
      }
    }
    pulledRecords += intake.addedRecords() - before;
    pulledBytes += intake.addedBytes() - bytesBefore;
    if (helpful) {
      source.served(asked);
      source.peer.noteGiving(true, turn.millis());
    } else if (runs.isEmpty()
        && asked.pull().wants().stream()
            .allMatch(want -> (bulk && mayBeDeclined(want)) || isOfFork(want))) {
      source.declinedAll(turn.millis());
    } else {
      source.failed(turn.millis());
      source.peer.noteGiving(false, turn.millis());
    }
  }

  /**
   * A donor leaves out what it is about to push, but never a single record, which may be an audit.
   */
  private static boolean mayBeDeclined(Want want) {
    return want.root() == null && want.haves().isEmpty() && want.size() - want.from() > 1;
  }

  /** A hub lists a fork before it has pushed it, and leaves it to those pushes. */
  private boolean isOfFork(Want want) {
    return want.unit() != UnitId.ROSTER && onDisk.written(want.unit()).size() > 1;
  }

  private boolean take(PullSource source, Want want, Run run) {
    boolean probe = !want.haves().isEmpty();
    if (run.records().isEmpty()
        || run.end() > want.size()
        || (!probe && run.start() != want.from())) {
      return false;
    }
    recordSize.add(run.records().size(), run.byteSize(), window.bytes());
    if (!intake.room().writable()
        && !intake.room().hasRoomFor(run.unit())
        && !intake.room().fitsWhileFull(run)) {
      intake.mend(run);
      return true;
    }
    Outcome outcome = intake.take(run, end -> forks.admits(source.peer.hub(), run.head(), end));
    if (outcome == Outcome.MISMATCH && !probe) {
      source.parting.put(want.unit(), Entry.empty(want.unit()));
      return true;
    }
    if (outcome == Outcome.MISMATCH || outcome == Outcome.UNSIGNED) {
      // It chose where to start from prefixes that we hold, so a fork cannot explain this.
      peers.suspect(source.peer, "it sent records that their unit did not sign");
      return false;
    }
    if (probe) {
      return outcome.holds() && advance(source, want, run);
    }

    return outcome != Outcome.FORK_REFUSED
        && outcome != Outcome.TOO_NEW
        && outcome != Outcome.OUTRANKED
        && outcome != Outcome.KEYLESS;
  }

  /** Remembers how far a probe has got, since its first answers may be records that we share. */
  private boolean advance(PullSource source, Want want, Run run) {
    source.parting.remove(want.unit());
    if (run.end() < want.size()) {
      for (Branch branch : onDisk.written(want.unit())) {
        if (branch.size() >= run.end() && run.seal().seals(Peaks.of(branch, run.end()))) {
          source.parting.put(
              want.unit(), new Entry(want.unit(), run.end(), branch.rootAt(run.end())));
        }
      }
    }
    return run.end() > want.haves().getFirst().size();
  }

  private void plan() {
    boolean mends = intake.room().mendsOnly() && !replica.damage().isEmpty();
    if ((!window.isOpen() && large.isEmpty())
        || (isPressed() && !mends && !needs.lacksRoster(witnesses.all()))) {
      return;
    }
    plannedAtMillis = turn.millis();
    needs.begin();
    sweep.advance(onDisk.stored().count(), monitor.lateMillis(), turn.millis());
    List<PullSource> order = new ArrayList<>();
    for (Peer peer : peers.all()) {
      if (peer.direct()) {
        order.add(sourceOf(peer));
      }
    }
    window.shareAmong((int) order.stream().filter(source -> source.pulls > 0).count());
    DonorOrder.sort(order, monitor, random, turn.millis());
    List<Damage> damage = isPressed() && !mends ? List.of() : replica.damage();
    BitSet offeredByRested = new BitSet();
    long agedMillis = turn.millis() - graceMillis();
    for (PullSource source : order) {
      ReceivedInventory offer = witnesses.of(source.peer.hub()).arrivedBy(agedMillis);
      if (offer != null && source.isAnswering() && window.isOpen()) {
        pullFrom(source, offer, damage, offeredByRested);
      }
    }
    if (!large.isEmpty()) {
      // Liars may each keep one record waiting.
      int most =
          onDisk.roster().quorum().liars()
              + 1
              + (int) (patience.bytesPerSecond() / BYTES_PER_SECOND_FOR_A_RECORD);
      order.removeIf(source -> !source.isAnswering());
      PartRound round =
          new PartRound(
              order, needs, witnesses, damage, isPressed(), this::askForPart, turn.millis());
      large.plan(round, most, monitor.links().own().linkMillis());
    }
  }

  /** Parts take no room in the window, so small records and large ones cannot starve each other. */
  private void askForPart(PullSource donor, Want want, RecordPart.Start start) {
    needs.ask(want);
    send(donor, List.of(want), 0, Lane.BULK, start);
  }

  /** Whether the disk is too full or too far behind for more of any unit's log. */
  private boolean isPressed() {
    return intake.room().pressure() > MAX_PRESSURE && !intake.room().pullsWhileFull();
  }

  /** How long what a peer lists may still be on its way here, or be waiting for this hub. */
  private long graceMillis() {
    long queueMillis = monitor.queueMillis() + monitor.links().own().intakeMillis();
    return monitor.takesPushes()
        ? LEAST_GRACE_MILLIS
            + 2 * (monitor.roundTripMillis() + queueMillis)
            + monitor.largeArrivalMillis()
        : 2L * monitor.links().own().lagMillis();
  }

  private void pullFrom(
      PullSource source, ReceivedInventory offer, List<Damage> damage, BitSet offeredByRested) {
    boolean resting = source.isResting(turn.millis());
    BitSet lacking = isPressed() ? new BitSet() : needs.lacking(offer);
    lacking.andNot(source.declinedLogs(turn.millis()));
    lacking.andNot(large.ordinals());
    if (!monitor.takesPushes()) {
      sweep.holdBack(lacking, awaited);
    }
    if (resting) {
      lacking.andNot(offeredByRested);
    } else {
      offeredByRested.or(lacking);
    }
    if (!source.mayBeAsked(turn.millis())) {
      return;
    }
    int maxBytes = window.pullBytes(monitor.loadOf(source.peer));
    // One that keeps failing would otherwise hold up these logs each time that its turn came.
    boolean mayProbe = !resting || random.nextInt(8) == 0;
    List<Want> wants =
        mayProbe ? needs.particular(offer, source, damage, !isPressed()) : new ArrayList<>();
    wants.removeIf(want -> large.ordinals().get(UnitId.ordinal(want.unit())));
    int bytes = 0;
    for (Want want : wants) {
      needs.ask(want);
      bytes += needs.bytesOf(want, maxBytes);
    }
    for (int ordinal : needs.inTurn(lacking, awaited, offer, random)) {
      if (bytes >= maxBytes || wants.size() == Wire.MAX_WANTS) {
        break;
      }
      long unit = onDisk.holdings().unitAt(ordinal);
      Want want =
          needs.next(
              unit, offer.sizeAt(ordinal), maxBytes - bytes, window.askedBytes() + bytes, source);
      if (want != null) {
        if (want.size() == offer.sizeAt(ordinal)) {
          sweep.fetched(ordinal);
        }
        wants.add(want);
        needs.ask(want);
        bytes += needs.bytesOf(want, maxBytes);
      }
    }
    if (!wants.isEmpty()) {
      boolean full = bytes > maxBytes * 3 / 4;
      bytes = Math.min(bytes, needs.atLeastOneRecord(maxBytes));
      boolean bulk = full || bytes > MAX_LIVE_BYTES || !monitor.takesPushes();
      send(source, wants, bytes, bulk ? Lane.BULK : Lane.LIVE, null);
    }
  }

  private void send(
      PullSource source, List<Want> wants, int bytes, Lane lane, RecordPart.@Nullable Start start) {
    // The size is a guess from the usual record, so the answer gets room to be larger.
    int maxBytes =
        source.partBytes < PullSource.FIRST_PART_BYTES
            ? source.partBytes
            : Math.clamp(2L * bytes, PullServer.MIN_ANSWER_BYTES, Wire.MAX_RUN_BYTES);
    Pull pull =
        PreviousRelease.isSucceededAt(witnesses.of(source.peer.hub()))
            ? new Pull(++lastId, lane, maxBytes, wants, source.partBytes, start)
            : new Pull(++lastId, lane, maxBytes, wants);
    open.put(pull.id(), new OpenPull(source, pull, bytes, turn.millis()));
    source.pulls++;
    source.askedBytes += bytes;
    window.asked(bytes);
    peers.send(source.peer, pull);
  }

  private void expire() {
    for (OpenPull asked : List.copyOf(open.values())) {
      switch (patience.judge(asked)) {
        case AWAITED -> {}
        case CRAWLING -> crawledAtMillis = turn.millis();
        case OVERDUE -> {
          cutShort(asked);
          if (!monitor.isDownlinkThin()) {
            asked.source().peer.noteLapse();
          }
        }
        case BROKEN_OFF -> cutShort(asked);
        case OUTRUN -> {
          giveUp(asked);
          asked.source().outrunId = Math.max(asked.source().outrunId, asked.pull().id());
        }
      }
    }
  }

  /** If the answer had begun, it may be too large ever to cross this hub's link whole. */
  private void cutShort(OpenPull asked) {
    giveUp(asked);
    if (asked.source().flowedAtMillis() > asked.atMillis()) {
      boolean asLarge = asked.pull().partBytes() <= asked.source().partBytes;
      sources.values().forEach(each -> each.shortenParts(asLarge && each == asked.source()));
    }
  }

  private void giveUp(OpenPull asked) {
    open.remove(asked.pull().id());
    close(asked);
    window.abandoned(asked.bytes());
    asked.source().failed(turn.millis());
    asked.source().timed(patience.waitedMillis(asked), turn.millis());
    givenUp.put(asked.pull().id(), asked);
    if (givenUp.size() > MAX_GIVEN_UP) {
      givenUp.pollFirstEntry();
    }
  }

  /** Whether a catch-up is under way at a low rate, however soon its small answers come. */
  private boolean isThinFlow() {
    double perSecond = patience.bytesPerSecond();
    return perSecond > PullTimeout.LEAST_BYTES_PER_SECOND
        && perSecond < THIN_BYTES_PER_SECOND
        && isPullingInBulk();
  }

  private boolean isPullingInBulk() {
    return open.values().stream().anyMatch(asked -> asked.pull().lane() == Lane.BULK);
  }

  private void close(OpenPull asked) {
    asked.source().pulls--;
    asked.source().askedBytes -= asked.bytes();
    asked.pull().wants().forEach(needs::release);
  }
}
