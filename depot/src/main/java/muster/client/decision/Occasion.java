package muster.client.decision;

import muster.proof.merge.DoubtRules;
import muster.proof.merge.QueryVersion;
import muster.proof.roster.ReleaseLevel;
import muster.proof.roster.Roster;

/**
 * When a decision was made, and under which rules. An auditor must decide again under the same.
 *
 * @param version that of the decision's record
 * @param timeMillis the dispatcher's clock
 */
record Occasion(int version, long timeMillis) {
  static final int LATEST_VERSION = 7;

  /**
   * The version in which to record. It is one that the auditors of the roster's level can check.
   */
  static int versionAt(Roster roster) {
    if (roster.allows(ReleaseLevel.V0_5_1)) {
      return LATEST_VERSION;
    }
    return roster.allows(ReleaseLevel.V0_5) ? 6 : 5;
  }

  /** Version 1 asked only for a complete read, and for each requirement to be met by its value. */
  boolean isFirstVersion() {
    return version == 1;
  }

  DoubtRules doubtRules() {
    return isBeforeThirdVersion() ? DoubtRules.FIRST : DoubtRules.SECOND;
  }

  /** Whether it was made by 0.1 or 0.2. */
  boolean isBeforeThirdVersion() {
    return version < 3;
  }

  /** Whether it was made by 0.3 or an earlier release. */
  boolean isBeforeFourthVersion() {
    return version < 4;
  }

  /** Whether it was made by 0.4.0 or an earlier release, whose queries have version 1. */
  boolean isBeforeFifthVersion() {
    return version < 5;
  }

  /**
   * The earliest version of the queries on which a go may rest, so that no hub picks an easier one.
   */
  QueryVersion leastRules(Roster roster) {
    if (isBeforeFifthVersion() || !roster.allows(ReleaseLevel.V0_4)) {
      return QueryVersion.V1;
    }
    if (isBeforeSixthVersion() || !roster.allows(ReleaseLevel.V0_5)) {
      return QueryVersion.V2;
    }
    // A dispatcher of 0.5.0 goes on at a later level, which it does not see.
    return version == 6 ? QueryVersion.V3 : QueryVersion.latestAt(roster);
  }

  /** Whether it is audited as those of 0.4.1 are, whose override waived everything. */
  boolean isBeforeSixthVersion() {
    return version < 6;
  }

  /** Whether its override heeded only the sum of the very key that it took from. */
  boolean isBeforeSeventhVersion() {
    return version < 7;
  }
}
