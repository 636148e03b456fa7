package muster.cli.source;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.client.read.ApiAccess;
import muster.io.transfer.TransferReader;
import muster.proof.codec.MalformedException;

/**
 * The exports that a path stands for.
 *
 * @param notes a line for each file in the folder that was passed over and might have been meant
 */
record ExportListing(List<Path> exports, List<String> notes) {
  private static final ExportListing NONE = new ExportListing(List.of(), List.of());

  /** A hub's folder is that hub, whatever lies in it. */
  static ExportListing of(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return startsLikeOne(path) ? new ExportListing(List.of(path), List.of()) : NONE;
    }
    if (Files.exists(path.resolve(ApiAccess.FILE_NAME))
        || Files.exists(path.resolve("key"))
        || !Files.isReadable(path)) {
      return NONE;
    }
    try (Stream<Path> all = Files.list(path)) {
      return among(all.filter(file -> !file.toString().endsWith(".part")).sorted().toList());
    }
  }

  /**
   * The changes of the roster, unless the files are nothing else. A change that was signed and
   * never submitted would alter the answers.
   */
  static List<Path> changesAmongExports(List<Path> files) {
    List<Path> changes = files.stream().filter(ExportListing::isChange).toList();
    return changes.size() == files.size() ? List.of() : changes;
  }

  private static ExportListing among(List<Path> all) throws IOException {
    List<Path> exports = new ArrayList<>();
    List<Path> others = new ArrayList<>();
    for (Path file : all) {
      // Damage to a file's first bytes must not make the chain look shorter.
      boolean isOne =
          file.toString().endsWith(".export")
              || startsLikeOne(file)
              || Files.isDirectory(ExportedAttachments.folderOf(file));
      (isOne ? exports : others).add(file);
    }
    List<String> notes = new ArrayList<>();
    for (Path change : changesAmongExports(exports)) {
      exports.remove(change);
      notes.add("Passed over " + change + ", which is a change of the roster and no export.");
    }
    Set<String> endings = exports.stream().map(ExportListing::endingOf).collect(Collectors.toSet());
    for (Path file : others) {
      String ending = endingOf(file);
      if (Files.isDirectory(file)) {
        Path owner = Path.of(file.toString().replaceFirst("\\.attachments$", ""));
        if (!all.contains(owner)) {
          notes.add("Passed over " + file + ", whose export is not here.");
        }
      } else if (endings.contains(ending) && isBlank(file)) {
        exports.add(file);
      } else if (!ending.equals(".proof") && !ending.equals(".json")) {
        notes.add("Passed over " + file + ", which does not read as an export.");
      }
    }
    return new ExportListing(exports, notes);
  }

  private static String endingOf(Path file) {
    String name = String.valueOf(file.getFileName());
    return name.contains(".") ? name.substring(name.lastIndexOf('.')) : "";
  }

  /**
   * A copy to a full or unplugged drive leaves nothing, or zeros. One that is unreadable counts.
   */
  private static boolean isBlank(Path file) {
    if (!Files.isRegularFile(file)) {
      return false;
    }
    try (InputStream in = Files.newInputStream(file)) {
      byte[] start = in.readNBytes(Long.BYTES);
      return Arrays.equals(start, new byte[start.length]);
    } catch (IOException _) {
      return true;
    }
  }

  private static boolean isChange(Path file) {
    try (TransferReader reader = new TransferReader(Files.newInputStream(file))) {
      return reader.isChange();
    } catch (IOException | MalformedException _) {
      // It stays among the exports, whose check names it.
      return false;
    }
  }

  private static boolean startsLikeOne(Path file) throws IOException {
    return Files.isRegularFile(file) && Files.isReadable(file) && TransferReader.recognises(file);
  }
}
