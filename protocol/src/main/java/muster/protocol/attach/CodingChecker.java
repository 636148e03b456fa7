package muster.protocol.attach;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import muster.proof.cache.BoundedCache;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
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
  private final ColumnFetcher fetcher;
  private final SigningKey key;
  private final List<Check> checks = new ArrayList<>();

  /** By the hash of what was signed, for a hub whose link broke as the answer was sent. */
  private final BoundedCache<Hash, Signature> signed = new BoundedCache<>(256);

  CodingChecker(ShareContext context, OwnShares shares, ColumnFetcher fetcher, SigningKey key) {
    this.shares = shares;
    this.context = context;
    this.fetcher = fetcher;
    this.key = key;
  }

  void check(int hub, CheckCoding request) {
    Coding claimed = request.coding();
    Hash digest = Hash.of(claimed.message(context.roster.cluster()));
    Signature known = signed.get(digest);
    List<Check> ofHub = checks.stream().filter(check -> check.hub == hub).toList();
    Check same = ofHub.stream().filter(check -> check.digest.equals(digest)).findAny().orElse(null);
    if (checks.size() >= MAX_CHECKS) {
      dropOne(check -> !context.reaches(check.hub));
    }
    if (known != null) {
      context.answer(hub, request, known::write);
    } else if (same != null) {
      context.supersede(hub, same.request, request);
      same.request = request;
    } else if (checks.size() >= MAX_CHECKS
        || ofHub.size() >= MAX_FOR_A_HUB
        || !claimed.fits(context.roster)) {
      context.decline(hub, request);
    } else {
      checks.add(new Check(hub, request, digest));
      checks.getLast().begin();
    }
  }

  /** A hub that offers a share has all the signatures that it needs. */
  void offered(int hub, ShareName name) {
    dropOne(check -> check.hub == hub && check.claimed.name().equals(name));
  }

  private void dropOne(Predicate<Check> needless) {
    checks.stream().filter(needless).findFirst().ifPresent(check -> check.end(null));
  }

  private boolean hasShareOf(Attached attached) {
    return shares.namesOf(attached.file().hash()).stream()
        .map(shares::header)
        .anyMatch(header -> header != null && header.coding().attached().equals(attached));
  }

  private final class Check {
    final int hub;
    final Coding claimed;
    final Hash digest;
    final LinkTurns.Turn turn;

    /** Of the stripe that is being read. */
    final List<ColumnFetcher.Fetch> fetches = new ArrayList<>();

    final Map<Integer, byte[]> columns = new TreeMap<>();
    CheckCoding request;

    Check(int hub, CheckCoding request, Hash digest) {
      this.hub = hub;
      this.request = request;
      this.digest = digest;
      this.claimed = request.coding();
      this.turn = context.downlink.force(hub, claimed.file().size());
    }

    void begin() {
      if (context.host.holds(claimed.attached()) || hasShareOf(claimed.attached())) {
        compute();
      } else {
        askForEarlier(claimed.epoch() - 1);
      }
    }

    /**
     * The record that first named a file may be lost while a copy of it counts. The signers of an
     * earlier coding have seen it.
     */
    void askForEarlier(int epoch) {
      if (epoch < 0) {
        end(null);
        return;
      }
      Attached attached = claimed.attached();
      context.ask(
          hub,
          id ->
              new SendCoding(id, attached.name(epoch, ShareName.lineageOf(context.roster, epoch))),
          2 * ShareContext.PROMPT_MILLIS,
          Coding::read,
          earlier -> {
            if (earlier != null
                && earlier.attached().equals(attached)
                && earlier.isCertified(context.roster)) {
              compute();
            } else {
              askForEarlier(epoch - 1);
            }
          });
    }

    void compute() {
      new CodingPass(context, claimed, this::read, this::end).advance();
    }

    /** Asks for more of a stripe's data columns. */
    void read(int stripe, Consumer<@Nullable Grid> then) {
      int columnBytes = claimed.stripe(stripe).columnBytes();
      while (checks.contains(this)
          && fetches.size()
              < Math.min(claimed.needed(), columns.size() + fetcher.window(hub, columnBytes))) {
        long start = claimed.offset(stripe) + (long) fetches.size() * columnBytes;
        fetches.add(fetcher.of(claimed, stripe, fetches.size()));
        fetches
            .getLast()
            .from(hub, have -> turn.reach(start + have), column -> take(stripe, column, then));
      }
    }

    void take(int stripe, ColumnFetcher.@Nullable Part column, Consumer<@Nullable Grid> then) {
      if (column == null) {
        then.accept(null);
        return;
      }
      columns.put(column.column(), column.bytes());
      if (columns.size() < claimed.needed()) {
        read(stripe, then);
      } else {
        Grid grid = Grid.ofColumns(claimed.stripe(stripe), columns);
        fetches.clear();
        columns.clear();
        then.accept(grid);
      }
    }

    void end(@Nullable Coding own) {
      if (!checks.remove(this)) {
        return;
      }
      fetches.forEach(ColumnFetcher.Fetch::stop);
      turn.end(own != null);
      if (own != null && own.roots().equals(claimed.roots())) {
        Signature signature = key.sign(own.message(context.roster.cluster()));
        signed.put(digest, signature);
        context.answer(hub, request, signature::write);
      } else {
        context.decline(hub, request);
      }
    }
  }
}
