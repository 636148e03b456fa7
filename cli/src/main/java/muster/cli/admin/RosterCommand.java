package muster.cli.admin;

import picocli.CommandLine.Command;

/** {@code muster roster}. All but {@code submit} work on the authority's folder, and offline. */
@Command(
    name = "roster",
    description = "Sign and publish changes to the list of hubs and units.",
    subcommands = {
      RosterCreate.class,
      RosterAdd.class,
      RosterInvite.class,
      RosterSet.class,
      RosterKind.class,
      RosterRevoke.class,
      RosterRevokeToken.class,
      RosterRetire.class,
      RosterReplace.class,
      RosterResolve.class,
      RosterUpdate.class,
      RosterPassphrase.class,
      RosterRotate.class,
      RosterRecover.class,
      RosterShow.class,
      RosterSubmit.class
    })
public final class RosterCommand {}
