package muster.proof.merge;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A phone and an office change one delivery of water, as the gateway and the manual would. */
class TwoEditorsModelTest {
  private static final int STORIES = Integer.getInteger("muster.seeds", 2000);

  /** What an editor last wrote or read. */
  private record Version(String label, String key, String name, int amount) {
    int in(String sum) {
      return key.equals(sum) ? amount : 0;
    }
  }

  private final List<String> lines = new ArrayList<>();
  private Transcript transcript = new Transcript();

  @Test
  void editorsWhoDoNotSeeEachOtherAgreeOrLeaveADoubt() {
    int doubted = 0;
    for (int seed = 0; seed < STORIES; seed++) {
      Random random = start(seed);
      Version shared = edits(write("A", "water", "w", 100, null), "A", random.nextInt(2), random);
      Version ofOffice =
          random.nextInt(3) == 0
              ? write("B", shared.key, shared.name, shared.amount, null)
              : shared;
      if (shared.in("water") == 0) {
        continue;
      }
      Version phone = edits(shared, "A", 1 + random.nextInt(seed % 9 == 0 ? 12 : 3), random);
      Version office = edits(ofOffice, "B", 1 + random.nextInt(seed % 7 == 0 ? 12 : 3), random);
      if (isInDoubt("water")) {
        doubted++;
      } else {
        assertThat(List.of(phone.in("water"), office.in("water")))
            .as(String.join("\n", lines))
            .containsOnly(water());
      }
    }
    assertThat(doubted).isBetween(STORIES / 10, STORIES * 9 / 10);
  }

  @Test
  void editorsWhoTakeTurnsLeaveNone() {
    for (int seed = 0; seed < STORIES; seed++) {
      Random random = start(seed);
      Version last = write("A", "water", "w", 100, null);
      for (int turns = random.nextInt(12); turns > 0; turns--) {
        last = edits(last, random.nextBoolean() ? "A" : "B", 1, random);
      }
      assertThat(isInDoubt("water")).as(String.join("\n", lines)).isFalse();
      assertThat(water()).as(String.join("\n", lines)).isEqualTo(last.in("water"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/moved-delivery-outlives-another-units-change.md",
      withExceptions = AssertionError.class)
  void theDoubtFollowsADeliveryToAnotherKey() {
    Version first = write("A", "water", "w", 100, null);
    write("B", "water", "w", 0, first);
    write("A", "rice", "w", 100, first);
    write("A", "water", "w", 0, first);

    assertThat(isInDoubt("rice")).isTrue();
  }

  private Random start(int seed) {
    lines.clear();
    transcript = new Transcript();
    return new Random(new Random(seed).nextLong());
  }

  /** Stops once the delivery has left the sum. */
  private Version edits(Version from, String unit, int count, Random random) {
    Version last = from;
    for (int i = 0; i < count && last.in("water") != 0; i++) {
      last = edit(last, unit, random);
    }
    return last;
  }

  /** A gateway links a move, and leaves a 0 under a mended number. An office need do neither. */
  private Version edit(Version old, String unit, Random random) {
    boolean isPhone = unit.equals("A");
    int move = random.nextInt(8);
    int amount = move == 0 ? 0 : random.nextBoolean() ? old.amount : 70 + 10 * random.nextInt(3);
    String name = move < 4 ? old.name : (move == 4 ? "x" : "y") + old.name.length() + old.name;
    String key = move == 1 || move == 7 ? "rice" : "water";
    boolean stays = key.equals(old.key);
    Version next = write(unit, key, name, amount, isPhone || stays ? old : null);
    if (!stays || (!name.equals(old.name) && (isPhone || random.nextBoolean()))) {
      write(unit, old.key, old.name, 0, old);
    }
    return next;
  }

  private Version write(
      String unit, String key, String name, int amount, @Nullable Version superseded) {
    String label = "r" + lines.size();
    String link = superseded == null ? "" : " supersedes=" + superseded.label;
    lines.add("%s: %s add %s %d name=%s%s".formatted(label, unit, key, amount, name, link));
    transcript.play(List.of(lines.getLast().split(" ", -1)));
    return new Version(label, key, name, amount);
  }

  private boolean isInDoubt(String key) {
    return !requireNonNull(transcript.play(List.of("doubts", key))).isEmpty();
  }

  private int water() {
    return Integer.parseInt(requireNonNull(transcript.play(List.of("sum", "water"))).getFirst());
  }
}
