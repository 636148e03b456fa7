package muster.protocol.sample;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import muster.proof.codec.MalformedException;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.tree.Peaks;
import muster.protocol.stripe.Cell;
import muster.protocol.stripe.Certificate;
import muster.protocol.stripe.Grid;
import muster.protocol.stripe.Stripe;
import muster.protocol.wire.SampleMessage.Ask;
import muster.protocol.wire.SampleMessage.Cells;
import org.jspecify.annotations.Nullable;

/**
 * One rebuild of one stripe, by the same requests that sample it. Columns come from their keepers,
 * and then from any hub that lists the records. The result is checked against the unit's head, so
 * it does not depend on the certificate being honest.
 */
final class Rebuild {
  /** A keeper that is silent for this long gives way to the next. */
  private static final long PATIENCE_MILLIS = 10_000;

  /** Of all columns together: what 128 kbit/s carries in that time. */
  private static final int MAX_BYTES_IN_FLIGHT = 128 << 10;

  private final SampleContext sampleContext;
  private final PendingRequests calls;
  private final Certificate certificate;
  private final Stripe stripe;
  private final List<Integer> keepers;
  private final Consumer<@Nullable Run> then;
  private final Deque<Integer> untriedKeepers;
  private final Deque<Integer> holders;
  private final Set<Integer> fetching = new HashSet<>();
  private final Map<Integer, List<Cell>> whole = new TreeMap<>();
  private final List<Seal> seals = new ArrayList<>();

  /**
   * Prepares a rebuild.
   *
   * @param present the keepers that have said that they have their column
   * @param holders the hubs that should be able to compute any column, best first
   * @param then gets the records, or null if the rebuild fails
   */
  Rebuild(
      SampleContext sampleContext,
      PendingRequests calls,
      Certificate certificate,
      List<Integer> present,
      List<Integer> holders,
      Consumer<@Nullable Run> then) {
    this.sampleContext = sampleContext;
    this.calls = calls;
    this.certificate = certificate;
    this.stripe = certificate.stripe();
    this.keepers = certificate.layout(sampleContext.roster()).keepers();
    this.then = then;
    this.untriedKeepers = new ArrayDeque<>(sampleContext.preferred(present));
    this.holders = new ArrayDeque<>(holders);
  }

  /** Starts fetches until enough columns are in hand or on their way, or ends if none is. */
  void advance() {
    while (whole.size() + fetching.size() < stripe.needed() && canFinish()) {
      startFetch();
    }
    if (fetching.isEmpty()) {
      then.accept(whole.size() < stripe.needed() ? null : checkedRun());
    }
  }

  private boolean canFinish() {
    return !holders.isEmpty()
        || whole.size() + fetching.size() + untriedKeepers.size() >= stripe.needed();
  }

  private void startFetch() {
    boolean fromKeeper = !untriedKeepers.isEmpty();
    int hub = fromKeeper ? untriedKeepers.remove() : holders.element();
    int column = fromKeeper ? keepers.indexOf(hub) : freeColumn();
    fetching.add(column);
    fetch(hub, column, 0, new TreeMap<>(), fromKeeper);
  }

  private int freeColumn() {
    return IntStream.range(0, keepers.size())
        .filter(column -> !fetching.contains(column) && !whole.containsKey(column))
        .findFirst()
        .orElseThrow();
  }

  /** Goes on into the second half of the column for as many cells as the first has lacked. */
  private void fetch(int hub, int column, int from, Map<Integer, Cell> got, boolean fromKeeper) {
    int most =
        Math.clamp(MAX_BYTES_IN_FLIGHT / stripe.needed() / stripe.cellBytes(), 1, Ask.MAX_CELLS);
    int to = Math.min(stripe.cells(), from + Math.min(most, stripe.rows() - got.size()));
    List<Integer> wanted = IntStream.range(from, to).boxed().toList();
    calls.ask(
        hub,
        PATIENCE_MILLIS,
        new PendingRequests.Wanted(certificate, column, wanted, false),
        answer -> {
          Cells given = answer.given();
          if (given != null) {
            given.cells().forEach(cell -> got.put(cell.index(), cell));
            if (given.seal() != null) {
              seals.add(given.seal());
            }
          }
          int lacking = stripe.rows() - got.size();
          if (given != null && lacking > 0 && lacking <= stripe.cells() - to) {
            fetch(hub, column, to, got, fromKeeper);
            return;
          }
          fetching.remove(column);
          if (lacking <= 0) {
            whole.put(column, List.copyOf(got.values()));
          } else if (!fromKeeper) {
            holders.remove(hub);
          }
          advance();
        });
  }

  private @Nullable Run checkedRun() {
    List<Seal> signed =
        seals.stream()
            .distinct()
            .filter(seal -> seal.size() == stripe.to() && seal.head().unit() == stripe.unit())
            .filter(seal -> sampleContext.roster().signed(seal.head()))
            .toList();
    if (signed.isEmpty()) {
      return null;
    }
    try {
      Run run = Grid.rebuild(stripe, whole).toRun(signed.getFirst());
      Peaks before = Objects.requireNonNull(run.before());
      return signed.stream()
          .map(seal -> new Run(run.start(), before, run.records(), seal))
          .filter(each -> each.sealedAfter(before) != null)
          .findFirst()
          .orElse(null);
    } catch (MalformedException _) {
      return null;
    }
  }
}
