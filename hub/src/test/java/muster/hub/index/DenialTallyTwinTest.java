package muster.hub.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import muster.hub.index.RandomLogs.Cut;
import muster.hub.index.answer.DeniedSupersedes;
import muster.hub.index.kv.MemoryHome;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.Entry;
import muster.proof.log.RecordId;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.roster.Grants;
import muster.proof.roster.KeyArea;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import muster.proof.roster.UnitInfo;
import muster.proof.roster.WriteGrant;
import muster.protocol.grant.DenialTally;
import muster.protocol.grant.Denials;
import muster.protocol.grant.LogPositions;
import muster.protocol.view.Holdings;
import org.junit.jupiter.api.Test;

/** Holds the count of denied records to what answers show. */
class DenialTallyTwinTest {
  private long denied;
  private long supersedesDenied;

  @Test
  void itListsWhatAnswersDenyWhileRecordsArriveGrantsChangeAndTheHubRestarts() {
    for (int seed = 0; seed < 150; seed++) {
      RandomLogs logs = RandomLogs.withDetails(seed);
      Index index = logs.index(new MemoryHome());
      DenialTally tally = new DenialTally();
      Cut at = supersedingOneKey(logs.all());
      for (Cut delivered : logs.deliveries(6)) {
        at =
            logs.random.nextInt(3) == 0
                ? logs.limited(delivered)
                : new Cut(delivered.logs(), at.roster());
        Holdings held = under(at.roster(), logs.holdings(at));
        IndexTest.catchUp(index, held);
        tally = logs.random.nextBoolean() ? tally : restarted(tally);
        compare(finished(tally, held), index, held);
        compare(finished(new DenialTally(), held), index, held);
      }
    }
    assertThat(denied).isGreaterThan(1000);
    assertThat(supersedesDenied).isGreaterThan(10);
  }

  private static Cut supersedingOneKey(Cut all) {
    List<KeyArea> any = List.of(KeyArea.EVERYTHING);
    var grant =
        new WriteGrant(
            any, List.of(new KeyArea(RandomDetails.KIND, "a")), any, WriteGrant.NO_QUOTA);
    List<Long> units = all.roster().units().stream().map(UnitInfo::id).toList();
    var change = new RosterChange.SetGrants(units, Grants.only(grant));
    return new Cut(all.logs(), all.roster().apply(change.toRecord(0)));
  }

  private static Holdings under(Roster roster, Holdings held) {
    return new Holdings(
        roster, List.of(roster), false, held.logs(), held.sizes(), held.forked(), 0);
  }

  private static DenialTally restarted(DenialTally tally) {
    Encoder out = new Encoder();
    tally.write(out);
    DenialTally next = new DenialTally();
    next.resume(new Decoder(out.toByteArray()));
    return next;
  }

  private static DenialTally finished(DenialTally tally, Holdings held) {
    tally.follow(held);
    while (tally.step(held)) {}
    return tally;
  }

  private void compare(DenialTally tally, Index index, Holdings held) {
    for (Entry entry : held.frontier().entries()) {
      if (entry.size() == 0 || held.roster().grants(entry.unit()) == null) {
        continue;
      }
      Denials told = Objects.requireNonNull(tally.through(held, entry));
      Query all = new Query.Unit(entry.unit(), 0, Page.first(Page.MAX_LIMIT));
      var answer = Objects.requireNonNull(index.answer(all, held.frontier(), held.roster()));
      var branch = Objects.requireNonNull(held.branchWith(entry));
      List<Report> rows =
          answer.results().stream()
              .map(Report.class::cast)
              .filter(row -> branch.holds(row.id().position() + 1, row.id().root()))
              .toList();
      assertThat(positions(told.denied()))
          .isEqualTo(
              rows.stream().filter(Report::isDenied).map(row -> row.id().position()).toList());
      denied += told.denied().count();
      if (told.count() > 0) {
        assertThat(tally.found()).anyMatch(one -> one.log().unit() == entry.unit());
      }
      Map<RecordId, List<RecordId>> marked =
          Objects.requireNonNull(
              index.read(
                  held.frontier(), held.roster(), source -> DeniedSupersedes.in(answer, source)));
      for (Report row : rows) {
        if (row.status().stands()) {
          boolean listed = positions(told.supersedesDenied()).contains(row.id().position());
          assertThat(listed).isEqualTo(marked.containsKey(row.id()));
          supersedesDenied += listed ? 1 : 0;
        }
      }
    }
  }

  private static List<Long> positions(LogPositions some) {
    return some.latest().stream()
        .flatMap(range -> LongStream.range(range.from(), range.to()).boxed())
        .toList();
  }
}
