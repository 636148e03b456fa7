package muster.protocol.standing;

import static muster.protocol.standing.HandOverModel.Option.ALL_DISKS_BUT_ONE_WERE_LOST;
import static muster.protocol.standing.HandOverModel.Option.AN_INVENTORY_IS_LATE;
import static muster.protocol.standing.HandOverModel.Option.A_DISK_IS_LOST;
import static muster.protocol.standing.HandOverModel.Option.RETIRED_HUBS_STOP;
import static muster.protocol.standing.HandOverModel.Option.THE_UNIT_FORKS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import muster.proof.log.Entry;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange.Revoke;
import muster.protocol.standing.HandOverModel.Flaw;
import muster.protocol.standing.HandOverModel.Option;
import muster.protocol.standing.HandOverModel.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** With two hubs, f = 0 lets two groups of W miss each other, and f = 1 two groups of R. */
class HandOverModelTest {
  enum Story {
    REPLACED_TWICE(RETIRED_HUBS_STOP) {
      @Override
      void write(RosterScript script) {
        script.shrink(script.replace(script.withUnit()));
      }
    },
    REPLACED_WITH_A_LOST_DISK(RETIRED_HUBS_STOP, A_DISK_IS_LOST) {
      @Override
      void write(RosterScript script) {
        script.replace(script.withUnit());
      }
    },
    REPLACED_AFTER_FEWER_LIARS(RETIRED_HUBS_STOP) {
      @Override
      void write(RosterScript script) {
        script.shrink(script.shrink(script.withUnit()));
      }
    },
    FORCED_WITH_LOST_DISKS(ALL_DISKS_BUT_ONE_WERE_LOST, A_DISK_IS_LOST) {
      @Override
      void write(RosterScript script) {
        Roster first = script.withUnit();
        script.sign(first, script.force(first));
      }
    },
    EDIT_UNDONE_AFTER_A_CHANGE(RETIRED_HUBS_STOP) {
      @Override
      void write(RosterScript script) {
        Roster replaced = script.replace(script.withUnit());
        script.sign(replaced, script.abandon(script.edit(replaced)));
      }
    },
    CHANGE_UNDONE {
      @Override
      void write(RosterScript script) {
        Roster first = script.withUnit();
        script.sign(script.sign(first, script.abandon(script.replace(first))), script.force(first));
      }
    },
    ENROLMENT_UNDONE {
      @Override
      void write(RosterScript script) {
        Roster first = script.versions.getFirst();
        Roster enrolled = script.sign(first, script.enrolment());
        script.sign(script.sign(first, script.abandon(enrolled)), script.enrolment());
      }
    },
    CHANGED_ON_BOTH_BRANCHES(AN_INVENTORY_IS_LATE) {
      @Override
      void write(RosterScript script) {
        Roster first = script.withUnit();
        Roster abandoned = script.shrink(first);
        Roster kept = script.shrink(first);
        script.sign(kept, script.force(kept), script.abandon(abandoned));
      }
    },
    CUT_OFF_MOVED_TO_A_BRANCH(RETIRED_HUBS_STOP, THE_UNIT_FORKS) {
      @Override
      void write(RosterScript script) {
        Roster first = script.withUnit();
        Roster revoked = script.sign(first, new Revoke(Entry.empty(script.record(0).unit())));
        script.sign(script.shrink(revoked), new Revoke(script.record(1)));
      }
    };

    @SuppressWarnings("ImmutableEnumChecker")
    private final Set<Option> options;

    Story(Option... options) {
      this.options = Set.of(options);
    }

    abstract void write(RosterScript script);

    Outcome explore(int hubs, int crashes, int liars, Flaw... flaws) {
      RosterScript script = new RosterScript(hubs, crashes, liars);
      write(script);
      return new HandOverModel(script, options, Set.of(flaws)).explore();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "REPLACED_TWICE, 2, 0, 0",
    "REPLACED_TWICE, 2, 1, 0",
    "REPLACED_WITH_A_LOST_DISK, 2, 1, 0",
    "REPLACED_WITH_A_LOST_DISK, 3, 1, 0",
    "REPLACED_WITH_A_LOST_DISK, 4, 1, 1",
    "REPLACED_AFTER_FEWER_LIARS, 3, 0, 1",
    "FORCED_WITH_LOST_DISKS, 3, 1, 0",
    "FORCED_WITH_LOST_DISKS, 4, 1, 0",
    "FORCED_WITH_LOST_DISKS, 4, 1, 1",
    "FORCED_WITH_LOST_DISKS, 5, 2, 0",
    "FORCED_WITH_LOST_DISKS, 5, 2, 1",
    "EDIT_UNDONE_AFTER_A_CHANGE, 2, 1, 0",
    "CHANGE_UNDONE, 2, 0, 0",
    "CHANGE_UNDONE, 2, 1, 0",
    "CHANGE_UNDONE, 3, 0, 1",
    "ENROLMENT_UNDONE, 3, 1, 0",
    "ENROLMENT_UNDONE, 4, 0, 1",
    "CHANGED_ON_BOTH_BRANCHES, 2, 1, 0",
    "CUT_OFF_MOVED_TO_A_BRANCH, 2, 0, 0",
    "CUT_OFF_MOVED_TO_A_BRANCH, 2, 1, 0"
  })
  void theRuleLosesNothingAndNeverStalls(Story story, int hubs, int crashes, int liars) {
    assertThat(story.explore(hubs, crashes, liars).violation()).isNull();
  }

  @Test
  void aForcedChangeStallsUnlessItExcusesLostHubs() {
    assertThat(Story.FORCED_WITH_LOST_DISKS.explore(3, 1, 0, Flaw.EXCUSES_NO_LOSS).violation())
        .endsWith("stalled for good");
  }

  @ParameterizedTest
  @CsvSource({
    "FOLLOWS_ONLY_THE_LAST_EPOCH, REPLACED_TWICE, stalled for good",
    "FALLS_BACK_TO_GENESIS, EDIT_UNDONE_AFTER_A_CHANGE, stalled for good",
    "IGNORES_UNDONE_CHANGES, CHANGE_UNDONE, can be complete without r0",
    "IGNORES_UNDONE_CHANGES, ENROLMENT_UNDONE, can be complete without r0",
    "SKIPS_REVOKED_LOGS, CUT_OFF_MOVED_TO_A_BRANCH, can be complete without r1",
    "COUNTS_FORKED_HUBS, CHANGED_ON_BOTH_BRANCHES, can be complete without r0"
  })
  void eachFlawOfTheOldRuleIsRefuted(Flaw flaw, Story story, String violation) {
    assertThat(story.explore(2, 1, 0, flaw).violation()).endsWith(violation);
  }
}
