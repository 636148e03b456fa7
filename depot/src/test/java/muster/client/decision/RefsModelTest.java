package muster.client.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import muster.client.MemoryCluster;
import muster.client.MemoryHub;
import muster.client.MemoryUnit;
import muster.proof.merge.Keys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Two depots send trucks, and everyone spells their refs in their own way. A sum is what the shelf
 * holds or is in doubt, and it is in doubt only after a slip.
 */
class RefsModelTest {
  private static final int FIRST_SEED = Integer.getInteger("muster.firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("muster.seeds", 120);
  private static final List<String> SPELLINGS =
      List.of("T-%d", "t-%d", "T %d", "T-0%d", "#T_%d.", "%d", "00%d");
  private static final int STOCK = 1_000;
  private static final int LOAD = 10;

  private static final class Depot {
    final MemoryUnit desk;
    final Keys key;
    long shelf = STOCK;
    boolean hasSlipped;

    Depot(MemoryCluster cluster, String name) throws IOException {
      desk = cluster.enrol(name);
      key = Keys.one("supply", name);
      desk.save("{'kind':'supply','key':'%s','op':'add','value':%d}".formatted(name, STOCK));
    }
  }

  private static final class Truck {
    final Depot from;
    final int number;
    final String ref;
    boolean isCancelled;
    boolean isReceived;

    Truck(Depot from, int number, String ref) {
      this.from = from;
      this.number = number;
      this.ref = ref;
    }
  }

  @TempDir private Path temp;
  private final Set<String> reached = new TreeSet<>();
  private final List<String> told = new ArrayList<>();
  private final List<Truck> trucks = new ArrayList<>();
  private Random random;
  private MemoryCluster cluster;
  private MemoryUnit office;

  @Test
  void noTruckCountsTwiceUnseenAndNoneIsTakenForAnother() throws IOException {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      random = new Random(new Random(seed).nextLong());
      cluster = new MemoryCluster(temp);
      office = cluster.enrol("office");
      List<Depot> depots = List.of(new Depot(cluster, "east"), new Depot(cluster, "west"));
      trucks.clear();
      told.clear();
      told.add("seed " + seed);
      for (int number : List.of(7, 17, 107, 1020)) {
        String first = spelling(number);
        send(any(depots), number, first);
        Depot other = depots.get(1 - depots.indexOf(trucks.getLast().from));
        String second = spelling(number);
        if (random.nextBoolean() && !second.equalsIgnoreCase(first)) {
          send(other, number, second);
        }
        for (int step = 0; step < 3; step++) {
          act(any(trucks));
          depots.forEach(this::check);
        }
      }
    }
    assertThat(reached)
        .containsExactly(
            "cancelled", "issued", "kept", "late receipt", "receipt", "refused", "taken twice");
  }

  private void send(Depot from, int number, String ref) throws IOException {
    if (!from.hasSlipped) {
      told.add(from.key.text() + " sends " + ref);
      assertThat(from.desk.takes(ref, from.key, LOAD)).as("%s", told).isTrue();
      from.desk.flush();
      from.shelf -= LOAD;
    }
    Truck truck = new Truck(from, number, ref);
    truck.isCancelled = truck.isReceived = from.hasSlipped;
    trucks.add(truck);
  }

  private void act(Truck truck) throws IOException {
    if (truck.from.hasSlipped) {
      return;
    }
    // Nobody can tell which of two such trucks a third spelling means.
    boolean hasTwin = trucks.stream().filter(one -> one.number == truck.number).count() > 1;
    String typed = hasTwin ? truck.ref : spelling(truck.number);
    switch (random.nextInt(8)) {
      case 0, 1, 2 -> cancel(truck);
      case 3, 4, 5 -> receive(truck, typed);
      default -> {
        if (!truck.isCancelled) {
          takeAgain(truck, typed);
        }
      }
    }
  }

  private void cancel(Truck truck) throws IOException {
    MemoryUnit unit = random.nextBoolean() ? office : truck.from.desk;
    told.add("cancel " + truck.ref);
    if (truck.isCancelled) {
      assertThatThrownBy(() -> unit.cancel(truck.ref), "%s", told)
          .hasMessageContaining("cancelled already");
    } else if (truck.isReceived) {
      assertThatThrownBy(() -> unit.cancel(truck.ref), "%s", told)
          .hasMessageContaining("have been received");
      reached.add("kept");
    } else {
      assertThat(unit.cancel(truck.ref).refs()).as("%s", told).containsExactly(truck.ref);
      unit.flush();
      truck.isCancelled = true;
      truck.from.shelf += LOAD;
      reached.add("cancelled");
    }
  }

  private void receive(Truck truck, String name) throws IOException {
    if (truck.isReceived) {
      return;
    }
    told.add("%s arrives as %s".formatted(truck.ref, name));
    office.save(add("camp" + trucks.indexOf(truck), LOAD, name));
    truck.isReceived = true;
    reached.add(truck.isCancelled ? "late receipt" : "receipt");
    if (truck.isCancelled) {
      truck.from.shelf -= LOAD;
      truck.from.hasSlipped = true;
    }
  }

  private void takeAgain(Truck truck, String ref) throws IOException {
    Depot from = truck.from;
    told.add("%s again, as %s".formatted(truck.ref, ref));
    switch (random.nextInt(4)) {
      case 0 -> {
        office.save(add(from.key.text(), -LOAD, ref));
        reached.add("issued");
      }
      case 1 -> {
        office.takes(ref, from.key, LOAD);
        office.flush();
        reached.add("taken twice");
      }
      default -> {
        assertThatThrownBy(() -> from.desk.takes(ref, from.key, LOAD), "%s", told)
            .hasMessageContaining("has already");
        reached.add("refused");
        return;
      }
    }
    from.hasSlipped = true;
  }

  private void check(Depot depot) {
    MemoryHub.View view = cluster.hub.view();
    if (view.sum(depot.key) != depot.shelf) {
      assertThat(view.doubts(depot.key)).as("%s", told).isNotEmpty();
    } else if (!depot.hasSlipped) {
      assertThat(view.doubts(depot.key)).as("%s", told).isEmpty();
    }
  }

  private static String add(String key, int amount, String name) {
    return "{'kind':'supply','key':'%s','op':'add','value':%d,'name':'%s'}"
        .formatted(key, amount, name);
  }

  private String spelling(int number) {
    return any(SPELLINGS).formatted(number);
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
