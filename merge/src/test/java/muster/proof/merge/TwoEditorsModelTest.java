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
  private static final String WITHDRAWN_SECOND_FORM =
      "journal/bugs/withdrawn-second-form-doubts-mended-waybill.md";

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
  void theDoubtFollowsADeliveryToAnotherKey() {
    Version first = write("A", "water", "w", 100, null);
    write("B", "water", "w", 0, first);
    write("A", "rice", "w", 100, first);
    write("A", "water", "w", 0, first);

    assertThat(isInDoubt("rice")).isTrue();
  }

  @Test
  void aFormThatMendsItsNumberLeavesNoDoubt() {
    mendNumber(write("A", "water", "w", 100, null, formId("f")));

    assertSumAndNoDoubt(100);
  }

  @Test
  @ExpectedToFail(value = WITHDRAWN_SECOND_FORM, withExceptions = AssertionError.class)
  void norDoesItOnceASecondFormIsSetToZero() {
    Version first = write("A", "water", "w", 100, null, formId("f"));
    Version second = write("A", "water", "w", 100, null, formId("g"));
    write("A", "water", "w", 0, second, editId("g", 1));
    mendNumber(first);

    assertSumAndNoDoubt(100);
  }

  @Test
  @ExpectedToFail(value = WITHDRAWN_SECOND_FORM, withExceptions = AssertionError.class)
  void norOnceASecondFormHasMoved() {
    Version first = write("A", "water", "w", 100, null, formId("f"));
    Version second = write("A", "water", "w", 100, null, formId("g"));
    write("A", "rice", "w", 100, second, editId("g", 1));
    write("A", "water", "w", 0, second, editId("g", 2));
    mendNumber(first);

    assertSumAndNoDoubt(100);
  }

  @Test
  @ExpectedToFail(value = WITHDRAWN_SECOND_FORM, withExceptions = AssertionError.class)
  void norOnceAnOfficeAtItsUnitWithdrawsItsCorrection() {
    Version first = write("A", "water", "w", 100, null, formId("f"));
    Version correction = write("A", "water", "w", 90, first);
    mendNumber(first);
    write("A", "water", "w", 0, correction);

    assertSumAndNoDoubt(100);
  }

  @Test
  void gatewaysOfTwoReleasesAgreeOnAnEditOfAMendedForm() {
    mendAtTwoGatewaysThenCorrect("phone/p/f3/1");

    assertSumAndNoDoubt(90);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/upgraded-gateway-disputes-its-own-form.md",
      withExceptions = AssertionError.class)
  void soDoTheyOnceTheOldOneIsUpgraded() {
    mendAtTwoGatewaysThenCorrect(secondEditId());

    assertSumAndNoDoubt(90);
  }

  /** B starts at 0.4.0, whose ids name no rules, and whose mended amount supersedes nothing. */
  private void mendAtTwoGatewaysThenCorrect(String correctionIdAtB) {
    Version mendedAtA = mendNumber(write("A", "water", "w", 100, null, formId("f")));
    Version firstAtB = write("B", "water", "w", 100, null, "phone/p/f/1");
    Version mendedAtB = write("B", "water", "x7", 100, null, "phone/p/f2/1");
    write("B", "water", "w", 0, firstAtB, "phone/p/f2/2");
    write("A", "water", "x7", 90, mendedAtA, secondEditId());
    write("B", "water", "x7", 90, mendedAtB, correctionIdAtB);
  }

  private Version mendNumber(Version ofFormF) {
    Version mended = write("A", "water", "x7", 100, ofFormF, editId("f", 1));
    write("A", "water", "w", 0, ofFormF, editId("f", 2));
    return mended;
  }

  private void assertSumAndNoDoubt(int sum) {
    assertThat(water()).as("sum").isEqualTo(sum);
    assertThat(transcript.play(List.of("doubts", "water"))).as("doubts").isEmpty();
  }

  private static String formId(String form) {
    return "phone/p/%s/rabcdef/1".formatted(form);
  }

  private static String editId(String form, int place) {
    return "phone/p/%s2/edit-1-of-%s/rabcdef/%d".formatted(form, FormLine.keyOf(form), place);
  }

  private static String secondEditId() {
    return "phone/p/f3/edit-2-of-%s/rabcdef/1".formatted(FormLine.keyOf("f"));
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
    String name = move < 4 ? old.name : (move == 4 ? "x7" : "y") + old.name.length() + old.name;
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
    return write(unit, key, name, amount, superseded, "");
  }

  private Version write(
      String unit, String key, String name, int amount, @Nullable Version superseded, String id) {
    String label = "r" + lines.size();
    String link = superseded == null ? "" : " supersedes=" + superseded.label;
    String fields = link + (id.isEmpty() ? "" : " id=" + id);
    lines.add("%s: %s add %s %d name=%s%s".formatted(label, unit, key, amount, name, fields));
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
