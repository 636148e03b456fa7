package muster.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import muster.api.secret.RecordOpener;
import muster.client.decision.Decision;
import muster.client.decision.FileDecisions;
import muster.client.decision.ProofParts;
import muster.proof.check.Checker;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange.SetMaxAge;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A go with a full proof, made under a branch of the roster that a thief has signed. */
class MadeUpRosterTest {
  @TempDir private Path temp;

  private Roster shared;
  private Roster madeUp;
  private Report go;

  @BeforeEach
  void decide() throws IOException {
    // Below level 0.5 there are no short proofs.
    MemoryCluster thiefs = new MemoryCluster(temp, ReleaseLevel.V0_4);
    MemoryUnit desk = thiefs.enrol("desk");
    shared = thiefs.roster();
    thiefs.change(new SetMaxAge(10_000));
    madeUp = thiefs.roster();
    desk.save(ForgedStory.OPEN);
    assertThat(desk.decide("T", List.of("road:R12:=open"), List.of()).verdict())
        .isEqualTo(Decision.GO);
    desk.flush();
    Query decisions = new Query.History(Keys.all(Decision.KIND), Page.FIRST.withBlobs());
    go = (Report) thiefs.hub.view().answer(decisions).results().getFirst();
  }

  @Test
  void itIsNotValidForAnAuditorWhoKnowsOnlyAnotherBranch() {
    assertThat(checkedWith(shared.apply(new SetMaxAge(20_000).toRecord(0))))
        .isInstanceOf(FileDecisions.Unchecked.class);
  }

  @Test
  void norIfItOnlyGoesOnFromABranchThatWasSetAside() {
    assertThat(checkedWith(shared.apply(new SetMaxAge(20_000).toRecord(0)), shared))
        .isInstanceOf(FileDecisions.Unchecked.class);
  }

  @Test
  void itIsForOneWhoKnowsThatBranchOrOnlyItsStart() {
    Roster other = shared.apply(new SetMaxAge(20_000).toRecord(0));

    assertThat(checkedWith(other, madeUp)).isInstanceOf(FileDecisions.Holds.class);
    assertThat(checkedWith(shared)).isInstanceOf(FileDecisions.Holds.class);
  }

  private FileDecisions.Finding checkedWith(Roster... branches) {
    return FileDecisions.check(
        go,
        new ProofParts(List.of()),
        List.of(branches),
        new Checker(shared.cluster()),
        RecordOpener.NONE);
  }
}
