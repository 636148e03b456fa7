package muster.protocol.attach;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.Quorum;
import muster.protocol.share.Attached;
import muster.protocol.share.Coding;
import muster.protocol.share.Keepers;
import muster.protocol.stripe.Certificate.Endorsement;
import muster.protocol.stripe.Grid;
import muster.protocol.wire.AttachmentMessage.CheckCoding;
import muster.protocol.wire.AttachmentMessage.SendColumn;
import org.jspecify.annotations.Nullable;

/**
 * Spreads one file that this hub has whole: codes it, has {@code b} more hubs check that, and
 * offers every keeper its share, as many at a time as its uplink has room for.
 */
final class Dispersal {
  private static final long RETRY_MILLIS = 300;
  private static final long MAX_RETRY_MILLIS = 30_000;

  /** A check that takes longer gets a rival, and each further rival waits twice as long. */
  private static final long FIRST_HEDGE_MILLIS = 3_000;

  /** Once enough hubs have their shares, it waits this long for any other to ask for a column. */
  private static final long LINGER_MILLIS = 5_000;

  /** How a dispersal has turned out. */
  enum Outcome {
    SPREAD,
    WRONG_BYTES,
    TOO_FEW_HUBS,
    /** Too few so far. It has not ended, since a hub may yet go on where it stopped. */
    STALLED
  }

  /** Offers a hub its share, and tells whether it says that it has it. */
  interface Offer {
    /** False, and nothing is called, if the uplink has no room. */
    boolean make(int hub, Coding coding, Consumer<Boolean> then);
  }

  private record Check(LinkTurns.Turn turn, ShareContext.Request request) {}

  private final ShareContext context;
  private final String draft;
  private final Offer offer;
  private final Runnable enoughKeep;
  private final Set<Integer> awaited = new HashSet<>();
  private final Map<Integer, Check> checking = new HashMap<>();
  private final Set<Integer> keeping = new HashSet<>();
  private final Map<Integer, Long> retryAtMillis = new HashMap<>();

  /**
   * The hubs that may read, and the furthest byte that each has asked for. To ask for the same
   * again is no progress.
   */
  private final Map<Integer, Long> furthest = new HashMap<>();

  private Coding coding;
  private boolean wrongBytes;
  private long movedAtMillis;
  private long stalledAtMillis = Long.MIN_VALUE;
  private long hedgeMillis = FIRST_HEDGE_MILLIS;
  private long hedgeAtMillis;

  /** {@code enoughKeep} runs for each hub that says it has its share, once enough have said so. */
  Dispersal(
      ShareContext context,
      SigningKey key,
      Attached attached,
      String draft,
      Offer offer,
      Runnable enoughKeep) {
    this.offer = offer;
    this.context = context;
    this.draft = draft;
    this.enoughKeep = enoughKeep;
    Coding shape = Coding.begin(attached, context.roster);
    this.coding = shape;
    new CodingPass(
            context,
            shape,
            (stripe, then) -> then.accept(StripeSupply.read(context.disk, draft, shape, stripe)),
            own -> {
              wrongBytes = own == null;
              if (own != null) {
                coding = own;
                endorsed(context.self, key.sign(own.message(context.roster.cluster())));
              }
            })
        .advance();
  }

  /**
   * The stripe that a hub wants a column of. Null if there is none, or the hub is not to read on.
   */
  @Nullable Grid serve(int hub, SendColumn request, StripeSupply supply) {
    Long before = furthest.get(hub);
    if (before == null || request.stripe() >= coding.stripes()) {
      return null;
    }
    Check check = checking.get(hub);
    int columnBytes = coding.stripe(request.stripe()).columnBytes();
    long place =
        coding.offset(request.stripe())
            + (check == null ? 0L : Math.min(request.column(), coding.needed() - 1)) * columnBytes
            + Math.min(request.offset(), columnBytes);
    if (place
        >= before
            + (isSaved() ? ColumnFetcher.FIRST_PIECE_BYTES : ColumnFetcher.LEAST_PIECE_BYTES)) {
      furthest.put(hub, place);
      movedAtMillis = context.millis;
    }
    if (check != null) {
      check.turn.reach(place);
      long better =
          checking.values().stream().map(Check::turn).filter(check.turn::isBeatenBy).count();
      if (better >= lackedChecks() || check.turn.givesWay()) {
        endCheck(hub, false);
        return null;
      }
    }
    return supply.readChecked(draft, coding, request.stripe());
  }

  boolean isSaved() {
    return keeping.size() >= context.keepers(coding.name()).receipts();
  }

  /** Does what is due, and says how it has turned out, if that is news. */
  @Nullable Outcome advance() {
    if (coding.endorsements().isEmpty()) {
      return wrongBytes ? Outcome.WRONG_BYTES : null;
    }
    Keepers keepers = context.keepers(coding.name());
    List<Integer> left =
        keepers.hubs().stream()
            .filter(hub -> context.reaches(hub) && !keeping.contains(hub))
            .toList();
    long stillMillis = context.millis - movedAtMillis;
    if (isSaved() && (left.isEmpty() || stillMillis > LINGER_MILLIS)) {
      return Outcome.SPREAD;
    }
    boolean enoughInReach = keeping.size() + left.size() >= keepers.receipts();
    long patienceMillis = enoughInReach ? ShareContext.BULK_MILLIS : LINGER_MILLIS;
    if (stillMillis > patienceMillis && !mayGoOn()) {
      List.copyOf(checking.keySet()).forEach(hub -> endCheck(hub, false));
      return Outcome.TOO_FEW_HUBS;
    }
    askMore();
    if (stillMillis > patienceMillis && context.millis > stalledAtMillis + patienceMillis) {
      stalledAtMillis = context.millis;
      return Outcome.STALLED;
    }
    return null;
  }

  private boolean mayGoOn() {
    return !(awaited.isEmpty() && checking.isEmpty())
        && coding.epoch() == context.roster.quorum().epoch()
        && !context.hasErased(coding.attached());
  }

  private void askMore() {
    boolean allAsked = lackedChecks() > 0 ? askForChecks() : offerShares();
    // To wait for this hub's own link is no fault of its peers.
    movedAtMillis = allAsked || isSaved() ? movedAtMillis : context.millis;
  }

  private int lackedChecks() {
    // A retired hub may spread a file, but its own signature does not count.
    Quorum quorum = context.roster.quorum(coding.epoch());
    return quorum.liars() + (quorum.contains(context.self) ? 1 : 2) - coding.endorsements().size();
  }

  /** Those of them that may be asked now, in a random order. */
  private List<Integer> due(List<Integer> hubs) {
    List<Integer> due = new ArrayList<>(hubs);
    due.removeIf(hub ->
        !context.reaches(hub) || context.millis < retryAtMillis.getOrDefault(hub, Long.MIN_VALUE));
    Collections.shuffle(due, context.random);
    return due;
  }

  private void retryLater(int hub) {
    long stillMillis = context.millis - movedAtMillis;
    retryAtMillis.put(
        hub, context.millis + Math.min(RETRY_MILLIS + stillMillis / 2, MAX_RETRY_MILLIS));
  }

  /** False if the uplink had no room. */
  private boolean askForChecks() {
    for (int hub : due(context.roster.quorum(coding.epoch()).hubs())) {
      boolean isRival = checking.size() >= lackedChecks();
      if (checking.containsKey(hub)
          || coding.endorsements().stream().anyMatch(each -> each.hub() == hub)
          || (isRival && context.millis < hedgeAtMillis)) {
        continue;
      }
      long bytes = coding.file().size();
      LinkTurns.Turn turn =
          isRival ? context.uplink.force(hub, bytes) : context.uplink.take(hub, bytes, false);
      if (turn == null) {
        return false;
      }
      hedgeMillis *= isRival ? 2 : 1;
      hedgeAtMillis = context.millis + hedgeMillis;
      furthest.put(hub, Long.MIN_VALUE / 2);
      ShareContext.Request request =
          context.askForWork(
              hub,
              id -> new CheckCoding(id, coding),
              turn,
              Signature::read,
              signature -> checked(hub, signature));
      checking.put(hub, new Check(turn, request));
    }
    return true;
  }

  private void checked(int hub, @Nullable Signature signature) {
    byte[] message = coding.message(context.roster.cluster());
    endCheck(hub, signature != null);
    if (signature != null && context.roster.hubs().get(hub).key().verifies(message, signature)) {
      endorsed(hub, signature);
    }
  }

  private void endCheck(int hub, boolean whole) {
    Check check = checking.remove(hub);
    if (check != null) {
      check.request.cancel();
      check.turn.end(whole);
      furthest.remove(hub);
      retryLater(hub);
    }
  }

  private void endorsed(int hub, Signature signature) {
    coding =
        coding.with(
            coding.roots(),
            Stream.concat(
                    coding.endorsements().stream(), Stream.of(new Endorsement(hub, signature)))
                .toList());
    if (lackedChecks() <= 0) {
      List.copyOf(checking.keySet()).forEach(rival -> endCheck(rival, false));
      retryAtMillis.clear();
    }
    movedAtMillis = context.millis;
    askMore();
  }

  /** False if the uplink had no room for one. */
  private boolean offerShares() {
    boolean allAsked = true;
    for (int hub : due(context.keepers(coding.name()).hubs())) {
      if (keeping.contains(hub) || awaited.contains(hub)) {
        continue;
      }
      if (offer.make(hub, coding, kept -> answered(hub, kept))) {
        awaited.add(hub);
        furthest.putIfAbsent(hub, Long.MIN_VALUE / 2);
      } else {
        allAsked = false;
      }
    }
    return allAsked;
  }

  private void answered(int hub, boolean kept) {
    awaited.remove(hub);
    if (!kept) {
      retryLater(hub);
      return;
    }
    keeping.add(hub);
    movedAtMillis = context.millis;
    if (isSaved()) {
      enoughKeep.run();
    }
  }
}
