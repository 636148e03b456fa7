package muster.protocol.attach;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import muster.proof.claim.ErasureReport;
import muster.proof.crypto.SigningKey;
import muster.protocol.share.ShareName;
import muster.protocol.wire.AttachmentMessage;

/**
 * Deletes the shares of erased records, a page at a step, and signs for the orders that this hub
 * has carried out. It goes through all shares at each start, since the disk may be a backup.
 */
final class ShareEraser {
  private static final int PAGE = 64;

  private final ShareContext context;
  private final OwnShares own;
  private final SigningKey key;

  /** How many of the roster's orders leave no share here. */
  private int doneOrders;

  private boolean running;

  ShareEraser(ShareContext context, OwnShares own, SigningKey key) {
    this.context = context;
    this.own = own;
    this.key = key;
  }

  void tick() {
    int orders = context.roster.orders().size();
    if (!running && orders > doneOrders) {
      running = true;
      eraseAfter(ShareName.LEAST, orders);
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
        ErasureReport.sign(context.self, key, context.roster, orders, request.nonce())::write);
  }

  /** Asks this hub and all in reach. The reports are not checked. */
  void gather(long nonce, Consumer<? super List<ErasureReport>> then) {
    Set<Integer> awaited = new TreeSet<>(context.hubsInReach());
    List<ErasureReport> reports = new ArrayList<>();
    for (int hub : List.copyOf(awaited)) {
      context.ask(
          hub,
          id -> new AttachmentMessage.AskErased(id, nonce),
          ShareContext.PROMPT_MILLIS,
          ErasureReport::read,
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

  private void eraseAfter(ShareName last, int orders) {
    List<ShareName> page = context.disk.shares(last, PAGE);
    for (ShareName name : page) {
      OwnShares.Header header = own.header(name);
      if (header != null && context.hasErased(header.coding().attached())) {
        own.delete(name);
      }
    }
    if (page.isEmpty()) {
      doneOrders = orders;
      running = false;
    } else {
      context.later(() -> eraseAfter(page.getLast(), orders));
    }
  }
}
