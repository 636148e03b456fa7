package muster.hub.read;

import muster.proof.log.Frontier;
import muster.proof.roster.Roster;

/** All that an answer depends on besides its query. */
interface ReadPoint {
  Frontier frontier();

  /** The roster at that frontier. */
  Roster roster();
}
