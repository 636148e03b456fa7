package muster.cli.admin;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that say where a new node is. A group of options can inherit, but takes no mixin. */
class RegionOptions {
  @Option(names = "--region", paramLabel = "R", description = "The region that it is in.")
  String region = "";

  @Option(
      names = "--homes",
      paramLabel = "NAME",
      split = ",",
      description = "The hubs that a unit tries first.")
  List<String> homes = new ArrayList<>();
}
