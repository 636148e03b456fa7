package muster.client;

import static muster.client.OverrideStory.NO_HUB;
import static muster.client.OverrideStory.OPEN;
import static muster.client.OverrideStory.ROAD;
import static muster.client.OverrideStory.WATER;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.api.secret.Encrypter;
import muster.client.decision.Decision;
import muster.client.decision.Dispatcher;
import muster.client.decision.Terms;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.log.RecordRole;
import muster.proof.merge.Cause;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Result;
import muster.proof.roster.RosterChange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * If the merge of all that a unit has seen speaks against a term, an override needs that named,
 * whichever hub it asks. On an ordinary day it needs no more than that.
 */
class OverrideModelTest {
  private static final int FIRST_SEED = Integer.getInteger("muster.firstSeed", 0);
  private static final int SEEDS = Integer.getInteger("muster.seeds", 16);
  private static final int STEPS = 24;

  enum Day {
    /** Only the desk writes on the shelf, in every way. */
    OWN_SHELF,
    /** The team delivers too. The desk's deliveries have no name that the team's could share. */
    SHARED_SHELF,
    /** Everyone does everything, and the desk is restored, drops records and meets ciphertexts. */
    ANYTHING
  }

  @TempDir private Path temp;

  private final Set<String> reached = new TreeSet<>();

  @ParameterizedTest
  @EnumSource
  void anOverrideHeedsTheMergeOfAllThatItsUnitHasSeen(Day day) throws IOException {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      OverrideStory story = new OverrideStory(temp, seed);
      if (day == Day.ANYTHING && seed % 4 == 0) {
        story.protectRoads();
      }
      for (int step = 0; step < STEPS; step++) {
        if (day == Day.ANYTHING && story.random.nextInt(3) == 0) {
          drawTrouble(story, seed % 8 == 1 && step > STEPS / 2);
        } else {
          drawWork(story, day);
        }
        check(story, NO_HUB, null, day != Day.ANYTHING);
        if (story.random.nextInt(3) == 0) {
          check(story, () -> story.cluster.hub.cutOffWith(story.atSite), story.atSite, false);
        }
      }
    }
    assertThat(reached).contains("closed", "open", day == Day.ANYTHING ? "short" : "enough");
  }

  @Test
  void aCutOffHubShowsTheWaybillsAndSheetsThatTheDeskHasEnteredAgain() throws IOException {
    for (int seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      OverrideStory story = new OverrideStory(temp, seed);
      for (int step = 0; step < STEPS / 2; step++) {
        MemoryUnit anyone = story.any(List.of(story.desk, story.desk, story.team, story.clerk));
        switch (story.random.nextInt(6)) {
          case 0, 1 -> story.importLedger(anyone, false);
          case 2 -> story.correct(anyone, true);
          default -> story.deliver(anyone, true, story.random.nextBoolean());
        }
        story.reachSite(List.of(story.team.log(), story.clerk.log()));
        check(story, () -> story.cluster.hub.cutOffWith(story.atSite), story.atSite, false);
      }
    }
    assertThat(reached).contains("short");
  }

  /** The desk knows of every record, from the hub, from an earlier decision or as its own. */
  @Test
  void stockUnderAnySpellingOrAsASetValueStopsALargerTake() throws IOException {
    List<String> keys = List.of("d1/water", "D1/Water", "d-01/water");
    for (int seed = FIRST_SEED; seed < FIRST_SEED + 8 * SEEDS; seed++) {
      Random random = new Random(new Random(seed).nextLong());
      MemoryCluster cluster = new MemoryCluster(temp);
      MemoryUnit desk = cluster.enrol("desk");
      int way = random.nextInt(3);
      MemoryUnit writer = way == 0 ? desk : cluster.enrol("team");
      String asked = keys.get(random.nextInt(3));
      boolean isSet = random.nextInt(3) == 0;
      Map<String, Integer> amounts = new TreeMap<>();
      for (int left = isSet ? 1 : 1 + random.nextInt(3); left > 0; left--) {
        String key = keys.get(random.nextInt(3));
        int amount = amounts.isEmpty() ? 100 : List.of(20, -30).get(random.nextInt(2));
        amounts.merge(key, amount, Integer::sum);
        String form = isSet ? List.of("%d", "'%d'", "%d.5").get(seed % 3) : "%d";
        writer.save(
            "{'kind':'supply','key':'%s','op':'%s','value':%s}"
                .formatted(key, isSet ? "set" : "add", form.formatted(amount)));
      }
      if (way == 1) {
        desk.decide("T0", List.of("supply:" + asked + ":>=0"), List.of());
      }
      int total = amounts.values().stream().mapToInt(one -> one).sum();
      int most = Math.min(total, amounts.getOrDefault(asked, total));
      for (int amount : most > 0 ? List.of(most, most + 1) : List.of(1)) {
        String take = "supply:%s=%d".formatted(asked, amount);
        String required = "supply:%s:>=%d".formatted(asked, amount);
        Terms terms = Terms.parse("T1", List.of(required), List.of(), List.of(take), "urgent");
        Decision made =
            new Dispatcher(temp, desk)
                .dryRun(terms, way == 2 ? () -> cluster.hub : NO_HUB, Duration.ZERO)
                .decision();
        assertThat(made.refuted().stream().map(Decision.Unmet::what))
            .as("seed %d, way %d: %s of %s, set: %s", seed, way, take, amounts, isSet)
            .containsExactlyInAnyOrderElementsOf(
                amount > most ? List.of(take, required) : List.of());
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/override-passes-shortage-in-other-spelling.md",
      withExceptions = AssertionError.class)
  void soDoesAnEncryptedSetValue() throws IOException {
    MemoryCluster cluster = new MemoryCluster(temp);
    MemoryUnit desk = cluster.enrol("desk");
    var rule = RosterChange.ProtectKind.erasable("supply", List.of());
    cluster.change(rule);
    var set =
        FieldRecord.of("supply", "w", Op.SET, 1, "", List.of(), new byte[] {'9'}, new byte[0]);
    desk.append(null, List.of(new Encrypter(desk.log().key()).encrypt(set, rule)));
    desk.flush();
    Terms terms = Terms.parse("T1", List.of(), List.of(), List.of("supply:w=500"), "urgent");

    Decision made =
        new Dispatcher(temp, desk).dryRun(terms, () -> cluster.hub, Duration.ZERO).decision();

    assertThat(made.verdict()).isEqualTo(Decision.NO_GO);
  }

  @Test
  void aMirrorOfOtherKeysSaysNothing() throws IOException {
    OverrideStory story = new OverrideStory(temp, 0);
    String road = "{'kind':'road','key':'south/R1','op':'set','value':'%s'%s}";
    RecordId closure = story.desk.save(road.formatted("closed", ""));
    story.team.save(road.formatted("open", ",'supersedes':['" + closure + "']"));
    List<String> open = List.of("road:south/R1:=open");
    story.desk.decide("T0", open, List.of());
    story.reportRoad(story.team);
    story.renewMirror();

    Terms terms = Terms.parse("T1", open, List.of(), List.of(), "cut off");

    assertThat(story.dispatcher().dryRun(terms, NO_HUB, Duration.ZERO).decision().verdict())
        .isEqualTo(Decision.OVERRIDE);
  }

  private static void drawWork(OverrideStory story, Day day) throws IOException {
    boolean named = day != Day.SHARED_SHELF;
    switch (story.random.nextInt(16)) {
      case 0, 1 -> story.reportRoad(story.desk);
      case 2 -> story.reportRoad(story.team);
      case 3, 4 -> story.deliver(story.desk, named && story.random.nextInt(4) > 0, false);
      case 5 -> story.deliver(day == Day.OWN_SHELF ? story.desk : story.team, true, false);
      case 6 -> story.correct(story.desk, true);
      case 7, 8 -> {
        if (named) {
          story.importLedger(story.desk, false);
        }
      }
      case 9 -> {
        if (named) {
          story.goOnCounting();
        }
      }
      case 10 -> story.send(NO_HUB, List.of());
      case 11 -> {
        story.desk.flush();
        story.send(() -> story.cluster.hub, story.cluster.hub.view().branches());
      }
      case 12 -> story.cancel();
      case 13 -> {
        story.desk.flush();
        story.reachSite(story.cluster.hub.view().branches());
      }
      default -> {
        if (story.random.nextBoolean()) {
          story.desk.flush();
          story.tell("desk is flushed");
        }
        story.renewMirror();
      }
    }
  }

  private static void drawTrouble(OverrideStory story, boolean mayTrim) throws IOException {
    MemoryUnit anyone = story.any(List.of(story.desk, story.team, story.clerk));
    switch (story.random.nextInt(mayTrim ? 14 : 11)) {
      case 0, 1 -> story.deliver(anyone, true, true);
      case 2 -> story.correct(anyone, false);
      case 3 -> story.importLedger(story.any(List.of(story.desk, story.team)), true);
      case 4 -> story.countAtHub();
      case 5 -> story.reportRoad(story.clerk);
      case 6 -> story.reachSite(List.of(story.clerk.log()));
      case 7, 8 -> {
        story.reachSite(List.of(story.clerk.log(), story.desk.log()));
        story.send(() -> story.cluster.hub.cutOffWith(story.atSite), story.atSite);
      }
      case 9 -> story.backUp();
      case 10 -> story.restore();
      default -> {
        if (story.desk.keepsAll()) {
          story.desk.trim();
          assertThat(story.desk.keepsAll()).isFalse();
          story.tell("desk drops its records");
        }
      }
    }
  }

  /** Asks for just what the merge has, and for one more. */
  private void check(
      OverrideStory story, Dispatcher.HubOpener hub, List<WholeLog> shown, boolean exact)
      throws IOException {
    List<List<WholeLog>> answered = new ArrayList<>();
    Stream.of(story.mirrored, shown).filter(logs -> logs != null).forEach(answered::add);
    List<FieldRecord> own = story.desk.log().records();
    IntStream.range(0, own.size())
        .filter(position -> story.desk.outbox().keptFrom(position) == position)
        .boxed()
        .flatMap(position -> Stream.ofNullable(story.decidedOn.get(own.get(position))))
        .forEach(answered::add);
    MemoryHub.View seen =
        story.merged(List.of(story.desk.log()), answered.stream().flatMap(List::stream).toList());
    long stock = seen.sum(WATER);
    String told =
        "%s\nwith the site's hub: %s, stock %d".formatted(story.told(), shown != null, stock);

    String tooMuch = "supply:water=" + Math.max(1, stock + 1);
    List<String> refuted = refuted(story, hub, tooMuch);
    boolean closed = isClosed(story, seen);
    reached.add(closed ? "closed" : "open");
    if (closed || exact) {
      assertThat(refuted.contains(OPEN)).as(told).isEqualTo(closed);
    }
    boolean hubHasAll =
        shown != null
            && story.merged(List.of(story.desk.log()), shown).branches().equals(seen.branches());
    if (tellsOfStock(seen, hubHasAll)) {
      assertThat(refuted).as(told).contains(tooMuch);
      reached.add("short");
    }
    if (exact && stock > 0) {
      String all = "supply:water=" + stock;
      assertThat(refuted(story, hub, all)).as(told).doesNotContain(all);
      reached.add("enough");
    }
  }

  private static List<String> refuted(OverrideStory story, Dispatcher.HubOpener hub, String take)
      throws IOException {
    Decision made =
        story.dispatcher().dryRun(OverrideStory.terms("P", take), hub, Duration.ZERO).decision();
    assertThat(made.verdict()).isEqualTo(made.refuted().isEmpty() ? "override" : "no-go");
    return made.refuted().stream().map(Decision.Unmet::what).toList();
  }

  private static boolean isClosed(OverrideStory story, MemoryHub.View seen) {
    return Stream.of(new Query.Values(ROAD, Page.FIRST), new Query.Doubts(ROAD, Page.FIRST))
        .flatMap(query -> seen.answer(query).results().stream())
        .flatMap(Result::ids)
        .anyMatch(id -> story.hidden.get(id).equals("closed"));
  }

  /**
   * Takes alone say nothing of what is there. Two units may disagree on one waybill or sheet, and
   * only a hub tells a unit which of those another has entered.
   */
  private static boolean tellsOfStock(MemoryHub.View seen, boolean hubHasAll) {
    List<Cause> doubts = seen.doubts(WATER);
    return (hubHasAll
            || !(doubts.contains(Cause.NAME_CONFLICT) || doubts.contains(Cause.RIVAL_VERSIONS)))
        && seen.branches().stream()
            .flatMap(log -> log.records().stream())
            .anyMatch(record ->
                record.key().equals(WATER.text())
                    && record.op() != Op.SET
                    && record.details().role() == RecordRole.PLAIN);
  }
}
