package muster.cli.cluster;

import muster.client.decision.DecisionProtection;
import muster.hub.net.LinkHooks;
import muster.proof.log.FieldRecord;
import muster.proof.roster.Roster;

/** Has a hub judge an old unit's decisions by the rule that the upgraded unit will apply. */
final class DecisionCheck implements LinkHooks {
  @Override
  public boolean quotesHiddenField(FieldRecord record, Roster roster) {
    return DecisionProtection.isSeenToLackRules(record, roster);
  }
}
