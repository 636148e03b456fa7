package muster.protocol.save;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import muster.proof.claim.Manifest;
import muster.proof.claim.Receipt;
import muster.proof.claim.Standing;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.Head;
import muster.proof.log.UnitId;
import muster.protocol.intake.Costs;
import muster.protocol.intake.Intake;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.intake.WorkShare;
import muster.protocol.link.LinkMonitor;
import muster.protocol.link.Peer;
import muster.protocol.link.Peers;
import muster.protocol.node.Turn;
import muster.protocol.standing.CurrentStanding;
import muster.protocol.view.Holdings;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.BundleReceipt;
import org.jspecify.annotations.Nullable;

/** Signs for each bundle once its entries are durable and listed here, and never before. */
public final class ReceiptSigner {
  /**
   * After an eighth of a round trip, within these bounds, a receipt goes out for the entries that
   * are held, without the others.
   */
  private static final long MIN_PARTIAL_MILLIS = 10;

  private static final long MAX_PARTIAL_MILLIS = 40;

  /** Each further one costs a signature and a packet, so it also waits as long as the last had. */
  private static final long PARTIAL_AGAIN_MILLIS = 150;

  private static final long EXPIRE_MILLIS = 3_000;

  /** With no direct link, records come by a push, an inventory, a grace and a pull. */
  private static final int ROUND_TRIPS_TO_PULL = 8;

  private static final int MAX_WAITING = 2_048;

  /** About 13 MB, and several seconds of the peak. Only a stalled disk lets so many gather. */
  private static final int MAX_SYNCING_ENTRIES = 1 << 17;

  /** One bundle's manifest, and the entries of it that we have yet to sign for. */
  private static final class Request {
    final int origin;
    final long counter;
    final Hash manifest;
    final List<Head> heads;
    final List<Entry> entries;
    final long atMillis;
    final long mark;
    final @Nullable WorkShare payer;
    int signedFor;
    long partialAtMillis;

    /** The indexes of the entries that were not held at the last look; null before the first. */
    @Nullable List<Integer> missing;

    Request(Bundle bundle, @Nullable WorkShare payer, long atMillis, long mark) {
      this.payer = payer;
      this.origin = bundle.origin();
      this.counter = bundle.counter();
      Manifest listed = bundle.manifest();
      this.manifest = listed.root();
      this.heads = listed.heads();
      this.entries = listed.entries();
      this.atMillis = atMillis;
      this.mark = mark;
      this.partialAtMillis = atMillis;
    }

    void charge(long micros) {
      if (payer != null) {
        payer.charge(micros);
      }
    }
  }

  private final LogsOnDisk onDisk;
  private final Intake intake;
  private final CurrentStanding currentStanding;
  private final Peers peers;
  private final LinkMonitor monitor;
  private final ReceiptGatherer gatherer;
  private final Turn turn;
  private final SigningDuty duty = new SigningDuty();

  /** Waiting for the sync of what came with them. */
  private final Deque<Request> syncing = new ArrayDeque<>();

  /** Waiting for records that are still on their way. */
  private final Deque<Request> lacking = new ArrayDeque<>();

  /** This hub's own, which wait for any of their entries to be listed, and need no timer. */
  private final Deque<Request> unlisted = new ArrayDeque<>();

  private int syncingEntries;
  private long retriedAtMillis;
  private boolean grown;

  /** When the first partial receipt that is being held back may go. */
  private long partialAtMillis = Long.MAX_VALUE;

  public ReceiptSigner(
      LogsOnDisk onDisk,
      Intake intake,
      CurrentStanding currentStanding,
      Peers peers,
      LinkMonitor monitor,
      ReceiptGatherer gatherer,
      Turn turn) {
    this.onDisk = onDisk;
    this.intake = intake;
    this.currentStanding = currentStanding;
    this.peers = peers;
    this.monitor = monitor;
    this.gatherer = gatherer;
    this.turn = turn;
    this.retriedAtMillis = turn.millis();
  }

  /**
   * Takes a bundle whose records have been offered to the intake.
   *
   * @param payer the share of the neighbour that brought it; null for this hub's own
   */
  public void consider(Bundle bundle, @Nullable WorkShare payer) {
    int entries = weight(bundle.runs().size(), bundle.asks().size());
    if (entries > 0
        && syncingEntries + entries <= MAX_SYNCING_ENTRIES
        && syncing.size() < MAX_WAITING
        && isWanted(bundle)) {
      Request request = new Request(bundle, payer, turn.millis(), intake.mark());
      request.partialAtMillis +=
          Math.clamp(monitor.roundTripMillis() / 8, MIN_PARTIAL_MILLIS, MAX_PARTIAL_MILLIS);
      request.charge(Costs.SIGNATURE + Costs.LOOKUP * entries);
      syncing.add(request);
      syncingEntries += entries;
      drain();
    }
  }

  /** Takes an origin's word, which must have come by its own link. */
  public void told(Peer origin, PeerMessage.Signing word) {
    duty.told(origin.hub(), word, turn.millis());
  }

  /** A head takes the memory of two more entries. */
  private static int weight(int heads, int bareEntries) {
    return 3 * heads + bareEntries;
  }

  public void synced() {
    grown = true;
    drain();
  }

  /** Records that were left out have been listed. */
  public void listed() {
    grown = true;
    for (int left = unlisted.size(); left > 0; left--) {
      Request request = unlisted.removeFirst();
      if (!isAbandoned(request)) {
        signOrQueue(request);
      }
    }
  }

  public long dueAtMillis() {
    long soonestMillis = lacking.isEmpty() ? Long.MAX_VALUE : retriedAtMillis + retryMillis();
    return grown ? soonestMillis : Math.max(soonestMillis, partialAtMillis);
  }

  /** Looks again at the entries that were not held, of the logs that have grown since. */
  public void retry() {
    retriedAtMillis = turn.millis();
    grown = false;
    partialAtMillis = Long.MAX_VALUE;
    BitSet grownLogs = onDisk.pollGrownLogs();
    lacking.removeIf(request -> isAbandoned(request) || sign(request, grownLogs));
  }

  private boolean isAbandoned(Request request) {
    return turn.millis() - request.atMillis
            > EXPIRE_MILLIS + ROUND_TRIPS_TO_PULL * monitor.roundTripMillis()
        || (request.payer != null && request.payer.isSpent());
  }

  private boolean isWanted(Bundle bundle) {
    return bundle.origin() == peers.self()
        || duty.includes(
            bundle, monitor.links(), onDisk.roster().quorum().receipts(), turn.millis());
  }

  /** A long list is a hub far behind, which has better things to do than go through it. */
  private long retryMillis() {
    return 4L + lacking.size() / 10;
  }

  private void drain() {
    while (!syncing.isEmpty() && syncing.getFirst().mark <= onDisk.syncedMark()) {
      Request request = syncing.removeFirst();
      syncingEntries -= weight(request.heads.size(), request.entries.size() - request.heads.size());
      signOrQueue(request);
    }
  }

  private void signOrQueue(Request request) {
    if (request.origin == peers.self()
        && request.entries.stream().allMatch(intake.listing()::leavesOut)) {
      queue(request, unlisted);
    } else if (!sign(request, new BitSet())) {
      queue(request, lacking);
      grown |= request.missing == null;
    }
  }

  private void queue(Request request, Deque<Request> waiting) {
    if (waiting.size() == MAX_WAITING || (!waiting.isEmpty() && isAbandoned(waiting.getFirst()))) {
      waiting.removeFirst();
    }
    waiting.add(request);
  }

  /** Sends a receipt if it would say something new, and says whether the bundle is done with. */
  private boolean sign(Request request, BitSet grownLogs) {
    Peer origin = peers.get(request.origin);
    boolean own = request.origin == peers.self();
    if (!currentStanding.mayVouch()
        || !intake.room().writable()
        || (!own && (origin == null || !origin.greeted()))) {
      request.missing = null;
      return false;
    }
    List<Integer> before = request.missing;
    List<Integer> except =
        before == null ? notHeld(request) : stillMissing(request, before, grownLogs);
    request.missing = except;
    int held = request.entries.size() - except.size();
    boolean early = !except.isEmpty() && turn.millis() < request.partialAtMillis;
    if (held <= request.signedFor || early) {
      if (held > request.signedFor) {
        partialAtMillis = Math.min(partialAtMillis, request.partialAtMillis);
      }
      return false;
    }
    if (before != null) {
      // What was held at an earlier look may have been damaged since.
      request.charge(Costs.SIGNATURE + Costs.LOOKUP * held);
      except = notHeld(request);
      request.missing = except;
    }
    request.signedFor = request.entries.size() - except.size();
    long waitedMillis = turn.millis() - request.atMillis;
    request.partialAtMillis = turn.millis() + PARTIAL_AGAIN_MILLIS + waitedMillis;
    Standing standing = currentStanding.standing();
    Hash manifest = request.manifest;
    Receipt receipt =
        Receipt.sign(
            onDisk.roster().cluster(),
            currentStanding.identity().key(),
            peers.self(),
            standing.hash(),
            manifest,
            except);
    BundleReceipt message = new BundleReceipt(request.counter, manifest, receipt);
    if (origin == null) {
      gatherer.add(message, standing);
    } else {
      peers.sendSigned(origin, standing, message);
    }
    return except.isEmpty();
  }

  /** An entry of a size that its log has reached, and yet not held, costs a look-up each time. */
  private List<Integer> stillMissing(Request request, List<Integer> indexes, BitSet grownLogs) {
    if (!isAnyNews(request, indexes, grownLogs)) {
      return indexes;
    }
    Holdings held = onDisk.holdings();
    List<Integer> missing = new ArrayList<>(0);
    for (int index : indexes) {
      Entry entry = request.entries.get(index);
      int ordinal = held.ordinalOf(entry.unit());
      boolean news = isNews(entry, grownLogs);
      if (news
          && ordinal >= 0
          && entry.size() <= held.sizeAt(ordinal)
          && !intake.listing().leavesOut(entry)) {
        request.charge(Costs.LOOKUP);
      }
      if (!news || !maySignFor(request, index)) {
        missing.add(index);
      }
    }
    return missing;
  }

  private boolean isAnyNews(Request request, List<Integer> indexes, BitSet grownLogs) {
    for (int i = 0; i < indexes.size(); i++) {
      if (isNews(request.entries.get(indexes.get(i)), grownLogs)) {
        return true;
      }
    }
    return false;
  }

  private boolean isNews(Entry entry, BitSet grownLogs) {
    int ordinal = UnitId.ordinal(entry.unit());
    return ordinal >= 0
        && grownLogs.get(ordinal)
        && entry.size() <= onDisk.writtenSize(entry.unit());
  }

  private boolean maySignFor(Request request, int index) {
    Entry entry = request.entries.get(index);
    boolean unchecked =
        index < request.heads.size() && onDisk.hasSyncedUnchecked(request.heads.get(index));
    return !intake.listing().leavesOut(entry)
        && (unchecked || onDisk.holdings().holds(entry))
        && !currentStanding.standing().isDamaged(entry.unit());
  }

  private List<Integer> notHeld(Request request) {
    List<Integer> except = new ArrayList<>(0);
    for (int index = 0; index < request.entries.size(); index++) {
      if (!maySignFor(request, index)) {
        except.add(index);
      }
    }
    return except;
  }
}
