package muster.protocol.intake;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.proof.cache.BoundedCache;
import muster.protocol.node.Turn;
import muster.protocol.wire.Message;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.PeerMessage.BundleReceipt;
import muster.protocol.wire.PeerMessage.Routed;

/**
 * Which {@link WorkShare} pays for each message from a neighbour.
 *
 * <p>What a neighbour passes on may be a liar's, or a liar may only say that it is another's. So
 * both hubs pay, and the pair may use only a part of either's share. Once half of a share is gone,
 * each pair is held to one part in {@code b + 1} of it. So the liars cannot spend the share of an
 * honest hub, whichever part they play.
 */
public final class PeerShares {
  private static final int SAVING_PERCENT = 20;
  private static final int OTHER_PERCENT = 10;
  private static final int PASSED_ON_PERCENT = 15;

  /** An honest pair uses up to half of this at peak. */
  private static final int LEAST_PAIR_PERCENT = 4;

  /** All the pairs of 90 hubs. One that is forgotten is still held to its two hubs' shares. */
  private static final int MAX_PAIRS = 16_384;

  private enum Part {
    SENDER,
    RELAY,
    SOURCE
  }

  /** Bundles and receipts are kept apart, so that no amount of them costs an inventory. */
  private record Account(int hub, Part part, boolean saving) {}

  private record Pair(int relay, int source, boolean saving, int liars) {}

  private final Turn turn;
  private final Map<Account, WorkShare> accounts = new HashMap<>();
  private final BoundedCache<Pair, WorkShare> pairs = new BoundedCache<>(MAX_PAIRS);

  public PeerShares(Turn turn) {
    this.turn = turn;
  }

  public WorkShare of(int neighbour, Message message, int liars) {
    Message inner = message instanceof Routed routed ? routed.message() : message;
    boolean saving = inner instanceof Bundle || inner instanceof BundleReceipt;
    int source = sourceOf(neighbour, message);
    if (source == neighbour) {
      return account(
          new Account(neighbour, Part.SENDER, saving), saving ? SAVING_PERCENT : OTHER_PERCENT);
    }
    double assuredPercent = PASSED_ON_PERCENT / (Math.max(1, liars) + 1.0);
    int percent = Math.max(LEAST_PAIR_PERCENT, (int) Math.ceil(assuredPercent));
    return pairs.get(
        new Pair(neighbour, source, saving, liars),
        () ->
            new WorkShare(
                percent,
                assuredPercent,
                turn,
                List.of(
                    account(new Account(neighbour, Part.RELAY, saving), PASSED_ON_PERCENT),
                    account(new Account(source, Part.SOURCE, saving), PASSED_ON_PERCENT))));
  }

  /** The hub that the neighbour says it had this from. Of a route, it knows only the last hop. */
  private static int sourceOf(int neighbour, Message message) {
    return switch (message) {
      case Bundle bundle -> bundle.origin();
      case Routed routed when routed.path().indexOf(neighbour) > 0 ->
          routed.path().get(routed.path().indexOf(neighbour) - 1);
      default -> neighbour;
    };
  }

  private WorkShare account(Account account, int percent) {
    return accounts.computeIfAbsent(account, _ -> new WorkShare(percent, turn));
  }
}
