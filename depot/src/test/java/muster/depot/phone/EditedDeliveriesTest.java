package muster.depot.phone;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import muster.proof.log.Count;
import muster.proof.log.Details;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Cause;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Result;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A phone edits a delivery after the office has corrected it, or has counted the shelf. */
class EditedDeliveriesTest {
  @TempDir Path temp;
  private final ModelUnit office = new ModelUnit(9L << 32, Patrol.roster(false));
  private Instant now = Instant.parse("2027-01-06T12:00:00Z");
  private ModelGateway gateway;

  @BeforeEach
  void start() throws IOException {
    CurrentForms forms = Patrol.serve(temp.resolve("forms"));
    gateway = new ModelGateway(temp, 0, office.roster(), forms, () -> now);
    gateway.add("a");
  }

  @Test
  void aMovedDeliveryLeavesItsFirstDepot() throws IOException {
    send(deliver("1", "WB-881", 100).edit("2", "depot=d2", "amount=90", finished()));

    assertThat(sum("d2")).isEqualTo(90);
    assertThat(sum("d1")).isZero();
    assertThat(doubts("d1")).isEmpty();
  }

  @Test
  void aCorrectionIsInDoubtOnceItsDeliveryHasMoved() throws IOException {
    Patrol form = deliver("1", "WB-881", 100);
    List<RecordId> delivery =
        gateway.unit.log.stream()
            .filter(each -> each.plain().op() == Op.ADD)
            .map(ModelUnit.Logged::id)
            .toList();
    writeAtOffice(Op.ADD, "90", delivery, Details.NONE.withName("WB-881"));
    send(form.edit("2", "depot=d2", "amount=90", finished()));

    assertThat(doubts("d1")).as("with sums of %d and %d", sum("d1"), sum("d2")).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"9, depot=d2", "2, waybill=WB-2", "9, waybill=WB-2", "40, waybill=WB-2"})
  void noNumberOfCorrectionsHidesAMove(int corrections, String move) throws IOException {
    Patrol form = deliver("1", "WB-1", 100);
    RecordId last = gateway.unit.log.getLast().id();
    for (int i = 1; i <= corrections; i++) {
      writeAtOffice(
          Op.ADD, Integer.toString(100 - i), List.of(last), Details.NONE.withName("WB-1"));
      last = office.log.getLast().id();
    }
    send(form.edit("2", move, finished()));

    assertThat(doubts("d1")).as("with sums of %d and %d", sum("d1"), sum("d2")).isNotEmpty();
  }

  @Test
  void aWaybillStaysDisputedWhenOneTeamListsAnotherItem() throws IOException {
    Patrol form = deliver("1", "WB-1", 100);
    deliver("2", "WB-1", 250);
    send(form.edit("3", "depot=d1/rice", "amount=7", finished()));

    assertThat(doubts("d1")).containsExactly(Cause.NAME_CONFLICT);
  }

  @Test
  void aLoadThatWasMistypedAsAnUnusedNumberAddsToTheCount() throws IOException {
    checkMendedSecondLoad("WB-7");
  }

  @Test
  void aLoadThatWasMistypedAsACountedOneAddsToTheCount() throws IOException {
    checkMendedSecondLoad("WB-1");
  }

  private void checkMendedSecondLoad(String mistyped) throws IOException {
    deliver("1", "WB-1", 100);
    Entry seen = Entry.of(gateway.unit.id(), gateway.unit.log.getLast().after());
    writeAtOffice(
        Op.COUNT, "100", List.of(), Details.NONE.withCount(Count.covering(List.of(seen))));
    send(deliver("2", mistyped, 50).edit("3", "waybill=WB-2", finished()));

    assertThat(sum("d1")).isEqualTo(150);
    assertThat(doubts("d1")).isEmpty();
  }

  private Patrol deliver(String id, String waybill, int amount) throws IOException {
    Patrol form = Patrol.of(id, "depot=d1", "waybill=" + waybill, "amount=" + amount, finished());
    send(form);
    return form;
  }

  private void send(Patrol form) throws IOException {
    assertThat(gateway.send("a", form.xml(), Map.of())).isEqualTo(201);
  }

  private void writeAtOffice(Op op, String value, List<RecordId> supersedes, Details details) {
    long timeMillis = anHourLater().toEpochMilli();
    byte[] bytes = value.getBytes(UTF_8);
    office.append(
        FieldRecord.of(
            "supply", "d1", op, timeMillis, "", supersedes, bytes, new byte[0], details));
  }

  private String finished() {
    return "finished=" + anHourLater();
  }

  private Instant anHourLater() {
    now = now.plusSeconds(3600);
    return now;
  }

  private long sum(String depot) {
    return merged(new Query.Values(Keys.all("supply"), Page.FIRST), depot)
        .mapToLong(row -> ((Result.Sum) row).total().longValueExact())
        .sum();
  }

  private List<Cause> doubts(String depot) {
    return merged(new Query.Doubts(Keys.all("supply"), Page.FIRST), depot)
        .map(row -> ((Result.Doubt) row).cause())
        .toList();
  }

  private Stream<Result> merged(Query query, String depot) {
    var logs = Stream.of(gateway.unit.log, office.log).filter(log -> !log.isEmpty()).toList();
    return PhoneStory.merge(query, office.roster(), logs).stream()
        .filter(row -> row.series().key().equals(depot));
  }
}
