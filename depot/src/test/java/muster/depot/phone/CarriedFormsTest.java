package muster.depot.phone;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Result;
import muster.proof.roster.Roster;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One form is edited while its gateway moves from key to key, with a cut-off anywhere. */
class CarriedFormsTest {
  @TempDir Path temp;
  private final List<List<ModelUnit.Logged>> logs = new ArrayList<>();
  private Roster roster = Patrol.roster(false);
  private ModelGateway gateway;

  @BeforeEach
  void start() throws IOException {
    gateway =
        new ModelGateway(temp, enrol(), Patrol.serve(temp.resolve("forms")), () -> Instant.EPOCH);
    gateway.add("a");
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("phones.stories", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theLastEditIsHeardAndItsDeliveryCountsOnce(int seed) throws IOException {
    Random random = new Random(seed);
    List<Patrol> versions = new ArrayList<>();
    List<String> told = new ArrayList<>();
    Patrol form = Patrol.of("", "state=closed");
    for (int step = 1; step <= 10; step++) {
      if (step > 1 && random.nextInt(3) == 0) {
        int kept = random.nextBoolean() ? 0 : random.nextInt(gateway.unit.log.size());
        told.add("keep " + kept + " of " + gateway.unit.log.size());
        carry(kept);
      }
      int amount = 1 + random.nextInt(2);
      form =
          form.edit(
              "id" + step,
              "road=R" + random.nextInt(2),
              "remark=" + random.nextInt(2),
              "depot=d" + random.nextInt(2),
              "waybill=W" + random.nextInt(2),
              "amount=" + amount);
      versions.add(form);
      told.add(form.answers().toString());
      if (gateway.send("a", form.xml(), Map.of()) != 201) {
        told.add("all again");
        // A version between the first and a carried one is taken only after the newest.
        for (Patrol version : versions) {
          gateway.send("a", version.xml(), Map.of());
        }
        for (Patrol version : versions) {
          assertThat(gateway.send("a", version.xml(), Map.of())).as("%s", told).isEqualTo(201);
        }
      }

      assertThat(merge(new Query.Values(Keys.one("road", form.get("road")), Page.FIRST)))
          .as("%s", told)
          .isNotEmpty();
      assertThat(
              merge(new Query.Values(Keys.all("supply"), Page.FIRST)).stream()
                  .mapToInt(sum -> ((Result.Sum) sum).total().intValueExact())
                  .sum())
          .as("%s", told)
          .isEqualTo(amount);
      assertThat(merge(new Query.Doubts(Keys.all("supply"), Page.FIRST))).as("%s", told).isEmpty();
    }
  }

  /** The phone sends again only what it must, and the sum must be right after every sending. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noSendingAfterACarryUndoesAnEditThatTheCutOffKept(int seed) throws IOException {
    Random random = new Random(seed);
    List<Patrol> versions = new ArrayList<>();
    List<String> told = new ArrayList<>();
    Patrol form = Patrol.of("", "road=R");
    for (int step = 1; step <= 8; step++) {
      if (step > 1 && random.nextInt(3) == 0 && !gateway.unit.log.isEmpty()) {
        int size = gateway.unit.log.size();
        int kept = random.nextBoolean() ? size : random.nextInt(size);
        told.add("keep " + kept + " of " + size);
        carry(kept);
      }
      form =
          form.edit(
              "id" + step,
              "remark=" + random.nextInt(2),
              "depot=d" + random.nextInt(2),
              "waybill=" + List.of("", "WB-1001", "WB-1002").get(random.nextInt(3)),
              "amount=" + List.of("", "0", "1", "2", "2").get(random.nextInt(5)));
      told.add(form.answers().toString());
      for (int tries = 0; gateway.send("a", form.xml(), Map.of()) != 201; tries++) {
        assertThat(tries).as("%s", told).isLessThan(2);
        for (Patrol earlier : versions) {
          told.add("again " + earlier.id() + ": " + gateway.send("a", earlier.xml(), Map.of()));
          assertSupplyIsThatOf(versions.getLast(), told);
        }
      }
      versions.add(form);
      assertSupplyIsThatOf(form, told);
    }
  }

  private void assertSupplyIsThatOf(Patrol form, List<String> told) {
    for (String depot : List.of("d0", "d1")) {
      assertThat(
              merge(new Query.Values(Keys.one("supply", depot), Page.FIRST)).stream()
                  .mapToInt(sum -> ((Result.Sum) sum).total().intValueExact())
                  .sum())
          .as("%s", told)
          .isEqualTo(
              depot.equals(form.get("depot")) ? Integer.parseInt("0" + form.get("amount")) : 0);
    }
    assertThat(merge(new Query.Doubts(Keys.all("supply"), Page.FIRST))).as("%s", told).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/entry-moved-back-after-new-key-is-doubted.md",
      withExceptions = AssertionError.class)
  void anEntryThatIsMovedAndMovedBackIsInNoDoubt() throws IOException {
    Patrol first = Patrol.of("1", "road=R1", "remark=mud");
    Patrol moved = first.edit("2", "road=R2");
    gateway.send("a", first.xml(), Map.of());
    carry(gateway.unit.log.size());
    for (Patrol form : List.of(first, moved, moved.edit("3", "road=R1"))) {
      gateway.send("a", form.xml(), Map.of());
    }

    assertThat(merge(new Query.Doubts(Keys.all("remark"), Page.FIRST))).isEmpty();
  }

  private void carry(int kept) throws IOException {
    roster = roster.apply(gateway.unit.revocation(kept));
    gateway.carryTo(enrol(), kept);
    gateway.add("a");
  }

  private ModelUnit enrol() {
    roster = Patrol.enrol(roster, "u");
    var unit = new ModelUnit(requireNonNull(roster.unitNamed("u")).id(), roster);
    logs.add(unit.log);
    return unit;
  }

  private List<Result> merge(Query query) {
    return PhoneStory.merge(query, roster, logs.stream().filter(log -> !log.isEmpty()).toList());
  }
}
