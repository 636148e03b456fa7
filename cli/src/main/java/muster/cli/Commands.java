package muster.cli;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The commands by name, in the order of the help text. Each is a picocli {@code @Command} that
 * implements {@code Callable<Integer>} and returns an {@link Exit} code.
 */
public final class Commands {
  private final SequencedMap<String, Class<?>> byName = new LinkedHashMap<>();

  private Commands() {}

  /** The product's commands. */
  public static Commands product() {
    Commands commands = new Commands();
    // Running a cluster.
    commands.add("init", muster.cli.cluster.InitCommand.class);
    commands.add("up", muster.cli.cluster.UpCommand.class);
    commands.add("down", muster.cli.cluster.DownCommand.class);
    commands.add("hub", muster.cli.cluster.HubCommand.class);

    // Writing.
    commands.add("append", muster.cli.write.AppendCommand.class);
    commands.add("flush", muster.cli.write.FlushCommand.class);
    commands.add("backup", muster.cli.write.BackupCommand.class);
    commands.add("pouch", muster.cli.write.PouchCommand.class);
    commands.add("carry", muster.cli.write.CarryCommand.class);
    commands.add("import", muster.cli.write.ImportCommand.class);
    commands.add("unit", muster.cli.serve.UnitCommand.class);
    commands.add("device", muster.cli.serve.DeviceCommand.class);

    // Reading and checking.
    commands.add("status", muster.cli.read.StatusCommand.class);
    commands.add("query", muster.cli.read.QueryCommand.class);
    commands.add("mirror", muster.cli.read.MirrorCommand.class);
    commands.add("fetch", muster.cli.read.FetchCommand.class);
    commands.add("kinds", muster.cli.read.KindsCommand.class);
    commands.add("prove", muster.cli.read.ProveCommand.class);
    commands.add("verify", muster.cli.read.VerifyCommand.class);
    commands.add("audit", muster.cli.read.AuditCommand.class);
    commands.add("sample", muster.cli.read.SampleCommand.class);
    commands.add("decide", muster.cli.read.DecideCommand.class);
    commands.add("count", muster.cli.read.CountCommand.class);
    commands.add("resolve", muster.cli.read.ResolveCommand.class);
    commands.add("token", muster.cli.admin.TokenCommand.class);

    // Administration.
    commands.add("keygen", muster.cli.admin.KeygenCommand.class);
    commands.add("roster", muster.cli.admin.RosterCommand.class);
    commands.add("join", muster.cli.admin.JoinCommand.class);
    commands.add("install", muster.cli.admin.InstallCommand.class);
    commands.add("erase", muster.cli.admin.EraseCommand.class);
    commands.add("erased", muster.cli.admin.ErasedCommand.class);
    commands.add("export", muster.cli.transfer.ExportCommand.class);
    commands.add("ingest", muster.cli.transfer.IngestCommand.class);
    return commands;
  }

  public void add(String name, Class<?> command) {
    byName.put(name, command);
  }

  /** Only the named command if there is one, because building the others costs start-up time. */
  Map<String, Class<?>> neededFor(String[] arguments) {
    Class<?> named = arguments.length == 0 ? null : byName.get(arguments[0]);
    return named == null ? byName : Map.of(arguments[0], named);
  }
}
