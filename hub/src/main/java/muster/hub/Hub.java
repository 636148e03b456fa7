package muster.hub;

import java.io.IOException;
import java.lang.System.Logger;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import muster.client.read.ApiAccess;
import muster.hub.api.ApiServer;
import muster.hub.api.ClusterTokens;
import muster.hub.api.Metrics;
import muster.hub.api.OverviewRoutes;
import muster.hub.api.PouchRoute;
import muster.hub.api.RecordsRoute;
import muster.hub.api.Route;
import muster.hub.api.Tokens;
import muster.hub.attach.AttachmentLoop;
import muster.hub.attach.AttachmentRoutes;
import muster.hub.attach.AttachmentSampler;
import muster.hub.attach.ErasureRoutes;
import muster.hub.attach.SampleRoute;
import muster.hub.attach.ShareFiles;
import muster.hub.index.QueryIndex;
import muster.hub.net.Network;
import muster.hub.net.Port;
import muster.hub.net.Threads;
import muster.hub.net.Traffic;
import muster.hub.pace.LastingLag;
import muster.hub.read.HubGauges;
import muster.hub.read.LastComplete;
import muster.hub.read.PauseWatch;
import muster.hub.read.ReadLimiter;
import muster.hub.read.ReadService;
import muster.hub.read.Reads;
import muster.hub.sample.ColumnFiles;
import muster.hub.sample.Sampler;
import muster.hub.store.Store;
import muster.hub.store.StoreLimits;
import muster.hub.store.StoreThreads;
import muster.hub.transfer.DeviceRoutes;
import muster.hub.transfer.Introducer;
import muster.hub.transfer.TransferRoutes;
import muster.io.address.AddressBook;
import muster.io.disk.FolderDisk;
import muster.io.folder.NodeFolder;
import muster.io.os.RunningClock;
import muster.proof.log.Run;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.protocol.hub.HubNode;
import muster.protocol.invite.InvitationUses;
import muster.protocol.node.Effect;
import muster.protocol.node.Event;
import muster.protocol.node.HubSetup;
import muster.protocol.repair.Donor;
import muster.protocol.runner.WorkOrder.Kind;
import muster.protocol.save.RoomRule;
import muster.protocol.view.HubView;
import muster.protocol.wire.Message;
import muster.transport.circuit.NativeTls;
import org.jspecify.annotations.Nullable;

/** One running hub. It opens its parts in the order of their needs, and closes them in reverse. */
public final class Hub implements AutoCloseable {
  static final Logger LOG = System.getLogger("muster.hub");

  /** A new hub whose disk is full has no view until there is room, and starts all the same. */
  private static final Duration FIRST_VIEW_WAIT = Duration.ofSeconds(10);

  private static final int MAX_PREPARED_KEYS = 20_000;

  private final Deque<AutoCloseable> toClose;
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> firstView = new CompletableFuture<>();
  private final LastingLag lag = new LastingLag();
  private final HubParts parts;
  private final Store store;
  private final LastWrite lastWrite;
  private final QueryIndex index;
  private final ReadService reads;
  private final Sampler sampler;
  private final AttachmentLoop attachments;
  private final DenialWatch denials;
  private final InvitationDesk invitations;
  private final RoutedMail mail;
  private final NodeLoop loop;
  private final Network network;
  private final RosterCalls rosterCalls;
  private final ApiAccess access;
  private volatile @Nullable HubView view;

  private Hub(HubFolder folder, HubOptions options, HubParts parts, Deque<AutoCloseable> toClose)
      throws IOException {
    this.toClose = toClose;
    this.parts = parts;
    NodeFolder node = folder.node();
    own(HubLock.take(folder.path()));
    FirstStart firstStart = new FirstStart(node, parts.disk());
    store = Store.open(parts.disk(), StoreLimits.DEFAULT);
    lastWrite = own(new LastWrite(folder.path(), store));
    if (options.restored()) {
      // Two volumes may have gone back to different moments.
      boolean maybeSnapshot = !lastWrite.isPastTheStore() || folder.hasDataOnItsOwnVolume();
      for (String name : new Tokens(folder.path()).revokeRestored(maybeSnapshot)) {
        LOG.log(
            System.Logger.Level.WARNING,
            "The token "
                + name
                + " is revoked, as it may have been since this copy of the folder was made. "
                + (name.equals(Tokens.OWN)
                    ? "api.json has a new one."
                    : "Add it again if it is wanted."));
      }
    }
    HubSetup setup =
        new HubSetup(
            node.cluster(),
            node.key(),
            node.rosterRun(),
            firstStart.isMarked(),
            options.restored() || lastWrite.isPastTheStore(),
            new SecureRandom());
    ClusterTokens clusterTokens = new ClusterTokens(() -> view, parts.clock());
    Threads threads = new Threads();
    loop = new NodeLoop(threads, parts.clock(), this::publish, failure::complete);
    own(
        StoreThreads.start(
            store,
            lag,
            event -> {
              firstStart.observe(event);
              lastWrite.observe(event);
              threads.inbox().add(Kind.ACCEPTING, () -> loop.accept(event));
            },
            failure::complete));
    invitations =
        own(
            new InvitationDesk(
                FolderDisk.at(folder.path()),
                node.key().verifyingKey(),
                parts.clock(),
                () -> view,
                this::network,
                threads::onLoop));
    mail = own(new RoutedMail(node.key(), () -> view, this::toPeer, threads::onLoop));
    HealthRoll health = own(new HealthRoll(mail, parts.clock(), () -> view));
    own(threads);
    index = own(QueryIndex.start(folder.index(), ReadLimiter::lend));
    sampler = own(new Sampler(parts.clock()));
    attachments = own(new AttachmentLoop(parts.clock(), () -> view));
    denials = own(new DenialWatch(folder.denials()));
    OwnLogService ownLogs = own(new OwnLogService(() -> view, this::toUnit));
    CompletableFuture<Donor> donor = new CompletableFuture<>();
    rosterCalls = new RosterCalls(node.key(), node.cluster(), parts.clock(), loop::ingest);
    Consumer<Event> admitted =
        attachments.before(sampler.before(denials.before(ownLogs.before(loop::accept))));
    network =
        new Network(
            threads,
            own(new Port(parts.links(), (_, problem) -> failure.complete(problem))),
            AddressBook.on(parts.disk()),
            node.key(),
            parts.links(),
            mail.before(health.before(invitations.before(admitted))),
            pull -> donor.join().answer(pull),
            caller -> invitations.introduce(caller, key -> Introducer.introduce(key, view, store)),
            peer -> rosterCalls.refusedBy(peer, view),
            rosterCalls::broughtBy);
    own(new RosterCopy(node, () -> view));
    PauseWatch pauses = own(PauseWatch.ofThisMachine(parts.clock()));
    LastComplete lastComplete =
        new LastComplete(parts.clock(), pauses, LastCompleteFile.read(folder.lastComplete()));
    own(new LastCompleteFile(folder.lastComplete(), lastComplete, () -> view));
    reads =
        own(
            new ReadService(
                node.key(),
                parts.clock(),
                lag,
                pauses,
                lastComplete,
                index,
                loop::post,
                loop::confirm,
                this::gauges,
                sampler::status));
    Rechecker rechecker = own(new Rechecker(index));
    toClose.push(loop::stop);
    Roster roster =
        loop.start(
            () -> {
              HubNode real = new HubNode(setup, store, parts.clock().get());
              lastWrite.numberOn();
              donor.complete(real.donor());
              return parts.node().apply(real);
            },
            network,
            rechecker,
            reads::awaitsProof);
    if (options.restored()) {
      commitLostMark();
    }
    prepareKeys(roster);
    RunningClock.PROCESS.await(
        FIRST_VIEW_WAIT,
        left ->
            firstView
                .thenApply(_ -> true)
                .completeOnTimeout(false, left.toNanos(), TimeUnit.NANOSECONDS)
                .join());
    boolean lost = view != null && view.standing().lost();
    RosterPort listener =
        own(new RosterPort(network, options.listen(), folder.enrolled(), roster, lost, () -> view));
    sampler.start(
        node.key(),
        new ColumnFiles(
            folder.columns(),
            parts.disk(),
            () -> RoomRule.leftBy(store.status().diskBytes(), keptBackBytes())),
        new Sampler.Wiring(
            network::toPeerFromAnyThread,
            loop::ingest,
            loop::post,
            store::damage,
            failure::complete));
    attachments.start(
        node.key(),
        new ShareFiles(folder.shares()),
        new AttachmentLoop.Wiring(
            mail::send,
            mail::reaches,
            network::toUnitFromAnyThread,
            loop::post,
            parts.disk(),
            () -> store.status().diskBytes(),
            store::wiped,
            failure::complete));
    denials.start(network::toUnitFromAnyThread, failure::complete);
    List<Route> more =
        new ArrayList<>(
            new TransferRoutes(
                    () -> view, loop::ingest, attachments::awaitedHubs, () -> reads.status(false))
                .routes());
    more.add(SampleRoute.of(sampler, new AttachmentSampler(attachments)));
    more.addAll(new AttachmentRoutes(attachments).routes());
    more.addAll(new DeviceRoutes(invitations::admitted, invitations::admitAll).routes());
    more.addAll(new ErasureRoutes(attachments).routes());
    more.add(new RecordsRoute(() -> Objects.requireNonNull(view).holdings()).route());
    more.addAll(new OverviewRoutes(reads::overview).routes());
    Reads served = parts.reads().apply(reads);
    health.start(served);
    more.addAll(Metrics.routes(served, health::call));
    more.add(
        PouchRoute.route(
            new PouchRoute(
                    node,
                    () -> view,
                    unit -> network.carry(unit, admitted),
                    invitations::admit,
                    served,
                    clusterTokens)
                ::take));
    ApiServer api = own(ApiServer.start(folder.path(), options.api(), served, clusterTokens, more));
    access = api.access();
    network.passReadersTo(api::adopt);
    LOG.log(
        Logger.Level.INFO,
        "Listening on port " + listener.port() + "; the API is at " + access.url());
  }

  /** The next start will not be told, so the hub must not seem to have started without this. */
  private void commitLostMark() throws IOException {
    if (!store.commitAll()) {
      throw new IOException(
          "The disk refuses writes, so the hub cannot note that it was restored. Mend the disk,"
              + " and start with --restored again.");
    }
  }

  /** Or else the node would, for every unit at once, just as the first records come. */
  private static void prepareKeys(Roster roster) {
    List<UnitInfo> units = roster.units().stream().limit(MAX_PREPARED_KEYS).toList();
    Thread.ofPlatform()
        .name("keys")
        .daemon()
        .start(() -> units.forEach(unit -> unit.key().prepare()));
  }

  /** Starts a hub with its real parts. */
  public static Hub start(HubFolder folder) throws IOException {
    return start(folder, HubOptions.DEFAULT, HubParts.real(folder));
  }

  /** Returns once the hub serves. */
  public static Hub start(HubFolder folder, HubOptions options, HubParts parts) throws IOException {
    folder.requireUsablePath();
    NativeLibraries.load();
    NativeTls.install();
    CompileAhead.begin();
    Deque<AutoCloseable> opened = new ArrayDeque<>();
    try {
      return new Hub(folder, options, parts, opened);
    } catch (IOException | RuntimeException e) {
      closeAll(opened);
      throw e;
    }
  }

  /** Where the API is, and the hub's own token. */
  public ApiAccess access() {
    return access;
  }

  /** The newest view, or null while a new hub's roster is not yet on its disk. */
  public @Nullable HubView view() {
    return view;
  }

  /** About how many of the held records a query would have to wait for. */
  public long indexBacklogRecords() {
    return index.backlogRecords();
  }

  /** The devices that have come with invitations, to this hub or another. */
  public InvitationUses invitationUses() {
    return invitations.uses();
  }

  /** For its figures. The rest of it belongs to the event loop. */
  public Network network() {
    return network;
  }

  /**
   * Takes records that did not come over a link, such as a roster change. The result is null once
   * they are durable, or else the reason why they were refused.
   */
  public CompletableFuture<@Nullable String> ingest(Run run) {
    return loop.ingest(run).thenApply(Effect.Ingested::refusal);
  }

  /** Waits for the node or the store to throw. After that the hub signs nothing more. */
  public Throwable awaitFailure() throws InterruptedException {
    try {
      return failure.get();
    } catch (ExecutionException e) {
      return e;
    }
  }

  /** Stops the hub, and commits all that it has taken. */
  @Override
  public synchronized void close() {
    closeAll(toClose);
  }

  private <T extends AutoCloseable> T own(T part) {
    toClose.push(part);
    return part;
  }

  private void publish(HubView next) {
    lastWrite.follow(next);
    attachments.follow(next);
    view = next;
    mail.follow(next, attachments::newWayTo);
    long nowMillis = parts.clock().get().millis();
    lag.follow(network.state().own().lagMillis(), next.holdings().records(), nowMillis);
    index.giveWay(lag.putsOff(), next.sync().behindRecords());
    sampler.giveWay(lag.putsOff());
    index.follow(next.holdings());
    denials.follow(next.holdings());
    reads.publish(next);
    sampler.publish(next);
    rosterCalls.follow(next, nowMillis);
    firstView.complete(null);
  }

  private long keptBackBytes() {
    HubView now = view;
    return now == null ? 0 : now.sync().keptBackBytes();
  }

  private HubGauges gauges() {
    long freeBytes;
    try {
      freeBytes = parts.disk().freeBytes();
    } catch (IOException _) {
      freeBytes = 0;
    }
    Traffic traffic = network.hubTraffic();
    return new HubGauges(
        traffic.messagesSent(),
        traffic.messagesReceived(),
        network.packets(),
        network.state(),
        network::versionOf,
        store.status().diskBytes(),
        freeBytes,
        store.trouble(),
        attachments.isHandingOver(),
        attachments::mayLackShares,
        denials.found(),
        invitations.uses());
  }

  private void toPeer(int hub, Message message) {
    network.toPeerFromAnyThread(hub, message);
  }

  private void toUnit(long session, Message message) {
    network.toUnitFromAnyThread(session, message);
  }

  private static void closeAll(Deque<AutoCloseable> opened) {
    while (!opened.isEmpty()) {
      try {
        opened.pop().close();
      } catch (Exception e) {
        LOG.log(Logger.Level.WARNING, "A part of the hub did not close cleanly", e);
      }
    }
  }
}
