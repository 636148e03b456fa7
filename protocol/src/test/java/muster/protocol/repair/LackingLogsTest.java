package muster.protocol.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import muster.proof.claim.Inventory;
import muster.proof.claim.Standing;
import muster.proof.crypto.Hash;
import muster.proof.crypto.Signature;
import muster.proof.log.Entry;
import muster.proof.log.Sizes;
import muster.protocol.Moment;
import muster.protocol.view.Echo;
import muster.protocol.view.ReceivedInventory;
import muster.protocol.view.Statement;
import muster.protocol.wire.Wire;
import org.junit.jupiter.api.Test;

class LackingLogsTest {
  private static final int LOGS = 10_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] stored = new long[LOGS];
  private final long[] written = new long[LOGS];
  private final long[] asked = new long[LOGS];
  private final LackingLogs logs = new LackingLogs(this::lookAt);
  private int looks;

  @Test
  void aRoundLooksOnlyAtLogsThatHaveChangedHoweverManyLackAndOfferThem() {
    List<ReceivedInventory> offers = IntStream.range(0, 59).mapToObj(this::offer).toList();
    logs.begin(Sizes.of(stored));
    for (ReceivedInventory offer : offers.subList(0, 10)) {
      pull(offer);
    }
    for (int round = 0; round < 5; round++) {
      logs.begin(Sizes.of(stored));
      assertThat(offers).allMatch(offer -> logs.in(offer).cardinality() > LOGS / 2);
    }
    assertThat(looks).isEqualTo(10 * Wire.MAX_WANTS);
  }

  @Test
  void whenEveryLogAwaitsTheDiskARoundLooksAtFewAndEachGetsItsTurn() {
    ReceivedInventory offer = offer(0);
    Arrays.fill(written, 100);
    IntStream.range(0, LOGS).forEach(logs::watch);
    logs.begin(Sizes.of(stored));
    assertThat(logs.in(offer).cardinality()).isZero();

    Arrays.fill(written, 0);
    for (int seen = 0; seen < LOGS; seen += LackingLogs.WATCHED_IN_A_ROUND) {
      looks = 0;
      logs.begin(Sizes.of(stored));
      assertThat(logs.in(offer).cardinality()).isPositive();
      assertThat(looks).isLessThanOrEqualTo(LackingLogs.WATCHED_IN_A_ROUND);
    }
    assertThat(logs.in(offer)).isEqualTo(offer.sizes().above(Sizes.of(stored)));
  }

  @Test
  void itFindsWhatALookAtEveryLogWouldWhilePullsFailAndWritesAreGivenUp() {
    List<ReceivedInventory> offers = IntStream.range(0, 3).mapToObj(this::offer).toList();
    int exhausted = 0;
    for (int round = 0; round < 300; round++) {
      random.ints(round % 3 == 0 ? LOGS / 20 : 2, 0, LOGS / 10).forEach(this::advance);
      for (int seen = 0; seen < LOGS / 10; seen += LackingLogs.WATCHED_IN_A_ROUND) {
        logs.begin(Sizes.of(stored));
      }
      for (ReceivedInventory offer : offers) {
        BitSet expected = new BitSet();
        for (int log = 0; log < LOGS; log++) {
          expected.set(log, offer.sizeAt(log) > lookAt(log));
        }
        assertThat(logs.in(offer)).isEqualTo(expected);
        exhausted += expected.isEmpty() ? 1 : 0;
        pull(offer);
      }
    }
    assertThat(exhausted).isPositive();
  }

  @Test
  void awaitedLogsComeFirstAndThenThoseThatLackMost() {
    long[] sizes = new long[LOGS];
    Arrays.fill(sizes, 2);
    sizes[9_000] = 1_000_000_000;
    sizes[9_999] = 1;
    BitSet awaited = new BitSet();
    awaited.set(5);
    awaited.set(9_999);
    logs.begin(Sizes.of(stored));
    ReceivedInventory offer = offer(0, sizes);

    assertThat(logs.draw(logs.in(offer), awaited, offer.sizes(), random))
        .hasSize(Wire.MAX_WANTS)
        .doesNotHaveDuplicates()
        .startsWith(9_999, 5, 9_000);
  }

  private void pull(ReceivedInventory offer) {
    for (int log : logs.draw(logs.in(offer), new BitSet(), offer.sizes(), random)) {
      asked[log] = offer.sizeAt(log);
      logs.asked(log);
    }
  }

  /** A pull is answered or fails, or else a write is synced or given up. */
  private void advance(int log) {
    if (asked[log] > 0) {
      written[log] = random.nextBoolean() ? asked[log] : written[log];
      asked[log] = 0;
      logs.watch(log);
    } else {
      stored[log] = random.nextBoolean() ? written[log] : stored[log];
      written[log] = stored[log];
    }
  }

  private long lookAt(int log) {
    looks++;
    return Math.max(written[log], asked[log]);
  }

  private ReceivedInventory offer(int hub) {
    return offer(hub, random.longs(LOGS, 0, 100).toArray());
  }

  private static ReceivedInventory offer(int hub, long[] sizes) {
    Hash none = Hash.ZERO;
    var fields = new Inventory.Fields(hub, 1, 0, 0, none, 0, none, none, none, 0, none);
    var statement =
        new Statement(
            new Inventory(fields, Signature.of(new byte[64])),
            new Standing(Entry.empty(0), 0, false, List.of(), List.of()));
    Echo echo = new Echo(0, List.of(), 0, true);
    return new ReceivedInventory(
        statement, Sizes.of(sizes), Map.of(), echo, null, null, new Moment(0, 0));
  }
}
