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
import muster.protocol.stripe.ReedSolomon;
import muster.protocol.wire.AttachmentMessage.CheckCoding;
import muster.protocol.wire.AttachmentMessage.SendColumn;
import org.jspecify.annotations.Nullable;

/**
 * Spreads one file that this hub has whole: codes it, has {@code b} more hubs check that, and
 * offers every keeper its share.
 */
final class Dispersal {
  private static final long RETRY_MILLIS = 300;
  private static final long HEDGE_MILLIS = 3_000;

  /** Once enough hubs have their shares, it waits this long for any other to ask for a column. */
  private static final long LINGER_MILLIS = 5_000;

  /** How a dispersal ends. */
  enum End {
    SPREAD,
    WRONG_BYTES,
    TOO_FEW_HUBS
  }

  /** Offers a hub its share, and tells whether it says that it has it. */
  interface Offer {
    void make(int hub, Coding coding, Consumer<Boolean> then);
  }

  private final ShareContext context;
  private final String draft;
  private final Offer offer;
  private final Runnable enoughKeep;
  private final Set<Integer> awaited = new HashSet<>();
  private final Set<Integer> checking = new HashSet<>();
  private final Set<Integer> keeping = new HashSet<>();

  /** By hub, the furthest place that it has asked for. To ask for the same again is no progress. */
  private final Map<Integer, Integer> furthest = new HashMap<>();

  private Coding coding;
  private boolean wrongBytes;
  private long movedAtMillis;
  private long retryAtMillis = Long.MIN_VALUE;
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
   * The stripe that a hub wants a column of. Null if there is none, or the file is not yet checked.
   */
  @Nullable Grid serve(int hub, SendColumn request, StripeSupply supply) {
    if (request.stripe() >= coding.roots().size()) {
      return null;
    }
    int place =
        request.stripe() * ReedSolomon.MAX_SHARDS
            + (checking.contains(hub) ? Math.min(request.column(), coding.needed()) : 0);
    if (place > furthest.getOrDefault(hub, -1)) {
      furthest.put(hub, place);
      movedAtMillis = context.millis;
      hedgeAtMillis = Math.min(hedgeAtMillis + HEDGE_MILLIS / 6, context.millis + HEDGE_MILLIS);
    }
    return supply.readChecked(draft, coding, request.stripe());
  }

  /** Does what is due, and says how it has ended, if it has. */
  @Nullable End advance() {
    if (coding.endorsements().isEmpty()) {
      return wrongBytes ? End.WRONG_BYTES : null;
    }
    Keepers keepers = context.keepers(coding.name());
    List<Integer> left =
        keepers.hubs().stream()
            .filter(hub -> context.reaches(hub) && !keeping.contains(hub))
            .toList();
    long stillMillis = context.millis - movedAtMillis;
    if (keeping.size() >= keepers.receipts() && (left.isEmpty() || stillMillis > LINGER_MILLIS)) {
      return End.SPREAD;
    }
    boolean enoughInReach = keeping.size() + left.size() >= keepers.receipts();
    if (stillMillis > (enoughInReach ? ShareContext.BULK_MILLIS : LINGER_MILLIS)) {
      return End.TOO_FEW_HUBS;
    }
    if (context.millis >= retryAtMillis) {
      retryAtMillis = context.millis + RETRY_MILLIS + stillMillis / 2;
      if (lackedChecks() > 0) {
        askForChecks();
      } else {
        left.stream().filter(awaited::add).forEach(this::offer);
      }
    }
    return null;
  }

  private int lackedChecks() {
    // A retired hub may spread a file, but its own signature does not count.
    Quorum quorum = context.roster.quorum(coding.epoch());
    return quorum.liars() + (quorum.contains(context.self) ? 1 : 2) - coding.endorsements().size();
  }

  private void askForChecks() {
    List<Integer> hubs = new ArrayList<>(context.roster.quorum(coding.epoch()).hubs());
    hubs.removeIf(hub ->
        !context.reaches(hub)
            || checking.contains(hub)
            || coding.endorsements().stream().anyMatch(each -> each.hub() == hub));
    Collections.shuffle(hubs, context.random);
    int wanted = lackedChecks() - (context.millis < hedgeAtMillis ? checking.size() : 0);
    for (int hub : hubs.subList(0, Math.clamp(wanted, 0, hubs.size()))) {
      checking.add(hub);
      hedgeAtMillis = context.millis + HEDGE_MILLIS;
      context.ask(
          hub,
          id -> new CheckCoding(id, coding),
          ShareOffers.patienceMillis(coding) * coding.needed(),
          Signature::read,
          signature -> {
            checking.remove(hub);
            if (signature != null
                && lackedChecks() > 0
                && context
                    .roster
                    .hubs()
                    .get(hub)
                    .key()
                    .verifies(coding.message(context.roster.cluster()), signature)) {
              endorsed(hub, signature);
            }
          });
    }
  }

  private void endorsed(int hub, Signature signature) {
    coding =
        coding.with(
            coding.roots(),
            Stream.concat(
                    coding.endorsements().stream(), Stream.of(new Endorsement(hub, signature)))
                .toList());
    furthest.remove(hub);
    movedAtMillis = context.millis;
    retryAtMillis = context.millis;
    End _ = advance();
  }

  private void offer(int hub) {
    offer.make(
        hub,
        coding,
        kept -> {
          awaited.remove(hub);
          if (kept) {
            keeping.add(hub);
            movedAtMillis = context.millis;
            if (keeping.size() >= context.keepers(coding.name()).receipts()) {
              enoughKeep.run();
            }
          }
        });
  }
}
