package muster.cli.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import muster.client.authority.KindChanges;
import muster.hub.FirstStart;
import muster.io.disk.BadFolderException;
import muster.io.disk.FolderDisk;
import muster.io.folder.ClusterPlan;
import muster.io.folder.NodeFolder;
import muster.io.folder.TrustFile;
import muster.proof.log.Run;
import muster.proof.roster.KindReader;
import muster.proof.roster.Roster;
import muster.proof.roster.RosterChange;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.IOSupplier;

/**
 * A whole cluster in one folder: {@code trust.json}, {@code authority/}, {@code hubs/}, {@code
 * units/}.
 */
public record ClusterFolder(Path path) {
  private static final String READER = "reader";

  /** More units than this share copies, or the disk would grow with the square of their number. */
  private static final int MAX_ROSTER_COPIES = 64;

  /** A folder that {@link #create} has finished. */
  public static ClusterFolder open(Path path) throws BadFolderException {
    ClusterFolder cluster = new ClusterFolder(path);
    if (!Files.isRegularFile(cluster.trust()) || !Files.isDirectory(cluster.hubs())) {
      throw new BadFolderException(
          path + " is not a cluster's folder: it lacks trust.json or hubs/.",
          "Make one with `muster init`, or run a single hub with `muster hub`.");
    }
    return cluster;
  }

  /** Durably writes the folder of every node. The folder must be empty or absent. */
  public static ClusterFolder create(Path path, ClusterPlan plan) throws IOException {
    return create(path, plan, _ -> true);
  }

  /** Writes only the nodes whose names, such as {@code h3} or {@code u7}, are wanted. */
  public static ClusterFolder create(Path path, ClusterPlan plan, Predicate<String> wanted)
      throws IOException {
    return create(path, plan, wanted, List.of());
  }

  /** All nodes, and a {@link #reader} to whom these kinds are sealed, if there are any. */
  public static ClusterFolder createSealing(Path path, ClusterPlan plan, List<String> kinds)
      throws IOException {
    KindChanges changes = new KindChanges(plan.keyOf(ClusterPlan.AUTHORITY));
    return create(
        path,
        plan,
        _ -> true,
        kinds.stream()
            .distinct()
            .<RosterChange>map(kind ->
                changes.withNewKey(
                    kind,
                    List.of(),
                    List.of(new KindReader(READER, plan.keyOf(READER).verifyingKey())),
                    List.of()))
            .toList());
  }

  private static ClusterFolder create(
      Path path, ClusterPlan plan, Predicate<String> wanted, List<RosterChange> seals)
      throws IOException {
    return fill(path, () -> writeNodes(path, plan, wanted, seals));
  }

  private static ClusterFolder writeNodes(
      Path path, ClusterPlan plan, Predicate<String> wanted, List<RosterChange> seals)
      throws IOException {
    Run roster = plan.signedRoster(seals);
    if (!seals.isEmpty()) {
      NodeFolder.writeKey(path.resolve(READER), plan.keyOf(READER));
    }
    ClusterFolder cluster = new ClusterFolder(path);
    FolderDisk.at(cluster.hubs());
    FolderDisk.at(path.resolve("units"));
    Map<String, Path> nodes = new LinkedHashMap<>();
    nodes.put(ClusterPlan.AUTHORITY, cluster.authority());
    for (int i = 0; i < plan.hubs().size(); i++) {
      nodes.put("h" + i, cluster.hub(i));
    }
    for (int i = 0; i < plan.units(); i++) {
      nodes.put("u" + i, cluster.unit(i));
    }
    nodes.keySet().removeIf(wanted.negate());
    cluster.write(nodes, plan, roster);
    return cluster;
  }

  public Path reader() {
    return path.resolve(READER);
  }

  public Path trust() {
    return path.resolve(TrustFile.NAME);
  }

  public Path authority() {
    return path.resolve(ClusterPlan.AUTHORITY);
  }

  public Path hub(int index) {
    return hubs().resolve("h" + index);
  }

  public Path unit(int index) {
    return path.resolve("units").resolve("u" + index);
  }

  /** The hubs whose folders are here, with h2 before h10. */
  public List<Path> presentHubs() throws IOException {
    try (Stream<Path> folders = Files.list(hubs())) {
      return folders
          .filter(Files::isDirectory)
          .sorted(
              Comparator.<Path>comparingInt(folder -> folder.toString().length())
                  .thenComparing(Comparator.naturalOrder()))
          .toList();
    }
  }

  private Path hubs() {
    return path.resolve("hubs");
  }

  /** {@code trust.json} comes last, so that a folder which was cut short is not taken for whole. */
  private void write(Map<String, Path> nodes, ClusterPlan plan, Run roster) throws IOException {
    var clusterId = Roster.of(roster.records()).cluster();
    List<String> units = new ArrayList<>();
    List<List<String>> groups = new ArrayList<>();
    nodes.forEach((name, folder) -> {
      if (folder.startsWith(path.resolve("units"))) {
        units.add(name);
      } else {
        groups.add(List.of(name));
      }
    });
    int groupSize = Math.max(1, Math.ceilDiv(units.size(), MAX_ROSTER_COPIES));
    units.stream().gather(Gatherers.windowFixed(groupSize)).forEach(groups::add);
    // In parallel, because each folder waits for several syncs. A stream that throws leaves its
    // other threads writing, so a failure waits until they are done.
    Queue<IOException> failures = new ConcurrentLinkedQueue<>();
    groups.parallelStream()
        .filter(_ -> failures.isEmpty())
        .forEach(group -> {
          try {
            String name = group.getFirst();
            NodeFolder first =
                NodeFolder.create(
                    Objects.requireNonNull(nodes.get(name)), plan.keyOf(name), clusterId, roster);
            if (first.path().startsWith(hubs())) {
              FirstStart.mark(first);
            }
            for (String other : group.subList(1, group.size())) {
              first.createSibling(Objects.requireNonNull(nodes.get(other)), plan.keyOf(other));
            }
          } catch (IOException e) {
            failures.add(e);
          }
        });
    if (!failures.isEmpty()) {
      throw failures.remove();
    }
    FolderDisk.at(path).replace(TrustFile.NAME, TrustFile.encode(clusterId));
  }

  /** Fills an empty folder. If that fails, it is emptied again, since nobody has used its keys. */
  public static <T> T fill(Path path, IOSupplier<T> writing) throws IOException {
    requireEmpty(path);
    try {
      return writing.get();
    } catch (IOException | UncheckedIOException e) {
      boolean hasOthersFiles =
          e instanceof FileAlreadyExistsException
              || e.getCause() instanceof FileAlreadyExistsException;
      if (!hasOthersFiles && Files.isDirectory(path)) {
        try (Stream<Path> made = Files.list(path)) {
          for (Path entry : made.filter(one -> !one.endsWith("lost+found")).toList()) {
            PathUtils.delete(entry);
          }
        } catch (IOException also) {
          e.addSuppressed(also);
        }
      }
      throw e;
    }
  }

  /** Refuses a folder with anything in it, since that may be a key. */
  public static void requireEmpty(Path path) throws IOException {
    if (Files.exists(path) && !isEmpty(path)) {
      throw new BadFolderException(
          path + " already exists and is not an empty folder.",
          "Name a new folder. Muster never overwrites keys.");
    }
  }

  /** A new disk may be mounted on the folder, or on its {@code data}. */
  private static boolean isEmpty(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return false;
    }
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder)) {
      for (Path entry : entries) {
        if (!entry.endsWith("lost+found")
            && !entry.endsWith(NodeFolder.KEY_DRAFT)
            && !(entry.endsWith("data") && isEmpty(entry))) {
          return false;
        }
      }
    }
    return true;
  }
}
