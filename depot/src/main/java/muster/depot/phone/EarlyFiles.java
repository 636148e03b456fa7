package muster.depot.phone;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import muster.io.disk.FolderDisk;
import muster.proof.crypto.Hash;
import org.apache.commons.io.file.PathUtils;

/** The files of one submission that came in earlier POSTs, and wait for the rest. */
final class EarlyFiles {
  private static final long MAX_BYTES_OF_A_PHONE = 1L << 30;
  private static final Duration LIFE = Duration.ofDays(1);

  /** It is never stored, so no guess of a form's answers can be tested against a file's name. */
  private static final Hash SECRET = Hash.random(new SecureRandom());

  private final Path folder;
  private final Hash submission;

  /** The folder is the phone's own. */
  EarlyFiles(Path folder, Hash submission) {
    this.folder = folder;
    this.submission = disguised(submission.hex());
  }

  /** Where each of these files is, in this POST or from an earlier one, if it has come. */
  Map<String, Path> with(PostedForm post, List<String> names) {
    Map<String, Path> found = new TreeMap<>();
    for (String name : names) {
      Path posted = post.file(name);
      Path file = posted != null && Files.exists(posted) ? posted : pathOf(name);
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
      delete();
      throw new PhoneRefusal(413, "Too large: a phone's unfinished submissions may have 1 GiB.");
    }
  }

  void delete() throws IOException {
    if (Files.isDirectory(folder)) {
      try (DirectoryStream<Path> own = Files.newDirectoryStream(folder, submission.hex() + "-*")) {
        for (Path file : own) {
          Files.deleteIfExists(file);
        }
      }
    }
  }

  private Path pathOf(String name) {
    return folder.resolve(submission.hex() + "-" + disguised(submission.hex() + name).hex());
  }

  private static Hash disguised(String text) {
    return Hash.of((SECRET.hex() + text).getBytes(UTF_8));
  }
}
