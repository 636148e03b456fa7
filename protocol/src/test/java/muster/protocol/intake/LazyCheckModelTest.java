package muster.protocol.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import muster.protocol.intake.LazyCheckModel.Flaw;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LazyCheckModelTest {
  @Test
  void theRulesLoseNothingAndShowReadersOnlyValidHeads() {
    LazyCheckModel.Outcome outcome = new LazyCheckModel(4, 4, Set.of()).explore();

    assertThat(outcome.violation()).isNull();
    assertThat(outcome.states()).isGreaterThan(20_000);
  }

  @ParameterizedTest
  @CsvSource({
    "RECEIPTS_LEAVE_OUT_SIGNATURES, has no valid head on the disk",
    "SIGNS_FOR_ANY_HEAD_OF_STORED_RECORDS, has no valid head on the disk",
    "ANSWERS_ASKS_FROM_UNCHECKED_RECORDS, has no valid head on the disk",
    "JOINS_UNCHECKED_RUNS, has no valid head on the disk",
    "CUTS_BACK_TO_THE_LAST_CHECK, an inventory lacks a saved record",
    "CUTS_BACK_IN_TWO_WRITES, readers see what is not synced",
    "LISTS_ONLY_CHECKED_RECORDS, an inventory lacks a saved record",
    "DROPS_A_TAIL_BEFORE_ITS_CHECKED_HEAD_IS_SYNCED, an inventory lacks a saved record",
    "BELIEVES_SEALS_AT_A_START, readers see a bad head",
    "SEARCHES_ONLY_SINCE_THE_CHECKPOINT, an inventory lacks a saved record",
    "BUILDS_ON_A_SEAL_THAT_NO_APPEND_HOLDS, an inventory lacks a saved record",
    "SHOWS_READERS_THE_TAIL, readers see a bad head",
    "TAKES_A_LATE_VERDICT_FOR_THE_NEWEST_HEAD, readers see a bad head",
    "SHOWS_A_LOG_AS_SOON_AS_IT_IS_CUT_BACK, readers see what is not synced",
    "SIGNS_FOR_A_KEPT_HEAD_BEFORE_ITS_SYNC, has no valid head on the disk"
  })
  void eachRuleIsNeeded(Flaw flaw, String violation) {
    assertThat(new LazyCheckModel(4, 3, Set.of(flaw)).explore().violation()).endsWith(violation);
  }
}
