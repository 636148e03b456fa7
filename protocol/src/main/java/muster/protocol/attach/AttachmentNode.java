package muster.protocol.attach;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.claim.ErasureNotice;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.Roster;
import muster.protocol.share.Attached;
import muster.protocol.share.Coding;
import muster.protocol.share.ShareName;
import muster.protocol.stripe.Cell;
import muster.protocol.stripe.Column;
import muster.protocol.stripe.Grid;
import muster.protocol.stripe.Stripe;
import muster.protocol.wire.AttachmentMessage;
import muster.protocol.wire.AttachmentMessage.CheckCoding;
import muster.protocol.wire.AttachmentMessage.CompareShares;
import muster.protocol.wire.AttachmentMessage.KeepShare;
import muster.protocol.wire.AttachmentMessage.Response;
import muster.protocol.wire.AttachmentMessage.SendCells;
import muster.protocol.wire.AttachmentMessage.SendCoding;
import muster.protocol.wire.AttachmentMessage.SendColumn;
import muster.protocol.wire.AttachmentMessage.SignShares;
import org.jspecify.annotations.Nullable;

/**
 * One hub's part in attachments. It is single-threaded and waits for the disk, so it has a thread
 * to itself. Call {@link #see} before other calls, and {@link #work} after them. It keeps nothing
 * but files, so a new one may take its place at any time, as one must if the roster changes branch.
 */
public final class AttachmentNode {
  private static final long TICK_MILLIS = 100;

  /** What a node is made from. {@code random} must be unguessable in a real hub. */
  public record Setup(
      int hub, SigningKey key, ShareDisk disk, AttachmentHost host, RandomGenerator random) {}

  /** A certified coding of a file, and who has just signed for it. */
  public record Found(Coding coding, Signers signers) {}

  /**
   * With nothing found, it is {@code certain} only if every hub in reach has said that it has none.
   */
  public record Search(@Nullable Found found, boolean certain) {}

  private final ShareContext context;
  private final SigningKey key;
  private final ShareRoom room;
  private final OwnShares own;
  private final StripeSupply supply;
  private final ShareOffers offers;
  private final CodingChecker checker;
  private final ShareTaker taker;
  private final Dispersals dispersals;
  private final UploadService desk;
  private final ShareSweep sweep;
  private final RefillWatch refills;
  private final ShareEraser eraser;
  private final Drafts drafts;
  private final ShareHandOver handOver;
  private long tickAtMillis = Long.MIN_VALUE;

  public AttachmentNode(Setup setup, Roster roster) {
    key = setup.key();
    context = new ShareContext(setup, roster, message -> fromHub(setup.hub(), message));
    room = new ShareRoom(context);
    own = new OwnShares(context, room);
    ColumnFetcher fetcher = new ColumnFetcher(context);
    supply = new StripeSupply(context, fetcher);
    drafts = new Drafts(context);
    offers = new ShareOffers(context);
    checker = new CodingChecker(context, own, fetcher, key);
    taker = new ShareTaker(context, own, room, fetcher, drafts);
    dispersals = new Dispersals(context, supply, room, offers, drafts, key);
    desk = new UploadService(context, own, room, dispersals, offers, drafts);
    handOver = new ShareHandOver(context, key);
    sweep = new ShareSweep(context, own, dispersals, offers, handOver);
    refills = new RefillWatch(context, own, handOver);
    eraser = new ShareEraser(context, own, drafts, key);
  }

  /** Gives the time, and the roster, which must go on from the last. */
  public void see(Roster roster, long nowMillis) {
    context.roster = roster;
    context.millis = nowMillis;
  }

  /** Does the next piece of work, and says how many milliseconds it can then rest. */
  public long work() {
    if (context.millis >= tickAtMillis) {
      tickAtMillis = context.millis + TICK_MILLIS;
      context.tick();
      drafts.tick();
      supply.tick();
      taker.tick();
      dispersals.tick();
      desk.tick();
      eraser.tick();
      if (handOver.pollRefilled()) {
        sweep.beginAgain();
      }
      sweep.tick();
      refills.tick();
      handOver.tick();
      room.tick();
    }
    return context.step() ? 0 : tickAtMillis - context.millis;
  }

  /** Call it last. It declines the requests that it has begun, so that peers ask the next node. */
  public void end() {
    context.declineUnanswered();
  }

  /** The link with a hub has ended or been replaced, and with it all that was on its way. */
  public void linkChanged(int hub) {
    context.linkChanged(hub);
    refills.doubt(List.of(hub));
  }

  /** The unit is that of the roster's own log when an administrator brings the file. */
  public void fromUnit(
      long unit, AttachmentMessage.OfUnit message, Consumer<AttachmentMessage> reply) {
    desk.receive(unit, message, reply);
  }

  public void fromHub(int hub, AttachmentMessage message) {
    // A retired hub compares shares only until it has handed them over.
    if (message instanceof CompareShares && !context.serves(hub)) {
      context.host.callRetiredHubs();
      handOver.sawAtWork(hub);
    }
    if (!(message instanceof Response)) {
      context.owe(hub, message);
    }
    switch (message) {
      case Response response -> context.answered(hub, response);
      case AttachmentMessage.AskHandOver request ->
          handOver.answer(hub, request, sweep.ofCleanLap(), missesNoShareAt(hub));
      case AttachmentMessage.RelayHandOver request -> handOver.relay(hub, request);
      case AttachmentMessage.AskRoom request when room.admits(request.unit(), request.bytes()) ->
          context.answer(hub, request, _ -> {});
      case AttachmentMessage.AskErased request -> eraser.answer(hub, request);
      case AttachmentMessage.DoubtShares request -> {
        refills.doubt(List.of(hub));
        context.answer(hub, request, _ -> {});
      }
      case KeepShare offer -> {
        checker.offered(hub, offer.coding().name());
        taker.offered(hub, offer);
      }
      case CompareShares request -> ShareCensus.answer(context, own, hub, request);
      case CheckCoding request -> checker.check(hub, request);
      // A retired hub may still be linked, to give and not to take.
      case AttachmentMessage _ when !mayRead(hub) -> context.decline(hub, message);
      case SignShares request -> ShareCall.answer(context, own, key, hub, request);
      case SendColumn request when request.column() == SendColumn.OWN ->
          sendOwnColumn(hub, request);
      case SendColumn request when offers.mayRead(hub, request) -> computeColumn(hub, request);
      case SendCells request ->
          sendOwn(
              hub,
              request,
              request.name(),
              request.stripe(),
              (header, bytes) ->
                  cells(header.coding().stripe(request.stripe()), bytes, request.cells()));
      case SendCoding request -> sendCoding(hub, request);
      default -> context.decline(hub, message);
    }
  }

  /**
   * Finds the best kept coding of a file, among the wanted ones if there is any.
   *
   * @param lingerMillis how long to go on counting signers once there are enough
   */
  public void find(
      Hash file, Predicate<ShareName> wanted, long lingerMillis, Consumer<? super Search> then) {
    new ShareCall(
            context,
            context.random.nextLong(),
            wanted,
            result -> new CodingSearch(context, result, own.namesOf(file), wanted, then).advance())
        .lingering(lingerMillis)
        .start(file, false);
  }

  /** Those that a search would ask now, this one included. */
  public List<Integer> hubsInReach() {
    return context.hubsInReach();
  }

  /** Rebuilds one stripe of what was found, or gives null. */
  public void read(Coding coding, int stripe, Consumer<@Nullable Grid> then) {
    supply.rebuild(coding, stripe, then);
  }

  /** Whether a stripe is shown to be beyond rebuilding. A hub's silence shows nothing. */
  public void isLost(Coding coding, int stripe, Consumer<? super Boolean> then) {
    supply.isLost(coding, stripe, then);
  }

  /** The file must not be empty. */
  public void sample(Found found, Consumer<? super ShareSample.Result> then) {
    new ShareSample(context, found.coding(), found.signers(), then).advance();
  }

  /** The attachments of up to so many of this hub's shares, from a random place on. */
  public List<Attached> someAttachments(int count) {
    return Stream.of(ShareName.before(Hash.random(context.random)), ShareName.LEAST)
        .flatMap(after -> context.disk.shares(after, count).names().stream())
        .distinct()
        .limit(count)
        .map(own::header)
        .filter(Objects::nonNull)
        .map(header -> header.coding().attached())
        .toList();
  }

  /**
   * Whether the hand-over is done, and this hub has itself seen its files saved by today's hubs.
   */
  public boolean hasHandedOver() {
    return sweep.ofCleanLap() != null && awaitedHubs().isEmpty();
  }

  /** The hubs that may lack shares of files for which this hub is then needed. */
  public Set<Integer> refillingHubs() {
    return refills.doubted();
  }

  /** Has this hub, and all in reach, sign for the orders to erase that they have carried out. */
  public void erasureReports(long nonce, Consumer<? super List<ErasureNotice>> then) {
    eraser.gather(nonce, then);
  }

  /** The hubs that the hand-over of shares waits for. With none, all is saved by today's hubs. */
  public List<Integer> awaitedHubs() {
    return handOver.awaited();
  }

  private boolean missesNoShareAt(int hub) {
    return (context.serves(context.self) && context.serves(hub))
        ? !refills.doubted().contains(hub)
        : Unheard.NOBODY.equals(sweep.ofCleanLap());
  }

  /** Hubs that were retired together rebuild from each other what they hand over. */
  private boolean mayRead(int hub) {
    return IntStream.iterate(
            context.roster.quorum().epoch(), epoch -> epoch >= 0, epoch -> epoch - 1)
        .mapToObj(context.roster::quorum)
        .filter(quorum -> quorum.contains(hub) || quorum.contains(context.self))
        .limit(1)
        .anyMatch(quorum -> quorum.contains(hub));
  }

  private void sendCoding(int hub, SendCoding request) {
    OwnShares.Header header = own.header(request.name());
    if (header == null) {
      context.decline(hub, request);
    } else {
      context.answer(hub, request, header.coding()::write);
    }
  }

  private void sendOwn(
      int hub,
      AttachmentMessage request,
      ShareName name,
      int stripe,
      BiFunction<OwnShares.Header, byte[], Consumer<Encoder>> body) {
    OwnShares.Header header = own.header(name);
    byte[] bytes = header == null ? null : own.column(header, stripe);
    if (header == null || bytes == null) {
      context.decline(hub, request);
    } else {
      context.answer(hub, request, body.apply(header, bytes));
    }
  }

  private void sendOwnColumn(int hub, SendColumn request) {
    sendOwn(
        hub,
        request,
        request.name(),
        request.stripe(),
        (header, bytes) -> out -> out.varint(header.column()).bytes(request.pieceOf(bytes)));
  }

  private void computeColumn(int hub, SendColumn request) {
    Consumer<@Nullable Grid> answer =
        grid -> {
          if (grid == null) {
            context.decline(hub, request);
          } else {
            context.answer(
                hub,
                request,
                out ->
                    out.varint(request.column())
                        .bytes(request.pieceOf(grid.column(request.column()))));
          }
        };
    Grid whole = dispersals.serve(hub, request);
    OwnShares.Header header = whole == null ? own.header(request.name()) : null;
    if (header == null || request.stripe() >= header.coding().stripes()) {
      answer.accept(whole);
    } else if (header.column() == request.column() && !own.isDamaged(request.name())) {
      sendOwnColumn(hub, request);
    } else {
      supply.rebuild(header.coding(), request.stripe(), answer);
    }
  }

  private static Consumer<Encoder> cells(Stripe stripe, byte[] bytes, List<Integer> wanted) {
    Column column = Column.of(stripe, bytes);
    return out ->
        out.list(
            wanted.stream().filter(cell -> cell < stripe.cells()).map(column::cell).toList(),
            Cell::write);
  }
}
