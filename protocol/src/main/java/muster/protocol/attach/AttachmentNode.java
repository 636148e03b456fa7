package muster.protocol.attach;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.claim.ErasureReport;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.Roster;
import muster.protocol.share.Attached;
import muster.protocol.share.Coding;
import muster.protocol.share.Keepers;
import muster.protocol.share.ShareName;
import muster.protocol.share.ShareReceipts;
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

  private final ShareContext context;
  private final SigningKey key;
  private final ShareRoom room;
  private final OwnShares own;
  private final StripeSupply supply;
  private final CodingChecker checker;
  private final ShareTaker taker;
  private final Dispersals dispersals;
  private final UploadService desk;
  private final ShareSweep sweep;
  private final ShareEraser eraser;
  private final Set<Integer> handingOver = new TreeSet<>();
  private long tickAtMillis = Long.MIN_VALUE;

  public AttachmentNode(Setup setup, Roster roster) {
    key = setup.key();
    context = new ShareContext(setup, roster, message -> fromHub(setup.hub(), message));
    room = new ShareRoom(context);
    own = new OwnShares(context, room);
    supply = new StripeSupply(context);
    checker = new CodingChecker(context, supply, key);
    taker = new ShareTaker(context, own, room, supply);
    dispersals = new Dispersals(context, supply, room, key);
    desk = new UploadService(context, own, room, dispersals);
    sweep = new ShareSweep(context, own, dispersals);
    eraser = new ShareEraser(context, own, key);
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
      context.expire(hub -> !context.reaches(hub));
      context.deleteUnusedDrafts();
      supply.tick();
      dispersals.tick();
      desk.tick();
      eraser.tick();
      sweep.tick();
      room.tick();
    }
    return context.step() ? 0 : tickAtMillis - context.millis;
  }

  /** The link with a hub has ended or been replaced, and with it all that was on its way. */
  public void linkChanged(int hub) {
    context.expire(other -> other == hub);
  }

  /** The unit is that of the roster's own log when an administrator brings the file. */
  public void fromUnit(
      long unit, AttachmentMessage.OfUnit message, Consumer<AttachmentMessage> reply) {
    desk.receive(unit, message, reply);
  }

  public void fromHub(int hub, AttachmentMessage message) {
    // A retired hub compares shares only until it has handed them over.
    if (message instanceof AttachmentMessage.AskHandOver
        || (message instanceof CompareShares && !context.serves(hub))) {
      context.host.callRetiredHubs();
    }
    switch (message) {
      case Response response -> context.answered(hub, response);
      case AttachmentMessage.AskHandOver _
          when hasHandedOver() && (hasNoShare() || !context.serves(context.self)) ->
          context.answer(hub, message, _ -> {});
      case AttachmentMessage.AskErased request -> eraser.answer(hub, request);
      case KeepShare offer -> taker.offered(hub, offer);
      case CompareShares request -> sweep.compare(hub, request);
      case CheckCoding request -> checker.check(hub, request);
      // A retired hub may still be linked, to give and not to take.
      case AttachmentMessage _ when !mayRead(hub) -> context.decline(hub, message);
      case SignShares request -> ShareCall.answer(context, own, key, hub, request);
      case SendColumn request when request.column() != SendColumn.OWN ->
          computeColumn(hub, request);
      case SendColumn request ->
          sendOwn(
              hub,
              request,
              request.name(),
              request.stripe(),
              (header, bytes) -> out -> out.varint(header.column()).bytes(bytes));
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

  /** Finds the best kept coding of a file, among the wanted ones if there is any. Null if none. */
  public void find(Hash file, Predicate<ShareName> wanted, Consumer<@Nullable Found> then) {
    new ShareCall(
            context,
            context.random.nextLong(),
            wanted,
            all -> {
              Queue<Map.Entry<Signers, Integer>> sources = new ArrayDeque<>();
              Stream.concat(all.stream(), ofOtherBranches(file))
                  .sorted(
                      Comparator.comparing((Signers each) -> !wanted.test(each.receipts().name()))
                          .thenComparing(
                              each -> each.count() > 0 && each.count() < each.keepers().needed()))
                  .forEach(each -> {
                    sources.add(Map.entry(each, context.self));
                    each.receipts()
                        .signatures()
                        .forEach(signed -> sources.add(Map.entry(each, signed.hub())));
                  });
              fetchCoding(sources, then);
            })
        .start(file, false);
  }

  /** Rebuilds one stripe of what was found, or gives null. */
  public void read(Coding coding, int stripe, Consumer<@Nullable Grid> then) {
    supply.rebuild(coding, stripe, then);
  }

  /** The file must not be empty. */
  public void sample(Found found, Consumer<? super ShareSample.Result> then) {
    new ShareSample(context, found.coding(), found.signers(), then).advance();
  }

  /** The attachments of up to so many of this hub's shares, from a random place on. */
  public List<Attached> someAttachments(int count) {
    return Stream.of(ShareName.before(Hash.random(context.random)), ShareName.LEAST)
        .flatMap(after -> context.disk.shares(after, count).stream())
        .distinct()
        .limit(count)
        .map(own::header)
        .filter(Objects::nonNull)
        .map(header -> header.coding().attached())
        .toList();
  }

  /**
   * Whether, since the last change of hubs, it has seen every file saved of which it has a share.
   */
  public boolean hasHandedOver() {
    return hasNoShare() || sweep.foundAllSaved();
  }

  /** Has this hub, and all in reach, sign for the orders to erase that they have carried out. */
  public void erasureReports(long nonce, Consumer<? super List<ErasureReport>> then) {
    eraser.gather(nonce, then);
  }

  /** Asks the retired hubs in reach, and gives those that must keep running for their shares. */
  public void neededRetiredHubs(Consumer<? super List<Integer>> then) {
    Set<Integer> awaited = new TreeSet<>(context.hubsInReach());
    awaited.removeIf(context::serves);
    if (awaited.isEmpty()) {
      then.accept(stillNeeded());
    }
    for (int hub : List.copyOf(awaited)) {
      context.ask(
          hub,
          AttachmentMessage.AskHandOver::new,
          ShareContext.PROMPT_MILLIS,
          _ -> true,
          done -> {
            if (done == null) {
              handingOver.add(hub);
            } else {
              handingOver.remove(hub);
            }
            awaited.remove(hub);
            if (awaited.isEmpty()) {
              then.accept(stillNeeded());
            }
          });
    }
  }

  /** Up to {@code f} may have died before they were done. */
  private List<Integer> stillNeeded() {
    if (!handingOver.isEmpty()) {
      // It needs links with today's keepers, to see its files saved, and with this hub to say so.
      context.hubsInReach().stream()
          .filter(context::serves)
          .forEach(hub ->
              context.send(hub, new AttachmentMessage.AskHandOver(context.random.nextLong())));
    }
    List<Integer> inReach = handingOver.stream().filter(context::reaches).toList();
    return handingOver.size() - inReach.size() > context.roster.quorum().crashes()
        ? List.copyOf(handingOver)
        : inReach;
  }

  private boolean hasNoShare() {
    return context.disk.shares(ShareName.LEAST, 1).isEmpty();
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

  /**
   * This hub's codings for the hubs of another branch of the roster. Nobody signs for one, but this
   * hub checked it when it took its share, and so can read the file until that is coded again.
   */
  private Stream<Signers> ofOtherBranches(Hash file) {
    Keepers today = Keepers.of(context.roster, context.roster.quorum().epoch());
    return own.namesOf(file).stream()
        .filter(name -> !name.isOn(context.roster))
        .map(name -> new Signers(new ShareReceipts(name, List.of()), today));
  }

  private void fetchCoding(
      Queue<Map.Entry<Signers, Integer>> sources, Consumer<@Nullable Found> then) {
    Map.Entry<Signers, Integer> source = sources.poll();
    if (source == null) {
      context.host.callRetiredHubs();
      then.accept(null);
      return;
    }
    ShareName name = source.getKey().receipts().name();
    int hub = source.getValue();
    context.ask(
        hub,
        id -> new SendCoding(id, name),
        2 * ShareContext.PROMPT_MILLIS,
        Coding::read,
        coding -> {
          if (coding != null
              && coding.name().equals(name)
              && (hub == context.self || coding.isCertified(context.roster))) {
            then.accept(new Found(coding, source.getKey()));
          } else {
            sources.removeIf(other -> hub != context.self && other.getValue() == hub);
            fetchCoding(sources, then);
          }
        });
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

  private void computeColumn(int hub, SendColumn request) {
    Consumer<@Nullable Grid> answer =
        grid -> {
          if (grid == null) {
            context.decline(hub, request);
          } else {
            context.answer(
                hub,
                request,
                out -> out.varint(request.column()).bytes(grid.column(request.column())));
          }
        };
    Grid whole = dispersals.serve(hub, request);
    OwnShares.Header header = whole == null ? own.header(request.name()) : null;
    if (header == null || request.stripe() >= header.coding().stripes()) {
      answer.accept(whole);
    } else if (header.column() == request.column()) {
      fromHub(hub, new SendColumn(request.id(), request.stripe(), SendColumn.OWN, request.name()));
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
