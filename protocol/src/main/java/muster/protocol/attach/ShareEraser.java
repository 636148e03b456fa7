package muster.protocol.attach;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import muster.proof.claim.ErasureNotice;
import muster.proof.crypto.SigningKey;
import muster.protocol.share.ShareName;
import muster.protocol.wire.AttachmentMessage;

/**
 * Deletes the shares and drafts of erased records, a page at a step, and signs for the orders that
 * this hub has carried out. It goes through all shares at each start, since the disk may be a
 * backup. An order is done only once all have been listed, and each is gone or is known to be of
 * another record.
 */
final class ShareEraser {
  private static final int PAGE = 64;
  private static final long RETRY_MILLIS = 2_000;

  private final ShareContext context;
  private final OwnShares own;
  private final Drafts drafts;
  private final SigningKey key;

  /** The shares that the last pass could not read, or could not delete. */
  private final Set<ShareName> left = new TreeSet<>();

  /** How many orders there were when the last pass began that listed every share. */
  private int listedOrders;

  /** How many of the roster's orders leave no share here. */
  private int doneOrders;

  private boolean running;
  private long retryAtMillis = Long.MIN_VALUE;

  ShareEraser(ShareContext context, OwnShares own, Drafts drafts, SigningKey key) {
    this.drafts = drafts;
    this.context = context;
    this.own = own;
    this.key = key;
  }

  void tick() {
    int orders = context.roster.orders().size();
    if (running || orders <= doneOrders || context.millis < retryAtMillis) {
      return;
    }
    if (orders > listedOrders) {
      running = true;
      eraseAfter(ShareName.LEAST, orders, true);
    } else {
      conclude();
    }
  }

  void answer(int hub, AttachmentMessage.AskErased request) {
    int orders =
        (int)
            context.roster.orders().stream()
                .limit(doneOrders)
                .takeWhile(context.host.wipedKeys()::includes)
                .count();
    context.answer(
        hub,
        request,
        ErasureNotice.sign(context.self, key, context.roster, orders, request.nonce())::write);
  }

  /** Asks this hub and all in reach. The reports are not checked. */
  void gather(long nonce, Consumer<? super List<ErasureNotice>> then) {
    Set<Integer> awaited = new TreeSet<>(context.hubsInReach());
    List<ErasureNotice> reports = new ArrayList<>();
    for (int hub : List.copyOf(awaited)) {
      context.ask(
          hub,
          id -> new AttachmentMessage.AskErased(id, nonce),
          ShareContext.PROMPT_MILLIS,
          ErasureNotice::read,
          report -> {
            if (report != null && report.hub() == hub) {
              reports.add(report);
            }
            awaited.remove(hub);
            if (awaited.isEmpty()) {
              then.accept(reports);
            }
          });
    }
  }

  private void eraseAfter(ShareName last, int orders, boolean wholeSoFar) {
    ShareDisk.Listing page = context.disk.shares(last, PAGE);
    boolean whole = wholeSoFar && page.whole();
    page.names().stream().filter(name -> !settle(name)).forEach(left::add);
    if (page.names().isEmpty()) {
      listedOrders = whole ? orders : listedOrders;
      running = false;
      conclude();
    } else {
      context.later(() -> eraseAfter(page.names().getLast(), orders, whole));
    }
  }

  private void conclude() {
    left.removeIf(this::settle);
    if (drafts.deleteErased() && left.isEmpty() && listedOrders > doneOrders) {
      doneOrders = listedOrders;
    } else {
      retryAtMillis = context.millis + RETRY_MILLIS;
    }
  }

  /** A header that reads well and is corrupt may be of any record, and its share serves nobody. */
  private boolean settle(ShareName name) {
    OwnShares.Header header = own.header(name);
    return header == null
        ? !own.isUnreadable(name) && own.delete(name)
        : !context.hasErased(header.coding().attached()) || own.delete(name);
  }
}
