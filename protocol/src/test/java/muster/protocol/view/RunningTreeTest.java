package muster.protocol.view;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Seal;
import muster.proof.log.Sizes;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.tree.Peaks;
import muster.protocol.replica.Branch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunningTreeTest {
  private final Random random = new Random(9);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 6, 31, 70})
  void itIsTheRootOfTheWholeFrontierAsLogsGrowForkAndAreEnrolled(int units) {
    RunningTree running = new RunningTree();
    Roster roster = genesis();
    List<List<Branch>> logs = new ArrayList<>(List.of(List.of()));
    for (int step = 0; step < 400; step++) {
      while (roster.units().size() < units + step / 150) {
        var unit = new RosterChange.NewUnit("u" + logs.size(), "", key(), List.of(0));
        roster = roster.apply(new RosterChange.EnrolUnits(List.of(unit)).toRecord(0));
        logs.add(List.of());
      }
      for (int changes = random.nextInt(4); changes > 0; changes--) {
        int ordinal = random.nextInt(logs.size());
        long unit = ordinal == 0 ? 0 : roster.units().get(ordinal - 1).id();
        int branches = random.nextInt(8) == 0 ? random.nextInt(4) : logs.get(ordinal).size();
        logs.set(ordinal, Stream.generate(() -> tip(unit)).limit(branches).toList());
      }
      Holdings held = holdings(roster, logs);
      Frontier plain =
          Frontier.of(
              IntStream.range(0, held.count())
                  .mapToObj(held::entriesAt)
                  .flatMap(List::stream)
                  .toList());
      assertThat(running.of(held).root()).isEqualTo(plain.root());
      assertThat(running.of(held).frontier()).isEqualTo(plain);
    }
  }

  private Holdings holdings(Roster roster, List<List<Branch>> logs) {
    List<Integer> forked = new ArrayList<>();
    IntStream.range(0, logs.size()).filter(i -> logs.get(i).size() > 1).forEach(forked::add);
    Collections.shuffle(forked, random);
    return new Holdings(
        roster,
        List.of(roster),
        false,
        List.copyOf(logs),
        Sizes.of(new long[logs.size()]),
        forked,
        0);
  }

  private Roster genesis() {
    var hub = new RosterChange.NewHub("h0", "", key(), "localhost", 1);
    var genesis = new RosterChange.Genesis(key(), Hash.ZERO, 30_000, List.of(hub), 0, 0);
    return Roster.of(List.of(genesis.toRecord(0)));
  }

  private VerifyingKey key() {
    return SigningKey.generate(random).verifyingKey();
  }

  private Branch tip(long unit) {
    return new Tip(unit, 1 + random.nextInt(9), Hash.random(random), 0, -1, 0);
  }

  /** A branch of which only the entry is known. */
  private record Tip(long unit, long size, Hash root, int id, int parent, long forkAt)
      implements Branch {
    @Override
    public Peaks peaks() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Seal seal() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Hash rootAt(long size) {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<FieldRecord> read(long from, long to, int maxBytes) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Hash node(int level, long index) {
      throw new UnsupportedOperationException();
    }
  }
}
