package muster.protocol.attach;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import muster.proof.crypto.SigningKey;
import muster.protocol.share.Attached;
import muster.protocol.share.Coding;
import muster.protocol.share.ShareName;
import muster.protocol.stripe.Grid;
import muster.protocol.wire.AttachmentMessage.CheckCoding;
import muster.protocol.wire.AttachmentMessage.SendCoding;
import org.jspecify.annotations.Nullable;

/** Signs another hub's coding of a file, once it has read that file and computed the same. */
final class CodingChecker {
  private static final int MAX_CHECKS = 8;
  private static final int MAX_FOR_A_HUB = 3;

  private final ShareContext context;
  private final OwnShares shares;
  private final StripeSupply supply;
  private final SigningKey key;
  private final List<Integer> askers = new ArrayList<>();

  CodingChecker(ShareContext context, OwnShares shares, StripeSupply supply, SigningKey key) {
    this.shares = shares;
    this.context = context;
    this.supply = supply;
    this.key = key;
  }

  void check(int hub, CheckCoding request) {
    Coding claimed = request.coding();
    if (askers.size() >= MAX_CHECKS
        || Collections.frequency(askers, hub) >= MAX_FOR_A_HUB
        || !claimed.fits(context.roster)) {
      context.decline(hub, request);
      return;
    }
    askers.add(hub);
    if (context.host.holds(claimed.attached()) || hasShareOf(claimed.attached())) {
      compute(hub, request);
    } else {
      askForEarlier(hub, request, claimed.epoch() - 1);
    }
  }

  private boolean hasShareOf(Attached attached) {
    return shares.namesOf(attached.file().hash()).stream()
        .map(shares::header)
        .anyMatch(header -> header != null && header.coding().attached().equals(attached));
  }

  /**
   * The record that first named a file may be lost while a copy of it counts. The signers of an
   * earlier coding have seen it.
   */
  private void askForEarlier(int hub, CheckCoding request, int epoch) {
    if (epoch < 0) {
      askers.remove(Integer.valueOf(hub));
      context.decline(hub, request);
      return;
    }
    Attached attached = request.coding().attached();
    context.ask(
        hub,
        id -> new SendCoding(id, attached.name(epoch, ShareName.lineageOf(context.roster, epoch))),
        2 * ShareContext.PROMPT_MILLIS,
        Coding::read,
        earlier -> {
          if (earlier != null
              && earlier.attached().equals(attached)
              && earlier.isCertified(context.roster)) {
            compute(hub, request);
          } else {
            askForEarlier(hub, request, epoch - 1);
          }
        });
  }

  private void compute(int hub, CheckCoding request) {
    Coding claimed = request.coding();
    new CodingPass(
            context,
            claimed,
            (stripe, then) -> read(hub, claimed, stripe, then),
            own -> {
              askers.remove(Integer.valueOf(hub));
              if (own != null && own.roots().equals(claimed.roots())) {
                context.answer(
                    hub, request, key.sign(own.message(context.roster.cluster()))::write);
              } else {
                context.decline(hub, request);
              }
            })
        .advance();
  }

  private void read(int hub, Coding coding, int stripe, Consumer<@Nullable Grid> then) {
    DataColumns reading = new DataColumns(hub, coding, stripe, then);
    for (int i = 0; i < DataColumns.WINDOW; i++) {
      reading.askNext();
    }
  }

  /**
   * Reads a stripe's data columns from one hub, a few at a time, since a link queues only so much.
   */
  private final class DataColumns {
    static final int WINDOW = 7;

    final int hub;
    final Coding coding;
    final int stripe;
    final Consumer<@Nullable Grid> then;
    final Map<Integer, byte[]> columns = new TreeMap<>();
    int asked;
    boolean failed;

    DataColumns(int hub, Coding coding, int stripe, Consumer<@Nullable Grid> then) {
      this.hub = hub;
      this.coding = coding;
      this.stripe = stripe;
      this.then = then;
    }

    void askNext() {
      if (asked < coding.needed() && !failed) {
        supply.fetch(hub, coding, stripe, asked++, this::take);
      }
    }

    void take(Map.@Nullable Entry<Integer, byte[]> column) {
      if (column != null) {
        columns.put(column.getKey(), column.getValue());
        askNext();
        if (columns.size() == coding.needed()) {
          then.accept(Grid.ofColumns(coding.stripe(stripe), columns));
        }
      } else if (!failed) {
        failed = true;
        then.accept(null);
      }
    }
  }
}
