package muster.cli.phone;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import muster.io.disk.FolderDisk;
import muster.proof.crypto.Hash;
import org.apache.commons.io.file.PathUtils;

/** The files of one submission that came in earlier POSTs, and wait for the rest. */
final class EarlyFiles {
  private static final long MAX_BYTES_OF_A_PHONE = 1L << 30;
  private static final Duration LIFE = Duration.ofDays(1);

  private final Path folder;
  private final Hash submission;

  /** The folder is the phone's own. */
  EarlyFiles(Path folder, Hash submission) {
    this.folder = folder;
    this.submission = submission;
  }

  /** Where each of these files is, in this POST or from an earlier one, if it has come. */
  Map<String, Path> with(PostedForm post, Set<String> names) {
    Map<String, Path> found = new TreeMap<>();
    for (String name : names) {
      Path file = Objects.requireNonNullElse(post.file(name), pathOf(name));
      if (Files.exists(file)) {
        found.put(name, file);
      }
    }
    return found;
  }

  void keep(Map<String, Path> files) throws IOException {
    Files.createDirectories(folder);
    for (String name : FolderDisk.at(folder).list()) {
      if (folder.resolve(name).toFile().lastModified()
              < System.currentTimeMillis() - LIFE.toMillis()
          && !files.containsValue(folder.resolve(name))) {
        Files.deleteIfExists(folder.resolve(name));
      }
    }
    for (Map.Entry<String, Path> file : files.entrySet()) {
      Files.move(file.getValue(), pathOf(file.getKey()), StandardCopyOption.ATOMIC_MOVE);
    }
    if (PathUtils.sizeOfDirectory(folder) > MAX_BYTES_OF_A_PHONE) {
      delete(files.keySet());
      throw new PhoneRefusal(413, "Too large: a phone's unfinished submissions may have 1 GiB.");
    }
  }

  void delete(Set<String> names) throws IOException {
    for (String name : names) {
      Files.deleteIfExists(pathOf(name));
    }
  }

  private Path pathOf(String name) {
    return folder.resolve(Hash.of((submission.hex() + name).getBytes(UTF_8)).hex());
  }
}
