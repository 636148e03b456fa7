package muster.depot.phone;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.depot.phone.ModelUnit.Link;
import muster.depot.phone.ModelUnit.Logged;
import muster.proof.crypto.Hash;
import muster.proof.log.Count;
import muster.proof.log.Details;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Candidate;
import muster.proof.merge.Cause;
import muster.proof.merge.Keys;
import muster.proof.merge.Merge;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.UnseenAdds;
import muster.proof.roster.Roster;

/**
 * Seeded phones report, edit and send through two gateways, which crash and are restored, while an
 * office settles and corrects. The story knows what was truly said, and in what order.
 */
final class PhoneStory {
  private static final List<String> ROADS = List.of("R1", "R2");
  private static final List<String> DEPOTS = List.of("d1", "d2");
  private static final List<String> STATES = List.of("", "1", "2", "3", "4", "5", "6");
  private static final String SETTLED = "0";
  private static final long MINUTE = 60_000;
  private static final long ON_SHELF = 1000;

  /** In minutes. These phones send in any order. */
  private static final List<Long> CLOCK_ERRORS = List.of(0L, -5000L, 5000L, 15L);

  /** Its forms count as far ahead, and so as another phone's, only if they are sent at once. */
  private static final int SLIGHTLY_FAST = 3;

  /** This one sends in order, with a clock that is set anew for each report. */
  private static final int JUMPING = CLOCK_ERRORS.size();

  /** What may happen in a story. */
  enum Plot {
    ANYTHING,
    NO_CLOCK_JUMPS,
    /** Gateways also move to new keys, to which all their records are carried. */
    NEW_KEYS,
    /** Shelves are counted too, teams move on, and mistyped waybill numbers turn out to be real. */
    STOCKTAKING,
    /**
     * Nothing fails or is withdrawn, and one edit is unsent at a time. So no doubt may stand in for
     * a candidate.
     */
    ORDERLY,
    /** The same, and half of the reports have only their form's fixed content. */
    FIXED_CONTENT;

    boolean isOrderly() {
      return this == ORDERLY || this == FIXED_CONTENT;
    }
  }

  private record Version(Patrol form, long at) {
    String report() {
      return form.get("road") + "=" + form.get("state");
    }
  }

  /** A unit had taken a version once its log was so long. */
  private record Taken(Version version, int logSize) {}

  /** A submission, as one gateway is sent it. */
  private final class Sending {
    final int phone;
    final ModelGateway gateway;
    final List<Version> versions;
    final List<Taken> taken = new ArrayList<>();
    final Set<Version> ended = new HashSet<>();
    final Set<String> toldSaved = new HashSet<>();

    Sending(int phone, ModelGateway gateway, List<Version> versions) {
      this.phone = phone;
      this.gateway = gateway;
      this.versions = versions;
    }

    Patrol current() {
      return taken.isEmpty() ? Patrol.of("") : taken.getLast().version.form;
    }

    /** The version that last changed its report. */
    Version change() {
      int first = taken.size() - 1;
      while (first > 0 && versions.get(first - 1).report().equals(versions.get(first).report())) {
        first--;
      }
      return versions.get(first);
    }

    String id() {
      return versions.getFirst().form.id();
    }

    List<Sending> atAllGateways() {
      return sendings.stream().filter(other -> other.id().equals(id())).toList();
    }

    boolean wrote(Logged record) {
      return gateway.unit.log.contains(record)
          && versions.stream()
              .anyMatch(each -> record.plain().requestId().contains("/" + each.form.id() + "/"));
    }
  }

  private record Unsent(Sending of, Version version) {}

  private final Random random;
  private final boolean isProtected;
  private final Plot plot;
  private final List<ModelGateway> gateways = new ArrayList<>();
  private final List<ModelUnit> revoked = new ArrayList<>();
  private final ModelUnit office;
  private final List<Sending> sendings = new ArrayList<>();
  private final List<Unsent> unsent = new ArrayList<>();
  private final Set<String> corrected = new HashSet<>();
  private final Map<String, Map<String, Integer>> versionsAtCount = new HashMap<>();
  private final Set<String> reusedWaybills = new HashSet<>();
  private final List<String> told = new ArrayList<>();
  private final Map<List<?>, List<Result>> answers = new HashMap<>();
  private Roster roster;
  private long now = 30_000_000;

  PhoneStory(int seed, Plot plot, Path folder, CurrentForms forms) throws IOException {
    random = new Random(seed);
    isProtected = seed % 2 == 1;
    this.plot = plot;
    roster = Patrol.roster(isProtected);
    for (int i = 0; i < 2; i++) {
      gateways.add(new ModelGateway(folder, enrol("u" + i), forms, () -> instant(now)));
      setUp(gateways.getLast());
    }
    office = enrol("office");
  }

  private ModelUnit enrol(String name) {
    roster = Patrol.enrol(roster, name);
    return new ModelUnit(requireNonNull(roster.unitNamed(name)).id(), roster);
  }

  private static void setUp(ModelGateway gateway) throws IOException {
    for (int phone = 0; phone <= JUMPING; phone++) {
      gateway.add(nameOf(phone));
    }
    gateway.backUp();
  }

  void step() throws IOException {
    now++;
    if (plot.isOrderly()) {
      stepInOrder();
    } else if (plot == Plot.STOCKTAKING && !sendings.isEmpty() && random.nextInt(4) == 0) {
      stepAtDepot();
    } else if (plot == Plot.NEW_KEYS && random.nextInt(8) == 0) {
      carry(gateways.get(random.nextInt(4) / 3));
    } else {
      stepFreely();
    }
    check();
  }

  private void stepInOrder() throws IOException {
    int draw = random.nextInt(20);
    List<Sending> arrived = sendings.stream().filter(each -> !each.taken.isEmpty()).toList();
    if (draw == 0) {
      end(any(ROADS), true);
    } else if (draw < 9 && !unsent.isEmpty()) {
      send(unsent.remove(random.nextInt(unsent.size())), false);
    } else if (draw < 14
        && !arrived.isEmpty()
        && unsent.stream().allMatch(each -> each.version.form.editOf().isEmpty())) {
      edit(any(arrived));
    } else {
      report(random.nextInt(JUMPING + 1));
    }
  }

  private void stepFreely() throws IOException {
    int draw = random.nextInt(40);
    if (draw == 0) {
      any(gateways).backUp();
    } else if (draw == 1) {
      restore(any(gateways));
    } else if (draw < 5) {
      gateways.forEach(gateway -> gateway.unit.saveRecords());
      if (draw == 2 && plot != Plot.STOCKTAKING) {
        correct();
      } else {
        end(any(ROADS), draw == 3);
      }
    } else if (draw < 25 && !unsent.isEmpty()) {
      send(any(unsent), true);
    } else if (draw < 34 && !sendings.isEmpty()) {
      edit(any(sendings));
    } else {
      report(random.nextInt(plot == Plot.NO_CLOCK_JUMPS ? JUMPING : JUMPING + 1));
    }
  }

  private void stepAtDepot() throws IOException {
    Sending of = any(sendings);
    switch (random.nextInt(8)) {
      case 0 -> count(any(DEPOTS));
      case 1 -> moveOn(of);
      case 2, 3, 4 -> reuseWaybill(of);
      default -> {
        fill(of, of.versions.getLast().form, new ArrayList<>(List.of("waybill=WB" + now)));
        sendAll(of);
      }
    }
  }

  /** The shelf holds what has been reported so far, even if an edit has withdrawn it by mistake. */
  private void count(String depot) {
    if (gatewaysDiffer()) {
      return;
    }
    gateways.forEach(gateway -> gateway.unit.saveRecords());
    List<Entry> ends =
        units()
            .filter(unit -> !unit.log.isEmpty())
            .map(unit -> Entry.of(unit.id(), unit.log.getLast().after()))
            .toList();
    office.append(
        FieldRecord.of(
            "supply",
            depot,
            Op.COUNT,
            now * MINUTE,
            "",
            List.of(),
            Long.toString(ON_SHELF).getBytes(UTF_8),
            new byte[0],
            Details.NONE.withCount(Count.covering(ends))));
    Map<String, Integer> seen = new HashMap<>();
    sendings.stream()
        .filter(of -> of.taken.stream().anyMatch(each -> delivers(each.version.form, depot)))
        .forEach(of -> seen.put(of.id(), of.taken.size()));
    versionsAtCount.put(depot, seen);
    told.add("count " + depot);
  }

  private void moveOn(Sending of) throws IOException {
    if (of.atAllGateways().size() == 1 && of.phone != JUMPING) {
      ModelGateway other = gateways.get(1 - gateways.indexOf(of.gateway));
      sendings.add(new Sending(of.phone, other, of.versions));
      sendAll(sendings.getLast());
    }
  }

  /** Another load has the number that a form had until it was mended. */
  private void reuseWaybill(Sending of) throws IOException {
    Patrol mended = of.versions.getLast().form;
    Patrol typed = of.versions.get(Math.max(0, of.versions.size() - 2)).form;
    String waybill = typed.get("waybill");
    String depot = typed.get("depot");
    if (!List.of("", mended.get("waybill")).contains(waybill)
        && of.versions.stream().allMatch(each -> delivers(each.form, depot))
        && reusedWaybills.add(waybill)) {
      for (Sending each : of.atAllGateways()) {
        sendAll(each);
      }
      sendings.add(new Sending(0, any(gateways), new ArrayList<>()));
      List<String> load =
          List.of(
              "road=R1", "remark=said", "depot=" + depot, "waybill=" + waybill, "amount=" + now);
      fill(sendings.getLast(), Patrol.of(""), new ArrayList<>(load));
      sendAll(sendings.getLast());
    }
  }

  private void sendAll(Sending of) throws IOException {
    for (Version version : of.versions) {
      assertThat(send(new Unsent(of, version), false)).isEqualTo(201);
    }
  }

  /** With links up and every file at hand, each form is saved at its next try. */
  void finish() throws IOException {
    for (Sending each : sendings) {
      sendAll(each);
    }
    check();
    if (isProtected) {
      checkNotesHideAll();
    }
  }

  /** Another form under a used id is refused, even by a unit that has only its log to go by. */
  void reuseIds() throws IOException {
    for (ModelGateway gateway : gateways) {
      gateway.restore(false);
    }
    for (Sending each : sendings) {
      Patrol used = each.current();
      Patrol other = new Patrol(used.id(), used.editOf(), used.edit("", "state=9").answers());
      assertThat(each.gateway.send(nameOf(each.phone), other.xml(), other.files()))
          .as("%s", other)
          .isEqualTo(409);
    }
  }

  /** Two teams differ on a waybill. One then books it under another key, which settles nothing. */
  void disputeAWaybill() throws IOException {
    String depot = any(DEPOTS);
    Patrol one = Patrol.of("one", "depot=" + depot, "waybill=WB", "amount=100", finished(0));
    Patrol other = Patrol.of("other", "depot=" + depot, "waybill=WB", "amount=250", finished(1));
    Patrol moved = one.edit("moved", "depot=" + depot + "/rice", "amount=" + any(List.of(7, 100)));
    List<Patrol> forms = new ArrayList<>(List.of(one, moved));
    forms.add(random.nextInt(3), other);
    ModelGateway first = any(gateways);
    for (Patrol form : forms) {
      int phone = form.equals(other) ? 1 : 0;
      ModelGateway gateway = phone == 0 ? first : any(gateways);
      gateway.unit.link = Link.UP;
      gateway.unit.crashesAfterAppend = false;
      told.add(phone + " to u" + gateways.indexOf(gateway) + ": " + form);
      assertThat(gateway.send(nameOf(phone), form.xml(), Map.of())).isEqualTo(201);
    }
    assertThat(doubts("supply", depot))
        .as("the disputed waybill")
        .anyMatch(doubt ->
            doubt.cause() == Cause.NAME_CONFLICT
                && logged(((Report) doubt.subject()).id()).plain().details().name().equals("WB"));
  }

  /** Each phone reports a road alike at each gateway. Gives the states that are then shown. */
  List<String> allReport(String state) throws IOException {
    // Time enough for the slightly fast phone's earlier forms to pass for old.
    now += 100;
    for (ModelGateway gateway : gateways) {
      gateway.unit.crashesAfterAppend = false;
      for (int phone = 0; phone < JUMPING; phone++) {
        for (int delay : phone == SLIGHTLY_FAST ? List.of(1, 20) : List.of(1)) {
          Patrol form = Patrol.of("id" + now, "road=R1", "state=" + state, finished(phone));
          now += delay;
          gateway.send(nameOf(phone), form.xml(), Map.of());
        }
      }
    }
    return states("R1");
  }

  @Override
  public String toString() {
    return String.join("\n", told);
  }

  private void report(int phone) throws IOException {
    List<Version> versions = new ArrayList<>();
    int draw = random.nextInt(8);
    for (ModelGateway gateway :
        draw == 0 && !plot.isOrderly() ? gateways : List.of(gateways.get(draw / 6))) {
      sendings.add(new Sending(phone, gateway, versions));
    }
    fill(sendings.getLast(), Patrol.of(""), answers());
  }

  private void edit(Sending of) throws IOException {
    List<String> changes = answers();
    changes.removeIf(_ -> !plot.isOrderly() && random.nextInt(4) > 0);
    if (corrected.contains(of.id())) {
      changes.removeIf(change -> change.matches("(depot|waybill|amount)=.*"));
    }
    fill(of, of.versions.getLast().form, changes);
  }

  private List<String> answers() {
    List<String> answers = new ArrayList<>();
    answers.add("road=" + any(ROADS));
    if (plot.isOrderly()) {
      boolean isFixed = plot == Plot.FIXED_CONTENT && random.nextBoolean();
      answers.add("state=" + any(isFixed ? Patrol.FIXED_STATES : STATES.subList(1, STATES.size())));
      return answers;
    }
    answers.add("state=" + any(STATES));
    answers.add("remark=said" + now);
    answers.add("depot=" + any(DEPOTS));
    answers.add("waybill=" + any(List.of("", "WB" + now)));
    // Two loads with one number and one amount cannot be told from two entries of one load.
    List<?> amounts =
        plot == Plot.STOCKTAKING ? List.of("", now, now, now) : List.of("", 7, 100, 2500);
    answers.add("amount=" + any(amounts));
    Patrol.FILES.forEach(file -> answers.add(file + "=" + any(List.of("", "", file + now))));
    return answers;
  }

  private void fill(Sending of, Patrol last, List<String> changes) throws IOException {
    changes.add(finished(of.phone));
    of.versions.add(new Version(last.edit("id" + now, changes.toArray(String[]::new)), now));
    for (Sending each : of.atAllGateways()) {
      Unsent form = new Unsent(each, of.versions.getLast());
      unsent.add(form);
      if (of.phone == JUMPING && plot.isOrderly()) {
        send(unsent.removeLast(), false);
      } else if (of.phone == JUMPING) {
        if (send(form, true) == 409) {
          for (Version version : of.versions) {
            send(new Unsent(each, version), true);
          }
        }
        each.gateway.unit.saveRecords();
      }
    }
  }

  private String finished(int phone) {
    long error = phone == JUMPING ? random.nextInt(-99, 99) : CLOCK_ERRORS.get(phone);
    return "finished=" + instant(now + error);
  }

  private int send(Unsent form, boolean mayFail) throws IOException {
    Sending of = form.of;
    ModelUnit unit = of.gateway.unit;
    unit.link = mayFail && random.nextInt(3) == 0 ? any(List.of(Link.values())) : Link.UP;
    unit.crashesAfterAppend = mayFail && random.nextInt(20) == 0;
    Patrol sent = form.version.form;
    Map<String, byte[]> files = sent.files();
    files.keySet().removeIf(_ -> mayFail && random.nextInt(4) == 0);
    int sizeBefore = unit.log.size();
    Patrol before = of.current();

    int status = of.gateway.send(nameOf(of.phone), sent.xml(), files);

    List<Logged> written = unit.log.subList(sizeBefore, unit.log.size());
    told.add(
        "%d to u%d: %s with %s, got %d, wrote %s"
            .formatted(
                of.phone,
                gateways.indexOf(of.gateway),
                sent,
                files.keySet(),
                status,
                written.stream()
                    .map(each -> each.plain().op() + each.plain().valueText())
                    .toList()));
    assertThat(status).isIn(0, 201, 409, 422, 503);
    if (status == 409) {
      assertThat(written).isEmpty();
      assertThat(sent.editOf()).as("only an edit can come too early").isNotEmpty();
      assertThat(unit.log).noneMatch(each -> each.plain().requestId().contains(sent.editOf()));
      assertThat(of.toldSaved).as("an edit of what was saved").doesNotContain(sent.editOf());
    } else if (of.versions.indexOf(form.version) == of.taken.size()) {
      // A version that wrote nothing is lost only with the one before it.
      int rested = of.taken.isEmpty() ? 0 : of.taken.getLast().logSize;
      of.taken.add(new Taken(form.version, written.isEmpty() ? rested : unit.log.size()));
    }
    written.forEach(record -> checkIsNews(record.plain(), before, of));
    if (status == 201) {
      of.toldSaved.add(sent.id());
      checkSaved(of, sent);
      if (random.nextInt(4) > 0) {
        unsent.remove(form);
      }
    }
    return status;
  }

  private void restore(ModelGateway gateway) throws IOException {
    boolean logOnly = random.nextInt(4) == 0;
    gateway.restore(logOnly);
    told.add("restore u" + gateways.indexOf(gateway) + (logOnly ? ", only its log" : ""));
    sendings.stream()
        .filter(each -> each.gateway.equals(gateway))
        .forEach(each -> each.taken.removeIf(taken -> taken.logSize > gateway.unit.log.size()));
  }

  private void carry(ModelGateway gateway) throws IOException {
    String name = "u" + gateways.indexOf(gateway);
    gateway.unit.saveRecords();
    revoked.add(gateway.unit);
    roster = roster.apply(gateway.unit.revocation(0));
    gateway.carryTo(enrol(name), 0);
    setUp(gateway);
    answers.clear();
    told.add("carry " + name);
  }

  /** The office settles a road, or moves one of its reports to another. */
  private void end(String road, boolean settles) {
    List<RecordId> seen = candidates(road);
    if (seen.isEmpty()) {
      return;
    }
    List<RecordId> ids = settles ? seen : List.of(any(seen));
    List<RecordId> hidden =
        doubts("road", road).stream()
            .flatMap(doubt ->
                settles && doubt.subject() instanceof Report one
                    ? Stream.of(one.id())
                    : Stream.empty())
            .toList();
    List<RecordId> all = Stream.concat(ids.stream(), hidden.stream()).distinct().toList();
    office.append(record("road", settles ? road : "R9", Op.SET, "{\"state\":\"0\"}", all));
    told.add(settles ? "settle " + road : "withdraw " + logged(ids.getFirst()).plain().requestId());
    onRoad(road).stream()
        .filter(each -> settles || each.wrote(logged(ids.getFirst())))
        .forEach(each -> each.ended.add(each.change()));
    if (settles) {
      assertThat(states(road)).containsExactly(SETTLED);
    }
  }

  /** The office enters a phone's delivery under a number of its own. */
  private void correct() {
    for (Result row : merged(new Query.History(Keys.all("supply"), Page.FIRST), unit -> unit.log)) {
      if (row instanceof Report add
          && !add.superseded()
          && !add.content().valueText().equals("0")) {
        for (Sending of : sendings) {
          if (of.wrote(logged(add.id()))
              && of.atAllGateways().size() == 1
              && of.taken.size() == of.versions.size()) {
            office.append(
                record(
                        "supply",
                        add.series().key(),
                        Op.ADD,
                        add.content().valueText(),
                        List.of(add.id()))
                    .with(Details.NONE.withName("office" + now)));
            told.add("correct " + of.id());
            corrected.add(of.id());
            return;
          }
        }
      }
    }
  }

  private void checkIsNews(FieldRecord record, Patrol before, Sending of) {
    Patrol after = of.current();
    // The file that an edit puts in place of another may come only with a later edit.
    boolean hadOtherSign =
        of.taken.stream()
            .map(each -> each.version.form.get("sign"))
            .anyMatch(sign -> !sign.isEmpty() && !sign.equals(after.get("sign")));
    List<String> questions =
        switch (record.op()) {
          // A hidden report can be compared only together with its file, which may not have come.
          case SET ->
              isProtected
                      && (hadOtherSign
                          || (!before.get("sign").isEmpty()
                              && record.details().attachments().isEmpty()))
                  ? List.of()
                  : List.of("road", "state");
          case ADD ->
              record.valueText().equals("0") ? List.of() : List.of("depot", "waybill", "amount");
          default ->
              hasFiles(record)
                      || record.supersedes().stream().anyMatch(id -> hasFiles(logged(id).plain()))
                      || record.valueText().equals("null")
                  ? List.of()
                  : List.of("road", "remark");
        };
    assertThat(
            questions.isEmpty()
                || questions.stream().anyMatch(each -> !before.get(each).equals(after.get(each))))
        .as("%s was written again", questions)
        .isTrue();
  }

  private static boolean hasFiles(FieldRecord record) {
    return !record.details().attachments().isEmpty();
  }

  private void checkSaved(Sending of, Patrol sent) {
    boolean isCurrent = sent.equals(of.current());
    List<Logged> standing =
        Stream.of("road", "remark", "supply")
            .flatMap(kind ->
                merged(new Query.History(Keys.all(kind), Page.FIRST), ModelUnit::saved).stream())
            .map(Report.class::cast)
            .filter(report -> report.status().stands())
            .map(report -> logged(report.id()))
            .filter(of::wrote)
            .filter(record ->
                !isCurrent
                    || of.gateway.unit.saved().stream()
                        .flatMap(later -> later.plain().supersedes().stream())
                        .noneMatch(id -> logged(id).identity().equals(record.identity())))
            .toList();
    sent.files()
        .forEach((name, bytes) ->
            assertThat(standing)
                .as("%s can be fetched", name)
                .anyMatch(
                    record -> of.gateway.unit.canFetch(record.id().position(), Hash.of(bytes))));
    if (isCurrent) {
      assertThat(
              standing.stream()
                  .map(record -> record.plain().key() + "=" + answerIn(record))
                  .filter(said -> !said.matches(".*=(0|null)")))
          .containsExactlyInAnyOrderElementsOf(
              Stream.of(
                      sent.get("road") + "=" + sent.get("state"),
                      sent.get("road") + "=" + sent.get("remark"),
                      sent.get("depot") + "=" + sent.get("amount"))
                  .filter(said -> !said.endsWith("="))
                  .toList());
    }
  }

  private void check() {
    ROADS.forEach(this::checkRoad);
    DEPOTS.forEach(this::checkSum);
  }

  private void checkRoad(String road) {
    List<String> shown = states(road);
    List<Sending> onRoad = onRoad(road);
    assertThat(shown)
        .isSubsetOf(
            Stream.concat(
                    Stream.of(SETTLED), onRoad.stream().map(one -> one.current().get("state")))
                .toList());
    List<String> heard = new ArrayList<>(shown);
    for (Result.Doubt doubt : doubts("road", road)) {
      if (!plot.isOrderly() && doubt.subject() instanceof Report report) {
        heard.add(answerIn(logged(report.id())));
      }
    }
    Comparator<Sending> changed = Comparator.comparingLong(one -> one.change().at);
    Comparator<Sending> made = Comparator.comparingLong(one -> one.versions.getFirst().at);
    for (Sending any : onRoad) {
      for (var order : any.phone == JUMPING ? List.of(changed) : List.of(changed, made)) {
        // A report with only fixed content ends none that has an answer.
        onRoad.stream()
            .filter(one -> one.phone == any.phone && (isFixed(any) || !isFixed(one)))
            .max(order)
            .filter(latest -> !latest.ended.contains(latest.change()))
            .ifPresent(latest ->
                assertThat(heard)
                    .as("%s on %s", latest.id(), road)
                    .contains(latest.current().get("state")));
      }
    }
  }

  private static boolean isFixed(Sending of) {
    return Patrol.FIXED_STATES.contains(of.current().get("state"));
  }

  private boolean gatewaysDiffer() {
    Function<Sending, List<String>> goods =
        of -> Stream.of("depot", "waybill", "amount").map(of.current()::get).toList();
    return sendings.stream()
        .map(of -> of.atAllGateways().stream().filter(each -> !each.taken.isEmpty()).map(goods))
        .anyMatch(all -> all.distinct().count() > 1);
  }

  private static boolean delivers(Patrol form, String depot) {
    return form.get("depot").equals(depot) && !form.get("amount").isEmpty();
  }

  /**
   * A sum may be off only while two gateways have different versions, or a form crosses a count.
   */
  private void checkSum(String depot) {
    if (gatewaysDiffer()) {
      return;
    }
    Map<String, Integer> seen = versionsAtCount.get(depot);
    Set<String> counted = new HashSet<>(seen == null ? Set.of() : seen.keySet());
    long truth = seen == null ? 0 : ON_SHELF;
    for (Sending of : sendings) {
      if (delivers(of.current(), depot) && counted.add(of.id())) {
        truth += Long.parseLong(of.current().get("amount"));
      }
    }
    // An amount's files are part of what two units must agree on, and ciphertexts never do.
    boolean filesMayDiffer =
        sendings.stream()
            .filter(of -> of.atAllGateways().size() > 1)
            .flatMap(of -> of.versions.stream())
            .anyMatch(version -> !version.form.get("slip").isEmpty());
    boolean isCrossed = false;
    for (Result.Doubt doubt : doubts("supply", depot)) {
      if (!filesMayDiffer || doubt.cause() != Cause.NAME_CONFLICT) {
        assertThat(doubt.cause()).as(depot).isIn(Cause.CROSSED_COUNT, Cause.PRESUMED_COUNTED);
        Logged doubted = logged(((Report) doubt.subject()).id());
        assertThat(sendings.stream().filter(of -> of.wrote(doubted)))
            .as("%s of %s", doubt.cause(), doubted.plain().requestId())
            .noneMatch(of -> wasOnlyMendedSinceCount(of, depot));
        isCrossed = true;
      }
    }
    long sum =
        merged(new Query.Values(Keys.all("supply"), Page.FIRST), unit -> unit.log).stream()
            .filter(row -> row.series().key().equals(depot))
            .mapToLong(row -> ((Result.Sum) row).total().longValueExact())
            .sum();
    if (!isCrossed) {
      assertThat(sum).as(depot).isEqualTo(truth);
    }
  }

  private boolean wasOnlyMendedSinceCount(Sending of, String depot) {
    Integer versions = versionsAtCount.get(depot).get(of.id());
    return versions != null
        && of.atAllGateways().size() == 1
        && of.taken.size() - versions <= UnseenAdds.MAX_RENAMINGS
        && of.taken.stream()
            .skip(versions - 1L)
            .allMatch(each -> delivers(each.version.form, depot));
  }

  private void checkNotesHideAll() throws IOException {
    for (ModelGateway gateway : gateways) {
      StringBuilder stored = new StringBuilder();
      try (Stream<Path> files = Files.walk(gateway.folder)) {
        for (Path file : files.filter(each -> each.toString().endsWith(".json")).toList()) {
          stored.append(Files.readString(file));
        }
      }
      String notes = stored.toString();
      assertThat(notes).doesNotContain("said", "photo", "sign", "slip");
      for (Logged record : gateway.unit.log) {
        assertThat(NotedRecord.hashesOf(record.plain().details().attachments()))
            .noneMatch(notes::contains);
        if (record.plain().op() != Op.ADD && !record.plain().valueText().equals("null")) {
          assertThat(notes).doesNotContain(NotedRecord.hashOf(record.plain().valueText()));
        }
      }
    }
  }

  private List<Sending> onRoad(String road) {
    return sendings.stream()
        .filter(of -> of.current().get("road").equals(road) && !of.current().get("state").isEmpty())
        .toList();
  }

  private List<String> states(String road) {
    return candidates(road).stream().map(id -> answerIn(logged(id))).toList();
  }

  private static String answerIn(Logged record) {
    var value = ApiJson.valueOf(record.plain().valueText());
    return (value.isObject() ? value.path("state") : value).asText();
  }

  private List<RecordId> candidates(String road) {
    return merged(new Query.Values(Keys.all("road"), Page.FIRST), unit -> unit.log).stream()
        .filter(row -> row.series().key().equals(road))
        .flatMap(
            row -> row instanceof Result.Latest set ? set.candidates().stream() : Stream.empty())
        .map(Candidate::id)
        .toList();
  }

  private List<Result.Doubt> doubts(String kind, String key) {
    return merged(new Query.Doubts(new Keys(kind, key, true), Page.FIRST), unit -> unit.log)
        .stream()
        .map(Result.Doubt.class::cast)
        .toList();
  }

  private List<Result> merged(Query query, Function<ModelUnit, List<Logged>> part) {
    List<List<Logged>> logs = units().map(part).filter(log -> !log.isEmpty()).toList();
    return answers.computeIfAbsent(
        List.of(query, logs.stream().map(log -> log.getLast().id()).toList()),
        _ -> merge(query, roster, logs));
  }

  static List<Result> merge(Query query, Roster roster, List<List<Logged>> logs) {
    List<Entry> ends =
        logs.stream()
            .map(log -> Entry.of(log.getLast().id().unit(), log.getLast().after()))
            .toList();
    Merge merge = new Merge(query, Frontier.of(ends), roster);
    for (int i = 0; i < logs.size(); i++) {
      for (Logged record : logs.get(i)) {
        merge.add(ends.get(i), record.stored());
      }
    }
    return merge.finish().results();
  }

  private Logged logged(RecordId id) {
    return units()
        .filter(unit -> unit.id() == id.unit())
        .flatMap(unit -> unit.log.stream())
        .filter(each -> each.id().equals(id))
        .findFirst()
        .orElseThrow();
  }

  private Stream<ModelUnit> units() {
    return Stream.of(
            gateways.stream().map(gateway -> gateway.unit), revoked.stream(), Stream.of(office))
        .flatMap(units -> units);
  }

  private FieldRecord record(String kind, String key, Op op, String value, List<RecordId> ended) {
    return FieldRecord.of(
        kind, key, op, now * MINUTE, "", ended, value.getBytes(UTF_8), new byte[0]);
  }

  /** The first two have the same first choice of a number. */
  private static String nameOf(int phone) {
    return List.of("team-31", "team-55", "fast", "slightly-fast", "jumping").get(phone);
  }

  private static Instant instant(long minutes) {
    return Instant.ofEpochMilli(minutes * MINUTE);
  }

  private <T> T any(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
