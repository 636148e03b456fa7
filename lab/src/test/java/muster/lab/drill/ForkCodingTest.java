package muster.lab.drill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import muster.lab.drill.SamplingRig.RigHub;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.tree.Peaks;
import muster.protocol.sample.StoppingRule;
import muster.protocol.sample.StripeFinding;
import muster.protocol.sample.Survey;
import muster.protocol.stripe.Stripe;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A log forks and grows at random. Every branch is coded, sampled and rebuilt like any log. */
class ForkCodingTest {
  /** Five of these fill a stripe. */
  private static final int RECORD_BYTES = 900_000;

  private static final int STRIPE_RECORDS = 5;

  private final SamplingRig rig = new SamplingRig(4, 1, StoppingRule.DEFAULT);
  private final List<RigHub> hubs = rig.hubs;
  private final List<MadeLog> branches = new ArrayList<>();

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("muster.forkSeeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyBranchIsCodedSampledAndRebuilt(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    hubs.forEach(hub -> hub.start(Conduct.HONEST));
    write(List.of(), 6, random);
    for (int step = 0; step < 3; step++) {
      MadeLog base = branches.get(random.nextInt(branches.size()));
      int size = base.run().records().size();
      int shared = step > 0 && random.nextBoolean() ? size : random.nextInt(size);
      if (shared == size) {
        branches.remove(base);
      }
      write(base.run().records().subList(0, shared), random.nextInt(1, 8), random);
    }

    for (RigHub hub : hubs) {
      assertThat(hub.shelf.stripes(unit()))
          .map(Stripe::entry)
          .containsExactlyInAnyOrderElementsOf(stripeEnds());
    }
    assertEveryStripeIsSampledOnce();

    for (MadeLog branch : branches) {
      List<FieldRecord> records = branch.run().records();
      byte[] rotten = records.get(random.nextInt(records.size())).toArray();
      for (RigHub hub : hubs) {
        hub.stop();
        hub.disk.rot(rotten);
        hub.store.scrub(Long.MAX_VALUE / 2);
        assertThat(hub.store.damage()).isNotEmpty();
      }
      restartUntilWhole();
    }

    hubs.forEach(RigHub::wipe);
    restartUntilWhole();
  }

  /** Gives the hubs a branch that goes on from those records, and waits until it is coded. */
  private void write(List<FieldRecord> shared, int more, SplittableRandom random) {
    List<FieldRecord> records = new ArrayList<>(shared);
    for (int n = 0; n < more; n++) {
      byte[] blob = new byte[RECORD_BYTES];
      random.nextBytes(blob);
      records.add(FieldRecord.of("k", "k", Op.LOG, n, "", List.of(), new byte[] {'1'}, blob));
    }
    MadeLog branch = MadeLog.of(rig.plan, 0, records);
    branches.add(branch);
    hubs.forEach(hub -> hub.ingest(branch.run()));
    Set<Entry> ends = stripeEnds();
    rig.runUntil(() ->
        hubs.stream()
            .allMatch(hub ->
                hub.shelf.stripes(unit()).stream().map(Stripe::entry).toList().containsAll(ends)));
  }

  private void assertEveryStripeIsSampledOnce() {
    List<Survey.Result> results = new ArrayList<>();
    hubs.getFirst().sampler().survey(unit(), Survey.MAX_STRIPES, results::add);
    rig.runUntil(() -> !results.isEmpty());
    assertThat(results.getFirst().findings())
        .allMatch(found -> found.verdict() == StripeFinding.Verdict.AVAILABLE)
        .map(StripeFinding::branch)
        .containsExactlyInAnyOrderElementsOf(stripeEnds());
    assertThat(results.getFirst().stripes()).isEqualTo(stripeEnds().size());
  }

  private void restartUntilWhole() {
    hubs.forEach(hub -> hub.start(Conduct.HONEST));
    rig.runUntil(() -> hubs.stream().allMatch(hub -> branches.stream().allMatch(hub::holds)));
  }

  /** The prefixes at which the rule ends a stripe. */
  private Set<Entry> stripeEnds() {
    Set<Entry> ends = new LinkedHashSet<>();
    for (MadeLog branch : branches) {
      Peaks peaks = Peaks.EMPTY;
      List<FieldRecord> records = branch.run().records();
      for (int from = 0; from < records.size(); from += STRIPE_RECORDS) {
        int to = Math.min(records.size(), from + STRIPE_RECORDS);
        peaks = peaks.appendAll(FieldRecord.leafHashes(records.subList(from, to)));
        ends.add(Entry.of(unit(), peaks));
      }
    }
    return ends;
  }

  private long unit() {
    return rig.roster.units().getFirst().id();
  }
}
