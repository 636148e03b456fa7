package muster.depot.phone;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import muster.io.disk.BadFolderException;

/** A folder's forms, read again when a file changes. One that goes wrong serves as it last was. */
public final class CurrentForms {
  private record Stamp(Path file, long bytes, long modifiedMillis) {}

  private final Path folder;
  private final Consumer<String> log;
  private Set<Stamp> stamps;
  private FormFolder forms;

  public CurrentForms(Path folder, Consumer<String> log) throws IOException {
    this.folder = folder;
    this.log = log;
    stamps = stampsIn(folder);
    forms = FormFolder.read(folder);
    nameProblems();
  }

  synchronized FormFolder get() {
    try {
      Set<Stamp> now = stampsIn(folder);
      if (!now.equals(stamps)) {
        try {
          forms = forms.readAgain(folder);
          nameProblems();
          if (forms.problems().isEmpty()) {
            log.accept("Read the forms in " + folder + " again.");
          }
        } catch (BadFolderException wrongUntilChanged) {
          warn(wrongUntilChanged);
        }
        stamps = now;
      }
    } catch (IOException | UncheckedIOException e) {
      warn(e);
    }
    return forms;
  }

  private void nameProblems() {
    for (String problem : forms.problems()) {
      log.accept("warning: " + problem + " That form stays as it last was, or is not served.");
    }
  }

  private void warn(Exception problem) {
    log.accept("warning: Phones keep the last good forms. " + problem.getMessage());
  }

  private static Set<Stamp> stampsIn(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder, 2, FileVisitOption.FOLLOW_LINKS)) {
      Set<Stamp> stamps = new HashSet<>();
      for (Path file : all.filter(FormFolder::isListed).toList()) {
        stamps.add(new Stamp(file, Files.size(file), Files.getLastModifiedTime(file).toMillis()));
      }
      return stamps;
    }
  }
}
