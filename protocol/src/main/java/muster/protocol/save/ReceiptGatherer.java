package muster.protocol.save;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import muster.proof.claim.Manifest;
import muster.proof.claim.Receipt;
import muster.proof.claim.ReceiptTally;
import muster.proof.claim.Standing;
import muster.proof.log.Entry;
import muster.proof.log.Head;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.protocol.intake.Intake;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.node.Turn;
import muster.protocol.wire.HubMessage;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.BundleReceipt;
import org.jspecify.annotations.Nullable;

/**
 * Collects the receipts for this hub's bundles, and hands them to each unit once they suffice. The
 * unit checks their signatures. One that came on its signer's own link needs no check here, until a
 * unit has doubted that signer.
 */
public final class ReceiptGatherer {
  private static final long EXPIRE_MILLIS = 60_000;
  private static final int MAX_BUNDLES = 4_096;

  private record Signed(Receipt receipt, Standing standing) {}

  /** A bundle with entries that are not yet saved. */
  private static final class Open {
    final Manifest manifest;
    final long atMillis;

    /** By index, who waits for that entry; null once nobody does. */
    final List<@Nullable UnitSession> sessions;

    /** Each hub's newest. */
    final Map<Integer, Signed> receipts = new LinkedHashMap<>();

    /** By index, how many of those leave that entry out. */
    private final int[] exceptions;

    /** Whether a receipt has covered every entry, so that all are listed. */
    boolean listed;

    Open(Manifest manifest, List<UnitSession> sessions, long atMillis) {
      this.manifest = manifest;
      this.sessions = new ArrayList<>(sessions);
      this.atMillis = atMillis;
      this.exceptions = new int[sessions.size()];
    }

    void put(Signed signed) {
      remove(signed.receipt().hub());
      receipts.put(signed.receipt().hub(), signed);
      count(signed.receipt(), 1);
    }

    void remove(int hub) {
      Signed removed = receipts.remove(hub);
      if (removed != null) {
        count(removed.receipt(), -1);
      }
    }

    /** A liar may repeat an index, or name one that is no entry's. */
    private void count(Receipt receipt, int step) {
      if (!receipt.except().isEmpty()) {
        receipt.except().stream()
            .distinct()
            .filter(index -> index < exceptions.length)
            .forEach(index -> exceptions[index] += step);
      }
    }

    int copies(int index) {
      return receipts.size() - exceptions[index];
    }

    boolean isAwaited(int index) {
      UnitSession session = sessions.get(index);
      return session != null
          && !session.closed
          && manifest.entries().get(index).size() > session.savedSize;
    }

    /** Whether a receipt covers an entry that is still awaited, and so is worth checking. */
    boolean gainsBy(Receipt receipt) {
      for (int index = 0; index < sessions.size(); index++) {
        if (isAwaited(index) && receipt.covers(index)) {
          return true;
        }
      }
      return false;
    }

    List<Signed> covering(int index) {
      List<Signed> covering = new ArrayList<>(receipts.values());
      covering.removeIf(signed -> !signed.receipt().covers(index));
      return covering;
    }
  }

  private final LogsOnDisk onDisk;
  private final Intake intake;
  private final LogSender logs;
  private final Turn turn;
  private final SequencedMap<Long, Open> open = new LinkedHashMap<>();
  private final Set<Integer> doubted = new HashSet<>();

  public ReceiptGatherer(LogsOnDisk onDisk, Intake intake, LogSender logs, Turn turn) {
    this.onDisk = onDisk;
    this.intake = intake;
    this.logs = logs;
    this.turn = turn;
  }

  void expect(Bundle bundle, List<UnitSession> sessions) {
    open.put(bundle.counter(), new Open(bundle.manifest(), sessions, turn.millis()));
    while (open.size() > MAX_BUNDLES
        || turn.millis() - open.firstEntry().getValue().atMillis > EXPIRE_MILLIS) {
      open.pollFirstEntry();
    }
  }

  /** Takes a receipt that this hub has just signed. */
  public void add(BundleReceipt own, Standing standing) {
    add(own, standing, true);
  }

  /**
   * Takes a receipt, and says false only if its signature is found to be bad.
   *
   * @param firstHand whether it came on a link whose other end has proved the signer's key
   */
  public boolean add(BundleReceipt message, Standing standing, boolean firstHand) {
    Receipt receipt = message.receipt();
    Open bundle = open.get(message.counter());
    Roster roster = onDisk.roster();
    HubInfo hub = roster.hub(receipt.hub());
    if (bundle == null || hub == null) {
      return true;
    }
    if (!message.manifest().equals(bundle.manifest.root())
        || receipt.except().size() >= bundle.sessions.size()
        || !bundle.gainsBy(receipt)) {
      return true;
    }
    if ((!firstHand || doubted.contains(hub.id()))
        && !receipt.verifies(roster.cluster(), hub.key(), bundle.manifest.root())) {
      return false;
    }
    bundle.put(new Signed(receipt, standing));
    if (!bundle.listed) {
      listCovered(bundle.manifest.entries(), receipt);
      bundle.listed = receipt.except().isEmpty();
    }
    if (bundle.receipts.size() >= fewestNeeded(roster) && settle(bundle, roster)) {
      open.remove(message.counter());
    }
    return true;
  }

  private void listCovered(List<Entry> entries, Receipt receipt) {
    for (int index = 0; index < entries.size(); index++) {
      if (receipt.covers(index)) {
        intake.listing().listUpTo(entries.get(index).unit(), entries.get(index).size());
      }
    }
  }

  /** Checks this hub's receipts from now on. A unit that lies costs no more than those checks. */
  void doubt(int hub) {
    if (onDisk.roster().hub(hub) != null && doubted.add(hub)) {
      open.values().forEach(bundle -> bundle.remove(hub));
    }
  }

  /**
   * Shows a unit that is kept waiting the receipts that there are, for its newest entry with any.
   */
  void sendProgress(UnitSession session) {
    for (Open bundle : open.sequencedValues().reversed()) {
      int index = bundle.sessions.lastIndexOf(session);
      List<Signed> covering = index < 0 ? List.of() : bundle.covering(index);
      if (!covering.isEmpty()) {
        send(session, bundle, index, covering);
        return;
      }
    }
  }

  /** Answers each unit whose entry is saved, and says whether none is left. */
  private boolean settle(Open bundle, Roster roster) {
    boolean done = true;
    int fewest = fewestNeeded(roster);
    List<Signed> all = List.copyOf(bundle.receipts.values());
    List<Signed> lastTallied = List.of();
    boolean saved = false;
    for (int index = 0; index < bundle.sessions.size(); index++) {
      UnitSession session = bundle.sessions.get(index);
      if (session == null || !bundle.isAwaited(index)) {
        continue;
      }
      if (bundle.copies(index) < fewest) {
        done = false;
        continue;
      }
      List<Signed> covering = bundle.copies(index) == all.size() ? all : bundle.covering(index);
      // Nearly always the same receipts cover every entry, and one tally does for all.
      if (!covering.equals(lastTallied)) {
        lastTallied = covering;
        saved = suffice(covering, roster);
      }
      if (saved) {
        bundle.sessions.set(index, null);
        send(session, bundle, index, covering);
        finish(session, bundle.manifest.entries().get(index));
      }
      done &= saved;
    }
    return done;
  }

  private void finish(UnitSession session, Entry entry) {
    session.saved(entry.size());
    Entry waiting = session.waiting;
    if (waiting != null && waiting.size() <= entry.size()) {
      session.waiting = null;
    }
    logs.saved(session, entry.size());
    intake.saved(entry);
  }

  private void send(UnitSession session, Open bundle, int index, List<Signed> covering) {
    session.updateRoster(onDisk.holdings());
    List<Receipt> receipts = new ArrayList<>(covering.size());
    Standing last = null;
    for (Signed signed : covering) {
      if (!signed.standing().equals(last)) {
        last = signed.standing();
        session.introduce(last);
      }
      receipts.add(signed.receipt());
    }
    List<Entry> entries = bundle.manifest.entries();
    List<Head> heads = bundle.manifest.heads();
    session.send(
        new HubMessage.Receipts(
            entries.get(index).size(),
            index < heads.size() ? heads.get(index).timeMillis() : null,
            index,
            entries.size(),
            bundle.manifest.path(index),
            receipts));
  }

  private static boolean suffice(List<Signed> covering, Roster roster) {
    Map<Integer, Standing> byHub = new HashMap<>();
    covering.forEach(signed -> byHub.put(signed.receipt().hub(), signed.standing()));
    return ReceiptTally.count(roster, byHub).saved();
  }

  private static int fewestNeeded(Roster roster) {
    int epoch = roster.quorum().epoch();
    return Math.min(roster.quorum().receipts(), roster.quorum(Math.max(0, epoch - 1)).receipts());
  }
}
