package muster.lab.drill;

import static muster.lab.drill.Fleet.HUBS;
import static muster.lab.drill.Fleet.SURVIVORS;
import static muster.lab.drill.Fleet.range;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import muster.client.read.AuditedHub;
import muster.client.read.Availability;
import muster.client.read.HubClient;
import muster.client.read.HubStatus;
import muster.client.read.ReadOptions;
import muster.hub.HubFolder;
import muster.proof.log.FieldRecord;
import muster.protocol.stripe.Stripe;
import muster.testkit.DiskCopies;

/** Each drill puts a fleet through one kind of trouble, and notes what it sees. */
final class Drills {
  private static final int NEEDED = HUBS / 3;
  private static final int SAMPLINGS = 1_000;
  private static final int LAGGARD = SURVIVORS - 1;

  /** Just over one full stripe. */
  private static final int STRIPE_BYTES = Stripe.FULL_BYTES + 100_000;

  /** Where a drill's findings go. */
  interface Notes {
    void note(boolean asPromised, String what, Object... values);
  }

  private final Fleet fleet;
  private final Notes notes;

  Drills(Fleet fleet, Notes notes) {
    this.fleet = fleet;
    this.notes = notes;
  }

  /** Healthy data, with 18 hubs down. */
  void down() throws IOException, InterruptedException {
    MadeLog log = codedEverywhere();
    fleet.kill(range(SURVIVORS, HUBS));
    Map<String, Integer> verdicts = new TreeMap<>();
    DoubleSummaryStatistics percent = new DoubleSummaryStatistics();
    double bound = 0;
    long startNanos = System.nanoTime();
    for (int i = 0; i < SAMPLINGS; i++) {
      Availability found = fleet.client(i % SURVIVORS).sample(log.unitName(), 1);
      Availability.Stripe stripe = found.stripes().getFirst();
      verdicts.merge(found.verdict(), 1, Integer::sum);
      bound = Math.max(bound, found.errorBound() == null ? 0 : found.errorBound());
      if (stripe.stripeBytes() >= Stripe.FULL_BYTES) {
        percent.accept(100.0 * stripe.sampleBytes() / stripe.stripeBytes());
      }
    }
    notes.note(
        verdicts.keySet().equals(Set.of(Availability.AVAILABLE)) && bound <= 0x1p-20,
        "verdicts %s, error bound %.3g, %.0f ms each",
        verdicts,
        bound,
        1e3 * Fleet.secondsSince(startNanos) / SAMPLINGS);
    notes.note(
        percent.getMax() <= 3,
        "a full stripe cost %.2f%% of its bytes on average, and %.2f%% at most",
        percent.getAverage(),
        percent.getMax());
  }

  /** 18 hubs down, 12 withholding, one paused for a while, and one that lacks everything. */
  void withheld() throws IOException, InterruptedException {
    List<Integer> withholders = range(0, 12);
    Set<String> guilty = withholders.stream().map(hub -> "h" + hub).collect(Collectors.toSet());
    MadeLog common = fleet.preload(0, 5 * Stripe.FULL_BYTES, range(0, LAGGARD));
    MadeLog hoarded = fleet.preload(1, 2 * Stripe.FULL_BYTES, withholders);
    long launchNanos = System.nanoTime();
    fleet.start(range(0, LAGGARD), hub -> hub < 12 ? Conduct.WITHHOLDS : Conduct.HONEST);
    int slow = LAGGARD - 1;
    fleet.pause(slow, true);
    long startNanos = System.nanoTime();
    fleet.start(List.of(LAGGARD), _ -> Conduct.HONEST);
    long records = common.entry().size() + hoarded.entry().size();
    fleet.await("catch up", List.of(LAGGARD), hub -> hub.status().records() == records);
    notes.note(
        true,
        "the lagging hub held all %,d records %.1f s after its start",
        records,
        Fleet.secondsSince(startNanos));
    fleet.await("name them", List.of(LAGGARD), hub -> hub.status().suspects().containsAll(guilty));
    double namedSeconds = Fleet.secondsSince(startNanos);
    notes.note(namedSeconds <= 30, "it had named all 12 withholders after %.1f s", namedSeconds);
    fleet.await("name them", range(12, slow), hub -> hub.status().suspects().containsAll(guilty));
    notes.note(
        true,
        "every running honest hub had, %.1f s after the first launch",
        Fleet.secondsSince(launchNanos));
    fleet.pause(slow, false);
    fleet.await("catch up", range(12, SURVIVORS), hub -> hub.status().records() == records);
    notes.note(holdsExactly(LAGGARD, hoarded), "the log that only withholders had is whole there");
    Set<String> accused = accusedBy(range(12, SURVIVORS)).keySet();
    notes.note(accused.equals(guilty), "honest hubs accuse %s", accused);
  }

  /** Every replica is wiped, and all columns but 19. Later a twentieth turns up. */
  void destroyed() throws IOException, InterruptedException {
    MadeLog log = codedEverywhere();
    fleet.kill(range(0, HUBS));
    List<Integer> order = new ArrayList<>(range(0, HUBS));
    Collections.shuffle(order, new Random());
    for (int hub : order) {
      HubFolder folder = fleet.folder(hub);
      Files.move(folder.columns(), spare(hub));
      DiskCopies.empty(folder.data());
    }
    for (int hub : order.subList(0, NEEDED - 1)) {
      Files.move(spare(hub), fleet.folder(hub).columns());
    }
    fleet.start(range(0, HUBS), _ -> Conduct.HONEST);
    fleet.await(
        "find it unavailable", order, hub -> verdictOn(hub, log).equals(Availability.UNAVAILABLE));
    long claims = 0;
    for (int hub : order) {
      HubClient client = fleet.client(hub);
      claims +=
          client.status().records() > 0 || client.prove(ReadOptions.RECENT).complete() ? 1 : 0;
    }
    notes.note(
        claims == 0, "with 19 columns all hubs say unavailable, and %d claim any of it", claims);

    int twentieth = order.get(NEEDED - 1);
    fleet.kill(List.of(twentieth));
    DiskCopies.copy(spare(twentieth), fleet.folder(twentieth).columns());
    fleet.start(List.of(twentieth), _ -> Conduct.HONEST);
    long size = log.entry().size();
    double seconds = fleet.await("get it back", order, hub -> hub.status().records() == size);
    int exact = 0;
    for (int hub : order) {
      exact += holdsExactly(hub, log) ? 1 : 0;
    }
    notes.note(
        exact == HUBS,
        "with columns %s it was back, byte for byte, at %d hubs after %.1f s",
        new TreeSet<>(order.subList(0, NEEDED)),
        exact,
        seconds);
    seconds = fleet.await("repair its columns", order, Drills::hasAllColumns);
    notes.note(true, "every hub had all its columns again %.1f s later", seconds);
  }

  /** Four hubs cheat at sampling, each in its own way, and each has a log that nobody else has. */
  void cheats() throws IOException, InterruptedException {
    List<Conduct> cheats =
        List.of(Conduct.FIRST_FEW, Conduct.UNDER_HALF, Conduct.WRONG_CELLS, Conduct.WRONG_CODING);
    MadeLog common = fleet.preload(0, STRIPE_BYTES, range(0, HUBS - 1));
    for (int hub = 0; hub < cheats.size(); hub++) {
      fleet.preload(hub + 1, STRIPE_BYTES, List.of(hub));
    }
    fleet.start(range(0, HUBS), hub -> hub < cheats.size() ? cheats.get(hub) : Conduct.HONEST);
    List<Integer> honest = range(cheats.size(), HUBS);
    long size = common.entry().size();
    fleet.await("catch up", honest, hub -> hub.status().records() == size);
    fleet.await(
        "sample",
        honest.subList(0, 8),
        hub -> verdictOn(hub, common).equals(Availability.AVAILABLE));
    Thread.sleep(30_000);
    int sound = 0;
    for (int hub : honest) {
      sound += fleet.client(hub).status().records() == size && holdsExactly(hub, common) ? 1 : 0;
    }
    notes.note(
        sound == honest.size(),
        "after 30 s of tries to drain the cheats, %d of %d honest hubs hold the true records and no"
            + " others",
        sound,
        honest.size());
    Map<String, Set<String>> accused = accusedBy(honest);
    notes.note(
        accused.keySet().equals(Set.of("h0", "h1", "h2", "h3")), "honest hubs accuse %s", accused);
  }

  private MadeLog codedEverywhere() throws IOException, InterruptedException {
    MadeLog log = fleet.preload(0, STRIPE_BYTES, range(0, HUBS));
    fleet.start(range(0, HUBS), _ -> Conduct.HONEST);
    double seconds = fleet.await("make its columns", range(0, HUBS), Drills::hasAllColumns);
    notes.note(true, "all hubs had their columns %.1f s after they started", seconds);
    return log;
  }

  /** Of the roster, of a full stripe, and of the tail after it. */
  private static boolean hasAllColumns(HubClient hub) throws IOException {
    HubStatus.Sampling sampling = hub.status().sampling();
    return sampling != null && sampling.columns() == 3;
  }

  private static String verdictOn(HubClient hub, MadeLog log) throws IOException {
    Availability found = hub.sample(log.unitName(), 1);
    return found.stripes().isEmpty() ? "" : found.verdict();
  }

  private boolean holdsExactly(int hub, MadeLog log) throws IOException {
    try (AuditedHub audited = fleet.client(hub).auditSource()) {
      List<FieldRecord> held = new ArrayList<>();
      for (int before = -1; before < held.size() && held.size() < log.entry().size(); ) {
        before = held.size();
        held.addAll(audited.records(log.entry(), held.size(), log.entry().size()));
      }
      return held.equals(log.run().records());
    }
  }

  private Map<String, Set<String>> accusedBy(List<Integer> hubs) throws IOException {
    Map<String, Set<String>> accused = new TreeMap<>();
    for (int hub : hubs) {
      for (HubStatus.Peer peer : fleet.client(hub).status().peers()) {
        if (peer.suspicion() != null) {
          accused.computeIfAbsent(peer.name(), _ -> new TreeSet<>()).add(peer.suspicion());
        }
      }
    }
    return accused;
  }

  private Path spare(int hub) throws IOException {
    return fleet.folder(hub).path().resolve("spare-columns");
  }
}
