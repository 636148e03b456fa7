package muster.cli.shell;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.PrintWriter;
import java.lang.foreign.Linker;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import java.util.Set;
import muster.io.disk.NodeOwner;
import muster.io.json.CanonicalJson;
import muster.io.os.Libc;
import org.jspecify.annotations.Nullable;

/**
 * Has a command of root's make all its files as the owner of a node, who could not otherwise use
 * them. Linux keeps that identity for each thread, and a new thread takes its maker's.
 */
public final class Sudo {
  private static final int SET_SECURE_BITS = 28;
  private static final long KEEP_RIGHTS_ON_CHANGE = 4;

  private static volatile @Nullable Identity chosen;

  private Sudo() {}

  /** Call it before the command starts any thread. It does nothing for other users. */
  public static void actForOwnerOf(Path node, PrintWriter err) throws IOException {
    if (!NodeOwner.IS_ROOT || !"Linux".equals(System.getProperty("os.name"))) {
      return;
    }
    Path key = node.resolve(NodeOwner.KEY_FILE);
    int user = (int) Files.getAttribute(key, "unix:uid");
    if (user != 0) {
      int group = (int) Files.getAttribute(key, "unix:gid");
      Path link = linkToElsewhere(node, Files.getOwner(key));
      if (link != null) {
        err.println(
            "warning: The link "
                + CanonicalJson.string(link.toString())
                + " leads to nothing of the node's owner, so this command has only that user's rights. Remove it if the command needs root's.");
      }
      Identity owner = new Identity(user, group, link == null);
      owner.assume();
      chosen = owner;
    }
  }

  /** Runs a task as the process ends. The JVM starts that thread, so it has root's identity. */
  public static void onExit(Runnable task) {
    Runnable asOwner =
        () -> {
          Identity owner = chosen;
          if (owner != null) {
            owner.assume();
          }
          task.run();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(asOwner, "stop"));
  }

  /** A link that the owner has planted must not let them read or write what is not theirs. */
  private static @Nullable Path linkToElsewhere(Path node, UserPrincipal owner) throws IOException {
    var search =
        new SimpleFileVisitor<Path>() {
          @Nullable Path found;

          @Override
          public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes target)
              throws IOException {
            return visitFile(folder, target);
          }

          // A target is itself a link only if the link leads nowhere.
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes target)
              throws IOException {
            return note(
                file,
                target.isSymbolicLink()
                    || (Files.isSymbolicLink(file) && !Files.getOwner(file).equals(owner)));
          }

          // A node that is running deletes files meanwhile.
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException problem) {
            return note(file, Files.isSymbolicLink(file));
          }

          private FileVisitResult note(Path link, boolean foreign) {
            found = foreign ? link : null;
            return foreign ? FileVisitResult.TERMINATE : FileVisitResult.CONTINUE;
          }
        };
    Files.walkFileTree(node, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, search);
    return search.found;
  }

  /** With {@code rootsRights}, the command still reads and writes wherever root may. */
  private record Identity(int user, int group, boolean rootsRights) {
    void assume() {
      if (rootsRights) {
        Libc.call(
            Libc.function("prctl", List.of(JAVA_INT, JAVA_LONG), Linker.Option.firstVariadicArg(1)),
            SET_SECURE_BITS,
            KEEP_RIGHTS_ON_CHANGE);
      }
      Libc.call(Libc.function("setfsgid", List.of(JAVA_INT)), group);
      Libc.call(Libc.function("setfsuid", List.of(JAVA_INT)), user);
    }
  }
}
