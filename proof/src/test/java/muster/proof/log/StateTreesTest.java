package muster.proof.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import muster.proof.crypto.Hash;
import muster.proof.tree.NamespaceProof;
import org.junit.jupiter.api.Test;

class StateTreesTest {
  @Test
  void keptTreesGiveTheRootsAndUnitProofsOfHashingEachFrontierWhole() {
    Random random = new Random(3);
    StateTrees trees = new StateTrees();
    List<Entry> entries = new ArrayList<>(List.of(Entry.empty(0)));
    for (int step = 0; step < 400; step++) {
      long unit = random.nextLong(40) << 32;
      int at = random.nextInt(entries.size());
      switch (random.nextInt(8)) {
        case 0 -> entries.add(new Entry(unit, step, Hash.random(random)));
        case 1 -> entries.set(at, new Entry(unit, step, Hash.random(random)));
        default -> entries.set(at, new Entry(entries.get(at).unit(), 7, Hash.random(random)));
      }
      Frontier whole = Frontier.of(entries);

      assertThat(trees.rootOf(Frontier.of(entries))).isEqualTo(whole.root());
      UnitProof proof = UnitProof.of(Frontier.of(entries), unit, trees);
      assertThat(proof.proof())
          .isEqualTo(NamespaceProof.of(Frontier.leaves(whole.entries()), unit));
      assertThat(proof.verifies(whole.root(), unit)).isTrue();
    }
  }
}
