package muster.protocol.view;

import muster.proof.log.Seal;
import muster.proof.roster.Roster;

/** A branch of the roster that a hub holds and does not list, since its key has been replaced. */
public record OustedRoster(Roster roster, Seal seal) {}
