package muster.lab.sim;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import muster.hub.index.Index;
import muster.hub.index.format.Tuning;
import muster.hub.index.kv.MemoryHome;
import muster.hub.index.write.IndexHelpers;
import muster.hub.store.Store;
import muster.hub.store.StoreLimits;
import muster.lab.lie.Liar;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Run;
import muster.proof.log.UnitId;
import muster.proof.merge.Answer;
import muster.proof.merge.Query;
import muster.proof.roster.Erasures;
import muster.proof.roster.HubInfo;
import muster.proof.roster.Roster;
import muster.protocol.Moment;
import muster.protocol.hub.HubNode;
import muster.protocol.intake.LogsOnDisk;
import muster.protocol.inventory.Witnesses;
import muster.protocol.node.Effect;
import muster.protocol.node.Event;
import muster.protocol.node.Gathered;
import muster.protocol.node.HubSetup;
import muster.protocol.node.Node;
import muster.protocol.repair.Donor;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.protocol.runner.HubConnections;
import muster.protocol.runner.HubHost;
import muster.protocol.runner.HubRunner;
import muster.protocol.view.HubView;
import muster.protocol.wire.Lane;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage;
import muster.testkit.MemoryDisk;
import muster.transport.mesh.Mesh;
import org.jspecify.annotations.Nullable;

/** A hub: the real node, store and index, on a simulated machine. */
final class SimHub extends Machine {
  private static final long QUERY_MICROS = 1_000;

  /** A disk, and whether it still has the first-start marker. */
  record Copy(MemoryDisk disk, boolean firstStart) {}

  /** What exists only while the power is on. */
  record Program(
      Store store,
      Node node,
      HubRunner runner,
      Donor donor,
      Index index,
      SimRosterCalls rosterCalls) {}

  /** So small that a few records fill an epoch, and old epochs are folded. */
  private static final Tuning SMALL_INDEX = new Tuning(2_000, 12, 24, 4);

  final int id;
  final Liar liar;
  final SimLinks links;
  final SimShares shares = new SimShares(this);
  private final SigningKey key;
  private final Map<Long, Gathered> gathered = new HashMap<>();
  private final Run enrolment;

  /** Every prefix of a unit's log that this hub has ever had on disk, synced. */
  private final Set<Entry> everSynced = new HashSet<>();

  private final Map<Long, Runnable> onSync = new HashMap<>();
  private final ShownRecords shown = new ShownRecords();

  private MemoryDisk disk;
  private boolean firstStart = true;
  private boolean restored;
  private boolean committing;
  private long syncMicros;
  private long checkMicros = 200;
  private Runnable onBadHead = () -> {};
  private @Nullable Program program;
  private @Nullable HubView view;

  SimHub(SimWorld world, int id, SigningKey key, Run enrolment) {
    super(world, "h" + id + (id < world.hubs.size() ? "." + world.hubs.size() : ""));
    this.id = id;
    this.key = key;
    this.links = new SimLinks(this, world);
    this.enrolment = enrolment;
    this.liar = new Liar(world.cluster, key);
    this.disk = new MemoryDisk(world.random.nextLong());
    this.syncMicros = world.random.nextLong(200, 20_000);
  }

  SigningKey key() {
    return key;
  }

  boolean is(HubInfo info) {
    return key.verifyingKey().equals(info.key());
  }

  MemoryDisk disk() {
    return disk;
  }

  @Nullable HubView view() {
    return view;
  }

  boolean hasEverSynced(Entry entry) {
    return everSynced.contains(entry);
  }

  /** Whether the hub has any record of that log, synced or not. */
  boolean hasWritten(long unit) {
    return program != null && !program.store().branches(unit).isEmpty();
  }

  /** Asks the index first as it is, since one that lags must say so instead of answering. */
  @Nullable Answer answer(Query query, Frontier frontier, Roster roster) {
    Index index = Objects.requireNonNull(program).index();
    Answer answer = index.answer(query, frontier, roster);
    for (boolean more = true; answer == null && more; ) {
      more = index.step(Objects.requireNonNull(view).holdings());
      answer = index.answer(query, frontier, roster);
    }
    return answer;
  }

  void setSyncMicros(long micros) {
    syncMicros = micros;
  }

  /** How long a round of head checks takes. */
  void setCheckMicros(long micros) {
    checkMicros = micros;
  }

  /** Has this done whenever the hub stores a head that its unit did not sign. */
  void whenItStoresABadHead(Runnable action) {
    onBadHead = action;
  }

  /** Has this done once, just after more of that log has been synced. */
  void whenItNextSyncs(long unit, Runnable action) {
    onSync.put(unit, action);
  }

  /** Whether it has written down an inventory of that hub. */
  boolean remembers(SimHub other) {
    return program != null
        && program.store().unsyncedBytes() == 0
        && Witnesses.savedIn(program.store()).containsKey(other.id);
  }

  void refusedBy(HubInfo peer) {
    if (program != null && view != null) {
      program.rosterCalls().refusedBy(peer, view);
    }
  }

  void checkpoint() {
    guard(live -> live.store().checkpoint());
  }

  Copy copy() {
    return new Copy(disk.afterPowerCut(), firstStart);
  }

  /** Cuts the power and swaps the disk. */
  void replaceDisk(Copy copy, boolean operatorKnows) {
    cutPower();
    disk = copy.disk().afterPowerCut();
    disk.setFull(false);
    shares.emptyDisk();
    firstStart = copy.firstStart();
    restored = operatorKnows;
  }

  void start() {
    if (running()) {
      return;
    }
    poweredOn();
    links.poweredOn();
    try {
      Store store = Store.open(disk, StoreLimits.SMALL);
      WatchedReplica replica =
          new WatchedReplica(store, world, this::noteSynced, () -> onBadHead.run());
      store.listen(event -> {
        if (event instanceof Event.Synced(long mark)) {
          replica.synced(mark);
        }
        later(0, () -> fromStore(event));
      });
      HubSetup setup =
          new HubSetup(world.cluster, key, enrolment, firstStart, restored, world.random.split());
      HubNode node = new HubNode(setup, replica, now());
      checkNothingWasLost(store);
      Host host = new Host();
      Node told = liar.around(node);
      program =
          new Program(
              store,
              told,
              new HubRunner(told, host, host),
              node.donor(),
              new Index(new MemoryHome(), SMALL_INDEX, IndexHelpers.NONE),
              new SimRosterCalls(this));
    } catch (IOException | DamagedException e) {
      world.rarePaths.reach("a hub could not open its disk");
      cutPower();
      return;
    }
    handle(new Event.Tick());
    later(300_000, this::upkeep);
    shares.poweredOn();
    if (world.erasures.isOn()) {
      wipeKeys();
    }
  }

  void cutPower() {
    if (running()) {
      poweredOff();
      disk = disk.afterPowerCut();
      program = null;
      view = null;
      committing = false;
      links.poweredOff();
    }
  }

  void restart() {
    cutPower();
    start();
  }

  /** Every branch of a unit's log that it can read, if it is running. */
  List<Run> export() {
    List<Run> runs = new ArrayList<>();
    guard(live -> {
      for (long unit : live.store().units()) {
        if (unit != UnitId.ROSTER) {
          live.store().branches(unit).forEach(branch -> runs.addAll(whole(branch)));
        }
      }
    });
    return runs;
  }

  private static List<Run> whole(Branch branch) {
    try {
      List<Run> run = List.of(new Run(0, null, LogsOnDisk.readAll(branch), branch.seal()));
      return branch.seal().tail().isEmpty() ? run : List.of();
    } catch (DamagedException e) {
      return List.of();
    }
  }

  void ingest(List<Run> runs) {
    perform(() -> runs.forEach(run -> handle(new Event.Ingest(world.nextNumber(), run))));
  }

  /** Flips a bit of this record on the disk, if it is there. */
  void rot(FieldRecord record) {
    disk.rot(record.toArray());
  }

  /** Reads the whole disk, so that no rot is left unnoticed. */
  void scrub() {
    for (int pass = 0; pass < 2; pass++) {
      guard(live -> live.store().scrub(Long.MAX_VALUE / 2));
    }
  }

  /** Gives the node an event a moment from now. */
  void post(Event event) {
    later(1, () -> handle(event));
  }

  void handle(Event event) {
    guard(live -> live.runner().accept(event));
    if (program != null && !committing && program.store().unsyncedBytes() > 0) {
      committing = true;
      later(world.random.nextLong(syncMicros / 2, syncMicros + 1), this::commit);
    }
  }

  /** A real hub stops when its store cannot go on, and is started again. */
  void guard(Consumer<Program> action) {
    try {
      if (program != null) {
        action.accept(program);
      }
    } catch (DamagedException e) {
      world.rarePaths.reach("a hub stopped on damage");
      cutPower();
    }
  }

  /** What came of the {@link Event.ConfirmationsWanted} of that ticket; null until it has ended. */
  @Nullable Gathered gathered(long ticket) {
    return gathered.get(ticket);
  }

  private PeerMessage.Pulled answer(PeerMessage.Pull pull) {
    PeerMessage.Pulled answer = Objects.requireNonNull(program).donor().answer(pull);
    answer.runs().forEach(run -> world.requireValid(run.head(), this + " gives a peer"));
    return answer;
  }

  /** Inventories, receipts and reads all come from the holdings, so those must be on the disk. */
  private void show(HubView next) {
    if (view == null || !view.holdings().equals(next.holdings())) {
      for (Entry entry : next.holdings().frontier().entries()) {
        if (entry.unit() != UnitId.ROSTER && entry.size() > 0 && !hasEverSynced(entry)) {
          throw new BrokenPromise(this + " lists " + entry + " before it has synced it");
        }
      }
      next.holdings().logs().stream()
          .flatMap(List::stream)
          .forEach(branch -> world.requireValid(branch.seal().head(), this + " shows its readers"));
    }
    if (!world.isDishonest(this)) {
      links.published(next);
      if (!world.wasEverHarmed(this)) {
        shown.check(next, view == null);
      }
    }
    view = next;
  }

  private void fromStore(Event event) {
    if (event instanceof Event.Synced) {
      firstStart = false;
      restored = false;
    }
    handle(event);
  }

  private void commit() {
    guard(live -> {
      boolean done = live.store().commit();
      committing = live.store().unsyncedBytes() > 0;
      if (committing) {
        later(done ? syncMicros : 250_000, this::commit);
      }
    });
  }

  private void noteSynced(Entry entry) {
    if (entry.unit() != UnitId.ROSTER && !everSynced.contains(entry)) {
      everSynced.addAll(world.truth.prefixes(entry));
      Runnable action = onSync.remove(entry.unit());
      if (action != null) {
        later(1, action);
      }
    }
  }

  /** Holds the store to its word: no power cut or failed sync takes what it called synced. */
  private void checkNothingWasLost(Store store) {
    Set<Entry> held = new HashSet<>();
    for (long unit : store.units()) {
      if (unit != UnitId.ROSTER) {
        store.branches(unit).stream()
            .filter(branch -> world.truth.knows(branch.entry()))
            .forEach(branch -> held.addAll(world.truth.prefixes(branch.entry())));
      }
    }
    // A liar's made-up records stay at a log's end until the roster in force names its unit.
    Predicate<Entry> isHeld =
        entry ->
            held.contains(entry)
                || store.branches(entry.unit()).stream()
                    .anyMatch(branch -> branch.holds(entry.size(), entry.root()));
    if (!world.wasEverHarmed(this) && !everSynced.stream().allMatch(isHeld)) {
      throw new BrokenPromise(this + " has come back without records that it had synced");
    }
  }

  /** Whether it is done with all the orders that it has. */
  boolean hasWiped() {
    return program != null
        && view != null
        && program.store().wiped().equals(Erasures.onAny(view.holdings().everyRosterBranch()));
  }

  void wipeKeys() {
    guard(live -> {
      Erasures before = live.store().wiped();
      boolean more = live.store().wipe();
      if (!live.store().wiped().equals(before)) {
        world.erasures.checkWiped(this, disk, live.store().wiped());
      }
      later(more ? 10_000 : 500_000, this::wipeKeys);
    });
  }

  private void upkeep() {
    guard(live -> {
      live.store().maintain();
      live.store().scrub(2_000);
      later(1_000_000, this::upkeep);
    });
  }

  private final class Host implements HubHost, HubConnections {
    @Override
    public Moment now() {
      return SimHub.this.now();
    }

    @Override
    public void wakeAt(long nanos) {
      SimHub.this.wakeAt(nanos, () -> handle(new Event.Tick(links.linkState())));
    }

    @Override
    public boolean hasWaitingRead() {
      return false;
    }

    @Override
    public void enrol(Roster roster, List<Integer> peers) {
      links.enrol(new Effect.Enrolled(roster, peers));
    }

    @Override
    public void publish(HubView next) {
      show(next);
      guard(live -> live.rosterCalls().follow(next));
    }

    @Override
    public void log(boolean warning, String text) {
      world.log(SimHub.this, text);
    }

    @Override
    public void recheck(Effect.Confirm job) {
      boolean _ =
          job.work().step((query, at, roster) -> Objects.requireNonNull(answer(query, at, roster)));
      later(QUERY_MICROS, () -> handle(new Event.Rechecked(job.lane(), QUERY_MICROS)));
    }

    @Override
    public void gathered(long ticket, Gathered outcome) {
      gathered.put(ticket, outcome);
    }

    @Override
    public void ingested(Effect.Ingested outcome) {}

    @Override
    public void toPeer(int hub, Message message) {
      links.toPeers(List.of(hub), Lane.LIVE, message);
    }

    @Override
    public void broadcast(List<Integer> hubs, int signers, PeerMessage.Bundle bundle) {
      forward(hubs, bundle);
    }

    @Override
    public void forward(List<Integer> hubs, PeerMessage.Bundle bundle) {
      links.toPeers(hubs, Lane.LIVE, bundle);
    }

    @Override
    public void toUnit(long session, Message message) {
      links.toUnit(session, message);
    }

    @Override
    public void serve(int hub, PeerMessage.Pull pull) {
      links.toPeers(List.of(hub), pull.lane(), answer(pull));
    }

    @Override
    public void fetch(PeerMessage.Pull pull) {
      Event fetched = new Event.Fetched(answer(pull));
      later(syncMicros / 4, () -> handle(fetched));
    }

    @Override
    public void check(Effect.Check heads) {
      later(checkMicros, () -> handle(new Event.Checked()));
    }

    @Override
    public void advise(Mesh.Advice advice) {
      links.advise(advice);
    }

    @Override
    public void flush() {}
  }
}
